/* Example firmware, run as a host process: it survives a kill, power loss or lost connection.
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
#define USUAL_SAMPLE_COUNT 64
#define VALIDATION_SAMPLE_COUNT 16   /* These samples follow the training samples. */
#define MILLISECONDS_PER_SAMPLE 5000 /* The speed of the meter's processor. */
#define INITIAL_PAUSE_MILLISECONDS 1000
#define MAX_PAUSE_MILLISECONDS 3600000
/* The weights may be lost, so a download ends after this many failed calls without progress. */
#define MAX_FAILED_DOWNLOAD_COUNT 3
/* A failed upload is followed by a check-in. It ends once this many of them have offered a job: the
 * coordinator is then neither unreachable nor paused, and may never take that update. */
#define MAX_IGNORED_JOB_COUNT 16

static const fedpace_job_option JOB_OPTIONS[] = {{"learning_rate", 0.0125f}};

typedef enum { PHASE_CHECK_IN, PHASE_DOWNLOAD, PHASE_UPLOAD } meter_phase;

/* All that survives a reboot, besides the weights and the payload. */
static struct {
    meter_phase phase;
    uint32_t download_offset;
    uint32_t failure_count; /* Towards the phase's limit. */
    uint32_t acknowledged_count;
    float learning_rate;
    bool needs_float32; /* The model has several tensors, on which other encodings can depend. */
    fedpace_update update;
} state;

static fedpace_config config;
static fedpace_client client;
static uint32_t pause_milliseconds = INITIAL_PAUSE_MILLISECONDS;
static bool should_resume = true; /* Whether the stored payload may have been sent before. */
static fedpace_storage state_file, weights_file, payload_file, validation_file;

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
    uint32_t noise = interval_index << 8 | sample_index;
    for (const char *text = client.config->device_id; *text; text++) {
        noise = (noise ^ (uint8_t)*text) * 2654435761u;
    }
    return (float)(interval_index % INTERVALS_PER_DAY) / INTERVALS_PER_DAY +
           ((float)(noise >> 16) / 65536 - 0.5f) / 10;
}

static fedpace_status load_weight(const fedpace_model *model, const fedpace_storage *file,
                                  uint32_t index, float *weight) {
    const fedpace_tensor tensor = {.value_count = model->length / 4, .is_parameter = true};
    const fedpace_layout layout = {&tensor, 1};
    return fedpace_read_weights(&layout, model, file, index, weight, 1);
}

static float read_weight(const fedpace_model *model, const fedpace_storage *file, uint32_t index) {
    float weight;
    require_success(load_weight(model, file, index, &weight) == FEDPACE_OK, "reading weights");
    return weight;
}

/* Returns FEDPACE_INVALID_ARGUMENT if the downloaded form is not that of one tensor. */
static fedpace_status check_layout(const fedpace_model *model, const fedpace_storage *file) {
    float weight;
    const fedpace_status status = load_weight(model, file, 0, &weight);
    state.needs_float32 |= status == FEDPACE_INVALID_ARGUMENT;
    return status;
}

/* Returns the mean squared error on `count` samples from `first_sample` on. */
static float compute_loss(const fedpace_model *model, const fedpace_storage *file,
                          uint32_t first_sample, uint32_t count) {
    float loss = 0;
    for (uint32_t index = 0; index < model->length / 4; index++) {
        const float weight = read_weight(model, file, index);
        float sum = 0;
        for (uint32_t sample = first_sample; sample < first_sample + count; sample++) {
            const float error = get_reading(index, sample) - weight;
            sum += error * error;
        }
        loss += sum / (float)count;
    }
    return loss / (float)(model->length / 4);
}

/* Runs SGD on one weight, and returns its change. RAM holds one weight at a time. */
static float train_weight(void *context, uint32_t index) {
    const fedpace_update *update = context;
    const float base = read_weight(&update->base, &weights_file, index);
    float weight = base;
    for (uint32_t sample = 0; sample < update->sample_count; sample++) {
        weight += state.learning_rate * (get_reading(index, sample) - weight);
    }
    return weight - base;
}

/* The payload is durable before the state refers to it. */
static fedpace_status train_model(fedpace_update *update) {
    const fedpace_tensor tensor = {.value_count = update->base.length / 4, .is_parameter = true};
    const fedpace_layout layout = {&tensor, 1};
    update->training_loss = compute_loss(&update->base, &weights_file, 0, 1);
    update->has_training_loss = isfinite(update->training_loss);
    const fedpace_status status =
        fedpace_write_update(&layout, train_weight, update, &payload_file, update);
    return status != FEDPACE_OK || sync_file_storage(&payload_file) ? status : FEDPACE_STORAGE_ERROR;
}

static bool score_model(const fedpace_model *model, float *loss) {
    uint32_t offset = 0;
    if (fedpace_download(&client, model, &validation_file, &offset) != FEDPACE_OK ||
        check_layout(model, &validation_file) != FEDPACE_OK) {
        return false;
    }
    *loss = compute_loss(model, &validation_file, USUAL_SAMPLE_COUNT, VALIDATION_SAMPLE_COUNT);
    return true;
}

