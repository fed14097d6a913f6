/* Initialization, the retry policy, and the steps that the operations share. */
#include "internal.h"

#define INITIAL_BACKOFF_MILLISECONDS 250
/* The data cap does not delay these failures, which outlast a failover or a restart. */
#define EXEMPT_FAILURES_PER_HOST 8
#define MAX_EXEMPT_HOST_COUNT 3
#define INITIAL_CAP_DELAY_MILLISECONDS UINT32_C(16000)
#define MAX_CAP_DELAY_MILLISECONDS UINT32_C(86400000)
#define MAX_CAP_DOUBLING_COUNT 13
/* While there may be a cap, the delay stays at about a fifth of the outage's duration. */
#define UNKNOWN_CAP_FAILURES_PER_DOUBLING 4
#define MAX_UNKNOWN_CAP_DOUBLING_COUNT 19
#define MAX_DEVICE_ID_BYTES 128
#define MAX_COHORT_BYTES 32
#define MAX_OPTION_NAME_BYTES 24

/* Whether `text` has 1 to `maximum_length` bytes, none of which could end a header. */
static bool is_valid_text(const char *text, size_t maximum_length) {
    size_t length = 0;
    while (text && (uint8_t)text[length] >= ' ') length++;
    return length > 0 && length <= maximum_length && !text[length];
}

/* Hashes each tensor's description and a line feed. Returns false if one has no description. */
static bool compute_schema_digest(fedpace_client *client, const fedpace_layout *layout) {
    const fedpace_platform *platform = client->platform;
    uint32_t index = 0;
    platform->start_hash(platform->context);
    for (; index < layout->tensor_count && layout->tensors[index].description; index++) {
        for (const char *text = layout->tensors[index].description; *text; text++) {
            platform->update_hash(platform->context, (const uint8_t *)text, 1);
        }
        platform->update_hash(platform->context, (const uint8_t *)"\n", 1);
    }
    platform->finish_hash(platform->context, client->schema_digest);
    return index > 0 && index == layout->tensor_count;
}

/* Returns a random step that visits every host, so that a dead node's devices spread out. */
static uint32_t select_host_step(uint32_t host_count, uint32_t random) {
    for (uint32_t step = host_count > 1 ? 1 + random % (host_count - 1) : 1;; step++) {
        uint32_t divisor = host_count;
        for (uint32_t remainder = step; remainder;) {
            const uint32_t next = divisor % remainder;
            divisor = remainder;
            remainder = next;
        }
        if (divisor == 1) return step;
    }
}

fedpace_status fedpace_initialize(fedpace_client *client, const fedpace_config *config,
                                  const fedpace_platform *platform) {
    if (!config->hosts || !config->host_count || !config->maximum_attempt_count ||
        !is_valid_text(config->model_name, SIZE_MAX) || !is_valid_text(config->token, SIZE_MAX) ||
        !is_valid_text(config->device_id, MAX_DEVICE_ID_BYTES) ||
        config->job_option_count > (config->job_options ? FEDPACE_MAX_CONFIGURATION_COUNT : 0) ||
        (config->cohort && !is_valid_text(config->cohort, MAX_COHORT_BYTES))) {
        return FEDPACE_INVALID_ARGUMENT;
    }
    for (uint32_t index = 0; index < config->host_count; index++) {
        if (!is_valid_text(config->hosts[index], SIZE_MAX)) return FEDPACE_INVALID_ARGUMENT;
    }
    for (uint32_t index = 0; index < config->job_option_count; index++) {
        if (!is_valid_text(config->job_options[index].name, MAX_OPTION_NAME_BYTES)) {
            return FEDPACE_INVALID_ARGUMENT;
        }
    }
    /* Not a compound literal, for which a compiler may put a second client on the stack. */
    for (size_t index = 0; index < sizeof *client; index++) ((uint8_t *)client)[index] = 0;
    client->config = config;
    client->platform = platform;
    const uint32_t random = platform->get_random(platform->context);
    client->host_index = random % config->host_count;
    client->host_step = select_host_step(config->host_count, random / config->host_count);
    client->retry_interval_milliseconds = FEDPACE_UNKNOWN_INTERVAL;
    if (config->layout && !compute_schema_digest(client, config->layout)) {
        return FEDPACE_INVALID_ARGUMENT;
    }
    return FEDPACE_OK;
}

