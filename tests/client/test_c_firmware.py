"""The reference firmware, with the Mbed TLS port and the trainer, against a node over TLS.

It runs on an emulated Cortex-M4, and as a host process under sanitizers.
"""

import contextlib
import fcntl
import itertools
import os
import struct
import subprocess
from urllib.parse import urlsplit

import numpy as np
import pytest

from clients.c.firmware.run_firmware import Modem, encode_device_record, run_firmware
from fedpace.deployment.certificates import create_authority
from fedpace.model.schema import ModelSchema, TensorSpec
from tests.support.installations import run_fedpace
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.signatures import MODEL_KEY as FOREIGN_MODEL_KEY
from tests.support.traffic import FAST_SETTINGS, open_device
from tests.support.waiting import wait_until

pytestmark = pytest.mark.external

EMULATED, SANITIZED = "meter.elf", "sanitized/meter"
WIDTHS = {"0": (96, 192), "2": (192, 80), "4": (80, 90), "6": (90, 96)}
SCHEMA = ModelSchema(
    tuple(
        TensorSpec(f"{layer}.{name}", shape)
        for layer, (input_count, output_count) in WIDTHS.items()
        for name, shape in (("bias", (output_count,)), ("weight", (output_count, input_count)))
    )
)
FROZEN_COUNT = 97 * 192 + 193 * 80
INITIAL_WEIGHTS = np.random.default_rng(0).normal(0, 0.1, SCHEMA.size).astype(np.float32)
READINGS = np.random.default_rng(1).normal(np.linspace(0, 1, 96), 0.1, (40, 96)).astype(np.float32)
TRAINING_DAYS = READINGS[8:]
STORAGE_ERROR, INVALID_ARGUMENT = 4, 5  # Of fedpace_status.
# Mbed TLS's error codes, negated.
BAD_INPUT_DATA, CERTIFICATE_VERIFY_FAILED, ECDSA_VERIFY_FAILED = 0x7100, 0x2700, 0x4E00


@pytest.fixture(scope="module")
def build_program(tmp_path_factory):
    """Parallel workers share one build directory, so Mbed TLS is compiled once."""
    directory = tmp_path_factory.getbasetemp()
    directory = (directory.parent if "PYTEST_XDIST_WORKER" in os.environ else directory) / "meter"
    directory.mkdir(exist_ok=True)

    def build(name, *assignments):
        command = ["make", "--silent", "-j2", f"BUILD_DIRECTORY={directory}", directory / name]
        with (directory / "lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            result = subprocess.run(
                [*command, *assignments],
                cwd=REPOSITORY_DIRECTORY / "clients" / "c" / "firmware",
                capture_output=True,
                text=True,
                check=False,
            )
        if result.returncode:
            raise RuntimeError(result.stderr)
        return directory / name

    return build


class Node:
    def __init__(self, start, **options):
        cluster = start(model=(SCHEMA, INITIAL_WEIGHTS), tls="on", **options)
        self.directory, self.connection = cluster.directory, cluster.connection
        self.port = urlsplit(self.connection.urls[0]).port
        self.model_key = run_fedpace("model", "key", self.directory).stdout.strip()

    def run_meter(self, program, modem=None, device_id="meter", **changes):
        fields = {
            "host": f"localhost:{self.port}",
            "model_name": self.connection.model_name,
            "device_id": device_id,
            "token": self.connection.get_device_token(device_id),
            "authority_pem": self.connection.authority_path.read_text(),
            "model_key": self.model_key,
            "fragment_bytes": 2048,
            "readings": READINGS,
        }
        record = encode_device_record(**fields | changes)
        return contextlib.closing(run_firmware(program, record, modem))


@pytest.fixture(scope="module")
def node(start_module_cluster):
    """Each version is its base plus one update. Only its own worker resumes a TLS session."""
    return Node(start_module_cluster, settings=FAST_SETTINGS, node_assignments=["worker_count=1"])


class RecordingModem(Modem):
    """Keeps each connection's received bytes, and drops it once it has `byte_limit` of them."""

    def __init__(self, byte_limit=np.inf):
        super().__init__()
        self.streams, self.byte_limit = [], byte_limit

    def run_command(self, command, argument, data):
        if command == "C":
            self.streams.append(bytearray())
        if command == "R" and len(self.streams[-1]) >= self.byte_limit:
            return bytes(4)
        response = super().run_command(command, argument, data)
        if command == "R":
            self.streams[-1] += response[4:]
        return response

    def list_record_lengths(self):
        lengths = []
        for stream in self.streams:
            offset = 0
            while offset + 5 <= len(stream):
                lengths.append(struct.unpack_from(">H", stream, offset + 3)[0])
                offset += 5 + lengths[-1]
        return lengths


