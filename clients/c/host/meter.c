/* Example firmware, run as a host process: it survives a kill or lost connection at any point.
 *
 * The model is one tensor: a load profile with one expected reading per interval. Files in the
 * working directory represent flash. Each final answer is printed as one line.
 */
#include <inttypes.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "platform.h"

#define INTERVALS_PER_DAY 48
#define SAMPLE_COUNT 8
#define LEARNING_RATE 0.1f

typedef enum { PHASE_CHECK_IN, PHASE_DOWNLOAD, PHASE_UPLOAD } meter_phase;

/* All that survives a reboot, besides the weights and the payload. */
static struct {
    meter_phase phase;
    uint32_t download_offset;
    uint32_t acknowledged_count;
    fedpace_update update;
} state;

static fedpace_client client;
static bool should_resume = true; /* Whether the stored payload may have been sent before. */
static fedpace_storage state_file, weights_file, payload_file;

static void require_success(bool is_success, const char *operation) {
    if (is_success) return;
    fprintf(stderr, "%s failed; last reason: '%s'\n", operation, client.refusal.reason);
    exit(EXIT_FAILURE);
}

static void save_state(void) {
    require_success(state_file.write(state_file.context, 0, (uint8_t *)&state, sizeof state),
                    "writing the state");
}

/* Saves the offset after the bytes that it counts, so that a reboot resumes the download. */
static bool write_weights(void *context, uint32_t offset, const uint8_t *data, size_t length) {
    if (!weights_file.write(context, offset, data, length)) return false;
    state.download_offset = offset + (uint32_t)length;
    save_state();
    return true;
}

/* A ramp over the day, plus noise of up to 0.05 that depends on the device. */
static float get_reading(uint32_t interval_index, uint32_t sample_index) {
    uint32_t noise = interval_index * SAMPLE_COUNT + sample_index;
    for (const char *text = client.config->device_id; *text; text++) {
        noise = (noise ^ (uint8_t)*text) * 2654435761u;
    }
    return (float)(interval_index % INTERVALS_PER_DAY) / INTERVALS_PER_DAY +
           ((float)(noise >> 16) / 65536 - 0.5f) / 10;
}

/* Runs SGD on one weight, and returns its change. *loss_sum gains the errors before training. */
static float train_weight(uint32_t index, float *loss_sum) {
    uint8_t bytes[4];
    require_success(weights_file.read(weights_file.context, 4 * index, bytes, 4),
                    "reading weights");
    const float base = fedpace_decode_float32(bytes);
    float weight = base;
    for (uint32_t sample_index = 0; sample_index < SAMPLE_COUNT; sample_index++) {
        const float reading = get_reading(index, sample_index);
        *loss_sum += (reading - base) * (reading - base);
        weight += LEARNING_RATE * (reading - weight);
    }
    return weight - base;
}

static void append_payload(const uint8_t *bytes, uint32_t length) {
    require_success(payload_file.write(payload_file.context, state.update.length, bytes, length),
                    "writing the payload");
    state.update.length += length;
}

/* Two passes, because the int8 scale precedes the values and RAM holds one weight at a time. */
static void train_model(fedpace_encoding encoding) {
    const uint32_t weight_count = state.update.base.length / 4;
    float largest_magnitude = 0, loss_sum = 0;
    uint8_t bytes[4];
    for (uint32_t index = 0; index < weight_count; index++) {
        largest_magnitude = fmaxf(largest_magnitude, fabsf(train_weight(index, &loss_sum)));
    }
    state.update = (fedpace_update){
        .base = state.update.base,
        .sample_count = SAMPLE_COUNT,
        .encoding = encoding,
        .training_loss = loss_sum / (float)(weight_count * SAMPLE_COUNT),
        .has_training_loss = true,
    };
    const float scale = fedpace_compute_int8_scale(largest_magnitude);
    fedpace_encode_float32(scale, bytes);
    if (encoding == FEDPACE_INT8) append_payload(bytes, 4);
    for (uint32_t index = 0; index < weight_count; index++) {
        const float delta = train_weight(index, &loss_sum);
        if (encoding == FEDPACE_FLOAT32) fedpace_encode_float32(delta, bytes);
        if (encoding == FEDPACE_FLOAT16) fedpace_encode_float16(delta, bytes);
        if (encoding == FEDPACE_INT8) bytes[0] = fedpace_encode_int8(delta, scale);
        append_payload(bytes, encoding == FEDPACE_FLOAT32   ? 4
                              : encoding == FEDPACE_FLOAT16 ? 2
                                                            : 1);
    }
}

