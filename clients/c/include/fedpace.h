/* The fedpace device client: freestanding C99 with no heap, no clock and no global state.
 *
 * Calls block, retry across nodes, and close their connection before they return. Models and
 * updates stream through fedpace_storage, so their size does not affect RAM.
 */
#ifndef FEDPACE_H
#define FEDPACE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* The largest length that any callback receives. Use one value for all translation units. */
#ifndef FEDPACE_BUFFER_BYTES
#define FEDPACE_BUFFER_BYTES 1024
#endif
#define FEDPACE_DIGEST_BYTES 32
#define FEDPACE_REASON_BYTES 24
#define FEDPACE_UNKNOWN_INTERVAL UINT32_MAX
#define FEDPACE_POSITION_BYTES 64
#define FEDPACE_MAX_CONFIGURATION_COUNT 8
#define FEDPACE_MAX_COUNTER_COUNT 8
#define FEDPACE_MAX_RANGE_COUNT 32
#define FEDPACE_MAX_SCORE_COUNT 1000000

typedef enum {
    FEDPACE_OK,
    /* Permanent for this request. client.refusal has the reason. */
    FEDPACE_REFUSED,
    /* Call again after client.refusal.retry_after_milliseconds. An upload may have been accepted.
     */
    FEDPACE_UNAVAILABLE,
    /* The requested model is older than one that this client has installed. */
    FEDPACE_OUTDATED,
    FEDPACE_STORAGE_ERROR,
    FEDPACE_INVALID_ARGUMENT
} fedpace_status;

/* A candidate is only validated. It never counts as installed. */
typedef enum { FEDPACE_TRAINING, FEDPACE_INFERENCE, FEDPACE_CANDIDATE } fedpace_weights_kind;
/* A mixed encoding applies to parameter tensors, and leaves the others in float32. */
typedef enum {
    FEDPACE_FLOAT32,
    FEDPACE_FLOAT16,
    FEDPACE_INT8,
    FEDPACE_MIXED_FLOAT16,
    FEDPACE_MIXED_INT8,
    FEDPACE_INT16,
    FEDPACE_MIXED_INT16
} fedpace_encoding;
typedef enum { FEDPACE_PENDING, FEDPACE_APPLIED, FEDPACE_REJECTED } fedpace_outcome;

typedef enum {
    FEDPACE_NO_FAILURE,
    FEDPACE_FAILURE_OUT_OF_MEMORY,
    FEDPACE_FAILURE_NO_DATA,
    FEDPACE_FAILURE_DIVERGED,
    FEDPACE_FAILURE_STORAGE,
    FEDPACE_FAILURE_INTERRUPTED,   /* By a reset or a loss of power. */
    FEDPACE_FAILURE_CONFIGURATION, /* The job's configuration is unusable. */
    FEDPACE_FAILURE_INFERENCE,     /* The served model could not be installed or run. */
    FEDPACE_FAILURE_OTHER
} fedpace_failure;

/* A number that the coordinator can set for each job, such as {"learning_rate", 0.01f}. */
typedef struct {
    const char *name; /* Lower case. */
    float default_value;
} fedpace_job_option;

/* Bits of fedpace_config.features. */
#define FEDPACE_FEATURE_COMPACT 1u /* The firmware reads weights with fedpace_read_weights(). */
#define FEDPACE_FEATURE_DEADLINE 2u
#define FEDPACE_FEATURE_VALIDATION 4u

/* Supplied by the firmware. Each callback receives `context`. */
typedef struct {
    void *context;
    /* Opens a byte stream (TCP or TLS) to `host`, an element of fedpace_config.hosts. */
    bool (*connect)(void *context, const char *host);
    /* Sends all bytes. Returns false after an error or the firmware's idle timeout. */
    bool (*send)(void *context, const uint8_t *data, size_t length);
    /* Returns 1 to `capacity` bytes, or 0 after a close, an error or the idle timeout. */
    size_t (*receive)(void *context, uint8_t *data, size_t capacity);
    void (*disconnect)(void *context);
    void (*sleep)(void *context, uint32_t milliseconds);
    /* Only spreads load, so it need not be cryptographic. It must differ between devices. */
    uint32_t (*get_random)(void *context);
    /* SHA-256. One computation is active at a time. */
    void (*start_hash)(void *context);
    void (*update_hash)(void *context, const uint8_t *data, size_t length);
    void (*finish_hash)(void *context, uint8_t digest[FEDPACE_DIGEST_BYTES]);
    /* Verifies ECDSA on P-256 with the key from `fedpace model key`. `r` and `s` are big-endian.
     * NULL: the client trusts whoever answers. */
    bool (*verify_signature)(void *context, const uint8_t digest[FEDPACE_DIGEST_BYTES],
                             const uint8_t r[FEDPACE_DIGEST_BYTES],
                             const uint8_t s[FEDPACE_DIGEST_BYTES]);
} fedpace_platform;

