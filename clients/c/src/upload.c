/* Resumable upload and receipt lookup. */
#include <float.h>

#include "internal.h"

#define MINIMUM_BODY_BYTES 256
#define MAX_LOST_BODY_COUNT 16

static fedpace_status convert_receipt(const fedpace_message *message, uint64_t base_version,
                                      fedpace_receipt *receipt) {
    if (!fedpace_has_fields(message, FIELD_BIT(STATUS) | FIELD_BIT(BASE_VERSION) |
                                         FIELD_BIT(DIGEST) | FIELD_BIT(CURRENT_VERSION)) ||
        message->integers[FIELD_BASE_VERSION] != base_version ||
        message->status > FEDPACE_REJECTED) {
        return FEDPACE_UNAVAILABLE;
    }
    receipt->outcome = (fedpace_outcome)message->status;
    receipt->current_version = message->integers[FIELD_CURRENT_VERSION];
    receipt->version = message->integers[FIELD_VERSION];
    receipt->weight = message->weight;
    fedpace_copy_bytes(receipt->reason, message->reason, FEDPACE_REASON_BYTES);
    return FEDPACE_OK;
}

typedef struct {
    const fedpace_update *update;
    const fedpace_storage *storage;
    uint8_t digest[FEDPACE_DIGEST_BYTES];
    uint32_t highest_offset;
    uint32_t sent_bytes;   /* With RANGE_REQUEST_BYTES for each body. */
    bool is_first_request; /* No node can hold any bytes yet. */
    bool has_sent_body;    /* In the latest request. */
} upload_state;

/* Where there may be a data cap, each lost body after the first halves the next one, and each
 * acknowledged one doubles it again. An outage of any length then wastes few bytes. */
static uint32_t get_body_end(const fedpace_client *client, uint32_t first, uint32_t length) {
    const uint32_t end = fedpace_get_range_end(client, first, length);
    if (!client->retry_interval_milliseconds || !client->lost_body_count) return end;
    const uint32_t limit = fedpace_get_range_end(client, 0, length) >> (client->lost_body_count - 1);
    return first + get_minimum(end - first, limit < MINIMUM_BODY_BYTES ? MINIMUM_BODY_BYTES : limit);
}

/* Sends the head for one range from `first`, and returns the range's end.
 * With first == update->length, the request only asks for the offset. */
static uint32_t send_head(fedpace_client *client, const upload_state *state, uint32_t first) {
    const fedpace_update *update = state->update;
    const uint32_t end = get_body_end(client, first, update->length);
    fedpace_start_device_request(client, "PUT", "updates/", update->base.version);
    fedpace_write_schema_digest(client);
    fedpace_write_text(client, "\r\nfedpace-digest: ");
    fedpace_write_digest(client, state->digest);
    fedpace_write_text(client, "\r\nfedpace-base-digest: ");
    fedpace_write_digest(client, update->base.digest);
    fedpace_write_text(client, "\r\nfedpace-sample-count: ");
    fedpace_write_integer(client, update->sample_count);
    fedpace_write_text(client, "\r\nfedpace-encoding: ");
    fedpace_write_text(client, fedpace_encoding_names[update->encoding]);
    if (end == update->length) fedpace_write_position(client); /* It can get the receipt. */
    /* The integer encoders write their minimum for a value that is not finite. */
    if (update->encoding != FEDPACE_FLOAT32 && update->encoding != FEDPACE_FLOAT16 &&
        update->encoding != FEDPACE_MIXED_FLOAT16) {
        fedpace_write_text(client, "\r\nfedpace-nan-marker: 1");
    }
    if (update->has_training_loss) {
        fedpace_write_text(client, "\r\nfedpace-training-loss: ");
        fedpace_write_float(client, update->training_loss);
    }
    if (update->work_fraction > 0 && update->work_fraction < 1) {
        fedpace_write_text(client, "\r\nfedpace-work-fraction: ");
        fedpace_write_float(client, update->work_fraction);
    }
    /* Without the header, as after a reboot, the coordinator assumes one float32 download. */
    const uint64_t range_bytes = fedpace_compute_range_overhead(client, update->length);
    if (client->downloaded_bytes || range_bytes) {
        const uint64_t bytes =
            client->downloaded_bytes ? client->downloaded_bytes : update->length + range_bytes;
        fedpace_write_text(client, "\r\nfedpace-downloaded-bytes: ");
        fedpace_write_integer(client, bytes + range_bytes);
    }
    /* A node writes every ranged body to its spool, so a whole payload is sent as a plain PUT. */
    if (end - first < update->length) {
        fedpace_write_text(client, "\r\ncontent-range: bytes ");
        if (first < end) fedpace_write_range(client, first, end);
        fedpace_write_text(client, first < end ? "/" : "*/");
        fedpace_write_integer(client, update->length);
    }
    fedpace_write_text(client, "\r\ncontent-length: ");
    fedpace_write_integer(client, end - first);
    if (state->is_first_request) fedpace_write_text(client, "\r\nexpect: 100-continue");
    fedpace_finish_headers(client);
    return end;
}

