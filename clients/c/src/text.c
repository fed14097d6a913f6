/* Parsing of NUL-terminated text, without the C library. */
#include "internal.h"

static char convert_to_lowercase(char character) {
    return character >= 'A' && character <= 'Z' ? (char)(character - 'A' + 'a') : character;
}

/* Returns 16 for a character that is not a hexadecimal digit. */
static unsigned parse_digit(char character) {
    character = convert_to_lowercase(character);
    if (character >= '0' && character <= '9') return (unsigned)(character - '0');
    return character >= 'a' && character <= 'f' ? (unsigned)(character - 'a' + 10) : 16;
}

const char *fedpace_skip_prefix(const char *text, const char *prefix) {
    for (; *prefix; text++, prefix++) {
        if (convert_to_lowercase(*text) != *prefix) return NULL;
    }
    return text;
}

bool fedpace_equal_text(const char *text, const char *lowercase) {
    text = fedpace_skip_prefix(text, lowercase);
    return text && !*text;
}

const char *fedpace_parse_integer(const char *text, unsigned base, uint64_t *value) {
    const uint64_t limit = base == 16 ? UINT64_MAX / 16 : UINT64_MAX / 10;
    if (parse_digit(*text) >= base) return NULL;
    *value = 0;
    for (unsigned digit; (digit = parse_digit(*text)) < base; text++) {
        if (*value > limit || *value * base > UINT64_MAX - digit) return NULL;
        *value = *value * base + digit;
    }
    return text;
}

/* Accurate to a few units in the last place, which is enough for delays and weights. */
bool fedpace_parse_float(const char *text, float *value) {
    const bool is_negative = *text == '-';
    bool has_point = false;
    uint32_t mantissa = 0;
    int exponent = 0;
    text += is_negative;
    if (parse_digit(*text) >= 10) return false;
    for (; parse_digit(*text) < 10 || (*text == '.' && !has_point); text++) {
        if (*text == '.') {
            has_point = true;
        } else if (mantissa < 100000000) {
            mantissa = mantissa * 10 + parse_digit(*text);
            exponent -= has_point;
        } else {
            exponent += !has_point;
        }
    }
    if (convert_to_lowercase(*text) == 'e') {
        const char sign = *++text;
        uint64_t magnitude;
        text = fedpace_parse_integer(text + (sign == '-' || sign == '+'), 10, &magnitude);
        if (!text || magnitude > 400) return false;
        exponent += sign == '-' ? -(int)magnitude : (int)magnitude;
    }
    /* The mantissa of 16777215.0 would otherwise be rounded. */
    for (; exponent < 0 && mantissa % 10 == 0; exponent++) mantissa /= 10;
    *value = is_negative ? -(float)mantissa : (float)mantissa;
    for (; exponent > 0; exponent--) *value *= 10;
    for (; exponent < 0; exponent++) *value /= 10;
    return !*text;
}

bool fedpace_parse_digest(const char *text, uint8_t digest[FEDPACE_DIGEST_BYTES]) {
    for (size_t index = 0; index < FEDPACE_DIGEST_BYTES; index++, text += 2) {
        if (parse_digit(text[0]) > 15 || parse_digit(text[1]) > 15) return false;
        digest[index] = (uint8_t)(parse_digit(text[0]) << 4 | parse_digit(text[1]));
    }
    return !*text;
}
