"""The process fleet against real nodes, and its checks against doctored receipts."""

import json
import signal
import subprocess
import sys
from collections import Counter

import msgspec
import numpy as np
import psutil
import pytest

from fedpace.client.device import Model
from fedpace.client.payloads import create_float32_offer
from fedpace.errors import InputError
from fedpace.log.etcd.process import has_terminated
from fedpace.model.encoding import Encoding
from fedpace.protocol.messages import CheckIn, Receipt
from fedpace.simulation.devices import create_devices
from fedpace.simulation.fleet import capacity
from fedpace.simulation.fleet.capacity import check_capacity, compute_request_limit
from fedpace.simulation.fleet.device import DeviceHost, FleetClock, SimulatedDevice
from fedpace.simulation.fleet.model_cache import ModelCache
from fedpace.simulation.fleet.reports import compute_median
from fedpace.simulation.scenario import Cohort, Scenario, TaskSpec, load_scenario
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.engine import run_simulation
from tests.support.installations import run_fedpace
from tests.support.simulations import MeanTask
from tests.support.traffic import call_admin, run_json, upload_constant
from tests.support.waiting import wait_until

TASK = create_task(TaskSpec("forecaster", {"hidden_size": 8}))
SMALL_FLEET = ["--devices", 100, "--processes", 3, "--set", "task.name=forecaster"]
SMALL_FLEET += ["--set", "task.options.hidden_size=8"]
DIGEST = "ab" * 32


@pytest.fixture
def cluster(start_cluster):
    settings = ["minimum_interval_seconds=0.05", "maximum_interval_seconds=0.2"]
    return start_cluster(model=(TASK.schema, TASK.create_weights()), settings=settings)


def test_receipts_agree_with_the_ledger(cluster, tmp_path):
    plot_path = tmp_path / "fleet.png"
    result = run_json(
        "fleet", cluster.directory, *SMALL_FLEET, "--time-scale", 3000, "--plot", plot_path
    )
    outcomes = [result[f"{name}_count"] for name in ("applied", "rejected", "pending")]
    assert sum(outcomes) == result["acknowledged_count"] > 0

    def count_resolved_updates():
        metadata = call_admin(cluster.connection, lambda client: client.get_metadata())
        return sum(metadata.outcome_counts.values())

    wait_until(lambda: count_resolved_updates() >= result["acknowledged_count"])
    assert count_resolved_updates() == result["acknowledged_count"]
    assert plot_path.read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize("has_features", [True, False])
def test_devices_use_the_features_of_their_cohort(start_cluster, has_features):
    settings = ["minimum_interval_seconds=0.05", "maximum_interval_seconds=0.2"]
    settings += ["scheduling.deadline_seconds=0.1"]
    cluster = start_cluster(model=(TASK.schema, TASK.create_weights()), settings=settings)
    options = [] if has_features else [f"--set=cohorts.{index}.features=[]" for index in (0, 1)]
    result = run_json("fleet", cluster.directory, *SMALL_FLEET, "--time-scale", 1000, *options)
    float32_bytes = 4 * TASK.schema.size * result["acknowledged_count"]
    assert (result["uploaded_bytes"] < float32_bytes) == has_features
    assert (result["shortened_job_count"] > 0) == has_features
    assert (result["validation_count"] > 0) == has_features


def test_model_of_another_task_is_refused(cluster):
    assert "init --scenario" in run_fedpace("fleet", cluster.directory, expected_status=1).stderr


def test_model_that_devices_have_trained_needs_confirmation(cluster):
    upload_constant(cluster.connection, "real-meter")
    arguments = ["fleet", cluster.directory, *SMALL_FLEET, "--time-scale", 10_000]
    refused = run_fedpace(*arguments, input_text="n\n", expected_status=1)
    assert "1 devices have already contributed" in refused.stderr
    assert run_json("status", cluster.directory)["device_count"] == 1
    assert "fedpace rollback" in run_fedpace(*arguments, "--yes").stdout