static fedpace_status run_check_in(void) {
    fedpace_offer offer;
    const fedpace_status status = fedpace_check_in(&client, &offer);
    if (status != FEDPACE_OK) return status;
    if (offer.should_train) {
        state.update.base = offer.training;
        state.download_offset = 0;
        state.phase = PHASE_DOWNLOAD;
    } else {
        client.platform->sleep(client.platform->context, offer.retry_after_milliseconds);
    }
    return status;
}

static fedpace_status run_download(fedpace_encoding encoding) {
    const fedpace_storage storage = {weights_file.context, weights_file.read, write_weights};
    uint32_t offset = state.download_offset;
    const fedpace_status status = fedpace_download(&client, &state.update.base, &storage, &offset);
    state.download_offset = offset;
    if (status != FEDPACE_OK) return status;
    train_model(encoding);
    should_resume = false;
    state.phase = PHASE_UPLOAD;
    return status;
}

static fedpace_status run_upload(void) {
    fedpace_receipt receipt;
    const fedpace_status status =
        fedpace_upload(&client, &state.update, &payload_file, should_resume, &receipt);
    should_resume = true;
    if (status != FEDPACE_OK) return status;
    printf("acknowledged base_version=%" PRIu64 " training_loss=%g\n", state.update.base.version,
           (double)state.update.training_loss);
    state.acknowledged_count++;
    state.phase = PHASE_CHECK_IN;
    return status;
}

/* These refusals only mean that the fleet has moved on. The others need an operator. */
static bool is_obsolete(const char *reason) {
    return !strcmp(reason, "too_stale") || !strcmp(reason, "superseded") ||
           !strcmp(reason, "conflict") || !strcmp(reason, "pruned");
}

int main(int argument_count, char **arguments) {
    if (argument_count < 6 || !getenv("FEDPACE_TOKEN")) {
        fputs("usage: FEDPACE_TOKEN=... meter MODEL DEVICE_ID 32|16|8 UPDATE_COUNT HOST:PORT...\n",
              stderr);
        return EXIT_FAILURE;
    }
    const int bit_count = atoi(arguments[3]);
    const fedpace_encoding encoding = bit_count == 8    ? FEDPACE_INT8
                                      : bit_count == 16 ? FEDPACE_FLOAT16
                                                        : FEDPACE_FLOAT32;
    const fedpace_platform platform = create_host_platform();
    const fedpace_config config = {
        .hosts = (const char *const *)arguments + 5,
        .host_count = (uint32_t)argument_count - 5,
        .model_name = arguments[1],
        .device_id = arguments[2],
        .token = getenv("FEDPACE_TOKEN"),
        .chunk_bytes = 16384,
        .maximum_attempt_count = 12,
        .maximum_backoff_milliseconds = 30000,
    };
    require_success(fedpace_initialize(&client, &config, &platform) == FEDPACE_OK,
                    "initialization");
    setvbuf(stdout, NULL, _IOLBF, 0);
    state_file = open_file_storage("state.bin");
    weights_file = open_file_storage("weights.bin");
    payload_file = open_file_storage("payload.bin");
    if (!state_file.read(state_file.context, 0, (uint8_t *)&state, sizeof state)) {
        memset(&state, 0, sizeof state);
    }
    client.installed_versions[FEDPACE_TRAINING] = state.update.base.version;

    while (state.acknowledged_count < strtoul(arguments[4], NULL, 10)) {
        const fedpace_status status = state.phase == PHASE_CHECK_IN   ? run_check_in()
                                      : state.phase == PHASE_DOWNLOAD ? run_download(encoding)
                                                                      : run_upload();
        if (status == FEDPACE_UNAVAILABLE) {
            platform.sleep(platform.context, client.refusal.retry_after_milliseconds);
        } else if (status == FEDPACE_REFUSED && is_obsolete(client.refusal.reason)) {
            printf("refused reason=%s\n", client.refusal.reason);
            state.phase = PHASE_CHECK_IN;
        } else {
            require_success(status == FEDPACE_OK, "a request");
        }
        save_state();
    }
    return EXIT_SUCCESS;
}
