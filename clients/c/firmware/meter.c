/* Reference firmware: it installs signed models, validates candidates, and trains the last two
 * layers of an autoencoder of 50,090 parameters. host/meter.c shows how to resume after a reboot.
 */
#include <math.h>
#include <string.h>

#include "fedpace_trainer.h"
#include "modem.h"

#define COUNT_ELEMENTS(array) (sizeof(array) / sizeof *(array))
#define VALIDATION_DAY_COUNT 8 /* The first days. They are never trained on. */
#define INITIAL_PAUSE_MILLISECONDS 1000
#define MAX_PAUSE_MILLISECONDS 3600000
#define MAX_RETRY_PAUSE_MILLISECONDS 30000
/* A download or a report is abandoned after this much waiting without progress. */
#define REQUEST_TIMEOUT_MILLISECONDS 600000
/* The time between check-ins while an upload fails. It doubles. */
#define INITIAL_POLL_MILLISECONDS 30000
#define MAX_POLL_MILLISECONDS 600000
/* An upload is abandoned once this many of those check-ins have offered a job. The coordinator is
 * then neither unreachable nor paused, and may never take that update. */
#define MAX_IGNORED_JOB_COUNT 8

/* A PyTorch nn.Sequential of Linear and LeakyReLU modules, in the order of a safetensors file. */
#define DECLARE_TENSORS(name, input_count, output_count)              \
    {output_count, true, name ".bias parameter [" #output_count "]"}, \
    {output_count * input_count, true,                                \
     name ".weight parameter [" #output_count "," #input_count "]"}
static const fedpace_tensor TENSORS[] = {DECLARE_TENSORS("0", 96, 192),
                                         DECLARE_TENSORS("2", 192, 80),
                                         DECLARE_TENSORS("4", 80, 90),
                                         DECLARE_TENSORS("6", 90, 96)};
static const fedpace_layout LAYOUT = {TENSORS, COUNT_ELEMENTS(TENSORS)};
static const fedpace_layer LAYERS[] = {{96, 192, 1, 0}, {192, 80, 3, 2}, {80, 90, 5, 4},
                                       {90, 96, 7, 6}};
static const fedpace_network NETWORK = {&LAYOUT, LAYERS, COUNT_ELEMENTS(LAYERS), 2};
static const fedpace_job_option JOB_OPTIONS[] = {{"learning_rate", 0.05f}};

/* Trainable values, outputs and gradients; see fedpace_get_workspace_count(). */
static float workspace[(81 * 90 + 91 * 96) + (192 + 80 + 90 + 96) + 90];
static fedpace_trainer trainer;
static fedpace_mbedtls port;
static fedpace_client client;
static const device_record *device;

typedef struct {
    uint8_t *address;
    uint32_t length; /* The bytes written since the last erase. */
} flash_region;

static flash_region regions[REGION_COUNT];
static fedpace_storage served_flash, spare_flash, payload_flash;

/* What the alarms use. `model` is in served_flash, unless its length is 0. */
static struct {
    fedpace_model model;
    uint32_t download_milliseconds;
    bool has_threshold;
    float threshold;
} served;

static bool read_flash(void *context, uint32_t offset, uint8_t *data, size_t length) {
    const flash_region *region = context;
    if (offset > region->length || length > region->length - offset) return false;
    memcpy(data, region->address + offset, length);
    return true;
}

/* As on NOR flash, a byte is written once between erases, so a region cannot act as RAM. */
static bool write_flash(void *context, uint32_t offset, const uint8_t *data, size_t length) {
    flash_region *region = context;
    if (offset == 0) region->length = 0;
    if (offset != region->length || length > REGION_BYTES - offset) return false;
    memcpy(region->address + offset, data, length);
    region->length += (uint32_t)length;
    return true;
}

static fedpace_storage open_flash(uint32_t index) {
    regions[index].address = get_flash_region(index);
    return (fedpace_storage){&regions[index], read_flash, write_flash};
}

static void log_failure(fedpace_status status) {
    if (port.last_error) log_event("tls_error", (uint32_t)-port.last_error);
    port.last_error = 0;
    log_event(client.refusal.reason[0] ? client.refusal.reason : "failed", status);
}

static uint32_t limit_duration(uint64_t milliseconds, uint32_t maximum) {
    return milliseconds < maximum ? (uint32_t)milliseconds : maximum;
}

/* Sleeps and returns true if the call that returned `status` can be repeated. The pause grows with
 * *waited_milliseconds, to which it is added. */
static bool wait_for_retry(fedpace_status status, uint64_t *waited_milliseconds) {
    if (status != FEDPACE_UNAVAILABLE) return false;
    log_failure(status);
    const uint32_t pause = limit_duration(*waited_milliseconds / 2, MAX_RETRY_PAUSE_MILLISECONDS);
    uint32_t delay = client.refusal.retry_after_milliseconds;
    if (delay < MAX_RETRY_PAUSE_MILLISECONDS) delay += pause; /* The sum keeps the jitter. */
    sleep_milliseconds(NULL, delay);
    *waited_milliseconds += delay + 1;
    return true;
}

/* The weights may be lost, and only a check-in tells of the rollback that replaces them. */
static fedpace_status download_model(const fedpace_model *model) {
    uint32_t offset = 0, highest_offset = 0;
    uint64_t waited_milliseconds = 0;
    fedpace_status status;
    do {
        status = fedpace_download(&client, model, &spare_flash, &offset);
        if (offset > highest_offset) highest_offset = offset, waited_milliseconds = 0;
    } while (waited_milliseconds < REQUEST_TIMEOUT_MILLISECONDS &&
             wait_for_retry(status, &waited_milliseconds));
    return status;
}

static bool is_installed(const fedpace_model *model) {
    return served.model.length && !memcmp(served.model.digest, model->digest, sizeof model->digest);
}

/* The regions are exchanged only after the download is verified, so a usable model remains. */
static fedpace_status install_model(const fedpace_offer *offer) {
    const uint32_t age_milliseconds = get_milliseconds() - served.download_milliseconds;
    /* A validation needs the offered model, so installing it then costs no further bytes. */
    const bool is_due = !served.model.length || offer->should_validate ||
                        age_milliseconds >= offer->inference_interval_milliseconds;
    if (!is_installed(&offer->inference)) {
        if (!is_due) return FEDPACE_OK;
        const fedpace_status status = download_model(&offer->inference);
        if (status == FEDPACE_STORAGE_ERROR) {
            fedpace_report_failure(&client, FEDPACE_FAILURE_INFERENCE, &offer->inference);
        }
        if (status != FEDPACE_OK) return status;
        const fedpace_storage previous_flash = served_flash;
        served_flash = spare_flash;
        spare_flash = previous_flash;
        served.model = offer->inference;
        served.download_milliseconds = get_milliseconds();
        log_event("installed", (uint32_t)served.model.version);
    }
    /* An abort offers installed weights under a new number. */
    client.installed_versions[FEDPACE_INFERENCE] = offer->inference.version;
    served.has_threshold = offer->has_threshold;
    served.threshold = offer->threshold;
    return FEDPACE_OK;
}

static fedpace_status load_model(const fedpace_model *model, const fedpace_storage *flash) {
    return fedpace_load_trainer(&trainer, &NETWORK, model, flash, workspace,
                                COUNT_ELEMENTS(workspace));
}

/* Sets *loss to the mean on the validation days. */
static fedpace_status score_model(const fedpace_model *model, const fedpace_storage *flash,
                                  float *loss, fedpace_histogram *scores) {
    fedpace_status status = load_model(model, flash);
    for (uint32_t day = 0; day < VALIDATION_DAY_COUNT && status == FEDPACE_OK; day++) {
        const float *readings = device->readings[day];
        float score = 0;
        status = fedpace_score_sample(&trainer, readings, readings, &score);
        *loss += score / VALIDATION_DAY_COUNT;
        fedpace_add_score(scores, score);
    }
    return status;
}

static fedpace_status run_validation(const fedpace_offer *offer) {
    static fedpace_metrics metrics[2];
    fedpace_report report = {.trial = offer->validation_trial,
                             .sample_count = VALIDATION_DAY_COUNT};
    bool is_recorded;
    uint64_t waited_milliseconds = 0;
    memset(metrics, 0, sizeof metrics);
    fedpace_status status =
        score_model(&served.model, &served_flash, &report.served_loss, &metrics[0].normal_scores);
    if (status == FEDPACE_OK) status = download_model(&offer->candidate);
    if (status != FEDPACE_OK) return status;
    status = score_model(&offer->candidate, &spare_flash, &report.candidate_loss,
                         &metrics[1].normal_scores);
    if (status != FEDPACE_OK) return status;
    do {
        status = fedpace_report_metrics(&client, &report, &metrics[0], &metrics[1], &is_recorded);
    } while (waited_milliseconds < REQUEST_TIMEOUT_MILLISECONDS &&
             wait_for_retry(status, &waited_milliseconds));
    if (status == FEDPACE_OK) log_event("validated", is_recorded);
    return status;
}

static fedpace_status train_model(const fedpace_offer *offer, fedpace_update *update) {
    const uint32_t start_milliseconds = get_milliseconds();
    const float(*days)[READING_COUNT] = device->readings + VALIDATION_DAY_COUNT;
    const uint32_t day_count = device->day_count - VALIDATION_DAY_COUNT;
    fedpace_status status = load_model(&offer->training, &spare_flash);
    if (status != FEDPACE_OK) return status;
    status = fedpace_score_sample(&trainer, days[0], days[0], &update->training_loss);
    update->has_training_loss = isfinite(update->training_loss);
    while (status == FEDPACE_OK && update->sample_count < day_count) {
        const float *day = days[update->sample_count++];
        status = fedpace_train_sample(&trainer, day, day, offer->configuration[0]);
        if (update->sample_count >= offer->minimum_sample_count &&
            get_milliseconds() - start_milliseconds >= offer->deadline_milliseconds) {
            break;
        }
    }
    update->work_fraction = (float)update->sample_count / (float)day_count;
    if (status != FEDPACE_OK) return status;
    return fedpace_write_trained_update(&trainer, &payload_flash, update);
}

static fedpace_failure classify_failure(fedpace_status status) {
    if (status == FEDPACE_STORAGE_ERROR) return FEDPACE_FAILURE_STORAGE;
    if (status == FEDPACE_INVALID_ARGUMENT) return FEDPACE_FAILURE_OTHER;
    const bool has_diverged = !strcmp(client.refusal.reason, "non_finite") ||
                              !strcmp(client.refusal.reason, "norm_too_large");
    return has_diverged ? FEDPACE_FAILURE_DIVERGED : FEDPACE_NO_FAILURE;
}

static void report_status(fedpace_status status) {
    log_failure(status);
    fedpace_report_failure(&client, classify_failure(status), NULL);
}

/* Installs and validates. A failed validation does not stop the cycle. */
static fedpace_status handle_served_model(const fedpace_offer *offer) {
    const fedpace_status status = install_model(offer);
    if (status != FEDPACE_OK || !offer->should_validate) return status;
    const fedpace_status validation_status = run_validation(offer);
    if (validation_status != FEDPACE_OK) report_status(validation_status);
    if (validation_status == FEDPACE_UNAVAILABLE) {
        sleep_milliseconds(NULL, client.refusal.retry_after_milliseconds);
    }
    return status;
}

/* Checks in once. Returns whether the coordinator has offered a job. */
static bool poll_served_model(void) {
    static fedpace_offer offer; /* The caller's stack already holds one. */
    if (fedpace_check_in(&client, &offer) != FEDPACE_OK) return false;
    const fedpace_status status = handle_served_model(&offer);
    if (status != FEDPACE_OK) report_status(status);
    return offer.should_train;
}

/* The update is kept through an outage or a pause of any length, which must not hide a rollback. */
static fedpace_status upload_update(const fedpace_update *update) {
    fedpace_receipt receipt;
    uint64_t waited_milliseconds = 0, polled_milliseconds = 0;
    uint32_t poll_milliseconds = INITIAL_POLL_MILLISECONDS, ignored_job_count = 0;
    fedpace_status status = fedpace_upload(&client, update, &payload_flash, false, &receipt);
    while (ignored_job_count < MAX_IGNORED_JOB_COUNT &&
           wait_for_retry(status, &waited_milliseconds)) {
        const uint64_t age = waited_milliseconds - polled_milliseconds;
        if (age >= poll_milliseconds && age >= client.retry_interval_milliseconds) {
            ignored_job_count += poll_served_model();
            polled_milliseconds = waited_milliseconds;
            poll_milliseconds = limit_duration(2 * poll_milliseconds, MAX_POLL_MILLISECONDS);
        }
        status = fedpace_upload(&client, update, &payload_flash, true, &receipt);
    }
    return status;
}

static fedpace_status run_job(const fedpace_offer *offer) {
    fedpace_update update = {.base = offer->training, .encoding = offer->upload_encoding};
    fedpace_status status = download_model(&offer->training);
    if (status == FEDPACE_OK) status = train_model(offer, &update);
    if (status == FEDPACE_OK) status = upload_update(&update);
    if (status != FEDPACE_OK) return status;
    log_memory_usage();
    log_event("acknowledged", (uint32_t)update.base.version);
    return status;
}

static fedpace_status run_cycle(void) {
    fedpace_offer offer;
    uint64_t waited_milliseconds = 0;
    fedpace_status status;
    do {
        status = fedpace_check_in(&client, &offer);
    } while (wait_for_retry(status, &waited_milliseconds));
    if (status == FEDPACE_OK) status = handle_served_model(&offer);
    if (status != FEDPACE_OK) return status;
    if (offer.should_train) return run_job(&offer);
    sleep_milliseconds(NULL, offer.retry_after_milliseconds);
    return status;
}

void run_meter(const device_record *record) {
    const char *const hosts[] = {record->host};
    const fedpace_mbedtls_config port_config = {
        .connect = connect_modem,
        .send = send_modem_bytes,
        .receive = receive_modem_bytes,
        .disconnect = disconnect_modem,
        .sleep = sleep_milliseconds,
        .read_entropy = read_entropy,
        .authority_pem = record->authority_pem,
        .model_key = record->model_key,
        .fragment_bytes = record->fragment_bytes,
    };
    const fedpace_config config = {
        .hosts = hosts,
        .host_count = COUNT_ELEMENTS(hosts),
        .model_name = record->model_name,
        .device_id = record->device_id,
        .token = record->token,
        .maximum_attempt_count = 3,
        .maximum_backoff_milliseconds = 30000,
        .features = FEDPACE_FEATURE_COMPACT | FEDPACE_FEATURE_DEADLINE | FEDPACE_FEATURE_VALIDATION,
        .layout = &LAYOUT,
        .job_options = JOB_OPTIONS,
        .job_option_count = COUNT_ELEMENTS(JOB_OPTIONS),
    };
    fedpace_platform platform;
    device = record;
    served_flash = open_flash(0);
    spare_flash = open_flash(1);
    payload_flash = open_flash(2);
    if (record->day_count <= VALIDATION_DAY_COUNT) {
        log_event("too_few_days", record->day_count);
        return;
    }
    if (fedpace_initialize_mbedtls(&port, &port_config, &platform) ||
        fedpace_initialize(&client, &config, &platform) != FEDPACE_OK) {
        log_event("invalid_device_record", (uint32_t)-port.last_error);
        return;
    }
    /* The pause doubles until a cycle succeeds, because each cycle can download a model. */
    for (uint32_t pause_milliseconds = INITIAL_PAUSE_MILLISECONDS;;) {
        const fedpace_status status = run_cycle();
        if (status == FEDPACE_OK) {
            pause_milliseconds = INITIAL_PAUSE_MILLISECONDS;
            continue;
        }
        report_status(status);
        const uint32_t delay = client.refusal.retry_after_milliseconds;
        sleep_milliseconds(NULL, delay > pause_milliseconds ? delay : pause_milliseconds);
        if (pause_milliseconds < MAX_PAUSE_MILLISECONDS / 2) pause_milliseconds *= 2;
    }
}
