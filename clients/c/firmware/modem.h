/* TCP, sleep and logging through a modem on the serial link. run_firmware.py is the other end. */
#ifndef FEDPACE_MODEM_H
#define FEDPACE_MODEM_H

#include "board.h"

bool connect_modem(void *context, const char *host);
bool send_modem_bytes(void *context, const uint8_t *data, size_t length);
size_t receive_modem_bytes(void *context, uint8_t *data, size_t capacity);
void disconnect_modem(void *context);
void sleep_milliseconds(void *context, uint32_t milliseconds);
void log_event(const char *name, uint32_t value);

#endif
