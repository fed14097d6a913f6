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

/* An abort of another version then does not end the interval between inference downloads. */
static void write_installed_version(fedpace_client *client) {
    const uint64_t version = client->installed_versions[FEDPACE_INFERENCE];
    if (!(client->config->features & FEDPACE_FEATURE_COMPACT)) return;
    /* Version 0 is also the value of firmware that has not restored it after a reboot. */
    if (version == 0 && client->requested_version != 1) return;
    fedpace_write_text(client, "\r\nfedpace-installed-version: ");
    fedpace_write_integer(client, version);
}

static void write_features(fedpace_client *client) {
    static const char *const names[] = {"compact", "deadline", "validation", "configuration",
                                        "signature"};
    const uint32_t features = (client->config->features & 7) |
                              (client->config->job_option_count ? 8 : 0) |
                              (client->platform->verify_signature ? 16 : 0);
    const char *separator = "\r\nfedpace-features: ";
    for (unsigned index = 0; index < sizeof names / sizeof *names; index++) {
        if (!(features >> index & 1)) continue;
        fedpace_write_text(client, separator);
        fedpace_write_text(client, names[index]);
        separator = ",";
    }
    if (client->config->cohort) {
        fedpace_write_text(client, "\r\nfedpace-cohort: ");
        fedpace_write_text(client, client->config->cohort);
    }
}

void fedpace_report_failure(fedpace_client *client, fedpace_failure failure,
                            const fedpace_model *model) {
    if (failure == FEDPACE_NO_FAILURE) return;
    client->failure_mask |= (uint8_t)(1u << (get_minimum(failure, FEDPACE_FAILURE_OTHER) - 1));
    if (failure != FEDPACE_FAILURE_INFERENCE) return;
    /* Not the version from before a reboot, which a later model may have caused. */
    uint64_t version = client->requested_version;
    if (version && version <= client->installed_versions[FEDPACE_INFERENCE]) {
        version = client->installed_versions[FEDPACE_INFERENCE] + 1; /* It was renumbered. */
    }
    if (model) version = model->version + 1;
    if (version > client->failed_version) client->failed_version = version;
}

/* "inference" is first, since it can abort a release and every node reads the first header. */
static void write_failures(fedpace_client *client) {
    static const char *const names[] = {"out_of_memory", "no_data",       "diverged",  "storage",
                                        "interrupted",   "configuration", "inference", "other"};
    static const char *const prefixes[] = {"\r\nfedpace-failure: ",
                                           "\r\nfedpace-further-failures: ", ","};
    uint32_t written_count = 0;
    for (unsigned count = 0; count < FEDPACE_FAILURE_OTHER; count++) {
        const unsigned index = (FEDPACE_FAILURE_INFERENCE - 1 + count) % FEDPACE_FAILURE_OTHER;
        if (!(client->failure_mask >> index & 1)) continue;
        fedpace_write_text(client, prefixes[get_minimum(written_count++, 2)]);
        fedpace_write_text(client, names[index]);
    }
    if (!client->failed_version) return;
    fedpace_write_text(client, "\r\nfedpace-failed-version: ");
    fedpace_write_integer(client, client->failed_version - 1);
}

static void convert_configuration(const fedpace_config *config, const fedpace_message *message,
                                  float values[FEDPACE_MAX_CONFIGURATION_COUNT]) {
    for (uint32_t index = 0; index < FEDPACE_MAX_CONFIGURATION_COUNT; index++) {
        values[index] = message->configuration_mask >> index & 1 ? message->configuration[index]
                        : index < config->job_option_count
                            ? config->job_options[index].default_value
                            : 0;
    }
}

static void convert_model(const fedpace_message *message, int kind, fedpace_model *model) {
    const uint32_t compact_mask =
        FIELD_BIT(COMPACT_ENCODING) | FIELD_BIT(COMPACT_DIGEST) | FIELD_BIT(COMPACT_LENGTH);
    const uint64_t compact_length = message->integers[FIELD_COMPACT_LENGTH + kind];
    *model = (fedpace_model){
        .version = message->integers[FIELD_VERSION + kind],
        .length = (uint32_t)message->integers[FIELD_LENGTH],
        .kind = (fedpace_weights_kind)kind,
        /* A node that sends neither field may lack content-addressed paths. */
        .has_content_address = message->field_mask &
                               (FIELD_BIT(UPLOAD_ENCODING) | FIELD_BIT(INFERENCE_INTERVAL_SECONDS)),
    };
    fedpace_copy_bytes(model->digest, message->digests[kind], FEDPACE_DIGEST_BYTES);
    if (fedpace_has_fields(message, compact_mask << kind) && compact_length > 0 &&
        compact_length <= model->length) {
        model->encoding = (fedpace_encoding)message->encodings[kind];
        model->compact_length = (uint32_t)compact_length;
        model->has_content_address = true;
        fedpace_copy_bytes(model->compact_digest,
                           message->digests[FIELD_COMPACT_DIGEST - FIELD_DIGEST + kind],
                           FEDPACE_DIGEST_BYTES);
    }
}

