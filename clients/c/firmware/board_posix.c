/* The board as a host process, for sanitizers and debuggers. The argument is the device record's
 * path, and the serial link is standard input and output. */
#define _DEFAULT_SOURCE

#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "board.h"

#define RECORD_WORD_COUNT (64 * 1024 / 4)

uint8_t *get_flash_region(uint32_t index) {
    static uint8_t flash[REGION_COUNT][REGION_BYTES];
    return flash[index];
}

uint32_t get_milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (uint32_t)(now.tv_sec * 1000 + now.tv_nsec / 1000000);
}

bool read_entropy(void *context, uint8_t *data, size_t length) {
    (void)context;
    return getentropy(data, length) == 0;
}

void write_serial(const void *data, size_t length) {
    if (fwrite(data, 1, length, stdout) != length) exit(EXIT_FAILURE);
}

void read_serial(void *data, size_t length) {
    if (fflush(stdout) || fread(data, 1, length, stdin) != length) exit(EXIT_FAILURE);
}

/* A process's figures say nothing about a microcontroller's. */
void log_memory_usage(void) {}

int main(int argument_count, char **arguments) {
    static uint32_t record[RECORD_WORD_COUNT];
    FILE *file = argument_count == 2 ? fopen(arguments[1], "rb") : NULL;
    if (!file || fread(record, 1, sizeof record, file) < sizeof(device_record)) {
        fputs("usage: meter DEVICE_RECORD; run_firmware.py starts it\n", stderr);
        return EXIT_FAILURE;
    }
    fclose(file);
    run_meter((const device_record *)record);
    return EXIT_FAILURE;
}
