/* A microcontroller with 1 MB of flash and 128 KB of RAM, at the addresses of QEMU's mps2-an386.
 * The link fails unless the stack, the static data and the heap together fit in RAM_BYTES. */
RAM_BYTES = DEFINED(RAM_BYTES) ? RAM_BYTES : 128K;
STACK_BYTES = DEFINED(STACK_BYTES) ? STACK_BYTES : 8K;
HEAP_BYTES = DEFINED(HEAP_BYTES) ? HEAP_BYTES : 24K;

MEMORY {
    PROGRAM (rx) : ORIGIN = 0x00000000, LENGTH = 256K
    RECORD (r)   : ORIGIN = 0x00040000, LENGTH = 64K
    REGIONS (r)  : ORIGIN = 0x00050000, LENGTH = 600K
    RAM (rw)     : ORIGIN = 0x20000000, LENGTH = RAM_BYTES
}

ENTRY(reset_board)
program_start = ORIGIN(PROGRAM);
record_start = ORIGIN(RECORD);
regions_start = ORIGIN(REGIONS);

SECTIONS {
    .text : { KEEP(*(.vectors)) *(.text*) *(.rodata*) } > PROGRAM
    .ARM.exidx : { *(.ARM.exidx*) } > PROGRAM

    /* Nothing is mapped below the stack, so an overflow is a fault and corrupts no data. */
    .stack (NOLOAD) : { stack_start = .; . += STACK_BYTES; stack_end = .; } > RAM
    .data : ALIGN(4) { data_start = .; *(.data*) . = ALIGN(4); data_end = .; } > RAM AT > PROGRAM
    data_image = LOADADDR(.data);
    .bss (NOLOAD) : { bss_start = .; *(.bss*) *(COMMON) . = ALIGN(8); bss_end = .; } > RAM AT > RAM
    /* Only Mbed TLS allocates. There is no _sbrk, so a call of malloc does not link. */
    .heap (NOLOAD) : { heap_start = .; . += HEAP_BYTES; heap_end = .; } > RAM
}