static void convert_offer(const fedpace_message *message, fedpace_offer *offer) {
    const uint64_t minimum_count = message->integers[FIELD_MINIMUM_SAMPLE_COUNT];
    convert_model(message, FEDPACE_TRAINING, &offer->training);
    convert_model(message, FEDPACE_INFERENCE, &offer->inference);
    convert_model(message, FEDPACE_CANDIDATE, &offer->candidate);
    offer->should_train = message->should_train;
    offer->has_threshold = message->has_threshold;
    offer->threshold = message->threshold;
    offer->retry_after_milliseconds = GET_MILLISECONDS(message, RETRY_AFTER_SECONDS);
    offer->should_validate =
        fedpace_has_fields(message, FIELD_BIT(VALIDATION_TRIAL) | FIELD_BIT(CANDIDATE_VERSION) |
                                        FIELD_BIT(CANDIDATE_DIGEST));
    offer->validation_trial = message->integers[FIELD_VALIDATION_TRIAL];
    offer->deadline_milliseconds = fedpace_has_fields(message, FIELD_BIT(DEADLINE_SECONDS))
                                       ? GET_MILLISECONDS(message, DEADLINE_SECONDS)
                                       : UINT32_MAX;
    offer->minimum_sample_count = minimum_count < UINT32_MAX ? (uint32_t)minimum_count : UINT32_MAX;
    offer->upload_encoding =
        (fedpace_encoding)message->encodings[FIELD_UPLOAD_ENCODING - FIELD_COMPACT_ENCODING];
    offer->inference_interval_milliseconds = GET_MILLISECONDS(message, INFERENCE_INTERVAL_SECONDS);
}

/* Hashes `text` with its terminating zero. */
static void hash_text(const fedpace_platform *platform, const char *text) {
    do platform->update_hash(platform->context, (const uint8_t *)text, 1);
    while (*text++);
}

/* The signature covers the form that fedpace_download() will store, its encoding, and the bin
 * of its threshold. */
static bool is_signed(fedpace_client *client, const fedpace_message *message) {
    const fedpace_platform *platform = client->platform;
    fedpace_model model;
    uint8_t bytes[FEDPACE_DIGEST_BYTES];
    convert_model(message, FEDPACE_INFERENCE, &model);
    for (unsigned index = 0; index < 8; index++) {
        bytes[7 - index] = (uint8_t)model.version;
        model.version >>= 8;
    }
    bytes[8] = (uint8_t)model.encoding;
    platform->start_hash(platform->context);
    hash_text(platform, "fedpace-model");
    hash_text(platform, client->config->model_name);
    platform->update_hash(platform->context, bytes, 9);
    platform->update_hash(platform->context, model.digest, FEDPACE_DIGEST_BYTES);
    platform->update_hash(platform->context,
                          model.compact_length ? model.compact_digest : model.digest,
                          FEDPACE_DIGEST_BYTES);
    if (message->has_threshold) {
        const uint32_t bin = fedpace_compute_bin(message->threshold);
        for (unsigned index = 0; index < 4; index++) bytes[3 - index] = (uint8_t)(bin >> 8 * index);
        platform->update_hash(platform->context, bytes, 4);
    }
    platform->finish_hash(platform->context, bytes);
    /* A verification is slow on a microcontroller, and most check-ins repeat the last model. */
    if (!fedpace_is_same_digest(bytes, client->verified_digest) &&
        !platform->verify_signature(platform->context, bytes, message->signature[0],
                                    message->signature[1])) {
        return false;
    }
    fedpace_copy_bytes(client->verified_digest, bytes, FEDPACE_DIGEST_BYTES);
    return true;
}

static fedpace_status attempt_check_in(fedpace_client *client, fedpace_offer *offer) {
    fedpace_message message;
    fedpace_start_request(client, "GET");
    fedpace_write_text(client, "check-in/");
    fedpace_write_path_segment(client, client->config->device_id);
    fedpace_start_headers(client);
    fedpace_write_position(client);
    write_highest_version(client);
    write_installed_version(client);
    write_features(client);
    write_failures(client);
    fedpace_write_schema_digest(client);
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
    if (client->platform->verify_signature && !is_signed(client, &message)) {
        fedpace_copy_bytes(client->refusal.reason, "invalid_signature", sizeof "invalid_signature");
        return FEDPACE_UNAVAILABLE;
    }
    convert_offer(&message, offer);
    convert_configuration(client->config, &message, offer->configuration);
    client->failure = FEDPACE_NO_FAILURE;
    client->failed_version = client->failure_mask = 0;
    client->retry_interval_milliseconds = get_minimum(
        GET_MILLISECONDS(&message, RETRY_INTERVAL_SECONDS), FEDPACE_UNKNOWN_INTERVAL - 1);
    if (client->retry_interval_milliseconds) { /* The data cap's interval allows for one request. */
        const uint32_t length = fedpace_get_download_length(&offer->inference);
        const float ratio =
            (float)fedpace_compute_range_overhead(client, length) / (float)(length ? length : 1);
        const float extra = ratio * (float)offer->inference_interval_milliseconds;
        offer->inference_interval_milliseconds = add_saturating(
            offer->inference_interval_milliseconds, extra < 4e9f ? (uint32_t)extra : UINT32_MAX);
    }
    if (client->rollback_download_count || client->installed_versions[FEDPACE_INFERENCE] <
                                               message.integers[FIELD_MINIMUM_INFERENCE_VERSION]) {
        /* A download for a validation may pass through spare flash without being installed. */
        client->rollback_download_count = offer->should_validate ? 2 : 1;
        offer->inference_interval_milliseconds = 0;
    }
    if (offer->inference.version + 1 == client->candidate_version) { /* It may still be in flash. */
        client->requested_version = client->candidate_version;
    }
    fedpace_store_position(client, &message);
    client->offered_versions[FEDPACE_TRAINING] = offer->training.version;
    client->offered_versions[FEDPACE_INFERENCE] = offer->inference.version;
    return FEDPACE_OK;
}

fedpace_status fedpace_check_in(fedpace_client *client, fedpace_offer *offer) {
    fedpace_status status;
    fedpace_report_failure(client, client->failure, NULL);
    do status = attempt_check_in(client, offer);
    while (fedpace_continue_check_in(client, status));
    return status;
}
