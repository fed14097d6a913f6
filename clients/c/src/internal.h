/* Declarations shared by the client's translation units. */
#ifndef FEDPACE_INTERNAL_H
#define FEDPACE_INTERNAL_H

#include "fedpace.h"

static inline uint32_t get_minimum(uint32_t left, uint32_t right) {
    return left < right ? left : right;
}

static inline uint32_t add_saturating(uint32_t left, uint32_t right) {
    return left + get_minimum(right, UINT32_MAX - left);
}

/* The heads, TLS records and packets of a further request on an open connection. */
#define RANGE_REQUEST_BYTES UINT32_C(1200)

/* text.c */

/* Returns the text after the lowercase `prefix`, which matches in either case, or NULL. */
const char *fedpace_skip_prefix(const char *text, const char *prefix);
bool fedpace_equal_text(const char *text, const char *lowercase);
/* Returns the text after the digits, or NULL if there is no digit or the value overflows. */
const char *fedpace_parse_integer(const char *text, unsigned base, uint64_t *value);
bool fedpace_parse_float(const char *text, float *value);
bool fedpace_parse_digest(const char *text, uint8_t digest[FEDPACE_DIGEST_BYTES]);

/* request.c: a failed send sets client->has_failed, and later sends do nothing. */

/* Connects if necessary, and writes "METHOD /v1/models/NAME/". */
void fedpace_start_request(fedpace_client *client, const char *method);
void fedpace_write_text(fedpace_client *client, const char *text);
void fedpace_write_path_segment(fedpace_client *client, const char *text);
void fedpace_write_integer(fedpace_client *client, uint64_t value);
void fedpace_write_float(fedpace_client *client, float value);
void fedpace_write_digest(fedpace_client *client, const uint8_t digest[FEDPACE_DIGEST_BYTES]);
/* Ends the request line and writes the common headers. Further headers start with "\r\n". */
void fedpace_start_headers(fedpace_client *client);
/* Starts "METHOD .../COLLECTION/NUMBER/DEVICE_ID" and its headers. `collection` ends with "/". */
void fedpace_start_device_request(fedpace_client *client, const char *method,
                                  const char *collection, uint64_t number);
/* Writes the header, if the firmware has configured its layout. */
void fedpace_write_schema_digest(fedpace_client *client);
void fedpace_finish_headers(fedpace_client *client);
void fedpace_send_buffer(fedpace_client *client, size_t length);
void fedpace_disconnect(fedpace_client *client);

/* metrics.c */

/* Returns the score's bin. Bins have the order of the scores. */
uint32_t fedpace_compute_bin(float score);
/* Writes the headers of the "served" or the "candidate" model, unless `metrics` is NULL. */
void fedpace_write_metrics(fedpace_client *client, const char *model_name,
                           const fedpace_metrics *metrics);

/* response.c: a failed or malformed read sets client->has_failed. */

typedef struct {
    uint64_t remaining_bytes; /* Of the body, or of the current chunk. */
    uint64_t range_start;
    bool has_range;
    bool is_chunked;
    bool has_started_chunk;
    bool should_close;
} fedpace_response;

/* Stores the status and Retry-After in client->refusal. Skips interim responses, except for a
 * 100 if `expects_continue`. */
bool fedpace_read_head(fedpace_client *client, fedpace_response *response, bool expects_continue);
/* Points *data at up to `limit` body bytes and returns their count; 0 at the end or on failure. */
size_t fedpace_read_body(fedpace_client *client, fedpace_response *response, size_t limit,
                         const uint8_t **data);
/* Leaves the connection open only if it can carry another request. */
void fedpace_finish_response(fedpace_client *client, fedpace_response *response);

/* message.c */

/* Fields are grouped by type. Each triple is in the order of fedpace_weights_kind. */
typedef enum {
    FIELD_VERSION, /* Integers. */
    FIELD_INFERENCE_VERSION,
    FIELD_CANDIDATE_VERSION,
    FIELD_COMPACT_LENGTH,
    FIELD_INFERENCE_COMPACT_LENGTH,
    FIELD_CANDIDATE_COMPACT_LENGTH,
    FIELD_BASE_VERSION,
    FIELD_CURRENT_VERSION,
    FIELD_LENGTH,
    FIELD_OFFSET,
    FIELD_MINIMUM_SAMPLE_COUNT,
    FIELD_VALIDATION_TRIAL,
    FIELD_MINIMUM_INFERENCE_VERSION,
    FIELD_DIGEST, /* Digests. */
    FIELD_INFERENCE_DIGEST,
    FIELD_CANDIDATE_DIGEST,
    FIELD_COMPACT_DIGEST,
    FIELD_INFERENCE_COMPACT_DIGEST,
    FIELD_CANDIDATE_COMPACT_DIGEST,
    FIELD_COMPACT_ENCODING, /* Encodings. */
    FIELD_INFERENCE_COMPACT_ENCODING,
    FIELD_CANDIDATE_COMPACT_ENCODING,
    FIELD_UPLOAD_ENCODING,
    FIELD_RETRY_AFTER_SECONDS, /* Durations. */
    FIELD_DEADLINE_SECONDS,
    FIELD_INFERENCE_INTERVAL_SECONDS,
    FIELD_RETRY_INTERVAL_SECONDS,
    FIELD_WEIGHT, /* One of each other type. */
    FIELD_STATUS,
    FIELD_ACTION,
    FIELD_NEXT_ACTION,
    FIELD_REASON,
    FIELD_POSITION, /* At most 32 fields precede it. It has no bit in field_mask. */
    FIELD_CONFIGURATION, /* An object, which has no bit either. */
    FIELD_SIGNATURE_R,   /* Nor have these. A missing half is zero, which is never valid. */
    FIELD_SIGNATURE_S,
    FIELD_INFERENCE_THRESHOLD, /* It has `has_threshold` in place of a bit. */
    FIELD_COUNT
} fedpace_field;

