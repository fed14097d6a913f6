# make            the example meter for this host (needs OpenSSL's headers)
# make sanitized  the meter and the test driver, with AddressSanitizer and UBSan
# make size       cross-compile for Cortex-M4 and report flash, RAM and worst-case stack

BUILD_DIRECTORY ?= build
CROSS_PREFIX ?= arm-none-eabi-
PYTHON ?= python3

include flags.mk

SOURCES := $(wildcard src/*.c)
HEADERS := $(wildcard include/*.h src/*.h host/*.h)
COMMON_FLAGS := $(WARNING_FLAGS) -Iinclude
CORTEX_OBJECTS := $(SOURCES:src/%.c=$(BUILD_DIRECTORY)/cortex-m4/%.o)

define link_host_program
	@mkdir -p $(@D)
	$(CC) $(COMMON_FLAGS) $(1) $(CFLAGS) $(filter %.c,$^) -lssl -lcrypto -lm -o $@
endef

$(BUILD_DIRECTORY)/meter: host/meter.c host/platform.c $(SOURCES) $(HEADERS)
	$(call link_host_program,-O2)

$(BUILD_DIRECTORY)/sanitized/meter: host/meter.c host/platform.c $(SOURCES) $(HEADERS)
	$(call link_host_program,$(SANITIZER_FLAGS))

$(BUILD_DIRECTORY)/sanitized/driver: tests/driver.c host/platform.c $(SOURCES) $(HEADERS)
	$(call link_host_program,$(SANITIZER_FLAGS))

$(BUILD_DIRECTORY)/cortex-m4/%.o: src/%.c $(HEADERS)
	@mkdir -p $(@D)
	@$(CROSS_PREFIX)gcc $(COMMON_FLAGS) $(CORTEX_FLAGS) -fcallgraph-info=su -c $< -o $@

sanitized: $(BUILD_DIRECTORY)/sanitized/meter $(BUILD_DIRECTORY)/sanitized/driver

size: $(CORTEX_OBJECTS)
	@$(PYTHON) report_size.py $(BUILD_DIRECTORY)/cortex-m4 $(CROSS_PREFIX) $(CORTEX_FLAGS)

clean:
	rm -rf $(BUILD_DIRECTORY)

.PHONY: sanitized size clean
