/* The client's TLS, SHA-256, random and signature callbacks on Mbed TLS. See ../firmware/README.md. */
#ifndef FEDPACE_MBEDTLS_H
#define FEDPACE_MBEDTLS_H

#include <mbedtls/ctr_drbg.h>
#include <mbedtls/md.h>
#include <mbedtls/ssl.h>

#include "fedpace.h"

#ifdef __cplusplus
extern "C" {
#endif

/* An uncompressed point on P-256: the bytes that `fedpace model key` prints in hexadecimal. */
#define FEDPACE_MODEL_KEY_BYTES 65

typedef struct {
    /* Plain TCP and sleep, with the contracts of fedpace_platform. Each receives `context`. */
    void *context;
    bool (*connect)(void *context, const char *host);
    bool (*send)(void *context, const uint8_t *data, size_t length);
    size_t (*receive)(void *context, uint8_t *data, size_t capacity);
    void (*disconnect)(void *context);
    void (*sleep)(void *context, uint32_t milliseconds);
    /* Fills `data` from a hardware random number generator. The TLS keys depend on it. */
    bool (*read_entropy)(void *context, uint8_t *data, size_t length);

    const char *authority_pem; /* The text of ca.pem. */
    const uint8_t *model_key;  /* FEDPACE_MODEL_KEY_BYTES bytes. NULL: no signature is checked. */
    /* The maximum fragment length to negotiate: 512, 1024, 2048 or 4096; or 16384 for none. It
     * must not exceed MBEDTLS_SSL_IN_CONTENT_LEN or, if negotiated, the output buffer's length. */
    uint32_t fragment_bytes;
} fedpace_mbedtls_config;

typedef struct {
    /* The latest Mbed TLS error code, or 0. It explains a FEDPACE_UNAVAILABLE without a reason.
     * The firmware may reset it. */
    int last_error;

    /* Private. */
    const fedpace_mbedtls_config *config;
    mbedtls_ctr_drbg_context generator;
    mbedtls_md_context_t hash;
    mbedtls_x509_crt authority;
    mbedtls_ssl_config tls_config;
    mbedtls_ssl_context tls;
    mbedtls_ssl_session session;
    const char *session_host; /* The host that issued `session`, or NULL. */
} fedpace_mbedtls;

/* Fills `platform`. `config` must outlive `port`, and `port` must outlive `platform`.
 * Returns 0, or an Mbed TLS error code; `port` then holds no memory. */
int fedpace_initialize_mbedtls(fedpace_mbedtls *port, const fedpace_mbedtls_config *config,
                               fedpace_platform *platform);

void fedpace_free_mbedtls(fedpace_mbedtls *port);

#ifdef __cplusplus
}
#endif

#endif
