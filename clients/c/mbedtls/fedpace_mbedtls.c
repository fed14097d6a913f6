#include "fedpace_mbedtls.h"

#include <mbedtls/ecdsa.h>
#include <mbedtls/net_sockets.h>
#include <mbedtls/version.h>
#include <string.h>

#define MAX_NAME_BYTES 253 /* The limit of a DNS name. */

/* Records `result` if it is an error code. */
static bool check_result(fedpace_mbedtls *port, int result) {
    if (result < 0) port->last_error = result;
    return result >= 0;
}

static int read_entropy(void *context, unsigned char *data, size_t length) {
    const fedpace_mbedtls_config *config = ((fedpace_mbedtls *)context)->config;
    return config->read_entropy(config->context, data, length)
               ? 0
               : MBEDTLS_ERR_CTR_DRBG_ENTROPY_SOURCE_FAILED;
}

static int send_ciphertext(void *context, const unsigned char *data, size_t length) {
    const fedpace_mbedtls_config *config = ((fedpace_mbedtls *)context)->config;
    return config->send(config->context, data, length) ? (int)length : MBEDTLS_ERR_NET_SEND_FAILED;
}

static int receive_ciphertext(void *context, unsigned char *data, size_t capacity) {
    const fedpace_mbedtls_config *config = ((fedpace_mbedtls *)context)->config;
    return (int)config->receive(config->context, data, capacity);
}

/* Sets the name that the certificate must have: `host` without its port. */
static int set_server_name(mbedtls_ssl_context *tls, const char *host) {
    char name[MAX_NAME_BYTES + 1] = {0};
    const char *colon = strrchr(host, ':');
    const size_t length = colon ? (size_t)(colon - host) : strlen(host);
    if (length > MAX_NAME_BYTES) return MBEDTLS_ERR_SSL_BAD_INPUT_DATA;
    memcpy(name, host, length);
    return mbedtls_ssl_set_hostname(tls, name);
}

static void discard_session(fedpace_mbedtls *port) {
    mbedtls_ssl_session_free(&port->session);
    mbedtls_ssl_session_init(&port->session);
    port->session_host = NULL;
}

static void close_connection(fedpace_mbedtls *port) {
    mbedtls_ssl_free(&port->tls);
    mbedtls_ssl_init(&port->tls);
    port->config->disconnect(port->config->context);
}

static bool connect_tls(void *context, const char *host) {
    fedpace_mbedtls *port = context;
    mbedtls_ssl_context *tls = &port->tls;
    if (!port->config->connect(port->config->context, host)) {
        return check_result(port, MBEDTLS_ERR_NET_CONNECT_FAILED);
    }
    mbedtls_ssl_set_bio(tls, port, send_ciphertext, receive_ciphertext, NULL);
    /* A resumed handshake verifies no certificate, so a session is valid for one host only. */
    const bool is_connected = check_result(port, mbedtls_ssl_setup(tls, &port->tls_config)) &&
                              check_result(port, set_server_name(tls, host)) &&
                              (host != port->session_host ||
                               check_result(port, mbedtls_ssl_set_session(tls, &port->session))) &&
                              check_result(port, mbedtls_ssl_handshake(tls));
    discard_session(port);
    if (!is_connected) {
        close_connection(port);
    } else if (mbedtls_ssl_get_session(tls, &port->session) == 0) {
        port->session_host = host;
    }
    return is_connected;
}

static bool send_plaintext(void *context, const uint8_t *data, size_t length) {
    fedpace_mbedtls *port = context;
    while (length) {
        /* One call writes at most one fragment. */
        const int count = mbedtls_ssl_write(&port->tls, data, length);
        if (!check_result(port, count)) return false;
        data += count;
        length -= (size_t)count;
    }
    return true;
}

static size_t receive_plaintext(void *context, uint8_t *data, size_t capacity) {
    fedpace_mbedtls *port = context;
    const int count = mbedtls_ssl_read(&port->tls, data, capacity);
    if (count == MBEDTLS_ERR_SSL_PEER_CLOSE_NOTIFY) return 0;
    return check_result(port, count) ? (size_t)count : 0;
}