/* Returns the least delay of a retry under a data cap, after `failure_count` earlier failures. */
static uint32_t compute_cap_delay(const fedpace_client *client, uint32_t failure_count) {
    const uint32_t exempt_count =
        EXEMPT_FAILURES_PER_HOST * get_minimum(client->config->host_count, MAX_EXEMPT_HOST_COUNT);
    if (failure_count < exempt_count) return 0;
    const uint32_t count = failure_count - exempt_count;
    if (client->retry_interval_milliseconds == FEDPACE_UNKNOWN_INTERVAL) {
        const uint32_t shift =
            get_minimum(count / UNKNOWN_CAP_FAILURES_PER_DOUBLING, MAX_UNKNOWN_CAP_DOUBLING_COUNT);
        return get_minimum((uint32_t)INITIAL_BACKOFF_MILLISECONDS << shift,
                           MAX_CAP_DELAY_MILLISECONDS);
    }
    /* The interval allows one request, and an attempt with an offset query has two. */
    const uint32_t interval =
        get_minimum(client->retry_interval_milliseconds, MAX_CAP_DELAY_MILLISECONDS);
    const uint32_t maximum =
        get_minimum(interval * (client->has_queried_offset ? 2 : 1), MAX_CAP_DELAY_MILLISECONDS);
    return get_minimum(INITIAL_CAP_DELAY_MILLISECONDS << get_minimum(count, MAX_CAP_DOUBLING_COUNT),
                       maximum);
}

static bool prepare_retry(fedpace_client *client, fedpace_status status, uint32_t *outage_count) {
    const fedpace_config *config = client->config;
    const fedpace_platform *platform = client->platform;
    fedpace_disconnect(client);
    if (status == FEDPACE_UNAVAILABLE) {
        const uint32_t maximum = config->maximum_backoff_milliseconds;
        const uint32_t doubling_count = get_minimum(client->failure_count / config->host_count, 20);
        const uint32_t backoff =
            get_minimum((uint32_t)INITIAL_BACKOFF_MILLISECONDS << doubling_count, maximum);
        const uint32_t jitter = platform->get_random(platform->context) % (backoff + 1);
        uint32_t *delay = &client->refusal.retry_after_milliseconds;
        const uint32_t minimum =
            client->has_progressed ? 0 : compute_cap_delay(client, (*outage_count)++);
        if (*delay < minimum) *delay = minimum > maximum ? minimum + jitter : minimum;
        const bool is_short_delay = *delay <= maximum;
        if (is_short_delay) *delay += get_minimum(jitter, maximum - *delay);
        client->host_index = (client->host_index + client->host_step) % config->host_count;
        if (++client->failure_count < config->maximum_attempt_count && is_short_delay) {
            platform->sleep(platform->context, *delay);
            return true;
        }
    } else {
        *outage_count = 0;
    }
    client->failure_count = 0;
    return false;
}

bool fedpace_continue_call(fedpace_client *client, fedpace_status status) {
    const bool should_retry = prepare_retry(client, status, &client->transfer_failure_count);
    client->has_progressed = client->has_queried_offset = false;
    if (status != FEDPACE_UNAVAILABLE) client->transfer_offset = client->lost_body_count = 0;
    return should_retry;
}

bool fedpace_continue_check_in(fedpace_client *client, fedpace_status status) {
    return prepare_retry(client, status, &client->check_in_failure_count);
}

void fedpace_record_progress(fedpace_client *client, const uint8_t *digest, uint32_t offset,
                             uint32_t *highest_offset) {
    if (offset <= *highest_offset) return;
    *highest_offset = offset;
    client->failure_count = 0;
    /* Each call of a resumed upload reports its offset again, and nodes can report other ones. */
    uint32_t key;
    fedpace_copy_bytes(&key, digest, sizeof key);
    if (key == client->transfer_key && offset <= client->transfer_offset) return;
    client->transfer_key = key;
    client->transfer_offset = offset;
    client->transfer_failure_count = 0;
    client->has_progressed = true;
}

bool fedpace_is_same_digest(const uint8_t *left, const uint8_t *right) {
    for (size_t index = 0; index < FEDPACE_DIGEST_BYTES; index++) {
        if (left[index] != right[index]) return false;
    }
    return true;
}

void fedpace_copy_bytes(void *destination, const void *source, size_t length) {
    while (length--) ((uint8_t *)destination)[length] = ((const uint8_t *)source)[length];
}

