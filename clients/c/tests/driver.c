/* Runs one client call against scripted responses, for tests/client/test_c_client.py.
 *
 * driver encode BIT_COUNT           float32 values on stdin; the payload on stdout
 * driver recode FROM TO             a payload of LAYOUT in storage.bin, to payload.bin; prints its
 * encoding driver CALL DEVICE_ID PIECE_BYTES ATTEMPT_COUNT INSTALLED_VERSION VERSION DIGEST LENGTH
 * OFFSET
 *
 * Responses come from stdin, PIECE_BYTES at a time; the n-th connection stops at the n-th 0x1E
 * separator. An upload resumes if OFFSET is not 0. Requests go to requests.bin, and storage.bin is
 * the flash. The result is JSON. The call "cycle" announces every feature, and then downloads,
 * validates and uploads as the offer says. The call "inference" downloads OFFSET times. The call
 * "outage" checks in, and then repeats an upload until it is answered, at most 100 times. The
 * call "restarted" repeats a check-in likewise, and "corrupt" a download. The call "configured"
 * declares job options and reports a failure. The call "failures" reports several in one cycle.
 * The call "changed" uploads twice, and changes the payload in between. The environment can set
 * HOST_COUNT, CHUNK_BYTES and RANDOM_NUMBER.
 */
#include <inttypes.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "../host/platform.h"

#define SEPARATOR 0x1E

static FILE *requests;
static size_t piece_bytes;
static bool is_at_separator;

static bool connect_script(void *context, const char *host) {
    (void)context, (void)host;
    is_at_separator = false;
    return true;
}

static bool record_request(void *context, const uint8_t *data, size_t length) {
    (void)context;
    return fwrite(data, 1, length, requests) == length;
}

static size_t receive_script(void *context, uint8_t *data, size_t capacity) {
    size_t count = 0;
    (void)context;
    while (count < capacity && count < piece_bytes && !is_at_separator) {
        const int byte = getchar();
        is_at_separator = byte == SEPARATOR || byte == EOF;
        if (!is_at_separator) data[count++] = (uint8_t)byte;
    }
    return count;
}

static void disconnect_script(void *context) {
    uint8_t byte;
    while (receive_script(context, &byte, 1)) continue;
}

static void record_sleep(void *context, uint32_t milliseconds) {
    (void)context;
    printf("%" PRIu32 ",", milliseconds);
}

static uint32_t get_variable(const char *name, uint32_t default_value) {
    return getenv(name) ? (uint32_t)atoi(getenv(name)) : default_value;
}

static uint32_t get_fixed_random(void *context) {
    (void)context;
    return get_variable("RANDOM_NUMBER", 0);
}

static void print_hexadecimal(const char *name, const void *data, size_t length) {
    printf(",\"%s\":\"", name);
    for (size_t index = 0; index < length; index++) printf("%02x", ((const uint8_t *)data)[index]);
    putchar('"');
}

static int encode_values(int bit_count) {
    static float values[1 << 20];
    float largest_magnitude = 0;
    size_t count = 0;
    uint8_t bytes[4];
    for (; count < sizeof values / sizeof *values && fread(bytes, 4, 1, stdin); count++) {
        values[count] = fedpace_decode_float32(bytes);
        largest_magnitude = fmaxf(largest_magnitude, fabsf(values[count]));
    }
    const float scale = fedpace_compute_int8_scale(largest_magnitude);
    fedpace_encode_float32(scale, bytes);
    if (bit_count == 8) fwrite(bytes, 4, 1, stdout);
    for (size_t index = 0; index < count; index++) {
        if (bit_count == 32) fedpace_encode_float32(values[index], bytes);
        if (bit_count == 16) fedpace_encode_float16(values[index], bytes);
        if (bit_count == 8) bytes[0] = fedpace_encode_int8(values[index], scale);
        fwrite(bytes, (size_t)bit_count / 8, 1, stdout);
    }
    return EXIT_SUCCESS;
}

static const fedpace_tensor TENSORS[] = {{40000, true, "first parameter [40000]"},
                                         {3, false, "statistic statistic [3]"},
                                         {1, true, "scalar parameter [1]"},
                                         {25532, true, "last parameter [25532]"}};