static void disconnect_tls(void *context) {
    fedpace_mbedtls *port = context;
    /* The alert fails on a lost connection, which the caller has already seen. */
    (void)mbedtls_ssl_close_notify(&port->tls);
    close_connection(port);
}

static void sleep_milliseconds(void *context, uint32_t milliseconds) {
    const fedpace_mbedtls_config *config = ((fedpace_mbedtls *)context)->config;
    config->sleep(config->context, milliseconds);
}

static uint32_t get_random(void *context) {
    fedpace_mbedtls *port = context;
    uint32_t value = 0;
    check_result(port, mbedtls_ctr_drbg_random(&port->generator, (uint8_t *)&value, sizeof value));
    return value;
}

/* Only a hardware accelerator can fail. The digest is then wrong, which the client detects. */
static void start_hash(void *context) {
    fedpace_mbedtls *port = context;
    check_result(port, mbedtls_md_starts(&port->hash));
}

static void update_hash(void *context, const uint8_t *data, size_t length) {
    fedpace_mbedtls *port = context;
    check_result(port, mbedtls_md_update(&port->hash, data, length));
}

static void finish_hash(void *context, uint8_t digest[FEDPACE_DIGEST_BYTES]) {
    fedpace_mbedtls *port = context;
    if (!check_result(port, mbedtls_md_finish(&port->hash, digest))) {
        memset(digest, 0xff, FEDPACE_DIGEST_BYTES);
    }
}

static int load_model_key(const uint8_t *model_key, mbedtls_ecp_group *group,
                          mbedtls_ecp_point *point) {
    mbedtls_ecp_group_init(group);
    mbedtls_ecp_point_init(point);
    int result = mbedtls_ecp_group_load(group, MBEDTLS_ECP_DP_SECP256R1);
    if (!result) {
        result = mbedtls_ecp_point_read_binary(group, point, model_key, FEDPACE_MODEL_KEY_BYTES);
    }
    return result ? result : mbedtls_ecp_check_pubkey(group, point);
}

static int check_model_key(const uint8_t *model_key) {
    mbedtls_ecp_group group;
    mbedtls_ecp_point point;
    const int result = load_model_key(model_key, &group, &point);
    mbedtls_ecp_point_free(&point);
    mbedtls_ecp_group_free(&group);
    return result;
}

/* The key is loaded for each call, because the group keeps precomputed points on the heap. */
static bool verify_signature(void *context, const uint8_t digest[FEDPACE_DIGEST_BYTES],
                             const uint8_t r[FEDPACE_DIGEST_BYTES],
                             const uint8_t s[FEDPACE_DIGEST_BYTES]) {
    fedpace_mbedtls *port = context;
    mbedtls_ecp_group group;
    mbedtls_ecp_point point;
    mbedtls_mpi r_value, s_value;
    mbedtls_mpi_init(&r_value);
    mbedtls_mpi_init(&s_value);
    int result = load_model_key(port->config->model_key, &group, &point);
    if (!result) result = mbedtls_mpi_read_binary(&r_value, r, FEDPACE_DIGEST_BYTES);
    if (!result) result = mbedtls_mpi_read_binary(&s_value, s, FEDPACE_DIGEST_BYTES);
    if (!result) {
        result =
            mbedtls_ecdsa_verify(&group, digest, FEDPACE_DIGEST_BYTES, &point, &r_value, &s_value);
    }
    mbedtls_mpi_free(&s_value);
    mbedtls_mpi_free(&r_value);
    mbedtls_ecp_point_free(&point);
    mbedtls_ecp_group_free(&group);
    check_result(port, result);
    return result == 0;
}

/* A node sends full-size records unless it is told otherwise. With a smaller input buffer, short
 * responses would then work and every download would fail, so that combination is refused. */