#define FIELD_BIT(name) (UINT32_C(1) << FIELD_##name)
#define GET_MILLISECONDS(message, name)                                                            \
    ((message)->milliseconds[FIELD_##name - FIELD_RETRY_AFTER_SECONDS])

/* The statuses of a validation report follow those of fedpace_outcome. */
enum { STATUS_RECORDED = FEDPACE_REJECTED + 1, STATUS_IGNORED, STATUS_COUNT };

/* The union of the fields of all JSON bodies. An absent field is zero. */
typedef struct {
    uint64_t integers[FIELD_DIGEST];
    uint8_t digests[FIELD_COMPACT_ENCODING - FIELD_DIGEST][FEDPACE_DIGEST_BYTES];
    uint8_t encodings[FIELD_RETRY_AFTER_SECONDS - FIELD_COMPACT_ENCODING];
    uint32_t milliseconds[FIELD_WEIGHT - FIELD_RETRY_AFTER_SECONDS];
    uint32_t field_mask; /* The fields that are present and valid. */
    float weight;
    float threshold;
    bool has_threshold;
    float configuration[FEDPACE_MAX_CONFIGURATION_COUNT];
    uint8_t configuration_mask;
    uint8_t signature[2][FEDPACE_DIGEST_BYTES];
    uint8_t status;
    bool should_train;
    bool should_check_in;
    char reason[FEDPACE_REASON_BYTES];
    char position[FEDPACE_POSITION_BYTES];
} fedpace_message;

extern const char *const fedpace_encoding_names[FEDPACE_MIXED_INT16 + 1];

/* Reads a JSON object of any length. Unknown fields are skipped, whatever their type. */
bool fedpace_read_message(fedpace_client *client, fedpace_response *response,
                          fedpace_message *message);

/* client.c: an operation repeats its attempt while that returns FEDPACE_UNAVAILABLE. */

/* Returns true, after a backoff and with the next node selected, if the call should retry. */
bool fedpace_continue_call(fedpace_client *client, fedpace_status status);
bool fedpace_continue_check_in(fedpace_client *client, fedpace_status status);
/* Only a new maximum resets failure_count, so a transfer that keeps restarting terminates. */
void fedpace_record_progress(fedpace_client *client, const uint8_t *digest, uint32_t offset,
                             uint32_t *highest_offset);
/* Returns the length of a position, or 0 if a header cannot carry `text`. */
size_t fedpace_measure_position(const char *text);
void fedpace_write_position(fedpace_client *client);
/* Call it only for an answer that the client has accepted. */
void fedpace_store_position(fedpace_client *client, const fedpace_message *message);
bool fedpace_is_same_digest(const uint8_t *left, const uint8_t *right);
void fedpace_copy_bytes(void *destination, const void *source, size_t length);
bool fedpace_has_fields(const fedpace_message *message, uint32_t field_mask);
bool fedpace_hash_storage(fedpace_client *client, const fedpace_storage *storage, uint32_t length,
                          uint8_t digest[FEDPACE_DIGEST_BYTES], uint32_t *checksum /* Or NULL. */);
/* Reads the JSON body of a response whose head has been read, and classifies the response. */
fedpace_status fedpace_read_json_body(fedpace_client *client, fedpace_response *response,
                                      fedpace_message *message);
fedpace_status fedpace_read_json_response(fedpace_client *client, fedpace_message *message);
/* Returns the exclusive end of the range from `first` in a transfer of `length` bytes. */
uint32_t fedpace_get_range_end(const fedpace_client *client, uint32_t first, uint32_t length);
/* Returns the bytes that config.chunk_bytes adds to a transfer of `length` bytes. */
uint32_t fedpace_compute_range_overhead(const fedpace_client *client, uint32_t length);
/* Writes "FIRST-LAST" for a non-empty range. */
void fedpace_write_range(fedpace_client *client, uint32_t first, uint32_t end);

#endif
