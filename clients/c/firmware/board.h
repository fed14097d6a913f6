/* What the reference firmware needs from its hardware. */
#ifndef FEDPACE_BOARD_H
#define FEDPACE_BOARD_H

#include "fedpace_mbedtls.h"

#define READING_COUNT 96 /* One day of quarter-hours. */
#define REGION_COUNT 3
#define REGION_BYTES (200 * 1024)

/* What the factory and the metering application have written to flash. Each text ends in a zero
 * byte. run_firmware.py creates this structure. */
typedef struct {
    char host[128];
    char model_name[128];
    char device_id[128];
    char token[256];
    char authority_pem[2048];
    uint8_t model_key[FEDPACE_MODEL_KEY_BYTES];
    uint32_t fragment_bytes;
    uint32_t day_count;
    float readings[][READING_COUNT];
} device_record;

/* Defined by the firmware, and called by the board. It returns only after a permanent failure. */
void run_meter(const device_record *record);

/* Returns the address of a memory-mapped region of flash. */
uint8_t *get_flash_region(uint32_t index);
uint32_t get_milliseconds(void);
bool read_entropy(void *context, uint8_t *data, size_t length);
/* The serial link to the modem. Both transfer all bytes, or stop the board. */
void write_serial(const void *data, size_t length);
void read_serial(void *data, size_t length);
/* Logs the sizes of the program, and the high-water marks of its heap and stack. */
void log_memory_usage(void);

#endif