static int set_fragment_length(mbedtls_ssl_config *tls_config, uint32_t fragment_bytes) {
    if (fragment_bytes > MBEDTLS_SSL_IN_CONTENT_LEN) return MBEDTLS_ERR_SSL_BAD_INPUT_DATA;
    if (fragment_bytes == 16384) return 0;
    /* In RFC 6066, the codes 1 to 4 mean 2^9 to 2^12 bytes. */
    for (unsigned char code = 1; code <= 4; code++) {
        if (fragment_bytes == 256u << code) return mbedtls_ssl_conf_max_frag_len(tls_config, code);
    }
    return MBEDTLS_ERR_SSL_BAD_INPUT_DATA;
}

static int configure_tls(fedpace_mbedtls *port) {
    const char *pem = port->config->authority_pem;
    mbedtls_ssl_config *tls_config = &port->tls_config;
    int result = mbedtls_x509_crt_parse(&port->authority, (const uint8_t *)pem, strlen(pem) + 1);
    /* A positive result counts the certificates that could not be parsed. */
    if (result) return result < 0 ? result : MBEDTLS_ERR_X509_INVALID_FORMAT;
    result = mbedtls_ssl_config_defaults(tls_config, MBEDTLS_SSL_IS_CLIENT,
                                         MBEDTLS_SSL_TRANSPORT_STREAM, MBEDTLS_SSL_PRESET_DEFAULT);
    if (result) return result;
    /* Mbed TLS does not negotiate the maximum fragment length in TLS 1.3. */
#if MBEDTLS_VERSION_MAJOR >= 3
    mbedtls_ssl_conf_max_tls_version(tls_config, MBEDTLS_SSL_VERSION_TLS1_2);
#else
    mbedtls_ssl_conf_min_version(tls_config, MBEDTLS_SSL_MAJOR_VERSION_3,
                                 MBEDTLS_SSL_MINOR_VERSION_3);
#endif
    mbedtls_ssl_conf_authmode(tls_config, MBEDTLS_SSL_VERIFY_REQUIRED);
    mbedtls_ssl_conf_ca_chain(tls_config, &port->authority, NULL);
    mbedtls_ssl_conf_rng(tls_config, mbedtls_ctr_drbg_random, &port->generator);
    return set_fragment_length(tls_config, port->config->fragment_bytes);
}

int fedpace_initialize_mbedtls(fedpace_mbedtls *port, const fedpace_mbedtls_config *config,
                               fedpace_platform *platform) {
    port->last_error = 0;
    port->config = config;
    port->session_host = NULL;
    mbedtls_ctr_drbg_init(&port->generator);
    mbedtls_md_init(&port->hash);
    mbedtls_x509_crt_init(&port->authority);
    mbedtls_ssl_config_init(&port->tls_config);
    mbedtls_ssl_init(&port->tls);
    mbedtls_ssl_session_init(&port->session);
    int result = mbedtls_ctr_drbg_seed(&port->generator, read_entropy, port, NULL, 0);
    if (!result) {
        result = mbedtls_md_setup(&port->hash, mbedtls_md_info_from_type(MBEDTLS_MD_SHA256), 0);
    }
    if (!result) result = configure_tls(port);
    if (!result && config->model_key) result = check_model_key(config->model_key);
    if (!check_result(port, result)) {
        fedpace_free_mbedtls(port);
        return result;
    }
    *platform = (fedpace_platform){
        .context = port,
        .connect = connect_tls,
        .send = send_plaintext,
        .receive = receive_plaintext,
        .disconnect = disconnect_tls,
        .sleep = sleep_milliseconds,
        .get_random = get_random,
        .start_hash = start_hash,
        .update_hash = update_hash,
        .finish_hash = finish_hash,
        .verify_signature = config->model_key ? verify_signature : NULL,
    };
    return 0;
}

void fedpace_free_mbedtls(fedpace_mbedtls *port) {
    discard_session(port);
    mbedtls_ssl_free(&port->tls);
    mbedtls_ssl_config_free(&port->tls_config);
    mbedtls_x509_crt_free(&port->authority);
    mbedtls_md_free(&port->hash);
    mbedtls_ctr_drbg_free(&port->generator);
}
