/* Resumable upload and receipt lookup. */
#include <float.h>

#include "internal.h"

static const char *const ENCODING_NAMES[] = {"float32", "float16", "int8"};

static void start_update_request(fedpace_client *client, const char *method,
                                 uint64_t base_version) {
    fedpace_start_request(client, method);
    fedpace_write_text(client, "updates/");
    fedpace_write_integer(client, base_version);
    fedpace_write_text(client, "/");
    fedpace_write_path_segment(client, client->config->device_id);
    fedpace_start_headers(client);
}

static fedpace_status convert_receipt(const fedpace_message *message, uint64_t base_version,
                                      fedpace_receipt *receipt) {
    if (!fedpace_has_fields(message, FIELD_BIT(STATUS) | FIELD_BIT(BASE_VERSION) |
                                         FIELD_BIT(DIGEST) | FIELD_BIT(CURRENT_VERSION)) ||
        message->integers[FIELD_BASE_VERSION] != base_version) {
        return FEDPACE_UNAVAILABLE;
    }
    receipt->outcome = message->outcome;
    receipt->current_version = message->integers[FIELD_CURRENT_VERSION];
    receipt->version = message->integers[FIELD_VERSION];
    receipt->weight = message->weight;
    fedpace_copy_bytes(receipt->reason, message->reason, FEDPACE_REASON_BYTES);
    return FEDPACE_OK;
}

/* Sends one range from `first`. With first == update->length, it only asks for the offset. */
static bool send_range(fedpace_client *client, const fedpace_update *update,
                       const fedpace_storage *storage, const uint8_t *digest, uint32_t first) {
    uint32_t end = first;
    start_update_request(client, "PUT", update->base.version);
    fedpace_write_text(client, "\r\nfedpace-digest: ");
    fedpace_write_digest(client, digest);
    fedpace_write_text(client, "\r\nfedpace-base-digest: ");
    fedpace_write_digest(client, update->base.digest);
    fedpace_write_text(client, "\r\nfedpace-sample-count: ");
    fedpace_write_integer(client, update->sample_count);
    fedpace_write_text(client, "\r\nfedpace-encoding: ");
    fedpace_write_text(client, ENCODING_NAMES[update->encoding]);
    if (update->has_training_loss) {
        fedpace_write_text(client, "\r\nfedpace-training-loss: ");
        fedpace_write_float(client, update->training_loss);
    }
    fedpace_write_text(client, "\r\ncontent-range: bytes ");
    if (first < update->length) end = fedpace_write_range(client, first, update->length);
    fedpace_write_text(client, first < update->length ? "/" : "*/");
    fedpace_write_integer(client, update->length);
    fedpace_write_text(client, "\r\ncontent-length: ");
    fedpace_write_integer(client, end - first);
    fedpace_finish_headers(client);
    while (first < end && !client->has_failed) {
        const uint32_t count = get_minimum(end - first, FEDPACE_BUFFER_BYTES);
        if (!storage->read(storage->context, first, client->buffer, count)) return false;
        fedpace_send_buffer(client, count);
        first += count;
    }
    return true;
}

/* The offset query also gets the refusals that headers decide, as Expect: 100-continue would. */
static fedpace_status attempt_upload(fedpace_client *client, const fedpace_update *update,
                                     const fedpace_storage *storage, const uint8_t *digest,
                                     uint32_t *highest_offset, fedpace_receipt *receipt) {
    fedpace_message message;
    for (uint32_t first = update->length;;) {
        if (!send_range(client, update, storage, digest, first)) return FEDPACE_STORAGE_ERROR;
        const fedpace_status status = fedpace_read_json_response(client, &message);
        if (status == FEDPACE_REFUSED && fedpace_equal_text(message.reason, "digest_mismatch")) {
            return FEDPACE_UNAVAILABLE; /* The bytes were corrupted after they were hashed. */
        }
        if (status != FEDPACE_OK) return status;
        if (client->refusal.http_status != 202) break;
        const uint64_t offset = message.integers[FIELD_OFFSET];
        if (!fedpace_has_fields(&message, FIELD_BIT(OFFSET)) || offset > update->length) {
            return FEDPACE_UNAVAILABLE;
        }
        /* A complete payload without a receipt is finished by sending its last byte again. */
        const uint32_t next = get_minimum((uint32_t)offset, update->length - 1);
        if (first < update->length && next <= first) return FEDPACE_UNAVAILABLE;
        first = next;
        fedpace_record_progress(client, first, highest_offset);
    }
    if (!fedpace_is_same_digest(message.digests[0], digest)) return FEDPACE_UNAVAILABLE;
    return convert_receipt(&message, update->base.version, receipt);
}

fedpace_status fedpace_upload(fedpace_client *client, const fedpace_update *update,
                              const fedpace_storage *storage, fedpace_receipt *receipt) {
    const bool is_finite = update->training_loss >= -FLT_MAX && update->training_loss <= FLT_MAX;
    uint8_t digest[FEDPACE_DIGEST_BYTES];
    uint32_t highest_offset = 0;
    fedpace_status status;
    if ((unsigned)update->encoding > FEDPACE_INT8 || update->length == 0 ||
        (update->has_training_loss && !is_finite)) {
        return FEDPACE_INVALID_ARGUMENT;
    }
    if (!fedpace_hash_storage(client, storage, update->length, digest))
        return FEDPACE_STORAGE_ERROR;
    do status = attempt_upload(client, update, storage, digest, &highest_offset, receipt);
    while (fedpace_continue_call(client, status));
    return status;
}

fedpace_status fedpace_get_receipt(fedpace_client *client, uint64_t base_version,
                                   fedpace_receipt *receipt) {
    fedpace_message message;
    fedpace_status status;
    do {
        start_update_request(client, "GET", base_version);
        fedpace_finish_headers(client);
        status = fedpace_read_json_response(client, &message);
        if (status == FEDPACE_OK) status = convert_receipt(&message, base_version, receipt);
    } while (fedpace_continue_call(client, status));
    return status;
}
