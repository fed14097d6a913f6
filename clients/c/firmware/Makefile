# make            the reference firmware for an emulated Cortex-M4
# make sanitized  the same as a host process, with the system's Mbed TLS, AddressSanitizer and UBSan

BUILD_DIRECTORY ?= build
CROSS_PREFIX ?= arm-none-eabi-
# An Mbed TLS source tree. scripts/install_debian_source.sh unpacks one here.
MBEDTLS_DIRECTORY ?= ../../../.tools/source/mbedtls

include ../flags.mk

SOURCES := meter.c modem.c $(wildcard ../src/*.c ../mbedtls/*.c ../trainer/*.c)
HEADERS := $(wildcard *.h ../include/*.h ../src/*.h ../mbedtls/*.h ../trainer/*.h)
INCLUDE_FLAGS := -I../include -I../mbedtls -I../trainer
TARGET_FLAGS := $(CORTEX_FLAGS) -ffunction-sections -fdata-sections --specs=nano.specs \
	$(INCLUDE_FLAGS) -isystem $(MBEDTLS_DIRECTORY)/include \
	-DMBEDTLS_CONFIG_FILE='"minimal_config.h"' $(CFLAGS)
# The configuration makes most of these files empty.
MBEDTLS_OBJECTS := $(patsubst $(MBEDTLS_DIRECTORY)/library/%.c,$(BUILD_DIRECTORY)/mbedtls/%.o, \
	$(wildcard $(MBEDTLS_DIRECTORY)/library/*.c))

all: $(BUILD_DIRECTORY)/meter.elf

# Another name keeps a variant, such as one with LDFLAGS=-Wl,--defsym=HEAP_BYTES=16K.
$(BUILD_DIRECTORY)/%.elf: $(MBEDTLS_OBJECTS) board_mps2.c $(SOURCES) $(HEADERS) mps2.ld \
		| $(MBEDTLS_DIRECTORY)/library
	$(CROSS_PREFIX)gcc $(WARNING_FLAGS) $(TARGET_FLAGS) $(filter %.c %.o,$^) -o $@ \
		$(LDFLAGS) -nostartfiles -Wl,--gc-sections,--script=mps2.ld,-Map=$(@:.elf=.map)

$(BUILD_DIRECTORY)/mbedtls/%.o: $(MBEDTLS_DIRECTORY)/library/%.c ../mbedtls/minimal_config.h
	@mkdir -p $(@D)
	@$(CROSS_PREFIX)gcc $(TARGET_FLAGS) -c $< -o $@

$(MBEDTLS_DIRECTORY)/library:
	$(error MBEDTLS_DIRECTORY=$(MBEDTLS_DIRECTORY) has no Mbed TLS; see README.md)

$(BUILD_DIRECTORY)/sanitized/meter: board_posix.c $(SOURCES) $(HEADERS)
	@mkdir -p $(@D)
	$(CC) $(WARNING_FLAGS) $(INCLUDE_FLAGS) $(SANITIZER_FLAGS) $(CFLAGS) $(filter %.c,$^) \
		-lmbedtls -lmbedx509 -lmbedcrypto -o $@

$(BUILD_DIRECTORY)/sanitized/trainer_driver: ../tests/trainer_driver.c \
		$(wildcard ../src/*.c ../trainer/*.c) $(HEADERS)
	@mkdir -p $(@D)
	$(CC) $(WARNING_FLAGS) $(INCLUDE_FLAGS) $(SANITIZER_FLAGS) $(CFLAGS) $(filter %.c,$^) -o $@

sanitized: $(BUILD_DIRECTORY)/sanitized/meter

clean:
	rm -rf $(BUILD_DIRECTORY)

.SECONDARY: $(MBEDTLS_OBJECTS)
.PHONY: all sanitized clean