static const fedpace_layout LAYOUT = {TENSORS, 4};

static float get_value(void *context, uint32_t index) {
    return ((float *)context)[index];
}

static int recode_payload(int source_encoding, int target_encoding) {
    static float values[1 << 16];
    const fedpace_storage source = open_file_storage("storage.bin");
    const fedpace_storage target = open_file_storage("payload.bin");
    fedpace_update update = {.base.length = sizeof values};
    update.encoding = (fedpace_encoding)target_encoding;
    update.base.encoding = (fedpace_encoding)source_encoding;
    uint8_t byte;
    while (source.read(source.context, update.base.compact_length, &byte, 1)) {
        update.base.compact_length++;
    }
    /* Reads of 1,021 values start inside blocks and cross tensors. */
    for (uint32_t first = 0; first < 1 << 16; first += 1021) {
        const uint32_t count = first + 1021 < 1 << 16 ? 1021 : (1 << 16) - first;
        if (fedpace_read_weights(&LAYOUT, &update.base, &source, first, values + first, count)) {
            return EXIT_FAILURE;
        }
    }
    if (fedpace_write_update(&LAYOUT, get_value, values, &target, &update)) return EXIT_FAILURE;
    printf("%d %" PRIu32 "\n", (int)update.encoding, update.length);
    return EXIT_SUCCESS;
}

/* Reports the float32 values in `storage` as the served model's normal scores, and their negatives
 * as the candidate's anomaly scores. */
static fedpace_status report_metrics(fedpace_client *client, const fedpace_storage *storage) {
    static fedpace_metrics served, candidate = {.counters = {{"missed", 3}, {"a\r\nb", 16}}};
    const fedpace_report report = {4, 2, 1, 16};
    uint8_t bytes[4];
    bool is_recorded;
    for (uint32_t offset = 0; storage->read(storage->context, offset, bytes, 4); offset += 4) {
        fedpace_add_score(&served.normal_scores, fedpace_decode_float32(bytes));
        fedpace_add_score(&candidate.anomaly_scores, -fedpace_decode_float32(bytes));
    }
    return fedpace_report_metrics(client, &report, &served, &candidate, &is_recorded);
}

static fedpace_status run_cycle(fedpace_client *client, const fedpace_storage *storage,
                                fedpace_offer *offer, fedpace_receipt *receipt) {
    uint32_t offsets[2] = {0};
    bool is_recorded = true;
    fedpace_status status = fedpace_check_in(client, offer);
    if (!status && offer->should_validate) {
        const fedpace_report report = {offer->validation_trial, INFINITY, NAN, 16};
        status = fedpace_download(client, &offer->candidate, storage, &offsets[0]);
        if (!status) status = fedpace_report_validation(client, &report, &is_recorded);
    }
    if (!status) status = fedpace_download(client, &offer->training, storage, &offsets[1]);
    if (status) return status;
    const fedpace_update update = {.base = offer->training,
                                   .length = offsets[1],
                                   .sample_count = is_recorded ? offer->minimum_sample_count : 1,
                                   .encoding = offer->upload_encoding,
                                   .work_fraction =
                                       offer->deadline_milliseconds == 1500 ? 0.25f : 0};
    return fedpace_upload(client, &update, storage, false, receipt);
}

/* Calls three times, of which the script should answer only the last two. */
static fedpace_status report_failure(fedpace_client *client, fedpace_offer *offer) {
    client->installed_versions[FEDPACE_INFERENCE] = 1; /* As after a reboot. */
    client->failure = FEDPACE_FAILURE_INFERENCE;
    for (int index = 0; index < 2; index++) fedpace_check_in(client, offer);
    return fedpace_check_in(client, offer);
}

/* Fails on the inference weights, then in the job, and checks in twice. */
static fedpace_status report_failures(fedpace_client *client, const fedpace_storage *storage,
                                      fedpace_offer *offer) {
    uint32_t offsets[2] = {0};
    fedpace_check_in(client, offer);
    fedpace_download(client, &offer->inference, storage, &offsets[0]);
    client->failure = FEDPACE_FAILURE_INFERENCE;
    fedpace_download(client, &offer->training, storage, &offsets[1]);
    client->failure = FEDPACE_FAILURE_NO_DATA;
    fedpace_report_failure(client, FEDPACE_FAILURE_STORAGE, NULL);
    fedpace_check_in(client, offer);
    return fedpace_check_in(client, offer);
}

