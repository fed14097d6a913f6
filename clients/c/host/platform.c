#define _POSIX_C_SOURCE 200809L

#include "platform.h"

#include <fcntl.h>
#include <netdb.h>
#include <openssl/evp.h>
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
} host_state;

static bool connect_socket(void *context, const char *host) {
    const struct addrinfo hints = {.ai_socktype = SOCK_STREAM};
    const struct timeval timeout = {.tv_sec = IDLE_TIMEOUT_SECONDS};
    const char *colon = strrchr(host, ':');
    struct addrinfo *address;
    char name[256];
    if (!colon) return false;
    snprintf(name, sizeof name, "%.*s", (int)(colon - host), host);
    if (getaddrinfo(name, colon + 1, &hints, &address) != 0) return false;
    const int descriptor = socket(address->ai_family, address->ai_socktype, 0);
    const bool is_connected =
        descriptor >= 0 &&
        setsockopt(descriptor, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout) == 0 &&
        setsockopt(descriptor, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout) == 0 &&
        connect(descriptor, address->ai_addr, address->ai_addrlen) == 0;
    freeaddrinfo(address);
    if (!is_connected && descriptor >= 0) close(descriptor);
    ((host_state *)context)->socket_descriptor = descriptor;
    return is_connected;
}

static bool send_bytes(void *context, const uint8_t *data, size_t length) {
    const int descriptor = ((host_state *)context)->socket_descriptor;
    return send(descriptor, data, length, MSG_NOSIGNAL) == (ssize_t)length;
}

static size_t receive_bytes(void *context, uint8_t *data, size_t capacity) {
    const ssize_t count = recv(((host_state *)context)->socket_descriptor, data, capacity, 0);
    return count > 0 ? (size_t)count : 0;
}

static void disconnect_socket(void *context) {
    close(((host_state *)context)->socket_descriptor);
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

fedpace_platform create_host_platform(void) {
    static host_state state;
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

fedpace_storage open_file_storage(const char *path) {
    const int descriptor = open(path, O_RDWR | O_CREAT, 0600);
    if (descriptor < 0) {
        perror(path);
        exit(EXIT_FAILURE);
    }
    return (fedpace_storage){(void *)(intptr_t)descriptor, read_file, write_file};
}
