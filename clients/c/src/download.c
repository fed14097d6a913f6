/* Resumable, verified download of one version. */
#include "internal.h"

#define REQUEST_BYTES 4200 /* What retry_interval_milliseconds allows for. */
#define MAX_CORRUPTION_COUNT 3
#define MAX_CORRUPTION_DELAY_MILLISECONDS (31 * UINT32_C(86400000))

uint32_t fedpace_get_download_length(const fedpace_model *model) {
    return model->compact_length ? model->compact_length : model->length;
}

static const uint8_t *get_download_digest(const fedpace_model *model) {
    return model->compact_length ? model->compact_digest : model->digest;
}

static void write_path(fedpace_client *client, const fedpace_model *model) {
    fedpace_write_text(client, model->has_content_address ? "weights/" : "versions/");
    fedpace_write_integer(client, model->version);
    fedpace_write_text(client, "/");
    if (model->has_content_address) {
        fedpace_write_digest(client, get_download_digest(model));
    } else {
        fedpace_write_text(client, model->kind == FEDPACE_TRAINING ? "training" : "inference");
    }
}

static fedpace_status download_range(fedpace_client *client, const fedpace_model *model,
                                     const fedpace_storage *storage, uint32_t *offset) {
    const uint32_t first = *offset, length = fedpace_get_download_length(model);
    fedpace_response response;
    fedpace_start_request(client, "GET");
    write_path(client, model);
    fedpace_start_headers(client);
    /* A proxy's copy may be corrupt. */
    if (client->failure_count) fedpace_write_text(client, "\r\ncache-control: no-cache");
    fedpace_write_text(client, "\r\nrange: bytes=");
    fedpace_write_range(client, first, fedpace_get_range_end(client, first, length));
    fedpace_finish_headers(client);
    if (!fedpace_read_head(client, &response, false)) return FEDPACE_UNAVAILABLE;
    if (client->refusal.http_status >= 300) {
        fedpace_message message;
        return fedpace_read_json_body(client, &response, &message);
    }
    /* A proxy may ignore Range and send the whole model; the bytes before `first` are skipped. */
    const uint64_t start = response.has_range ? response.range_start : 0;
    if (start > first) return FEDPACE_UNAVAILABLE;
    if (first && client->config->chunk_bytes) {
        client->downloaded_bytes = add_saturating(client->downloaded_bytes, RANGE_REQUEST_BYTES);
    }
    for (uint32_t position = (uint32_t)start; position < length;) {
        const uint32_t limit = (position < first ? first : length) - position;
        const uint8_t *data;
        const size_t count =
            fedpace_read_body(client, &response, get_minimum(limit, FEDPACE_BUFFER_BYTES), &data);
        if (count == 0) break;
        client->downloaded_bytes = add_saturating(client->downloaded_bytes, (uint32_t)count);
        if (position >= first) {
            if (!storage->write(storage->context, position, data, count)) {
                return FEDPACE_STORAGE_ERROR;
            }
            *offset += (uint32_t)count;
        }
        position += (uint32_t)count;
    }
    fedpace_finish_response(client, &response);
    if (*offset == length) return FEDPACE_OK;
    return client->has_failed || *offset == first ? FEDPACE_UNAVAILABLE : FEDPACE_OK;
}

/* Under a data cap, the delay grows to the interval of as many bytes in requests. The shorter
 * first delays cost three downloads, which the cap's reserve covers. */
static uint32_t record_corrupt_download(fedpace_client *client, uint32_t length) {
    const uint32_t interval = client->retry_interval_milliseconds;
    const uint32_t count = client->corruption_count, request_count = 1 + length / REQUEST_BYTES;
    if (count < MAX_CORRUPTION_COUNT) client->corruption_count++;
    if (count == 0 || interval == FEDPACE_UNKNOWN_INTERVAL) return 0;
    const uint32_t delay =
        get_minimum(interval, MAX_CORRUPTION_DELAY_MILLISECONDS / request_count) * request_count;
    return delay >> 3 * (MAX_CORRUPTION_COUNT - count);
}

static fedpace_status attempt_download(fedpace_client *client, const fedpace_model *model,
                                       const fedpace_storage *storage, uint32_t *offset,
                                       uint32_t *highest_offset) {
    const uint32_t length = fedpace_get_download_length(model);
    uint8_t digest[FEDPACE_DIGEST_BYTES];
    while (*offset < length) {
        const fedpace_status status = download_range(client, model, storage, offset);
        fedpace_record_progress(client, get_download_digest(model), *offset, highest_offset);
        if (status != FEDPACE_OK) return status;
    }
    if (!fedpace_hash_storage(client, storage, length, digest, NULL)) return FEDPACE_STORAGE_ERROR;
    if (fedpace_is_same_digest(digest, get_download_digest(model))) {
        if (client->corruption_count) client->corruption_count--;
        return FEDPACE_OK;
    }
    *offset = 0;
    client->refusal = (fedpace_refusal){.reason = "digest_mismatch"};
    client->refusal.retry_after_milliseconds = record_corrupt_download(client, length);
    return FEDPACE_UNAVAILABLE;
}

fedpace_status fedpace_download(fedpace_client *client, const fedpace_model *model,
                                const fedpace_storage *storage, uint32_t *offset) {
    const bool is_installed = model->kind != FEDPACE_CANDIDATE;
    uint32_t highest_offset = *offset;
    fedpace_status status;
    /* It refers to an earlier model, and the firmware may overwrite it after this call. */
    fedpace_report_failure(client, client->failure, NULL);
    client->failure = FEDPACE_NO_FAILURE;
    if ((unsigned)model->kind > FEDPACE_CANDIDATE || *offset > fedpace_get_download_length(model)) {
        return FEDPACE_INVALID_ARGUMENT;
    }
    if (is_installed && model->version < client->installed_versions[model->kind])
        return FEDPACE_OUTDATED;
    if (model->kind == FEDPACE_INFERENCE) client->requested_version = model->version + 1;
    if (model->kind == FEDPACE_CANDIDATE) client->candidate_version = model->version + 1;
    do status = attempt_download(client, model, storage, offset, &highest_offset);
    while (fedpace_continue_call(client, status));
    if (status == FEDPACE_OK && model->kind == FEDPACE_INFERENCE && client->rollback_download_count)
        client->rollback_download_count--;
    if (status == FEDPACE_OK && is_installed)
        client->installed_versions[model->kind] = model->version;
    return status;
}
