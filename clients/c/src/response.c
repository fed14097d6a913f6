/* Reads HTTP/1.1 responses incrementally. Bodies need Content-Length or chunked framing. */
#include "internal.h"

/* Longer lines are truncated; the headers that the client interprets are shorter. */
#define LINE_BYTES 80
/* Bounds the work on a response that never ends. */
#define MAX_LINE_BYTES 8192
#define MAX_LINE_COUNT 128

static bool fill_buffer(fedpace_client *client) {
    if (!client->has_failed && client->buffer_start == client->buffer_end) {
        client->buffer_start = 0;
        client->buffer_end = client->platform->receive(client->platform->context, client->buffer,
                                                       FEDPACE_BUFFER_BYTES);
        client->has_failed = client->buffer_end == 0 || client->buffer_end > FEDPACE_BUFFER_BYTES;
    }
    return !client->has_failed;
}

static bool fail_response(fedpace_client *client) {
    client->has_failed = true;
    return false;
}

static bool read_line(fedpace_client *client, char line[LINE_BYTES]) {
    size_t length = 0;
    for (size_t count = 0; count < MAX_LINE_BYTES && fill_buffer(client); count++) {
        const char character = (char)client->buffer[client->buffer_start++];
        if (character == '\n') {
            line[length] = 0;
            return true;
        }
        if (character != '\r' && length < LINE_BYTES - 1) line[length++] = character;
    }
    return fail_response(client);
}

static const char *get_header_value(const char *line, const char *name_and_colon) {
    const char *value = fedpace_skip_prefix(line, name_and_colon);
    while (value && (*value == ' ' || *value == '\t')) value++;
    return value;
}

static bool parse_header(fedpace_client *client, fedpace_response *response, const char *line) {
    const char *value;
    uint64_t seconds;
    if ((value = get_header_value(line, "content-length:")) != NULL) {
        return fedpace_parse_integer(value, 10, &response->remaining_bytes) != NULL;
    } else if ((value = get_header_value(line, "transfer-encoding:")) != NULL) {
        response->is_chunked = fedpace_skip_prefix(value, "chunked") != NULL;
        return response->is_chunked;
    } else if ((value = get_header_value(line, "connection:")) != NULL) {
        if (fedpace_skip_prefix(value, "close")) response->should_close = true;
    } else if ((value = get_header_value(line, "content-range:")) != NULL) {
        value = fedpace_skip_prefix(value, "bytes ");
        response->has_range = value && fedpace_parse_integer(value, 10, &response->range_start);
    } else if ((value = get_header_value(line, "retry-after:")) != NULL) {
        /* The date form needs a clock, so it is ignored. */
        if (fedpace_parse_integer(value, 10, &seconds)) {
            client->refusal.retry_after_milliseconds =
                seconds < UINT32_MAX / 1000 ? (uint32_t)seconds * 1000 : UINT32_MAX;
        }
    }
    return true;
}

bool fedpace_read_head(fedpace_client *client, fedpace_response *response, bool expects_continue) {
    char line[LINE_BYTES];
    uint64_t status = 0;
    for (int count = 0; count < MAX_LINE_COUNT && read_line(client, line); count++) {
        if (status == 0) {
            const char *rest = fedpace_skip_prefix(line, "http/1.");
            if (!rest || !rest[0] || rest[1] != ' ') break;
            if (!fedpace_parse_integer(rest + 2, 10, &status) || status < 100 || status > 599)
                break;
            *response = (fedpace_response){.should_close = rest[0] == '0'};
        } else if (line[0]) {
            if (!parse_header(client, response, line)) break;
        } else if (status < 200 && !(expects_continue && status == 100)) {
            status = 0;
        } else {
            if (response->is_chunked) response->remaining_bytes = 0;
            client->refusal.http_status = (uint16_t)status;
            return true;
        }
    }
    return fail_response(client);
}

static bool start_chunk(fedpace_client *client, fedpace_response *response) {
    char line[LINE_BYTES];
    if (response->has_started_chunk && (!read_line(client, line) || line[0])) return false;
    response->has_started_chunk = true;
    if (!read_line(client, line)) return false;
    if (!fedpace_parse_integer(line, 16, &response->remaining_bytes)) return false;
    if (response->remaining_bytes == 0) {
        response->is_chunked = false;
        if (!read_line(client, line)) return false;
        if (line[0]) response->should_close = true; /* Trailers are left unread. */
    }
    return true;
}

size_t fedpace_read_body(fedpace_client *client, fedpace_response *response, size_t limit,
                         const uint8_t **data) {
    if (response->is_chunked && response->remaining_bytes == 0 && !start_chunk(client, response)) {
        client->has_failed = true;
    }
    if (response->remaining_bytes == 0 || !fill_buffer(client)) return 0;
    size_t length = client->buffer_end - client->buffer_start;
    if (length > limit) length = limit;
    if (length > response->remaining_bytes) length = (size_t)response->remaining_bytes;
    *data = client->buffer + client->buffer_start;
    client->buffer_start += length;
    response->remaining_bytes -= length;
    return length;
}

void fedpace_finish_response(fedpace_client *client, fedpace_response *response) {
    const uint8_t *data;
    if (fedpace_read_body(client, response, 1, &data) || client->has_failed ||
        response->should_close || client->buffer_start != client->buffer_end) {
        fedpace_disconnect(client);
    }
}