/* A region of flash. Writes are sequential; a write at offset 0 starts the region again. */
typedef struct {
    void *context;
    bool (*read)(void *context, uint32_t offset, uint8_t *data, size_t length);
    bool (*write)(void *context, uint32_t offset, const uint8_t *data, size_t length);
} fedpace_storage;

typedef struct {
    uint32_t value_count;
    bool is_parameter; /* Whether the schema's role is "parameter". */
    /* The name, role and shape, such as "dense.weight parameter [2,3]". For the schema digest. */
    const char *description;
} fedpace_tensor;

/* The model's tensors in the firmware's order. An exported header has FEDPACE_MODEL_LAYOUT. */
typedef struct {
    const fedpace_tensor *tensors;
    uint32_t tensor_count;
} fedpace_layout;

typedef struct {
    const char *const *hosts; /* "name:port" of each node; also the Host header. */
    uint32_t host_count;
    const char *model_name;
    const char *device_id; /* UTF-8. The client percent-encodes it. */
    const char *token;
    /* The largest body of one download or upload request. 0: the whole remainder. */
    uint32_t chunk_bytes;
    /* A call returns FEDPACE_UNAVAILABLE after this many failed attempts without progress. */
    uint32_t maximum_attempt_count;
    /* The longest sleep. For a longer delay, the call returns FEDPACE_UNAVAILABLE. */
    uint32_t maximum_backoff_milliseconds;
    uint32_t features; /* What the firmware supports. */
    /* NULL, or a group for which validation must not find a worse model, such as "tariff-2". */
    const char *cohort;
    /* The layout with which the firmware reads weights and writes updates. If it is not the
     * model's, check-ins and uploads are refused as "schema_mismatch". NULL: it is not checked. */
    const fedpace_layout *layout;
    /* Up to FEDPACE_MAX_CONFIGURATION_COUNT. The coordinator's other names are ignored. */
    const fedpace_job_option *job_options;
    uint32_t job_option_count;
} fedpace_config;

typedef struct {
    uint64_t version;
    uint8_t digest[FEDPACE_DIGEST_BYTES];
    uint32_t length; /* Bytes of little-endian float32. */
    fedpace_weights_kind kind;
    /* The form that fedpace_download() stores. These are zero without FEDPACE_FEATURE_COMPACT. */
    fedpace_encoding encoding;
    uint32_t compact_length;
    uint8_t compact_digest[FEDPACE_DIGEST_BYTES];
    bool has_content_address;
} fedpace_model;

typedef struct {
    fedpace_model training;
    fedpace_model inference;
    uint32_t retry_after_milliseconds; /* When to check in again, if should_train is false. */
    bool should_train;
    /* Validate before training or waiting: score `inference` and `candidate`, and report. */
    bool should_validate;
    fedpace_model candidate;
    uint64_t validation_trial;
    /* Stop training after this time (UINT32_MAX: no deadline), but not before the job has used
     * minimum_sample_count samples. */
    uint32_t deadline_milliseconds;
    uint32_t minimum_sample_count;
    fedpace_encoding upload_encoding; /* The recommendation. */
    /* The least time between inference downloads. It is 0 while a rollback or an abort has
     * withdrawn client.installed_versions[FEDPACE_INFERENCE]. */
    uint32_t inference_interval_milliseconds;
    /* In the order of fedpace_config.job_options: the coordinator's value, or else the default.
     * Integers are exact. */
    float configuration[FEDPACE_MAX_CONFIGURATION_COUNT];
    /* A score of `inference` above `threshold` is an alarm. Store it with those weights, and use it
     * with no others. It can change while they stay the same. */
    bool has_threshold;
    float threshold;
} fedpace_offer;

/* Describes a stored payload: the trained minus the base weights. Persist it with the payload. */
typedef struct {
    fedpace_model base;
    uint32_t length;
    uint32_t sample_count;
    fedpace_encoding encoding;
    float training_loss; /* Of the base weights on the device's data, before training. */
    bool has_training_loss;
    float work_fraction; /* The part of the usual job done before the deadline. 0 means 1. */
    /* Set by fedpace_write_update(), or else from fedpace_update_checksum(). If the stored payload
     * no longer has it, fedpace_upload() returns FEDPACE_REFUSED with the reason "corrupt_payload".
     * 0: unknown, so a resumed upload compares with the previous call since the last reboot. */
    uint32_t checksum;
} fedpace_update;

typedef struct {
    uint32_t first_bin;
    uint32_t last_bin;
    uint32_t count;
} fedpace_range;

