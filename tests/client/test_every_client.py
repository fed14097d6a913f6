"""One set of cases for every client: it leaves a withdrawn model, and no request blocks it."""

import asyncio
import contextlib
import os
import subprocess
import threading
import time

import pytest

from clients.c.firmware.run_firmware import Modem, encode_device_record, run_firmware
from fedpace.client import runner
from fedpace.client.connections import create_ssl_context
from fedpace.client.device import AsyncDeviceClient, DeviceClient
from fedpace.client.flower import run_flower_client
from fedpace.client.retry import RetryPolicy
from fedpace.client.runner import run_device, run_device_async
from tests.client.test_c_firmware import READINGS, SANITIZED, SCHEMA, build_program  # noqa: F401
from tests.client.test_features import keep_weights
from tests.support.faulty_coordinator import FaultyCoordinator
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.waiting import TIMEOUT_SECONDS

pytestmark = pytest.mark.external

CLIENT_NAMES = ["blocking", "asynchronous", "flower", "host_meter", "firmware"]
UNAVAILABLE, PAUSED, NON_FINITE = (503, "unavailable"), (503, "paused"), (422, "non_finite")
MAX_MODEM_SLEEP_COUNT = 2000


@pytest.fixture(scope="module")
def host_meter(tmp_path_factory):
    """Its sleeps return at once."""
    directory = tmp_path_factory.mktemp("host")
    (directory / "sleep.c").write_text("int __wrap_nanosleep(void) { return 0; }\n")
    flags = f"CFLAGS=-Wno-missing-prototypes -Wl,--wrap=nanosleep {directory / 'sleep.c'}"
    command = ["make", "--silent", f"BUILD_DIRECTORY={directory}", flags]
    subprocess.run(command, cwd=REPOSITORY_DIRECTORY / "clients" / "c", check=True)
    return directory / "meter"


@pytest.fixture
def start_coordinator(tmp_path):
    with contextlib.ExitStack() as stack:

        def start(failing_kind, refusal=UNAVAILABLE):
            coordinator = FaultyCoordinator(tmp_path, SCHEMA.size, failing_kind, refusal)
            stack.enter_context(coordinator)
            threading.Thread(target=coordinator.serve_forever, args=(0.02,), daemon=True).start()
            stack.callback(coordinator.shutdown)
            return coordinator

        yield start


class SleeplessModem(Modem):
    sleep_count = 0

    def run_command(self, command, argument, data):
        self.sleep_count += command == "W"
        assert self.sleep_count < MAX_MODEM_SLEEP_COUNT
        return super().run_command(command, 0 if command == "W" else argument, data)


class FlowerClient:
    def get_parameters(self, config):
        return []

    def fit(self, parameters, config):
        return parameters, 16, {}

    def evaluate(self, parameters, config):
        return 1.0, 16, {}


def run_python_client(name, coordinator, versions, update_count):
    arguments = f"https://localhost:{coordinator.port}", "model", "meter", "secret"
    client_options = {
        "ssl_context": create_ssl_context(coordinator.authority_path),
        "proxy": False,
        "schema": SCHEMA,
        "model_key": coordinator.model_key,
        "retry_policy": RetryPolicy(deadline_seconds=0, initial_backoff_seconds=0.001),
    }
    options = {"update_count": update_count, "duration_seconds": TIMEOUT_SECONDS}
    options["install"] = lambda _, version: versions.append(version)

    async def run_asynchronous():
        async with AsyncDeviceClient(*arguments, **client_options) as client:
            await run_device_async(client, keep_weights, lambda _: (1.0, 16), **options)

    if name == "asynchronous":
        asyncio.run(run_asynchronous())
        return
    with DeviceClient(*arguments, **client_options) as client:
        if name == "blocking":
            run_device(client, keep_weights, lambda _: (1.0, 16), **options)
        else:
            names = [tensor.name for tensor in SCHEMA.tensors]
            run_flower_client(client, FlowerClient(), tensor_names=names, **options)


