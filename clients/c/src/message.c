/* Reads the protocol's flat JSON objects one byte at a time. */
#include "internal.h"

/* One more character than a digest has, so that a truncated token is never a valid one. */
#define TOKEN_BYTES (2 * FEDPACE_DIGEST_BYTES + 2)
#define MAX_MESSAGE_BYTES 65536

static const char *const FIELD_NAMES[FIELD_COUNT] = {
    [FIELD_VERSION] = "version",
    [FIELD_INFERENCE_VERSION] = "inference_version",
    [FIELD_BASE_VERSION] = "base_version",
    [FIELD_CURRENT_VERSION] = "current_version",
    [FIELD_LENGTH] = "length",
    [FIELD_OFFSET] = "offset",
    [FIELD_DIGEST] = "digest",
    [FIELD_INFERENCE_DIGEST] = "inference_digest",
    [FIELD_RETRY_AFTER_SECONDS] = "retry_after_seconds",
    [FIELD_WEIGHT] = "weight",
    [FIELD_STATUS] = "status",
    [FIELD_ACTION] = "action",
    [FIELD_REASON] = "reason",
};

static fedpace_field find_field(const char *name) {
    int field = 0;
    while (field < FIELD_COUNT && !fedpace_equal_text(name, FIELD_NAMES[field])) field++;
    return (fedpace_field)field;
}

static bool parse_field(fedpace_message *message, fedpace_field field, const char *token) {
    float seconds;
    switch (field) {
    case FIELD_DIGEST:
    case FIELD_INFERENCE_DIGEST:
        return fedpace_parse_digest(token, message->digests[field - FIELD_DIGEST]);
    case FIELD_RETRY_AFTER_SECONDS:
        if (!fedpace_parse_float(token, &seconds) || seconds < 0) return false;
        message->retry_after_milliseconds =
            seconds < 4e6f ? (uint32_t)(seconds * 1000 + 0.5f) : UINT32_MAX;
        return true;
    case FIELD_WEIGHT:
        return fedpace_parse_float(token, &message->weight);
    case FIELD_STATUS:
        message->outcome = fedpace_equal_text(token, "applied")    ? FEDPACE_APPLIED
                           : fedpace_equal_text(token, "rejected") ? FEDPACE_REJECTED
                                                                   : FEDPACE_PENDING;
        return message->outcome != FEDPACE_PENDING || fedpace_equal_text(token, "pending");
    case FIELD_ACTION:
        message->should_train = fedpace_equal_text(token, "train");
        return true;
    case FIELD_REASON:
        if (fedpace_equal_text(token, "null")) return false;
        for (size_t index = 0; index < FEDPACE_REASON_BYTES - 1 && token[index]; index++) {
            message->reason[index] = token[index];
        }
        return true;
    case FIELD_COUNT:
        return false;
    default:
        token = fedpace_parse_integer(token, 10, &message->integers[field]);
        return token && !*token;
    }
}

bool fedpace_read_message(fedpace_client *client, fedpace_response *response,
                          fedpace_message *message) {
    char token[TOKEN_BYTES];
    size_t length = 0;
    uint32_t depth = 0;
    bool is_in_string = false, is_escaped = false;
    fedpace_field field = FIELD_COUNT;
    const uint8_t *data;
    *message = (fedpace_message){.field_mask = 0};
    for (uint32_t count = 0; count < MAX_MESSAGE_BYTES; count++) {
        if (!fedpace_read_body(client, response, 1, &data)) return false;
        const char character = (char)*data;
        if (!is_in_string && *data <= ' ') continue;
        if (depth == 0 && character != '{') return false;
        token[length] = 0;
        if (character == '"' && !is_escaped) {
            is_in_string = !is_in_string;
        } else if (!is_in_string && (character == '{' || character == '[')) {
            depth++;
            field = FIELD_COUNT;
        } else if (!is_in_string && character == ':') {
            field = depth == 1 ? find_field(token) : FIELD_COUNT;
            length = 0;
        } else if (!is_in_string && (character == ',' || character == '}' || character == ']')) {
            if (parse_field(message, field, token)) message->field_mask |= 1u << field;
            field = FIELD_COUNT;
            length = 0;
            if (character != ',' && --depth == 0) return true;
        } else {
            /* No field that the client interprets has escapes, so they stay undecoded. */
            is_escaped = is_in_string && !is_escaped && character == '\\';
            if (length < TOKEN_BYTES - 1) token[length++] = character;
        }
    }
    return false;
}
