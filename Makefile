# Every target does its own set-up, in the ignored directories .venv/ and .tools/.
# Pass options with ARGS, as in `make demo ARGS=--json` or `make test ARGS=tests/ledger`.

PYTHON ?= python3
BIN := .venv/bin
INSTALL := $(BIN)/python -m pip install --quiet --disable-pip-version-check -c requirements.lock
# Cluster tests start several processes each, so more workers only compete for the cores.
PYTEST := $(BIN)/python -m pytest --numprocesses auto --maxprocesses 20 --dist worksteal
export PATH := $(CURDIR)/.tools/bin:$(PATH)

.PHONY: help demo demo-cluster test test-external test-all lint format docs fault-test fuzz-etcd \
	benchmark-throughput benchmark-burst benchmark-policy benchmark-scheduling \
	benchmark-validation check-membership lock etcd external-programs fault-programs

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / {printf "  %-22s %s\n", $$1, $$2}' Makefile

demo: .venv/runtime.stamp ## Train with 1,000 simulated meters and an embedded node
	@$(BIN)/fedpace demo $(ARGS)

demo-cluster: .venv/runtime.stamp etcd ## The same on three nodes, with the publisher killed
	@$(BIN)/fedpace demo --nodes 3 $(ARGS)

test: .venv/dev.stamp etcd ## Run the tests that need no program other than etcd
	$(PYTEST) -m "not external" $(ARGS)

test-external: external-programs ## Run the other tests; installs Debian packages
	$(PYTEST) -m external $(ARGS)

test-all: external-programs ## Run every test
	$(PYTEST) $(ARGS)

lint: .venv/dev.stamp ## Check formatting, lint, types and import layers
	$(BIN)/ruff format --check .
	$(BIN)/ruff check .
	$(BIN)/mypy
	$(BIN)/lint-imports

format: .venv/dev.stamp ## Format the code
	$(BIN)/ruff check --fix-only .
	$(BIN)/ruff format .

docs: .venv/runtime.stamp ## Generate the reference pages from the source
	$(BIN)/python scripts/generate_reference.py

fault-test: fault-programs ## Inject faults under load; over two hours on 8 cores
	@$(BIN)/python -m tests.faults $(ARGS)

fuzz-etcd: .venv/dev.stamp etcd ## Damage etcd's files at random, with 20 seeds
	@$(BIN)/python -m tests.faults.etcd_fuzzer $(ARGS)

check-membership: .venv/dev.stamp ## Search the voter membership model with 4 nodes and 3 changes
	@$(BIN)/python -m tests.log.membership_model $(ARGS)

benchmark-throughput: .venv/dev.stamp .tools/flower/stamp ## Measure cycles/s beside Flower
	@$(BIN)/python -m benchmarks throughput --peer-python .tools/flower/bin/python $(ARGS)

benchmark-burst: .venv/dev.stamp etcd ## Measure a burst of uploads with the leader killed
	@$(BIN)/python -m benchmarks burst $(ARGS)

benchmark-policy: .venv/dev.stamp ## Compare the default policy with tuned baselines
	@$(BIN)/python -m benchmarks.policy $(ARGS)

benchmark-scheduling: .venv/dev.stamp ## Measure deadlines, admission and compact transfers
	@$(BIN)/python -m benchmarks.scheduling $(ARGS)

benchmark-validation: .venv/dev.stamp ## Measure what the validation gate costs and prevents
	@$(BIN)/python -m benchmarks.validation $(ARGS)

lock: .venv/dev.stamp ## Pin the dependencies; ARGS=--upgrade moves them to the newest releases
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --no-annotate \
		--custom-compile-command "make lock" --extra dev --extra external \
		--output-file requirements.lock pyproject.toml $(ARGS)

etcd:
	@scripts/install_etcd.sh

external-programs: .venv/external.stamp etcd
	scripts/install_debian_packages.sh \
		gcc libc6-dev gcc-arm-none-eabi libssl-dev curl chromium nginx-light dataset-fashion-mnist \
		libnewlib-arm-none-eabi qemu-system-arm libmbedtls-dev dpkg-dev
	scripts/install_debian_source.sh mbedtls
	scripts/install_conda_package.sh garage garage

fault-programs: .venv/dev.stamp etcd
	@# The partition, power-loss and full-disk scenarios run only as root.
	@[ "$$(id -u)" != 0 ] || scripts/install_debian_packages.sh iproute2 util-linux e2fsprogs

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or \
		sys.exit("error: fedpace needs Python 3.11 or newer; pass PYTHON=/path/to/python3.11")'
	$(PYTHON) -m venv .venv

.venv/runtime.stamp: pyproject.toml requirements.lock | $(BIN)/pip
	$(INSTALL) --editable .
	@$(BIN)/python -m compileall -q src
	@touch $@

.venv/dev.stamp: pyproject.toml requirements.lock | $(BIN)/pip
	$(INSTALL) --editable '.[dev]'
	@$(BIN)/python -m compileall -q src
	@touch .venv/runtime.stamp $@

.venv/external.stamp: .venv/dev.stamp
	$(INSTALL) --editable '.[dev,external]' torch==2.13.0
	@touch $@

.tools/flower/stamp: benchmarks/flower/requirements.txt
	$(PYTHON) -m venv .tools/flower
	.tools/flower/bin/python -m pip install --quiet --disable-pip-version-check -r $<
	@touch $@
