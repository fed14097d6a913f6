"""A version has the updates of `minimum_device_count` devices, or of none."""

from collections import defaultdict

import numpy as np
import pytest

from fedpace.ledger.settings import Settings
from fedpace.ledger.updates import Outcome
from fedpace.model.schema import ModelSchema, TensorSpec
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.installations import run_fedpace
from tests.support.rollout import change_settings, publish_update, store_labels
from tests.support.traffic import FAST_SETTINGS, get_status, run_json, upload_constant
from tests.support.virtual_fleet import VirtualFleet
from tests.support.waiting import wait_until


def test_repeated_and_excluded_devices_do_not_count():
    coordinator = MemoryCoordinator(Settings(policy=MEAN_POLICY))
    state = coordinator.state
    publish_update(coordinator)
    store_labels(coordinator, {"excluded": ("firmware=1",)})
    change_settings(coordinator, "minimum_device_count=3", "jobs.excluded=['firmware=1']")
    deadline_seconds = coordinator.get_time() + 3600
    coordinator.upload_updates(("a", 0, 1.0), ("a", 1, 1.0), ("b", 1, 1.0))
    assert state.get_publication_time() == deadline_seconds
    assert state.compute_overdue_seconds(deadline_seconds + 1) == 1
    assert coordinator.prepare_publication() is None

    coordinator.upload_updates(("excluded", 1, 1.0))
    coordinator.publish_version()
    assert (state.get_current_entry().applied_count, state.updates.pending_count) == (0, 3)
    arrival_seconds = coordinator.get_time()
    coordinator.upload_updates(("c", 2, 1.0))
    assert state.get_publication_time() <= arrival_seconds
    assert state.compute_overdue_seconds(arrival_seconds + 1) == 1
    coordinator.publish_version()
    assert state.get_current_entry().applied_count == 4


def test_default_policy_learns_and_its_probes_do_not_count():
    schema, settings = (
        ModelSchema((TensorSpec("weights", (4,)),)),
        Settings(minimum_device_count=12),
    )

    def train(index, weights):
        return 0.2 * (1 + 0.1 * np.sin(index) - weights), float(np.mean((weights - 1) ** 2)) + 0.01

    fleet = VirtualFleet(schema, np.zeros(4), train, np.full(60, 30.0), settings)
    fleet.run_until(5 * 3600)
    rows, devices = (
        fleet.state.updates.get_range(0, fleet.state.updates.next_number),
        defaultdict(set),
    )
    for version, index in rows[rows["weight"] != 0][["version", "device_index"]].tolist():
        devices[version].add(index)
    assert any(entry.probe for entry in fleet.state.versions.values())
    assert min(map(len, devices.values())) >= 12
    assert not np.any(rows["outcome"] == Outcome.PRECONDITION_FAILED)
    assert np.abs(fleet.read_served_weights() - 1).max() < 0.1


def test_update_without_enough_others_is_rejected_at_its_deadline_or_a_pause(start_cluster):
    cluster = start_cluster(settings=[*FAST_SETTINGS, "minimum_device_count=2"])
    connection, directory = cluster.connection, cluster.directory
    upload_constant(connection, "a")
    wait_until(lambda: get_status(connection).outcome_counts == {"precondition_failed": 1})
    run_fedpace("config", "set", directory, "maximum_interval_seconds=3600")
    for device_id in "ab":
        upload_constant(connection, device_id)
    wait_until(lambda: get_status(connection).outcome_counts.get("applied") == 2)
    upload_constant(connection, "c")
    run_fedpace("pause", directory, "--yes")
    assert run_json("receipt", directory, "c")["receipts"][0]["reason"] == "precondition_failed"
    assert run_json("verify", directory)["verified_version_count"] == 4


@pytest.mark.parametrize(("interval_seconds", "least_seconds"), [(1.5, 60), (5, 60), (9, 56)])
def test_expiring_updates_keep_the_minimum_interval_and_their_deadlines(
    interval_seconds, least_seconds
):
    settings = Settings(
        policy=MEAN_POLICY,
        minimum_device_count=20,
        minimum_interval_seconds=interval_seconds,
        maximum_interval_seconds=60,
    )
    coordinator = MemoryCoordinator(settings)
    state, arrival_times = coordinator.state, []
    for index in range(12):
        arrival_times.append(coordinator.get_time())
        coordinator.upload_updates((f"meter-{index}", 0, 1.0))
    while state.updates.pending_count:
        coordinator.get_time = state.get_publication_time
        coordinator.publish_version()
    times = [entry.time_seconds for entry in state.versions.values()]
    assert np.diff(times).min() >= interval_seconds
    for index, arrival_seconds in enumerate(arrival_times):
        entry = state.versions[coordinator.get_update(f"meter-{index}", 0)["version"]]
        seconds = entry.time_seconds - arrival_seconds
        assert least_seconds <= seconds <= least_seconds + interval_seconds