/* A validation that fails, or that a reboot interrupts, is abandoned. */
static void run_validation(const fedpace_offer *offer) {
    fedpace_report report = {.trial = offer->validation_trial,
                             .sample_count = VALIDATION_SAMPLE_COUNT};
    bool is_recorded;
    if (score_model(&offer->inference, &report.served_loss) &&
        score_model(&offer->candidate, &report.candidate_loss) &&
        fedpace_report_validation(&client, &report, &is_recorded) == FEDPACE_OK) {
        printf("validated trial=%" PRIu64 " is_recorded=%d\n", report.trial, is_recorded);
    }
}

static uint32_t plan_sample_count(const fedpace_offer *offer) {
    uint32_t count = offer->deadline_milliseconds / MILLISECONDS_PER_SAMPLE;
    if (count < offer->minimum_sample_count) count = offer->minimum_sample_count;
    return count < 1 ? 1 : count < USUAL_SAMPLE_COUNT ? count : USUAL_SAMPLE_COUNT;
}

/* `encoding` applies unless the firmware follows the coordinator's recommendation. */
static fedpace_status run_check_in(fedpace_encoding encoding) {
    fedpace_offer offer;
    if (state.needs_float32) {
        config.features &= ~FEDPACE_FEATURE_COMPACT;
        encoding = FEDPACE_FLOAT32;
    }
    const fedpace_status status = fedpace_check_in(&client, &offer);
    if (status != FEDPACE_OK) return status;
    if (offer.should_validate) run_validation(&offer);
    if (offer.should_train) {
        const uint32_t sample_count = plan_sample_count(&offer);
        state.update = (fedpace_update){
            .base = offer.training,
            .sample_count = sample_count,
            .work_fraction = (float)sample_count / USUAL_SAMPLE_COUNT,
            .encoding = client.config->features ? offer.upload_encoding : encoding,
        };
        state.learning_rate = offer.configuration[0];
        state.download_offset = state.failure_count = 0;
        state.phase = PHASE_DOWNLOAD;
    } else {
        client.platform->sleep(client.platform->context, offer.retry_after_milliseconds);
    }
    return status;
}

static fedpace_status run_download(void) {
    const fedpace_storage storage = {weights_file.context, weights_file.read, write_weights};
    const uint32_t first_offset = state.download_offset;
    uint32_t offset = first_offset;
    fedpace_status status = fedpace_download(&client, &state.update.base, &storage, &offset);
    state.download_offset = offset;
    state.failure_count = offset > first_offset ? 0 : state.failure_count + 1;
    if (status == FEDPACE_OK) status = check_layout(&state.update.base, &weights_file);
    if (status == FEDPACE_OK) status = train_model(&state.update);
    if (status != FEDPACE_OK) return status;
    state.failure_count = 0;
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
    printf("acknowledged base_version=%" PRIu64 " training_loss=%g sample_count=%" PRIu32
           " download_length=%" PRIu32 " upload_length=%" PRIu32 "\n",
           state.update.base.version, (double)state.update.training_loss, state.update.sample_count,
           fedpace_get_download_length(&state.update.base), state.update.length);
    state.acknowledged_count++;
    pause_milliseconds = INITIAL_PAUSE_MILLISECONDS;
    state.phase = PHASE_CHECK_IN;
    return status;
}

/* The pause doubles until an update is acknowledged, because each job downloads a model. */
static void discard_job(const char *reason, fedpace_failure failure) {
    printf("refused reason=%s\n", reason);
    fedpace_report_failure(&client, failure, NULL);
    state.phase = PHASE_CHECK_IN;
    save_state();
    client.platform->sleep(client.platform->context, pause_milliseconds);
    if (pause_milliseconds < MAX_PAUSE_MILLISECONDS / 2) pause_milliseconds *= 2;
}

static void handle_refusal(void) {
    const char *reason = client.refusal.reason;
    if (client.refusal.should_check_in) { /* The fleet has moved on. */
        discard_job(reason, FEDPACE_NO_FAILURE);
    } else if (!strcmp(reason, "non_finite") || !strcmp(reason, "norm_too_large")) {
        discard_job(reason, FEDPACE_FAILURE_DIVERGED);
    } else if (!strcmp(reason, "wrong_length") && state.update.encoding != FEDPACE_FLOAT32) {
        state.needs_float32 = true;
        discard_job(reason, FEDPACE_NO_FAILURE);
    } else { /* An operator must act. Only a new token can make the same request valid. */
        const unsigned http_status = client.refusal.http_status;
        if (http_status != 401 && http_status != 403) state.phase = PHASE_CHECK_IN;
        save_state();
        require_success(false, "a request");
    }
}

