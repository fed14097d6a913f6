#define _POSIX_C_SOURCE 200809L

#include "platform.h"

#include <fcntl.h>
#include <netdb.h>
#include <openssl/evp.h>
#include <openssl/ec.h>
#include <openssl/ssl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define IDLE_TIMEOUT_SECONDS 20

typedef struct {
    int socket_descriptor;
    EVP_MD_CTX *hash;
    SSL_CTX *tls_context; /* NULL: plain TCP. */
    SSL *tls;
    EVP_PKEY *model_key;
} host_state;

static void disconnect_socket(void *context) {
    host_state *state = context;
    SSL_free(state->tls);
    state->tls = NULL;
    close(state->socket_descriptor);
}

static bool start_tls(host_state *state, char *name) {
    state->tls = SSL_new(state->tls_context);
    /* The server name extension must not carry an IP address. */
    const bool is_address = name[strspn(name, "0123456789.")] == 0 || strchr(name, ':');
    return state->tls && SSL_set_fd(state->tls, state->socket_descriptor) &&
           SSL_set1_host(state->tls, name) &&
           (is_address || SSL_set_tlsext_host_name(state->tls, name)) &&
           SSL_connect(state->tls) == 1;
}

static bool connect_address(host_state *state, const struct addrinfo *address, char *name) {
    const struct timeval timeout = {.tv_sec = IDLE_TIMEOUT_SECONDS};
    const int descriptor = socket(address->ai_family, address->ai_socktype, 0);
    const bool is_connected =
        descriptor >= 0 &&
        setsockopt(descriptor, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout) == 0 &&
        setsockopt(descriptor, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout) == 0 &&
        connect(descriptor, address->ai_addr, address->ai_addrlen) == 0;
    state->socket_descriptor = descriptor;
    if (is_connected && (!state->tls_context || start_tls(state, name))) return true;
    if (descriptor >= 0) disconnect_socket(state);
    return false;
}

static bool connect_socket(void *context, const char *host) {
    const struct addrinfo hints = {.ai_socktype = SOCK_STREAM};
    const char *colon = strrchr(host, ':');
    const int bracket_count = host[0] == '['; /* On each side of an IPv6 address. */
    struct addrinfo *addresses;
    bool is_connected = false;
    char name[256];
    if (!colon) return false;
    snprintf(name, sizeof name, "%.*s", (int)(colon - host) - 2 * bracket_count,
             host + bracket_count);
    if (getaddrinfo(name, colon + 1, &hints, &addresses) != 0) return false;
    for (const struct addrinfo *item = addresses; item && !is_connected; item = item->ai_next) {
        is_connected = connect_address(context, item, name);
    }
    freeaddrinfo(addresses);
    return is_connected;
}

static bool send_bytes(void *context, const uint8_t *data, size_t length) {
    const host_state *state = context;
    return (state->tls ? SSL_write(state->tls, data, (int)length)
                       : send(state->socket_descriptor, data, length, 0)) == (ssize_t)length;
}

static size_t receive_bytes(void *context, uint8_t *data, size_t capacity) {
    const host_state *state = context;
    const ssize_t count = state->tls ? SSL_read(state->tls, data, (int)capacity)
                                     : recv(state->socket_descriptor, data, capacity, 0);
    return count > 0 ? (size_t)count : 0;
}

static void sleep_milliseconds(void *context, uint32_t milliseconds) {
    const struct timespec duration = {milliseconds / 1000, (long)(milliseconds % 1000) * 1000000};
    (void)context;
    nanosleep(&duration, NULL);
}

static uint32_t get_random(void *context) {
    (void)context;
    return (uint32_t)rand();
}

static void start_hash(void *context) {
    host_state *state = context;
    state->hash = EVP_MD_CTX_new();
    if (!state->hash || !EVP_DigestInit(state->hash, EVP_sha256())) abort();
}

static void update_hash(void *context, const uint8_t *data, size_t length) {
    if (!EVP_DigestUpdate(((host_state *)context)->hash, data, length)) abort();
}

