/* Reads weights from storage and writes an update to it, in any encoding. */
#include <float.h>

#include "internal.h"

#define SCALE_BYTES 4
/* Values per storage call. */
#define BLOCK_VALUE_COUNT 16
/* The least magnitude that rounds to infinity. */
#define FLOAT16_OVERFLOW 65520.0f
/* 2^-17. A lower magnitude keeps under seven bits. */
#define FLOAT16_UNDERFLOW 7.62939453125e-6f

static fedpace_encoding get_tensor_encoding(const fedpace_tensor *tensor,
                                            fedpace_encoding encoding) {
    const fedpace_encoding parameter_encoding = encoding == FEDPACE_MIXED_FLOAT16 ? FEDPACE_FLOAT16
                                                : encoding == FEDPACE_MIXED_INT8  ? FEDPACE_INT8
                                                : encoding == FEDPACE_MIXED_INT16 ? FEDPACE_INT16
                                                                                  : encoding;
    if (parameter_encoding == encoding || tensor->is_parameter) return parameter_encoding;
    return FEDPACE_FLOAT32;
}

static bool has_scale(fedpace_encoding encoding) {
    return encoding == FEDPACE_INT8 || encoding == FEDPACE_INT16;
}

static uint32_t get_value_bytes(fedpace_encoding encoding) {
    return encoding == FEDPACE_FLOAT32 ? 4 : encoding == FEDPACE_INT8 ? 1 : 2;
}

static uint32_t get_tensor_length(const fedpace_tensor *tensor, fedpace_encoding encoding) {
    encoding = get_tensor_encoding(tensor, encoding);
    return (has_scale(encoding) ? SCALE_BYTES : 0) +
           tensor->value_count * get_value_bytes(encoding);
}

static uint32_t get_payload_length(const fedpace_layout *layout, fedpace_encoding encoding) {
    uint32_t length = 0;
    for (uint32_t index = 0; index < layout->tensor_count; index++) {
        length += get_tensor_length(&layout->tensors[index], encoding);
    }
    return length;
}

/* Decodes `count` values from `first_index` on, of the tensor that starts at `offset`. */
static bool read_tensor(const fedpace_storage *storage, uint32_t offset, fedpace_encoding encoding,
                        uint32_t first_index, float *values, uint32_t count) {
    const uint32_t value_bytes = get_value_bytes(encoding);
    uint8_t bytes[4 * BLOCK_VALUE_COUNT];
    float scale = 0;
    if (has_scale(encoding)) {
        if (!storage->read(storage->context, offset, bytes, SCALE_BYTES)) return false;
        scale = fedpace_decode_float32(bytes);
        offset += SCALE_BYTES;
    }
    for (uint32_t index = 0; index < count; index++) {
        const uint8_t *value = bytes + index % BLOCK_VALUE_COUNT * value_bytes;
        if (value == bytes &&
            !storage->read(storage->context, offset + (first_index + index) * value_bytes, bytes,
                           get_minimum(count - index, BLOCK_VALUE_COUNT) * value_bytes)) {
            return false;
        }
        values[index] = encoding == FEDPACE_FLOAT32   ? fedpace_decode_float32(value)
                        : encoding == FEDPACE_FLOAT16 ? fedpace_decode_float16(value)
                        : encoding == FEDPACE_INT16   ? fedpace_decode_int16(value, scale)
                                                      : fedpace_decode_int8(*value, scale);
    }
    return true;
}

fedpace_status fedpace_read_weights(const fedpace_layout *layout, const fedpace_model *model,
                                    const fedpace_storage *storage, uint32_t first_index,
                                    float *values, uint32_t count) {
    if ((unsigned)model->encoding > FEDPACE_MIXED_INT16 ||
        get_payload_length(layout, model->encoding) != fedpace_get_download_length(model)) {
        return FEDPACE_INVALID_ARGUMENT;
    }
    uint32_t offset = 0;
    for (uint32_t index = 0; index < layout->tensor_count && count; index++) {
        const fedpace_tensor *tensor = &layout->tensors[index];
        const uint32_t skipped_count = get_minimum(first_index, tensor->value_count);
        const uint32_t read_count = get_minimum(count, tensor->value_count - skipped_count);
        if (read_count &&
            !read_tensor(storage, offset, get_tensor_encoding(tensor, model->encoding),
                         skipped_count, values, read_count)) {
            return FEDPACE_STORAGE_ERROR;
        }
        first_index -= skipped_count;
        values += read_count;
        count -= read_count;
        offset += get_tensor_length(tensor, model->encoding);
    }
    return count ? FEDPACE_INVALID_ARGUMENT : FEDPACE_OK;
}