static void handle_outage(void) {
    const fedpace_platform *platform = client.platform;
    const uint32_t delay = client.refusal.retry_after_milliseconds;
    save_state();
    platform->sleep(platform->context, delay);
    /* Under a data cap, check-ins keep their interval, to which the retries' delay grows. */
    const bool is_due = delay >= client.retry_interval_milliseconds ||
                        client.retry_interval_milliseconds == FEDPACE_UNKNOWN_INTERVAL;
    fedpace_offer offer;
    if (state.phase == PHASE_UPLOAD && is_due && fedpace_check_in(&client, &offer) == FEDPACE_OK) {
        if (offer.should_validate) run_validation(&offer);
        state.failure_count += offer.should_train;
    }
    if (state.phase == PHASE_CHECK_IN) return;
    if (state.failure_count >=
        (state.phase == PHASE_UPLOAD ? MAX_IGNORED_JOB_COUNT : MAX_FAILED_DOWNLOAD_COUNT)) {
        discard_job("unavailable", FEDPACE_NO_FAILURE);
    }
}

int main(int argument_count, char **arguments) {
    if (argument_count < 6 || !getenv("FEDPACE_TOKEN")) {
        fputs("usage: meter MODEL DEVICE_ID auto|32|16|8 UPDATE_COUNT HOST:PORT...\n"
              "  auto: validation, deadlines and compact transfers. 32|16|8: only that encoding.\n"
              "  Environment: FEDPACE_TOKEN; optionally FEDPACE_CA_FILE for TLS, FEDPACE_COHORT,\n"
              "  and FEDPACE_MODEL_KEY to verify the served models.\n"
              "  FEDPACE_VALUE_COUNT declares the layout of `init --parameter-count`; without it,\n"
              "  the meter treats any model as one tensor.\n",
              stderr);
        return EXIT_FAILURE;
    }
    const int bit_count = atoi(arguments[3]);
    const fedpace_encoding encoding = bit_count == 8    ? FEDPACE_INT8
                                      : bit_count == 16 ? FEDPACE_FLOAT16
                                                        : FEDPACE_FLOAT32;
    fedpace_platform platform = create_host_platform();
    if (getenv("FEDPACE_CA_FILE")) enable_host_tls(&platform, getenv("FEDPACE_CA_FILE"));
    const char *model_key = getenv("FEDPACE_MODEL_KEY");
    require_success(!model_key || enable_host_signatures(&platform, model_key), "reading the key");
    /* Real firmware has a constant table, such as FEDPACE_MODEL_LAYOUT. */
    const char *count_text = getenv("FEDPACE_VALUE_COUNT");
    const uint32_t value_count = count_text ? (uint32_t)strtoul(count_text, NULL, 10) : 0;
    char description[40];
    snprintf(description, sizeof description, "weights parameter [%" PRIu32 "]", value_count);
    const fedpace_tensor tensor = {value_count, true, description};
    const fedpace_layout layout = {&tensor, 1};
    config = (fedpace_config){
        .hosts = (const char *const *)arguments + 5,
        .host_count = (uint32_t)argument_count - 5,
        .model_name = arguments[1],
        .device_id = arguments[2],
        .token = getenv("FEDPACE_TOKEN"),
        .chunk_bytes = 16384,
        .maximum_attempt_count = 12,
        .maximum_backoff_milliseconds = 30000,
        .features = bit_count ? 0
                              : FEDPACE_FEATURE_COMPACT | FEDPACE_FEATURE_DEADLINE |
                                    FEDPACE_FEATURE_VALIDATION,
        .cohort = getenv("FEDPACE_COHORT"),
        .layout = count_text ? &layout : NULL,
        .job_options = JOB_OPTIONS,
        .job_option_count = sizeof JOB_OPTIONS / sizeof *JOB_OPTIONS,
    };
    require_success(fedpace_initialize(&client, &config, &platform) == FEDPACE_OK,
                    "initialization");
    setvbuf(stdout, NULL, _IOLBF, 0);
    state_file = open_file_storage("state.bin");
    weights_file = open_file_storage("weights.bin");
    payload_file = open_file_storage("payload.bin");
    validation_file = open_file_storage("validation.bin");
    if (!state_file.read(state_file.context, 0, (uint8_t *)&state, sizeof state)) {
        memset(&state, 0, sizeof state);
    }
    client.installed_versions[FEDPACE_TRAINING] = state.update.base.version;

    while (state.acknowledged_count < strtoul(arguments[4], NULL, 10)) {
        const fedpace_status status = state.phase == PHASE_CHECK_IN   ? run_check_in(encoding)
                                      : state.phase == PHASE_DOWNLOAD ? run_download()
                                                                      : run_upload();
        if (status == FEDPACE_UNAVAILABLE) {
            handle_outage();
        } else if (status == FEDPACE_REFUSED) {
            handle_refusal();
        } else if (status == FEDPACE_STORAGE_ERROR) { /* A file lacks what the state refers to. */
            discard_job("storage", FEDPACE_FAILURE_STORAGE);
        } else if (status != FEDPACE_OK) {
            discard_job("unusable_job", FEDPACE_FAILURE_OTHER);
        }
        save_state();
        require_success(sync_file_storage(&state_file), "writing the state");
    }
    return EXIT_SUCCESS;
}
