/* Check-in. */
#include "internal.h"

/* Shows a node that was restored from an old copy of its directory what it has lost. */
static void write_highest_version(fedpace_client *client) {
    uint64_t version = 0;
    for (int kind = FEDPACE_TRAINING; kind <= FEDPACE_INFERENCE; kind++) {
        if (client->offered_versions[kind] > version) version = client->offered_versions[kind];
        if (client->installed_versions[kind] > version) version = client->installed_versions[kind];
    }
    if (version == 0) return;
    fedpace_write_text(client, "\r\nfedpace-highest-version: ");
    fedpace_write_integer(client, version);
}

static fedpace_status attempt_check_in(fedpace_client *client, fedpace_offer *offer) {
    fedpace_message message;
    fedpace_start_request(client, "GET");
    fedpace_write_text(client, "check-in/");
    fedpace_write_path_segment(client, client->config->device_id);
    fedpace_start_headers(client);
    write_highest_version(client);
    fedpace_finish_headers(client);
    const fedpace_status status = fedpace_read_json_response(client, &message);
    if (status != FEDPACE_OK) return status;
    if (!fedpace_has_fields(&message, FIELD_BIT(ACTION) | FIELD_BIT(VERSION) | FIELD_BIT(DIGEST) |
                                          FIELD_BIT(INFERENCE_VERSION) |
                                          FIELD_BIT(INFERENCE_DIGEST) | FIELD_BIT(LENGTH) |
                                          FIELD_BIT(RETRY_AFTER_SECONDS)) ||
        message.integers[FIELD_LENGTH] > UINT32_MAX) {
        return FEDPACE_UNAVAILABLE;
    }
    for (int kind = FEDPACE_TRAINING; kind <= FEDPACE_INFERENCE; kind++) {
        const uint64_t version = message.integers[FIELD_VERSION + kind];
        if (version < client->offered_versions[kind] ||
            version < client->installed_versions[kind]) {
            return FEDPACE_UNAVAILABLE;
        }
    }
    for (int kind = FEDPACE_TRAINING; kind <= FEDPACE_INFERENCE; kind++) {
        fedpace_model *model = kind == FEDPACE_TRAINING ? &offer->training : &offer->inference;
        model->kind = (fedpace_weights_kind)kind;
        model->version = client->offered_versions[kind] = message.integers[FIELD_VERSION + kind];
        model->length = (uint32_t)message.integers[FIELD_LENGTH];
        fedpace_copy_bytes(model->digest, message.digests[kind], FEDPACE_DIGEST_BYTES);
    }
    offer->should_train = message.should_train;
    offer->retry_after_milliseconds = message.retry_after_milliseconds;
    return FEDPACE_OK;
}

fedpace_status fedpace_check_in(fedpace_client *client, fedpace_offer *offer) {
    fedpace_status status;
    do status = attempt_check_in(client, offer);
    while (fedpace_continue_call(client, status));
    return status;
}