/* Start it as all zeros, and fill it with fedpace_add_score(). The fields are private. */
typedef struct {
    fedpace_range ranges[FEDPACE_MAX_RANGE_COUNT + 1];
    uint32_t range_count;
    uint32_t score_count;
} fedpace_histogram;

typedef struct {
    const char *name; /* 1 to 24 lower-case letters, digits and underscores; a letter first. */
    uint32_t count;   /* Of rows, so at most fedpace_report.sample_count. */
} fedpace_counter;

/* One model's results on rows that the device never trains on. Each part may stay empty. */
typedef struct {
    fedpace_histogram normal_scores;
    fedpace_histogram anomaly_scores;
    fedpace_counter counters[FEDPACE_MAX_COUNTER_COUNT]; /* Up to the first without a name. */
} fedpace_metrics;

/* Mean losses on the same rows, which the device never trains on. They need not be finite. */
typedef struct {
    uint64_t trial;
    float served_loss;
    float candidate_loss;
    uint32_t sample_count;
} fedpace_report;

/* Returns the trained minus the base value at a flat index. It may be asked repeatedly. */
typedef float (*fedpace_delta_function)(void *context, uint32_t index);

typedef struct {
    uint64_t current_version;
    uint64_t version; /* The version that applied or rejected the update. */
    float weight;
    fedpace_outcome outcome;
    char reason[FEDPACE_REASON_BYTES]; /* Empty unless the outcome is FEDPACE_REJECTED. */
} fedpace_receipt;

typedef struct {
    char reason[FEDPACE_REASON_BYTES]; /* A reason code; empty if no node gave one. */
    uint32_t retry_after_milliseconds;
    uint16_t http_status; /* 0: no response. */
    bool should_check_in; /* After FEDPACE_REFUSED: the job is obsolete, so discard it. */
} fedpace_refusal;

typedef struct {
    /* Indexed by fedpace_weights_kind. After a reboot, set these to the versions in flash. */
    uint64_t installed_versions[2];
    /* Valid after FEDPACE_REFUSED or FEDPACE_UNAVAILABLE. */
    fedpace_refusal refusal;
    /* Each check-in sets it: the delay that retries grow to under a data cap, or 0 without one.
     * Until then it is FEDPACE_UNKNOWN_INTERVAL, and the delay grows with an outage's duration.
     * Restoring it after a reboot saves some of those attempts. */
    uint32_t retry_interval_milliseconds;
    /* Check-ins and uploads set it. It proves to a node that was restored from an old copy what
     * that node has lost. Restoring any earlier value after a reboot is optional. */
    char position[FEDPACE_POSITION_BYTES];
    /* Holds one failure, so prefer fedpace_report_failure(). A check-in or a download passes it
     * to that function. A download or an answered check-in resets it. */
    fedpace_failure failure;

    /* Private. */
    const fedpace_config *config;
    const fedpace_platform *platform;
    uint64_t offered_versions[2];
    uint64_t requested_version; /* Of the last inference download, plus 1. 0: none. */
    uint64_t candidate_version; /* The same for a candidate. */
    uint64_t failed_version;    /* Of FEDPACE_FAILURE_INFERENCE, plus 1. 0: unknown. */
    uint32_t downloaded_bytes; /* Since the last acknowledged upload. */
    uint32_t host_index;
    uint32_t host_step; /* From a failed host to the next. */
    uint32_t failure_count;
    /* Failed attempts since the latest answer or progress. Check-ins can succeed alone. */
    uint32_t check_in_failure_count;
    uint32_t transfer_failure_count;
    /* The highest offset of the transfer since the latest answer, and its digest's first bytes. */
    uint32_t transfer_offset;
    uint32_t transfer_key;
    /* Of the last upload, if it was FEDPACE_UNAVAILABLE: a hash of its base version, and its
     * payload's checksum. */
    uint32_t upload_key;
    uint32_t upload_checksum;
    size_t buffer_start;
    size_t buffer_end;
    /* The inference downloads after which a rollback has reached the firmware. */
    uint8_t rollback_download_count;
    uint8_t failure_mask; /* Bit N: the fedpace_failure N + 1 awaits an answered check-in. */
    uint8_t lost_body_count; /* Upload bodies that failed, less those acknowledged since. */
    uint8_t corruption_count; /* Corrupt downloads, less the intact ones since. */
    bool has_progressed;     /* Whether the current attempt has raised transfer_offset. */
    bool has_queried_offset; /* Whether a node has answered an offset query in this attempt. */
    bool is_connected;
    bool has_failed;
    uint8_t schema_digest[FEDPACE_DIGEST_BYTES];
    uint8_t verified_digest[FEDPACE_DIGEST_BYTES]; /* Of the last valid signature. */
    uint8_t buffer[FEDPACE_BUFFER_BYTES];
} fedpace_client;