def read_events(events, last_name):
    """Return the events by name, up to the first `last_name`."""
    values = {}
    for name, value in itertools.islice(events, 20):
        values[name] = value
        if name == last_name:
            return values
    raise AssertionError(f"no event {last_name!r} in {values}")


def train_reference(base_weights, learning_rate, frozen_layer_count=2):
    """Return the delta of SGD, and the first day's loss. The arithmetic is in float64."""
    weights, losses = base_weights.astype(np.float64), []
    tensors = SCHEMA.split_vector(weights)
    for day in TRAINING_DAYS.astype(np.float64):
        inputs, slopes, values = {}, {}, day
        for layer in WIDTHS:
            inputs[layer] = values
            values = tensors[f"{layer}.weight"] @ values + tensors[f"{layer}.bias"]
            slopes[layer] = np.where((values > 0) | (layer == "6"), 1, 0.01)
            values = values * slopes[layer]
        losses.append(np.mean((values - day) ** 2))
        gradient = 2 * (values - day) / len(day)
        for layer in reversed(list(WIDTHS)[frozen_layer_count:]):
            output_gradient = gradient * slopes[layer]
            gradient = output_gradient @ tensors[f"{layer}.weight"]
            tensors[f"{layer}.weight"] -= learning_rate * np.outer(output_gradient, inputs[layer])
            tensors[f"{layer}.bias"] -= learning_rate * output_gradient
    return weights - base_weights, losses[0]


def wait_until_applied(device, base_version):
    wait_until(lambda: device.get_receipt(base_version).status != "pending")
    receipt = device.get_receipt(base_version)
    assert receipt.status == "applied"
    return receipt


def run_trainer(build_program, frozen_layer_count, missing_count=0, read_limit=10**9):
    command = [build_program("sanitized/trainer_driver")]
    command += map(str, (frozen_layer_count, missing_count, read_limit))
    content = INITIAL_WEIGHTS.tobytes() + TRAINING_DAYS.tobytes()
    return subprocess.run(command, input=content, stdout=subprocess.PIPE, check=False)


@pytest.mark.parametrize("frozen_layer_count", range(5))
def test_trainer_equals_the_reference(build_program, frozen_layer_count):
    result = run_trainer(build_program, frozen_layer_count)
    assert result.returncode == 0
    values = np.frombuffer(result.stdout, "<f4")
    expected_delta, expected_loss = train_reference(INITIAL_WEIGHTS, 0.01, frozen_layer_count)
    assert values[0] == pytest.approx(expected_loss, rel=1e-5)
    # Each of the 32 steps rounds a weight below 0.5 by at most 2^-26.
    np.testing.assert_allclose(values[1:], expected_delta, rtol=0, atol=32 * 2**-26)
    assert not values[1:][expected_delta == 0].any()


def test_trainer_reports_invalid_arguments_and_failed_reads(build_program):
    assert run_trainer(build_program, 5).returncode == INVALID_ARGUMENT
    assert run_trainer(build_program, 2, missing_count=1).returncode == INVALID_ARGUMENT
    # Loading takes about 1,000 reads, training 71,000, and writing the update 16,000.
    for read_limit in (10, 5000, 80_000):
        assert run_trainer(build_program, 2, read_limit=read_limit).returncode == STORAGE_ERROR


@pytest.mark.parametrize(("name", "fragment_bytes"), [(SANITIZED, 1024), (EMULATED, 2048)])
def test_jobs_are_applied_and_equal_the_reference(build_program, node, name, fragment_bytes):
    modem = RecordingModem()
    with (
        node.run_meter(build_program(name), modem, name, fragment_bytes=fragment_bytes) as events,
        open_device(node.connection, name) as device,
    ):
        for learning_rate in (0.05, 0.02):
            run_fedpace("jobs", "configure", node.directory, f"learning_rate={learning_rate}")
            values = read_events(events, "acknowledged")
            assert "tls_error" not in values
            receipt = wait_until_applied(device, values["acknowledged"])
            base = device.download_version(values["acknowledged"], "training").weights
            trained = device.download_version(receipt.version, "training").weights

            expected_delta, _ = train_reference(base, learning_rate)
            assert np.abs(expected_delta).max() > 1e-3
            # The upload is in int16, whose step is 1/32,767 of the largest magnitude.
            tolerance = np.abs(expected_delta).max() / 10_000
            np.testing.assert_allclose(trained - base, expected_delta, rtol=0, atol=tolerance)
            assert trained[:FROZEN_COUNT].tobytes() == INITIAL_WEIGHTS[:FROZEN_COUNT].tobytes()

    # AES-GCM adds 24 bytes to a record.
    assert max(modem.list_record_lengths()) == fragment_bytes + 24
    # Only the first handshake has the certificate; the others resume its session.
    assert [b"fedpace authority" in stream for stream in modem.streams].count(True) == 1
    assert len(modem.streams) > 6