bool fedpace_has_fields(const fedpace_message *message, uint32_t field_mask) {
    return (message->field_mask & field_mask) == field_mask;
}

uint32_t fedpace_update_checksum(uint32_t checksum, const uint8_t *data, size_t length) {
    checksum = ~checksum;
    while (length--) {
        checksum ^= *data++;
        for (int bit = 0; bit < 8; bit++) checksum = checksum >> 1 ^ (checksum & 1) * 0xEDB88320u;
    }
    return ~checksum;
}

bool fedpace_hash_storage(fedpace_client *client, const fedpace_storage *storage, uint32_t length,
                          uint8_t digest[FEDPACE_DIGEST_BYTES], uint32_t *checksum) {
    const fedpace_platform *platform = client->platform;
    uint32_t offset = 0;
    platform->start_hash(platform->context);
    while (offset < length) {
        const uint32_t count = get_minimum(length - offset, FEDPACE_BUFFER_BYTES);
        if (!storage->read(storage->context, offset, client->buffer, count)) break;
        platform->update_hash(platform->context, client->buffer, count);
        if (checksum) *checksum = fedpace_update_checksum(*checksum, client->buffer, count);
        offset += count;
    }
    platform->finish_hash(platform->context, digest);
    return offset == length;
}

fedpace_status fedpace_read_json_body(fedpace_client *client, fedpace_response *response,
                                      fedpace_message *message) {
    fedpace_refusal *refusal = &client->refusal;
    const unsigned status = refusal->http_status;
    const bool is_valid = fedpace_read_message(client, response, message);
    fedpace_finish_response(client, response);
    if (status < 300) return is_valid ? FEDPACE_OK : FEDPACE_UNAVAILABLE;
    /* Without a reason, the answer is truncated or a proxy's, and does not justify data loss. */
    if (!is_valid || !fedpace_has_fields(message, FIELD_BIT(REASON))) return FEDPACE_UNAVAILABLE;
    fedpace_copy_bytes(refusal->reason, message->reason, FEDPACE_REASON_BYTES);
    refusal->should_check_in = message->should_check_in;
    if (fedpace_has_fields(message, FIELD_BIT(RETRY_AFTER_SECONDS))) {
        refusal->retry_after_milliseconds = GET_MILLISECONDS(message, RETRY_AFTER_SECONDS);
    }
    return status == 408 || status == 429 || status >= 500 ? FEDPACE_UNAVAILABLE : FEDPACE_REFUSED;
}

fedpace_status fedpace_read_json_response(fedpace_client *client, fedpace_message *message) {
    fedpace_response response;
    if (!fedpace_read_head(client, &response, false)) return FEDPACE_UNAVAILABLE;
    return fedpace_read_json_body(client, &response, message);
}

uint32_t fedpace_get_range_end(const fedpace_client *client, uint32_t first, uint32_t length) {
    const uint32_t chunk_bytes = client->config->chunk_bytes;
    return chunk_bytes ? first + get_minimum(chunk_bytes, length - first) : length;
}

uint32_t fedpace_compute_range_overhead(const fedpace_client *client, uint32_t length) {
    const uint32_t chunk_bytes = client->config->chunk_bytes;
    const uint32_t count = chunk_bytes && length ? (length - 1) / chunk_bytes : 0;
    return get_minimum(count, UINT32_MAX / RANGE_REQUEST_BYTES) * RANGE_REQUEST_BYTES;
}

void fedpace_write_range(fedpace_client *client, uint32_t first, uint32_t end) {
    fedpace_write_integer(client, first);
    fedpace_write_text(client, "-");
    fedpace_write_integer(client, end - 1);
}

size_t fedpace_measure_position(const char *text) {
    for (size_t length = 0; length < FEDPACE_POSITION_BYTES; length++) {
        if (!text[length]) return length;
        if (text[length] <= ' ' || text[length] > '~') break;
    }
    return 0;
}

void fedpace_write_position(fedpace_client *client) {
    fedpace_write_text(client, "\r\nfedpace-position: ");
    fedpace_write_text(client, fedpace_measure_position(client->position) ? client->position : "0");
}

void fedpace_store_position(fedpace_client *client, const fedpace_message *message) {
    if (!message->position[0]) return;
    fedpace_copy_bytes(client->position, message->position, FEDPACE_POSITION_BYTES);
}