def test_retired_key_stops_the_fleet_with_the_reason(cluster):
    run_fedpace("rotate-key", cluster.directory)
    run_fedpace("rotate-key", cluster.directory, "--retire", "--yes")
    (cluster.connection.admin_directory / "token_state.json").unlink()
    result = run_fedpace("fleet", cluster.directory, *SMALL_FLEET, expected_status=1)
    assert "key_id=0 is retired" in result.stderr


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGKILL])
def test_workers_end_with_the_supervisor(cluster, stop_signal, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path.parent))
    arguments = ["fleet", cluster.directory, *SMALL_FLEET, "--time-scale", 1]
    command = [sys.executable, "-m", "fedpace", *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any("0:00" in line for line in process.stdout)
            children = psutil.Process(process.pid).children(recursive=True)
            process.send_signal(stop_signal)
            process.wait()
        finally:
            process.kill()
    assert len(children) >= 3
    wait_until(lambda: all(map(has_terminated, children)))


def test_fleet_too_large_for_the_machine_is_refused():
    with pytest.raises(InputError, match=r"1,000,000 processes .* need about .* GiB of memory"):
        check_capacity(1_000_000, 10_000_000, 200_000)
    with pytest.raises(InputError, match="between 1 and device_count=5"):
        check_capacity(6, 5, 200_000)


def test_fleet_that_exhausted_32_gib_is_refused(monkeypatch):
    monkeypatch.setattr(capacity, "_get_available_memory_bytes", lambda: 32 << 30)
    with pytest.raises(InputError, match="lower --processes or --devices"):
        check_capacity(1000, 120_000, 4 * 49_664)


@pytest.mark.parametrize(
    ("process_count", "device_count"), [(1000, 20_000), (500, 120_000), (16, 120_000)]
)
def test_requests_of_saturated_processes_fit_into_memory(monkeypatch, process_count, device_count):
    """A process used 22 MiB, and each of its requests up to 0.82 MiB."""
    monkeypatch.setattr(capacity, "_get_available_memory_bytes", lambda: 32 << 30)
    request_limit = compute_request_limit(process_count, device_count, 4 * 49_664)
    assert process_count * (22 + 0.82 * request_limit) < 32 << 10
    assert request_limit >= min(device_count / process_count / 8, 128)


@pytest.mark.parametrize(
    ("first_status", "changes", "expected"),
    [
        ("pending", {"status": "applied"}, "applied"),
        ("pending", None, "lost"),
        ("pending", {"digest": "cd" * 32}, "altered"),
        ("applied", {"status": "rejected"}, "altered"),
    ],
)
async def test_receipt_check_detects_a_doctored_receipt(tmp_path, first_status, changes, expected):
    receipt = Receipt(first_status, 0, DIGEST, 0, "check_in")

    class Client:
        async def check_in(self, features):
            return CheckIn("train", 0, 0, DIGEST, 4 * TASK.schema.size, 0, DIGEST)

        async def download_model(self, check_in):
            return Model(0, DIGEST, TASK.create_weights())

        async def upload_update(self, *arguments, **keywords):
            return receipt

        async def get_receipt(self, base_version):
            return changes and msgspec.structs.replace(receipt, **changes)

    cohort = Cohort("all", 1, 100.0, 1.0, 1.0, 1e7, offline_share=0, dropout_probability=0)
    scenario = Scenario(device_count=1, duration_seconds=250, cohorts=(cohort,))
    host = DeviceHost(scenario, TASK, ModelCache(tmp_path, 4 * TASK.schema.size))
    device = SimulatedDevice(host, create_devices(scenario, TASK)[0], Client())
    await device.run_schedule(FleetClock(0.0, 1e6))  # Every slot is due: one cycle, then the end.
    await device.check_receipts(outcome_counts := Counter())
    assert outcome_counts == {expected: 1}


def test_model_cache_reports_a_replaced_version_as_absent(tmp_path):
    cache = ModelCache(tmp_path, 4096, cache_bytes=2 * 4096)
    offers = [create_float32_offer("training", index, f"{index:064}", 16) for index in range(3)]
    offers.append(offers[2]._replace(encoding=Encoding.FLOAT16, payload_digest=DIGEST))
    for index, offer in enumerate(offers):
        cache.store_model(offer, np.full(4, index, np.float32))
    loaded = [cache.load_weights(offer) for offer in offers]
    assert loaded[0] is None
    assert [weights[0] for weights in loaded[1:]] == [1, 2, 3]


def test_median_of_a_histogram():
    assert [compute_median(counts) for counts in ({}, {5: 1}, {9: 1, 1: 1, 4: 3})] == [None, 5, 4]


def test_three_node_demo_survives_its_publisher_and_replays(tmp_path):
    result = run_fedpace(
        *("demo", "--nodes", 3, "--json", "--output", tmp_path),
        *("--set", "device_count=100", "--set", "time_scale=700"),
    )
    report = json.loads(result.stdout)
    assert report["events"][0]["description"].startswith("Killed node")
    outcomes = [report[f"{name}_count"] for name in ("applied", "rejected", "pending")]
    assert sum(outcomes) == report["acknowledged_count"]
    assert report["verified_version_count"] == report["version_count"] > 1
    assert report["final_loss"] < report["initial_loss"]
    assert [path.name for path in tmp_path.iterdir()] == ["demo.png"]


def test_virtual_demo_publishes_its_first_update_alone_as_a_real_node_does():
    def count_first_updates(*assignments):
        options = ["duration_seconds=120", "evaluation_interval_seconds=5", *assignments]
        samples = run_simulation(load_scenario("demo", options), task=MeanTask()).samples
        return next(item for item in samples if item.version).sum_cohorts().applied_count

    assert count_first_updates() == 1 < count_first_updates("idle_seconds=0")