static fedpace_status send_range(fedpace_client *client, upload_state *state, uint32_t first,
                                 fedpace_message *message) {
    const fedpace_storage *storage = state->storage;
    const uint32_t end = send_head(client, state, first);
    /* Later requests omit Expect, so a proxy that ignores it costs one timeout. */
    if (state->is_first_request) {
        fedpace_response response;
        state->is_first_request = false;
        if (!fedpace_read_head(client, &response, true)) return FEDPACE_UNAVAILABLE;
        if (client->refusal.http_status != 100) {
            response.should_close = true; /* The announced body was not sent. */
            return fedpace_read_json_body(client, &response, message);
        }
        client->refusal.http_status = 0;
        client->buffer_start = client->buffer_end = 0;
    }
    while (first < end && !client->has_failed) {
        const uint32_t count = get_minimum(end - first, FEDPACE_BUFFER_BYTES);
        state->sent_bytes = add_saturating(
            state->sent_bytes, count + (state->has_sent_body ? 0 : RANGE_REQUEST_BYTES));
        state->has_sent_body = true;
        if (!storage->read(storage->context, first, client->buffer, count))
            return FEDPACE_STORAGE_ERROR;
        fedpace_send_buffer(client, count);
        first += count;
    }
    return fedpace_read_json_response(client, message);
}

static fedpace_status attempt_upload(fedpace_client *client, upload_state *state,
                                     fedpace_receipt *receipt) {
    const uint32_t length = state->update->length;
    fedpace_message message;
    for (uint32_t first = state->is_first_request ? 0 : length;;) {
        state->has_sent_body = false;
        const fedpace_status status = send_range(client, state, first, &message);
        if (status == FEDPACE_REFUSED && fedpace_equal_text(message.reason, "digest_mismatch")) {
            return FEDPACE_UNAVAILABLE; /* The bytes were corrupted after they were hashed. */
        }
        if (status != FEDPACE_OK) return status;
        if (client->refusal.http_status != 202) break;
        const uint64_t offset = message.integers[FIELD_OFFSET];
        if (!fedpace_has_fields(&message, FIELD_BIT(OFFSET)) || offset > length) {
            return FEDPACE_UNAVAILABLE;
        }
        /* A complete payload without a receipt is finished by sending its last byte again. */
        const uint32_t next = get_minimum((uint32_t)offset, length - 1);
        if (first < length && next <= first) return FEDPACE_UNAVAILABLE;
        if (first == length) client->has_queried_offset = true;
        if (first < length && client->lost_body_count) client->lost_body_count--;
        first = next;
        fedpace_record_progress(client, state->digest, first, &state->highest_offset);
    }
    if (!fedpace_is_same_digest(message.digests[0], state->digest)) return FEDPACE_UNAVAILABLE;
    fedpace_store_position(client, &message);
    return convert_receipt(&message, state->update->base.version, receipt);
}

fedpace_status fedpace_upload(fedpace_client *client, const fedpace_update *update,
                              const fedpace_storage *storage, bool should_resume,
                              fedpace_receipt *receipt) {
    const bool is_finite = update->training_loss >= -FLT_MAX && update->training_loss <= FLT_MAX;
    upload_state state = {.update = update, .storage = storage, .is_first_request = !should_resume};
    fedpace_status status;
    if ((unsigned)update->encoding > FEDPACE_MIXED_INT16 || update->length == 0 ||
        !(update->work_fraction >= 0 && update->work_fraction <= 1) ||
        (update->has_training_loss && !is_finite)) {
        return FEDPACE_INVALID_ARGUMENT;
    }
    uint32_t checksum = 0;
    if (!fedpace_hash_storage(client, storage, update->length, state.digest, &checksum))
        return FEDPACE_STORAGE_ERROR;
    uint32_t key, expected_checksum = update->checksum;
    fedpace_copy_bytes(&key, update->base.digest, sizeof key);
    key ^= (uint32_t)update->base.version; /* Two versions can have one digest. */
    if (!expected_checksum && should_resume && key == client->upload_key) {
        expected_checksum = client->upload_checksum;
    }
    client->upload_checksum = 0;
    if (expected_checksum && checksum != expected_checksum) {
        client->refusal = (fedpace_refusal){.reason = "corrupt_payload", .should_check_in = true};
        return FEDPACE_REFUSED;
    }
    do {
        status = attempt_upload(client, &state, receipt);
        if (state.has_sent_body && client->lost_body_count < MAX_LOST_BODY_COUNT) {
            client->lost_body_count++; /* An answer resets it. */
        }
    } while (fedpace_continue_call(client, status));
    client->upload_key = key;
    if (status == FEDPACE_UNAVAILABLE) client->upload_checksum = checksum;
    if (status == FEDPACE_OK) client->downloaded_bytes = 0;
    if (status == FEDPACE_REFUSED) {
        client->downloaded_bytes = add_saturating(client->downloaded_bytes, state.sent_bytes);
    }
    return status;
}

fedpace_status fedpace_get_receipt(fedpace_client *client, uint64_t base_version,
                                   fedpace_receipt *receipt) {
    fedpace_message message;
    fedpace_status status;
    do {
        fedpace_start_device_request(client, "GET", "updates/", base_version);
        fedpace_finish_headers(client);
        status = fedpace_read_json_response(client, &message);
        if (status == FEDPACE_OK) status = convert_receipt(&message, base_version, receipt);
    } while (fedpace_continue_call(client, status));
    return status;
}