def run_reference_firmware(program, coordinator, versions, update_count):
    record = encode_device_record(
        host=f"localhost:{coordinator.port}",
        model_name="model",
        device_id="meter",
        token="secret",
        authority_pem=coordinator.authority_path.read_text(),
        model_key=coordinator.model_key,
        fragment_bytes=2048,
        readings=READINGS[:12],
    )
    with contextlib.closing(run_firmware(program, record, SleeplessModem())) as events:
        for name, value in events:
            if name == "installed":
                versions.append(value)
            if name == "acknowledged" and len(coordinator.updates) == update_count:
                return


@pytest.fixture(params=CLIENT_NAMES)
def run_client(request, tmp_path, monkeypatch):
    """Run a device for `update_count` updates. Return its installed versions, if it predicts."""
    for name in ("INITIAL_PAUSE", "MAXIMUM_PAUSE", "INITIAL_POLL", "MAXIMUM_POLL"):
        monkeypatch.setattr(runner, f"_{name}_SECONDS", 0.01)

    def run(coordinator, update_count=1):
        versions = []
        if request.param == "host_meter":
            command = [request.getfixturevalue("host_meter"), "model", "meter", "auto"]
            command += [str(update_count), f"localhost:{coordinator.port}"]
            environment = {"FEDPACE_TOKEN": "a", "FEDPACE_CA_FILE": str(coordinator.authority_path)}
            subprocess.run(
                command,
                cwd=tmp_path,
                env=os.environ | environment,
                timeout=TIMEOUT_SECONDS,
                check=True,
            )
            return None
        if request.param == "firmware":
            program = request.getfixturevalue("build_program")(SANITIZED)
            run_reference_firmware(program, coordinator, versions, update_count)
        else:
            run_python_client(request.param, coordinator, versions, update_count)
        return versions

    return run


@pytest.mark.parametrize("kind", ["training", "updates"])
def test_transfer_that_always_fails_is_abandoned(start_coordinator, run_client, kind):
    coordinator = start_coordinator(kind)
    assert run_client(coordinator) in (None, [1, 2])
    assert list(coordinator.updates) == [2]


@pytest.mark.parametrize("kind", ["inference", "candidate", "validations"])
def test_request_for_a_model_that_always_fails_does_not_block_the_rollback(
    start_coordinator, run_client, kind
):
    coordinator = start_coordinator(kind)
    # A device may finish its job on version 1. The host meter downloads no served model.
    coordinator.on_request = lambda _: coordinator.updates and setattr(coordinator, "version", 2)
    versions = run_client(coordinator, update_count=1 + (kind != "inference"))
    assert versions is None or (versions[-1] == 2 and 2 in coordinator.updates)


def test_paused_update_is_kept_while_the_rollback_is_installed(start_coordinator, run_client):
    coordinator = start_coordinator("updates", PAUSED)

    def resume_uploads(_):
        if coordinator.request_counts["check-in"] > 20:  # More than any limit of ignored jobs.
            coordinator.failing_kind = None

    coordinator.on_request = resume_uploads
    assert run_client(coordinator) in (None, [1, 2])
    assert list(coordinator.updates) == [1]


def test_refused_update_is_reported_and_counted(start_coordinator, run_client):
    coordinator = start_coordinator("updates", NON_FINITE)
    run_client(coordinator)
    assert coordinator.failure_codes == ["diverged"]
    # Both jobs' downloads, and the refused body or its first range.
    download_count = coordinator.request_counts["training"]
    download_count += coordinator.request_counts["inference"]
    reported_bytes = int(coordinator.updates[2]["fedpace-downloaded-bytes"])
    assert reported_bytes > download_count * 4 * SCHEMA.size + 16384


@pytest.mark.parametrize("run_client", ["firmware"], indirect=True)
def test_firmware_counts_its_deadline_from_the_start_of_training(start_coordinator, run_client):
    coordinator = start_coordinator(None)
    coordinator.offer_fields = {"deadline_seconds": 2.0, "minimum_sample_count": 1}
    coordinator.on_request = lambda kind: kind == "training" and time.sleep(2.1)
    run_client(coordinator)
    assert int(coordinator.updates[1]["fedpace-sample-count"]) > 1
