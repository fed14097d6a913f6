/* Reads the protocol's JSON objects one byte at a time. */
#include "internal.h"

/* One more character than a digest has, so that a truncated token is never a valid one. */
#define TOKEN_BYTES (2 * FEDPACE_DIGEST_BYTES + 2)
#define MAX_MESSAGE_BYTES 65536

static const char *const FIELD_NAMES[FIELD_COUNT] = {
    [FIELD_VERSION] = "version",
    [FIELD_INFERENCE_VERSION] = "inference_version",
    [FIELD_CANDIDATE_VERSION] = "candidate_version",
    [FIELD_COMPACT_LENGTH] = "compact_length",
    [FIELD_INFERENCE_COMPACT_LENGTH] = "inference_compact_length",
    [FIELD_CANDIDATE_COMPACT_LENGTH] = "candidate_compact_length",
    [FIELD_BASE_VERSION] = "base_version",
    [FIELD_CURRENT_VERSION] = "current_version",
    [FIELD_LENGTH] = "length",
    [FIELD_OFFSET] = "offset",
    [FIELD_MINIMUM_SAMPLE_COUNT] = "minimum_sample_count",
    [FIELD_VALIDATION_TRIAL] = "validation_trial",
    [FIELD_MINIMUM_INFERENCE_VERSION] = "minimum_inference_version",
    [FIELD_DIGEST] = "digest",
    [FIELD_INFERENCE_DIGEST] = "inference_digest",
    [FIELD_CANDIDATE_DIGEST] = "candidate_digest",
    [FIELD_COMPACT_DIGEST] = "compact_digest",
    [FIELD_INFERENCE_COMPACT_DIGEST] = "inference_compact_digest",
    [FIELD_CANDIDATE_COMPACT_DIGEST] = "candidate_compact_digest",
    [FIELD_COMPACT_ENCODING] = "compact_encoding",
    [FIELD_INFERENCE_COMPACT_ENCODING] = "inference_compact_encoding",
    [FIELD_CANDIDATE_COMPACT_ENCODING] = "candidate_compact_encoding",
    [FIELD_UPLOAD_ENCODING] = "upload_encoding",
    [FIELD_RETRY_AFTER_SECONDS] = "retry_after_seconds",
    [FIELD_DEADLINE_SECONDS] = "deadline_seconds",
    [FIELD_INFERENCE_INTERVAL_SECONDS] = "inference_interval_seconds",
    [FIELD_RETRY_INTERVAL_SECONDS] = "retry_interval_seconds",
    [FIELD_WEIGHT] = "weight",
    [FIELD_STATUS] = "status",
    [FIELD_ACTION] = "action",
    [FIELD_NEXT_ACTION] = "next_action",
    [FIELD_REASON] = "reason",
    [FIELD_POSITION] = "position",
    [FIELD_CONFIGURATION] = "configuration",
    [FIELD_INFERENCE_THRESHOLD] = "inference_threshold",
    [FIELD_SIGNATURE_R] = "signature_r",
    [FIELD_SIGNATURE_S] = "signature_s",
};
static const char *const STATUS_NAMES[STATUS_COUNT] = {"pending", "applied", "rejected", "recorded",
                                                       "ignored"};
const char *const fedpace_encoding_names[] = {
    "float32", "float16", "int8", "mixed_float16", "mixed_int8", "int16", "mixed_int16"};

/* Returns the index of `name`, or `count` if `names` lacks it. */
static uint8_t find_name(const char *name, const char *const *names, uint8_t count) {
    uint8_t index = 0;
    while (index < count && !fedpace_equal_text(name, names[index])) index++;
    return index;
}