def test_emulated_meter_validates_and_trains_in_128_kilobytes(build_program, start_cluster):
    """The policy is the default one, and no connection can carry a whole model."""
    settings = ["validation.mode=required", "validation.report_timeout_seconds=1"]
    settings += ["minimum_interval_seconds=0", "maximum_interval_seconds=0.2"]
    node = Node(start_cluster, settings=settings)
    with (
        node.run_meter(build_program(EMULATED), RecordingModem(byte_limit=120_000)) as events,
        open_device(node.connection, "meter") as device,
    ):
        values = {}
        for _ in range(20):
            values |= read_events(events, "acknowledged")
            receipt = wait_until_applied(device, values["acknowledged"])
            if "validated" in values:
                break
        trained = device.download_version(receipt.version, "training").weights

    print(values)
    assert {"installed", "validated"} <= set(values)
    assert SCHEMA.size >= 50_000
    assert trained[:FROZEN_COUNT].tobytes() == INITIAL_WEIGHTS[:FROZEN_COUNT].tobytes()
    assert np.mean(trained[FROZEN_COUNT:] != INITIAL_WEIGHTS[FROZEN_COUNT:]) > 0.9
    # The lower bounds are the trainable values, the two record buffers and one stack frame.
    assert values["static_bytes"] > 4 * (SCHEMA.size - FROZEN_COUNT)
    assert 4096 < values["heap_peak_bytes"] < 24 * 1024
    assert 256 < values["stack_peak_bytes"] < 8 * 1024
    used_bytes = values["static_bytes"] + values["heap_peak_bytes"] + values["stack_peak_bytes"]
    assert used_bytes <= values["reserved_bytes"] <= 128 * 1024


@pytest.mark.parametrize("name", [SANITIZED, EMULATED])
def test_wrong_signature_is_refused(build_program, node, name):
    modem = RecordingModem()
    with node.run_meter(build_program(name), modem, model_key=FOREIGN_MODEL_KEY) as events:
        values = read_events(events, "invalid_signature")
    assert set(values) == {"tls_error", "invalid_signature"}
    assert values["tls_error"] == ECDSA_VERIFY_FAILED
    assert sum(map(len, modem.streams)) < 10_000  # No model was downloaded.


@pytest.mark.parametrize("name", [SANITIZED, EMULATED])
def test_foreign_authority_and_wrong_name_are_refused(build_program, node, name, tmp_path):
    create_authority().save_files(tmp_path)
    # 127.1 is the node's address, in a form that its certificate does not list.
    for changes in (
        {"authority_pem": (tmp_path / "ca.pem").read_text()},
        {"host": f"127.1:{node.port}"},
    ):
        with node.run_meter(build_program(name), **changes) as events:
            assert next(events) == ("tls_error", CERTIFICATE_VERIFY_FAILED)


@pytest.mark.parametrize(
    ("changes", "expected_error"),
    [
        ({"fragment_bytes": 4096}, BAD_INPUT_DATA),
        ({"fragment_bytes": 16384}, BAD_INPUT_DATA),
        ({"fragment_bytes": 1000}, BAD_INPUT_DATA),
        ({"model_key": "04" + "11" * 64}, 0x4C80),  # MBEDTLS_ERR_ECP_INVALID_KEY
        ({"authority_pem": "text"}, 0x2180),  # MBEDTLS_ERR_X509_INVALID_FORMAT
    ],
)
def test_port_refuses_an_unusable_configuration(build_program, node, changes, expected_error):
    with node.run_meter(build_program(EMULATED), **changes) as events:
        assert list(events) == [("invalid_device_record", expected_error), ("stopped", 1)]


def test_memory_limits_are_enforced(build_program, node):
    with pytest.raises(RuntimeError, match="region `RAM' overflowed"):
        build_program("large_heap.elf", "LDFLAGS=-Wl,--defsym=HEAP_BYTES=64K")
    program = build_program("small_stack.elf", "LDFLAGS=-Wl,--defsym=STACK_BYTES=2K")
    with node.run_meter(program) as events:
        assert next(events) == ("stopped", 1)
