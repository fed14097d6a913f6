/* Writes HTTP/1.1 requests through the client's buffer. */
#include <float.h>

#include "internal.h"

void fedpace_disconnect(fedpace_client *client) {
    if (client->is_connected) client->platform->disconnect(client->platform->context);
    client->is_connected = false;
}

void fedpace_send_buffer(fedpace_client *client, size_t length) {
    const fedpace_platform *platform = client->platform;
    if (!client->has_failed) {
        client->has_failed = !platform->send(platform->context, client->buffer, length);
    }
    client->buffer_end = 0;
}

static void write_character(fedpace_client *client, char character) {
    if (client->buffer_end == FEDPACE_BUFFER_BYTES) fedpace_send_buffer(client, client->buffer_end);
    client->buffer[client->buffer_end++] = (uint8_t)character;
}

static void write_hexadecimal(fedpace_client *client, uint8_t byte, const char *digits) {
    write_character(client, digits[byte >> 4]);
    write_character(client, digits[byte & 15]);
}

void fedpace_write_text(fedpace_client *client, const char *text) {
    while (*text) write_character(client, *text++);
}

void fedpace_write_path_segment(fedpace_client *client, const char *text) {
    for (char character; (character = *text) != 0; text++) {
        if ((character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
            (character >= '0' && character <= '9') || character == '-' || character == '.' ||
            character == '_' || character == '~') {
            write_character(client, character);
        } else {
            write_character(client, '%');
            write_hexadecimal(client, (uint8_t)character, "0123456789ABCDEF");
        }
    }
}

/* Doubles a decimal number once per bit, because 64-bit division needs a runtime library. */
void fedpace_write_integer(fedpace_client *client, uint64_t value) {
    uint8_t digits[20] = {0};
    size_t digit_count = 1;
    for (int bit_index = 0; bit_index < 64; bit_index++, value <<= 1) {
        unsigned carry = (unsigned)(value >> 63);
        for (size_t index = 0; index < digit_count; index++) {
            const unsigned sum = 2u * digits[index] + carry;
            carry = sum >= 10;
            digits[index] = (uint8_t)(sum - 10 * carry);
        }
        if (carry) digits[digit_count++] = 1;
    }
    while (digit_count) write_character(client, (char)('0' + digits[--digit_count]));
}

/* Writes six significant digits, as in "250000e-6", or "nan", "inf" or "-inf". */
void fedpace_write_float(fedpace_client *client, float value) {
    int exponent = 0;
    if (value < 0) {
        write_character(client, '-');
        value = -value;
    }
    if (!(value <= FLT_MAX)) {
        fedpace_write_text(client, value > FLT_MAX ? "inf" : "nan");
        return;
    }
    for (; value >= 1e6f; exponent++) value /= 10;
    for (; value >= FLT_MIN && value < 1e5f; exponent--) value *= 10;
    fedpace_write_integer(client, (uint32_t)(value + 0.5f));
    fedpace_write_text(client, exponent < 0 ? "e-" : "e");
    fedpace_write_integer(client, (uint32_t)(exponent < 0 ? -exponent : exponent));
}

void fedpace_write_digest(fedpace_client *client, const uint8_t digest[FEDPACE_DIGEST_BYTES]) {
    for (size_t index = 0; index < FEDPACE_DIGEST_BYTES; index++) {
        write_hexadecimal(client, digest[index], "0123456789abcdef");
    }
}

void fedpace_start_request(fedpace_client *client, const char *method) {
    if (!client->is_connected) {
        client->is_connected = client->platform->connect(client->platform->context,
                                                         client->config->hosts[client->host_index]);
    }
    client->has_failed = !client->is_connected;
    client->buffer_start = client->buffer_end = 0;
    client->refusal = (fedpace_refusal){.http_status = 0};
    fedpace_write_text(client, method);
    fedpace_write_text(client, " /v1/models/");
    fedpace_write_path_segment(client, client->config->model_name);
    write_character(client, '/');
}

void fedpace_start_headers(fedpace_client *client) {
    fedpace_write_text(client, " HTTP/1.1\r\nhost: ");
    fedpace_write_text(client, client->config->hosts[client->host_index]);
    fedpace_write_text(client, "\r\nauthorization: Bearer ");
    fedpace_write_text(client, client->config->token);
}

void fedpace_start_device_request(fedpace_client *client, const char *method,
                                  const char *collection, uint64_t number) {
    fedpace_start_request(client, method);
    fedpace_write_text(client, collection);
    fedpace_write_integer(client, number);
    write_character(client, '/');
    fedpace_write_path_segment(client, client->config->device_id);
    fedpace_start_headers(client);
}

void fedpace_write_schema_digest(fedpace_client *client) {
    if (!client->config->layout) return;
    fedpace_write_text(client, "\r\nfedpace-schema-digest: ");
    fedpace_write_digest(client, client->schema_digest);
}

void fedpace_finish_headers(fedpace_client *client) {
    fedpace_write_text(client, "\r\n\r\n");
    fedpace_send_buffer(client, client->buffer_end);
}
