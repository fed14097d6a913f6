/* A request is three 32-bit words (command, argument, length) and `length` bytes. A response is one
 * word; after 'R', that many bytes follow. */
#include "modem.h"

#include <string.h>

static uint32_t call_modem(char command, uint32_t argument, const void *data, size_t length) {
    const uint32_t header[] = {(uint32_t)command, argument, (uint32_t)length};
    uint32_t result;
    write_serial(header, sizeof header);
    write_serial(data, length);
    read_serial(&result, sizeof result);
    return result;
}

bool connect_modem(void *context, const char *host) {
    (void)context;
    return call_modem('C', 0, host, strlen(host));
}

bool send_modem_bytes(void *context, const uint8_t *data, size_t length) {
    (void)context;
    return call_modem('S', 0, data, length);
}

size_t receive_modem_bytes(void *context, uint8_t *data, size_t capacity) {
    const size_t length = call_modem('R', (uint32_t)capacity, "", 0);
    (void)context;
    read_serial(data, length);
    return length;
}

void disconnect_modem(void *context) {
    (void)context;
    call_modem('D', 0, "", 0);
}

void sleep_milliseconds(void *context, uint32_t milliseconds) {
    (void)context;
    call_modem('W', milliseconds, "", 0);
}

void log_event(const char *name, uint32_t value) {
    call_modem('L', value, name, strlen(name));
}
