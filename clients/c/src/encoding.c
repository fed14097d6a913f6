/* The payload encodings. `float` must be IEEE 754 binary32. */
#include "fedpace.h"

#define INT8_LIMIT 127.0f
#define INT16_LIMIT 32767.0f

typedef union {
    float value;
    uint32_t bits;
} float_bits;

float fedpace_decode_float32(const uint8_t bytes[4]) {
    float_bits number = {.bits = 0};
    for (int index = 3; index >= 0; index--) number.bits = number.bits << 8 | bytes[index];
    return number.value;
}

void fedpace_encode_float32(float value, uint8_t bytes[4]) {
    const float_bits number = {.value = value};
    for (int index = 0; index < 4; index++) bytes[index] = (uint8_t)(number.bits >> 8 * index);
}

float fedpace_decode_float16(const uint8_t bytes[2]) {
    const uint32_t magnitude = (uint32_t)(bytes[1] & 0x7F) << 8 | bytes[0];
    float_bits number = {.bits = (magnitude << 13) + ((uint32_t)(127 - 15) << 23)};
    if (magnitude >= 0x7C00) number.bits |= 0x7F800000;
    if (magnitude < 0x400) number.value = (float)magnitude / 16777216.0f; /* Subnormal. */
    number.bits |= (uint32_t)(bytes[1] & 0x80) << 24;
    return number.value;
}

/* Returns value / 2^shift, rounded to the nearest integer with ties to even. */
static uint32_t shift_and_round(uint32_t value, uint32_t shift) {
    return (value + (UINT32_C(1) << (shift - 1)) - 1 + (value >> shift & 1)) >> shift;
}

void fedpace_encode_float16(float value, uint8_t bytes[2]) {
    const float_bits number = {.value = value};
    const uint32_t magnitude = number.bits & 0x7FFFFFFF, exponent = magnitude >> 23;
    uint32_t half = 0;
    if (exponent >= 127 + 16) { /* Infinity or NaN, which the coordinator refuses. */
        half = magnitude > 0x7F800000 ? 0x7E00 : 0x7C00;
    } else if (exponent >= 127 - 14) {
        half = shift_and_round(magnitude - ((uint32_t)(127 - 15) << 23), 13);
    } else if (exponent >= 127 - 25) { /* Subnormal: a multiple of 2^-24. */
        half = shift_and_round((magnitude & 0x7FFFFF) | 0x800000, 126 - exponent);
    }
    bytes[0] = (uint8_t)half;
    bytes[1] = (uint8_t)(half >> 8 | (number.bits >> 24 & 0x80));
}

float fedpace_compute_int8_scale(float largest_magnitude) {
    return largest_magnitude / INT8_LIMIT;
}

float fedpace_decode_int8(uint8_t byte, float scale) {
    return (float)(byte < 128 ? byte : byte - 256) * scale;
}

/* Returns value / scale within `limit`, rounded to the nearest integer with ties to even. */
static int32_t quantize_value(float value, float scale, float limit) {
    const float_bits number = {.value = value};
    /* Infinity or NaN, tested by its bits so that -ffast-math keeps the test. */
    if ((number.bits & 0x7F800000) == 0x7F800000) return -(int32_t)limit - 1;
    if (!(scale > 0)) return 0;
    float magnitude = (value < 0 ? -value : value) / scale;
    if (!(magnitude < limit)) magnitude = limit;
    int32_t rounded = (int32_t)magnitude;
    const float fraction = magnitude - (float)rounded;
    if (fraction > 0.5f || (fraction == 0.5f && rounded % 2)) rounded++;
    return value < 0 ? -rounded : rounded;
}

uint8_t fedpace_encode_int8(float value, float scale) {
    return (uint8_t)quantize_value(value, scale, INT8_LIMIT);
}

float fedpace_compute_int16_scale(float largest_magnitude) {
    return largest_magnitude / INT16_LIMIT;
}

float fedpace_decode_int16(const uint8_t bytes[2], float scale) {
    const int32_t high_byte = bytes[1] < 128 ? bytes[1] : bytes[1] - 256;
    return (float)(256 * high_byte + bytes[0]) * scale;
}

void fedpace_encode_int16(float value, float scale, uint8_t bytes[2]) {
    const uint32_t bits = (uint32_t)quantize_value(value, scale, INT16_LIMIT);
    bytes[0] = (uint8_t)bits;
    bytes[1] = (uint8_t)(bits >> 8);
}