typedef struct {
    fedpace_delta_function get_delta;
    void *context;
    const fedpace_storage *storage;
    uint32_t first_index; /* Of the current tensor. */
    uint32_t offset;
    uint32_t checksum;
} update_writer;

/* Returns the largest magnitude in the current tensor, or one that is not finite. */
static float find_largest_magnitude(const update_writer *writer, uint32_t count) {
    float largest = 0;
    for (uint32_t index = 0; index < count && largest <= FLT_MAX; index++) {
        const float value = writer->get_delta(writer->context, writer->first_index + index);
        const float magnitude = value < 0 ? -value : value;
        if (!(magnitude <= largest)) largest = magnitude;
    }
    return largest;
}

static bool append_bytes(update_writer *writer, const uint8_t *bytes, uint32_t length) {
    writer->offset += length;
    writer->checksum = fedpace_update_checksum(writer->checksum, bytes, length);
    return writer->storage->write(writer->storage->context, writer->offset - length, bytes, length);
}

static bool write_tensor(update_writer *writer, fedpace_encoding encoding, uint32_t count,
                         float scale) {
    uint8_t bytes[4 * BLOCK_VALUE_COUNT];
    uint32_t length = 0;
    fedpace_encode_float32(scale, bytes);
    if (has_scale(encoding) && !append_bytes(writer, bytes, SCALE_BYTES)) return false;
    for (uint32_t index = 0; index < count; index++) {
        const float value = writer->get_delta(writer->context, writer->first_index + index);
        if (encoding == FEDPACE_FLOAT32) fedpace_encode_float32(value, bytes + length);
        if (encoding == FEDPACE_FLOAT16) fedpace_encode_float16(value, bytes + length);
        if (encoding == FEDPACE_INT8) bytes[length] = fedpace_encode_int8(value, scale);
        if (encoding == FEDPACE_INT16) fedpace_encode_int16(value, scale, bytes + length);
        length += get_value_bytes(encoding);
        if (length == sizeof bytes || index + 1 == count) {
            if (!append_bytes(writer, bytes, length)) return false;
            length = 0;
        }
    }
    return true;
}

fedpace_status fedpace_write_update(const fedpace_layout *layout, fedpace_delta_function get_delta,
                                    void *context, const fedpace_storage *storage,
                                    fedpace_update *update) {
    update_writer writer = {get_delta, context, storage, 0, 0, 0};
    if ((unsigned)update->encoding > FEDPACE_MIXED_INT16 ||
        get_payload_length(layout, FEDPACE_FLOAT32) != update->base.length) {
        return FEDPACE_INVALID_ARGUMENT;
    }
    bool has_underflow = false, has_value_in_range = false;
    for (uint32_t index = 0; index < layout->tensor_count;) {
        const fedpace_tensor *tensor = &layout->tensors[index++];
        const fedpace_encoding encoding = get_tensor_encoding(tensor, update->encoding);
        const float largest =
            encoding == FEDPACE_FLOAT32 ? 0 : find_largest_magnitude(&writer, tensor->value_count);
        if (largest >= (encoding == FEDPACE_FLOAT16 ? FLOAT16_UNDERFLOW : FLT_MIN)) {
            has_value_in_range = true;
        } else if (largest > 0) {
            has_underflow = true;
        }
        if (!(largest < (encoding == FEDPACE_FLOAT16 ? FLOAT16_OVERFLOW : FLT_MAX / 2)) ||
            (index == layout->tensor_count && has_underflow && !has_value_in_range)) {
            has_underflow = false;
            update->encoding = FEDPACE_FLOAT32;
            index = writer.first_index = writer.offset = writer.checksum = 0;
            continue;
        }
        const float scale = encoding == FEDPACE_INT8 ? fedpace_compute_int8_scale(largest)
                                                     : fedpace_compute_int16_scale(largest);
        if (!write_tensor(&writer, encoding, tensor->value_count, scale)) {
            return FEDPACE_STORAGE_ERROR;
        }
        writer.first_index += tensor->value_count;
    }
    update->length = writer.offset;
    update->checksum = writer.checksum;
    return FEDPACE_OK;
}
