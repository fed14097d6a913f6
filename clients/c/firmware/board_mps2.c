/* The board as QEMU's mps2-an386, a Cortex-M4 with an FPU. Semihosting provides the serial link
 * and the entropy, which that board lacks. */
#include <mbedtls/memory_buffer_alloc.h>
#include <string.h>

#include "modem.h"

#define COPROCESSOR_ACCESS_REGISTER (*(volatile uint32_t *)0xE000ED88)
#define FPU_FULL_ACCESS (0xFu << 20)
#define CENTISECOND_COUNTER (*(volatile uint32_t *)0x40028014)
/* Memory that still holds this word has never been used. */
#define UNUSED_WORD 0xA5C3E1F7u
/* The allocator's first block header, which its initialization writes, is within these words. */
#define HEAP_HEADER_WORD_COUNT 16

enum { SYS_OPEN = 0x01, SYS_WRITE = 0x05, SYS_READ = 0x06, SYS_EXIT = 0x18 };
enum { MODE_READ = 1, MODE_WRITE = 5 };

/* Defined by mps2.ld. */
extern uint32_t stack_start[], stack_end[], heap_start[], heap_end[], data_start[], data_end[],
    bss_start[], bss_end[], program_start[], data_image[];
extern uint8_t regions_start[];
extern const device_record record_start;

static uint32_t serial_input, serial_output, entropy_input;

static uint32_t call_host(uint32_t operation, const void *arguments) {
    register uint32_t result __asm__("r0") = operation;
    register const void *pointer __asm__("r1") = arguments;
    __asm__ volatile("bkpt 0xab" : "+r"(result) : "r"(pointer) : "memory");
    return result;
}

/* Also handles every fault. The emulator exits with status 1. */
__attribute__((noreturn)) static void stop_board(void) {
    for (;;) call_host(SYS_EXIT, NULL);
}

/* Mbed TLS calls this if its heap is corrupt. */
void exit(int status) {
    (void)status;
    stop_board();
}

static uint32_t open_host_file(const char *path, uint32_t mode) {
    const uint32_t arguments[] = {(uint32_t)path, mode, strlen(path)};
    return call_host(SYS_OPEN, arguments);
}

static bool transfer_bytes(uint32_t operation, uint32_t handle, const void *data, size_t length) {
    const uint32_t end = (uint32_t)data + length;
    while (length) {
        const uint32_t arguments[] = {handle, end - length, length};
        const uint32_t remainder = call_host(operation, arguments);
        if (remainder >= length) return false;
        length = remainder;
    }
    return true;
}

void write_serial(const void *data, size_t length) {
    if (!transfer_bytes(SYS_WRITE, serial_output, data, length)) stop_board();
}

void read_serial(void *data, size_t length) {
    if (!transfer_bytes(SYS_READ, serial_input, data, length)) stop_board();
}

bool read_entropy(void *context, uint8_t *data, size_t length) {
    (void)context;
    return transfer_bytes(SYS_READ, entropy_input, data, length);
}

uint8_t *get_flash_region(uint32_t index) {
    return regions_start + index * REGION_BYTES;
}

uint32_t get_milliseconds(void) {
    return 10 * CENTISECOND_COUNTER;
}

static uint32_t count_bytes(const uint32_t *start, const uint32_t *end) {
    return (uint32_t)end - (uint32_t)start;
}

void log_memory_usage(void) {
    const uint32_t *stack_mark = stack_start, *heap_mark = heap_end;
    while (*stack_mark == UNUSED_WORD) stack_mark++;
    while (heap_mark[-1] == UNUSED_WORD) heap_mark--;
    log_event("program_bytes",
              count_bytes(program_start, data_image) + count_bytes(data_start, data_end));
    log_event("static_bytes", count_bytes(data_start, bss_end));
    log_event("heap_peak_bytes", count_bytes(heap_start, heap_mark));
    log_event("stack_peak_bytes", count_bytes(stack_mark, stack_end));
    log_event("reserved_bytes", count_bytes(stack_start, heap_end));
}

void reset_board(void) {
    uint32_t *stack_pointer;
    COPROCESSOR_ACCESS_REGISTER |= FPU_FULL_ACCESS;
    __asm__ volatile("dsb\n isb\n mov %0, sp" : "=r"(stack_pointer) : : "memory");
    for (volatile uint32_t *word = stack_start; word < stack_pointer; word++) *word = UNUSED_WORD;
    memcpy(data_start, data_image, count_bytes(data_start, data_end));
    memset(bss_start, 0, count_bytes(bss_start, bss_end));
    mbedtls_memory_buffer_alloc_init((uint8_t *)heap_start, count_bytes(heap_start, heap_end));
    for (uint32_t *word = heap_start + HEAP_HEADER_WORD_COUNT; word < heap_end; word++) {
        *word = UNUSED_WORD;
    }
    serial_input = open_host_file(":tt", MODE_READ);
    serial_output = open_host_file(":tt", MODE_WRITE);
    entropy_input = open_host_file("/dev/urandom", MODE_READ);
    run_meter(&record_start);
    stop_board();
}

/* The other faults are disabled, so they escalate to the hard fault. */
__attribute__((section(".vectors"), used)) static const struct {
    uint32_t *initial_stack_pointer;
    void (*reset)(void), (*non_maskable_interrupt)(void), (*hard_fault)(void);
} VECTORS = {stack_end, reset_board, stop_board, stop_board};