/* Checks in, downloads the inference weights `count` times, and checks in again. */
static fedpace_status download_between_check_ins(fedpace_client *client,
                                                 const fedpace_storage *storage,
                                                 fedpace_offer *offer, uint32_t count) {
    fedpace_status status = fedpace_check_in(client, offer);
    while (!status && count--) {
        uint32_t offset = 0;
        status = fedpace_download(client, &offer->inference, storage, &offset);
    }
    return status ? status : fedpace_check_in(client, offer);
}

static fedpace_status repeat_upload(fedpace_client *client, const fedpace_update *update,
                                    const fedpace_storage *storage, fedpace_receipt *receipt) {
    fedpace_offer offer;
    fedpace_status status = fedpace_check_in(client, &offer);
    for (int count = 0; count < 100; count++) {
        status = fedpace_upload(client, update, storage, true, receipt);
        if (status != FEDPACE_UNAVAILABLE) break;
        record_sleep(NULL, client->refusal.retry_after_milliseconds);
    }
    return status;
}

static fedpace_status upload_changed_payload(fedpace_client *client, const fedpace_update *update,
                                             const fedpace_storage *storage,
                                             fedpace_receipt *receipt) {
    fedpace_upload(client, update, storage, false, receipt);
    storage->write(storage->context, 3, (const uint8_t *)"x", 1);
    return fedpace_upload(client, update, storage, true, receipt);
}

static fedpace_status repeat_download(fedpace_client *client, const fedpace_model *model,
                                      const fedpace_storage *storage) {
    fedpace_offer offer;
    uint32_t offset = 0;
    fedpace_status status = fedpace_check_in(client, &offer);
    for (int count = 0; count < 100; count++) {
        status = fedpace_download(client, model, storage, &offset);
        if (status != FEDPACE_UNAVAILABLE) break;
        record_sleep(NULL, client->refusal.retry_after_milliseconds);
    }
    return status;
}

static fedpace_status repeat_check_in(fedpace_client *client, fedpace_offer *offer) {
    fedpace_status status;
    for (int count = 0; count < 100; count++) {
        status = fedpace_check_in(client, offer);
        if (status != FEDPACE_UNAVAILABLE) break;
        record_sleep(NULL, client->refusal.retry_after_milliseconds);
    }
    return status;
}