static bool parse_field(fedpace_message *message, fedpace_field field, const char *token) {
    if (field < FIELD_DIGEST) {
        token = fedpace_parse_integer(token, 10, &message->integers[field]);
        return token && !*token;
    }
    if (field < FIELD_COMPACT_ENCODING) {
        return fedpace_parse_digest(token, message->digests[field - FIELD_DIGEST]);
    }
    if (field < FIELD_RETRY_AFTER_SECONDS) {
        const uint8_t encoding = find_name(token, fedpace_encoding_names, FEDPACE_MIXED_INT16 + 1);
        if (encoding > FEDPACE_MIXED_INT16) return false;
        message->encodings[field - FIELD_COMPACT_ENCODING] = encoding;
        return true;
    }
    if (field < FIELD_WEIGHT) {
        float seconds;
        if (!fedpace_parse_float(token, &seconds) || seconds < 0) return false;
        message->milliseconds[field - FIELD_RETRY_AFTER_SECONDS] =
            seconds < 4e6f ? (uint32_t)(seconds * 1000 + 0.5f) : UINT32_MAX;
        return true;
    }
    switch (field) {
    case FIELD_WEIGHT:
        return fedpace_parse_float(token, &message->weight);
    case FIELD_INFERENCE_THRESHOLD:
        message->has_threshold = fedpace_parse_float(token, &message->threshold);
        return false;
    case FIELD_STATUS:
        message->status = find_name(token, STATUS_NAMES, STATUS_COUNT);
        return message->status < STATUS_COUNT;
    case FIELD_ACTION:
        message->should_train = fedpace_equal_text(token, "train");
        return true;
    case FIELD_NEXT_ACTION:
        message->should_check_in = fedpace_equal_text(token, "check_in");
        return true;
    case FIELD_REASON:
        if (fedpace_equal_text(token, "null")) return false;
        for (size_t index = 0; index < FEDPACE_REASON_BYTES - 1 && token[index]; index++) {
            message->reason[index] = token[index];
        }
        return true;
    case FIELD_POSITION:
        if (!fedpace_equal_text(token, "null")) {
            fedpace_copy_bytes(message->position, token, fedpace_measure_position(token));
        }
        return false;
    case FIELD_SIGNATURE_R:
    case FIELD_SIGNATURE_S:
        fedpace_parse_digest(token, message->signature[field - FIELD_SIGNATURE_R]);
        return false;
    default:
        return false;
    }
}

/* Returns the index of the firmware's option, or FEDPACE_MAX_CONFIGURATION_COUNT. */
static uint8_t find_job_option(const fedpace_config *config, const char *name) {
    for (uint8_t index = 0; index < config->job_option_count; index++) {
        if (fedpace_equal_text(name, config->job_options[index].name)) return index;
    }
    return FEDPACE_MAX_CONFIGURATION_COUNT;
}

bool fedpace_read_message(fedpace_client *client, fedpace_response *response,
                          fedpace_message *message) {
    char token[TOKEN_BYTES];
    size_t length = 0;
    uint32_t depth = 0;
    bool is_in_string = false, is_escaped = false, is_in_configuration = false;
    uint8_t option_index = FEDPACE_MAX_CONFIGURATION_COUNT;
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
            if (++depth == 2) is_in_configuration = field == FIELD_CONFIGURATION;
            option_index = FEDPACE_MAX_CONFIGURATION_COUNT;
            field = FIELD_COUNT;
        } else if (!is_in_string && character == ':') {
            field = depth == 1 ? (fedpace_field)find_name(token, FIELD_NAMES, FIELD_COUNT)
                               : FIELD_COUNT;
            if (depth == 2 && is_in_configuration) {
                option_index = find_job_option(client->config, token);
            }
            length = 0;
        } else if (!is_in_string && (character == ',' || character == '}' || character == ']')) {
            if (parse_field(message, field, token)) message->field_mask |= UINT32_C(1) << field;
            if (option_index < FEDPACE_MAX_CONFIGURATION_COUNT &&
                fedpace_parse_float(token, &message->configuration[option_index])) {
                message->configuration_mask |= (uint8_t)(1u << option_index);
            }
            option_index = FEDPACE_MAX_CONFIGURATION_COUNT;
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