static void finish_hash(void *context, uint8_t digest[FEDPACE_DIGEST_BYTES]) {
    host_state *state = context;
    if (!EVP_DigestFinal(state->hash, digest, NULL)) abort();
    EVP_MD_CTX_free(state->hash);
}

void enable_host_tls(const fedpace_platform *platform, const char *authority_path) {
    SSL_CTX *context = SSL_CTX_new(TLS_client_method());
    /* P-384, which some TLS libraries offer first, costs a node seven times the CPU of these. */
    if (!context || !SSL_CTX_set1_groups_list(context, "X25519:P-256") ||
        !SSL_CTX_load_verify_locations(context, authority_path, NULL)) {
        fprintf(stderr, "cannot load the certificate authority from %s\n", authority_path);
        exit(EXIT_FAILURE);
    }
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, NULL);
    ((host_state *)platform->context)->tls_context = context;
}

static bool verify_signature(void *context, const uint8_t digest[FEDPACE_DIGEST_BYTES],
                             const uint8_t r[FEDPACE_DIGEST_BYTES],
                             const uint8_t s[FEDPACE_DIGEST_BYTES]) {
    ECDSA_SIG *signature = ECDSA_SIG_new();
    EVP_PKEY_CTX *verifier = EVP_PKEY_CTX_new(((host_state *)context)->model_key, NULL);
    unsigned char *encoded = NULL;
    if (!signature || !verifier || EVP_PKEY_verify_init(verifier) != 1 ||
        !ECDSA_SIG_set0(signature, BN_bin2bn(r, FEDPACE_DIGEST_BYTES, NULL),
                        BN_bin2bn(s, FEDPACE_DIGEST_BYTES, NULL))) {
        abort();
    }
    const int length = i2d_ECDSA_SIG(signature, &encoded);
    const bool is_valid = length > 0 && EVP_PKEY_verify(verifier, encoded, (size_t)length, digest,
                                                        FEDPACE_DIGEST_BYTES) == 1;
    OPENSSL_free(encoded);
    EVP_PKEY_CTX_free(verifier);
    ECDSA_SIG_free(signature);
    return is_valid;
}

bool enable_host_signatures(fedpace_platform *platform, const char *model_key) {
    host_state *state = platform->context;
    long length = 0;
    unsigned char *point = OPENSSL_hexstr2buf(model_key, &length);
    /* A generated key supplies the curve, and then gets the coordinator's point. */
    state->model_key = EVP_EC_gen("P-256");
    const bool is_valid = point && state->model_key &&
                          EVP_PKEY_set1_encoded_public_key(state->model_key, point, (size_t)length) == 1;
    OPENSSL_free(point);
    platform->verify_signature = verify_signature;
    return is_valid;
}

fedpace_platform create_host_platform(void) {
    static host_state state;
    signal(SIGPIPE, SIG_IGN);
    srand((unsigned)getpid());
    return (fedpace_platform){
        .context = &state,
        .connect = connect_socket,
        .send = send_bytes,
        .receive = receive_bytes,
        .disconnect = disconnect_socket,
        .sleep = sleep_milliseconds,
        .get_random = get_random,
        .start_hash = start_hash,
        .update_hash = update_hash,
        .finish_hash = finish_hash,
    };
}

static bool read_file(void *context, uint32_t offset, uint8_t *data, size_t length) {
    return pread((int)(intptr_t)context, data, length, offset) == (ssize_t)length;
}

static bool write_file(void *context, uint32_t offset, const uint8_t *data, size_t length) {
    return pwrite((int)(intptr_t)context, data, length, offset) == (ssize_t)length;
}

bool sync_file_storage(const fedpace_storage *storage) {
    return fsync((int)(intptr_t)storage->context) == 0;
}

fedpace_storage open_file_storage(const char *path) {
    const int descriptor = open(path, O_RDWR | O_CREAT, 0600);
    if (descriptor < 0) {
        perror(path);
        exit(EXIT_FAILURE);
    }
    return (fedpace_storage){(void *)(intptr_t)descriptor, read_file, write_file};
}