int main(int argument_count, char **arguments) {
    static const char *const hosts[] = {"node1:80", "node2:80", "node3:80", "node4:80",
                                        "node5:80"};
    static const char *const statuses[] = {"ok",       "refused",       "unavailable",
                                           "outdated", "storage_error", "invalid_argument"};
    static const char *const outcomes[] = {"pending", "applied", "rejected"};
    if (argument_count == 3) return encode_values(atoi(arguments[2]));
    if (argument_count == 4) return recode_payload(atoi(arguments[2]), atoi(arguments[3]));
    if (argument_count != 10) return EXIT_FAILURE;
    const bool is_cycle = !strcmp(arguments[1], "cycle");
    const bool is_configured = !strcmp(arguments[1], "configured");
    static const fedpace_job_option options[] = {{"rate", 0.5f}, {"steps", 4}, {"version", 1}};
    const fedpace_config config = {hosts,
                                   get_variable("HOST_COUNT", 2),
                                   "model",
                                   arguments[2],
                                   "secret",
                                   get_variable("CHUNK_BYTES", 0),
                                   (uint32_t)atoi(arguments[4]),
                                   30000,
                                   is_cycle ? 7 : 0,
                                   is_cycle ? "rural" : NULL,
                                   is_cycle ? &LAYOUT : NULL,
                                   options,
                                   is_configured ? 3 : 0};
    fedpace_platform platform = create_host_platform();
    platform.connect = connect_script;
    platform.send = record_request;
    platform.receive = receive_script;
    platform.disconnect = disconnect_script;
    platform.sleep = record_sleep;
    platform.get_random = get_fixed_random;
    if (getenv("FEDPACE_MODEL_KEY")) enable_host_signatures(&platform, getenv("FEDPACE_MODEL_KEY"));
    piece_bytes = (size_t)atoi(arguments[3]);
    requests = fopen("requests.bin", "wb");

    const fedpace_storage storage = open_file_storage("storage.bin");
    fedpace_update update = {.sample_count = 20, .training_loss = 0.25f, .has_training_loss = true};
    update.base.version = strtoull(arguments[6], NULL, 10);
    for (size_t index = 0; index < FEDPACE_DIGEST_BYTES; index++) {
        sscanf(arguments[7] + 2 * index, "%2hhx", &update.base.digest[index]);
    }
    update.length = update.base.length = (uint32_t)atoi(arguments[8]);
    uint32_t offset = (uint32_t)atoi(arguments[9]);
    fedpace_offer offer = {0};
    fedpace_receipt receipt = {0};
    fedpace_client client = {0};

    printf("{\"sleeps\":[");
    fedpace_status status = fedpace_initialize(&client, &config, &platform);
    client.installed_versions[FEDPACE_TRAINING] = strtoull(arguments[5], NULL, 10);
    if (status == FEDPACE_OK) {
        const char *call = arguments[1];
        status = is_cycle                    ? run_cycle(&client, &storage, &offer, &receipt)
                 : is_configured             ? report_failure(&client, &offer)
                 : !strcmp(call, "check-in") ? fedpace_check_in(&client, &offer)
                 : !strcmp(call, "failures") ? report_failures(&client, &storage, &offer)
                 : !strcmp(call, "metrics")  ? report_metrics(&client, &storage)
                 : !strcmp(call, "outage")   ? repeat_upload(&client, &update, &storage, &receipt)
                 : !strcmp(call, "restarted") ? repeat_check_in(&client, &offer)
                 : !strcmp(call, "corrupt")   ? repeat_download(&client, &update.base, &storage)
                 : !strcmp(call, "changed")
                     ? upload_changed_payload(&client, &update, &storage, &receipt)
                 : !strcmp(call, "inference")
                     ? download_between_check_ins(&client, &storage, &offer, offset)
                 : !strcmp(call, "download")
                     ? fedpace_download(&client, &update.base, &storage, &offset)
                 : !strcmp(call, "upload")
                     ? fedpace_upload(&client, &update, &storage, offset > 0, &receipt)
                     : fedpace_get_receipt(&client, update.base.version, &receipt);
    }
    printf("null],\"result\":\"%s\",\"offset\":%" PRIu32, statuses[status], offset);
    printf(",\"inference_interval\":%" PRIu32, offer.inference_interval_milliseconds);
    printf(",\"configuration\":\"%.9g %.9g %.9g\"", (double)offer.configuration[0],
           (double)offer.configuration[1], (double)offer.configuration[2]);
    if (offer.has_threshold) printf(",\"threshold\":\"%.9g\"", (double)offer.threshold);
    const bool is_offer = !strcmp(arguments[1], "check-in");
    const char *reason = status == FEDPACE_OK ? receipt.reason : client.refusal.reason;
    print_hexadecimal("reason", reason, strlen(reason));
    print_hexadecimal("digest", offer.training.digest, FEDPACE_DIGEST_BYTES);
    print_hexadecimal("inference_digest", offer.inference.digest, FEDPACE_DIGEST_BYTES);
    printf(",\"action\":\"%s\",\"status\":\"%s\",\"length\":%" PRIu32 ",\"version\":%" PRIu64
           ",\"inference_version\":%" PRIu64 ",\"current_version\":%" PRIu64
           ",\"weight\":\"%g\",\"retry_after_seconds\":%.3f}\n",
           offer.should_train ? "train" : "wait", outcomes[receipt.outcome], offer.training.length,
           is_offer ? offer.training.version : receipt.version, offer.inference.version,
           receipt.current_version, (double)receipt.weight,
           (status == FEDPACE_OK ? offer.retry_after_milliseconds
                                 : client.refusal.retry_after_milliseconds) /
               1000.0);
    return fclose(requests);
}