/* `config` and `platform` must outlive `client`. They can be in flash. */
fedpace_status fedpace_initialize(fedpace_client *client, const fedpace_config *config,
                                  const fedpace_platform *platform);

/* Gets the current versions. They are never below ones that `client` has already seen. */
fedpace_status fedpace_check_in(fedpace_client *client, fedpace_offer *offer);

/* The next check-in reports each such failure, until one is answered.
 *
 * FEDPACE_FAILURE_INFERENCE refers to `model`. NULL stands for the last served model that was
 * passed to fedpace_download(), even as a candidate. Without one, as after a reboot, the failure
 * counts against any release that the device has been offered.
 */
void fedpace_report_failure(fedpace_client *client, fedpace_failure failure,
                            const fedpace_model *model);

/* Writes `model` to `storage` from *offset on, then reads it back and verifies its digest.
 *
 * *offset is the number of bytes of this model that `storage` already holds; it is updated after
 * each write. Use the weights only after FEDPACE_OK.
 */
fedpace_status fedpace_download(fedpace_client *client, const fedpace_model *model,
                                const fedpace_storage *storage, uint32_t *offset);

/* Uploads the payload in `storage`. FEDPACE_OK means that the update is durable.
 *
 * Set `should_resume` if an earlier call may have sent this payload, as after a reboot: the call
 * then asks which bytes the coordinator holds. For a new payload of the same base version, pass
 * false or set update->checksum. storage->write may be NULL.
 */
fedpace_status fedpace_upload(fedpace_client *client, const fedpace_update *update,
                              const fedpace_storage *storage, bool should_resume,
                              fedpace_receipt *receipt);

/* Returns FEDPACE_REFUSED with the reason "not_found" if no such update was acknowledged. */
fedpace_status fedpace_get_receipt(fedpace_client *client, uint64_t base_version,
                                   fedpace_receipt *receipt);

/* *is_recorded is false if the trial has expired. Either answer is final. */
fedpace_status fedpace_report_validation(fedpace_client *client, const fedpace_report *report,
                                         bool *is_recorded);

/* As fedpace_report_validation(), with each model's metrics. Either may be NULL. */
fedpace_status fedpace_report_metrics(fedpace_client *client, const fedpace_report *report,
                                      const fedpace_metrics *served,
                                      const fedpace_metrics *candidate, bool *is_recorded);

/* A higher score is more anomalous. Returns false, and adds nothing, at FEDPACE_MAX_SCORE_COUNT. */
bool fedpace_add_score(fedpace_histogram *histogram, float score);

/* Returns the bytes that fedpace_download() stores. */
uint32_t fedpace_get_download_length(const fedpace_model *model);

/* Decodes `count` values of a downloaded model, from the flat index `first_index` on.
 * FEDPACE_INVALID_ARGUMENT: `layout` is not that of the model, or the range exceeds it. */
fedpace_status fedpace_read_weights(const fedpace_layout *layout, const fedpace_model *model,
                                    const fedpace_storage *storage, uint32_t first_index,
                                    float *values, uint32_t count);

/* Writes a payload in update->encoding, and sets update->length. If that encoding cannot hold a
 * value, it starts again in FEDPACE_FLOAT32, so `storage` needs update->base.length bytes, and 4
 * more per tensor. */
fedpace_status fedpace_write_update(const fedpace_layout *layout, fedpace_delta_function get_delta,
                                    void *context, const fedpace_storage *storage,
                                    fedpace_update *update);

/* Continues a CRC-32, which starts at 0. For firmware that writes its own payload. */
uint32_t fedpace_update_checksum(uint32_t checksum, const uint8_t *data, size_t length);

/* Conversions between values and payload bytes, on CPUs of either byte order. */
float fedpace_decode_float32(const uint8_t bytes[4]);
void fedpace_encode_float32(float value, uint8_t bytes[4]);
float fedpace_decode_float16(const uint8_t bytes[2]);
void fedpace_encode_float16(float value, uint8_t bytes[2]);
/* An int8 tensor is its scale as float32, then one byte per value. A value that is not finite
 * becomes -128, or -32,768 in int16, and the coordinator refuses the update. That needs the header
 * `Fedpace-Nan-Marker: 1`, which `fedpace_upload` sends. */
float fedpace_compute_int8_scale(float largest_magnitude);
float fedpace_decode_int8(uint8_t byte, float scale);
uint8_t fedpace_encode_int8(float value, float scale);
/* An int16 tensor is its scale as float32, then two bytes per value. */
float fedpace_compute_int16_scale(float largest_magnitude);
float fedpace_decode_int16(const uint8_t bytes[2], float scale);
void fedpace_encode_int16(float value, float scale, uint8_t bytes[2]);

#ifdef __cplusplus
}
#endif

#endif
