"""A pin holds the served model under every gate, while versions are still published."""

import msgspec
import pytest

from fedpace.errors import InputError
from fedpace.ledger import records
from tests.support.core import MemoryCoordinator
from tests.support.evaluations import build_evaluation
from tests.support.validation import GateDriver, create_validators


def prepare_pin(coordinator, *, is_pinned=True, version=None):
    state = coordinator.state
    weights = None if version is None else state.versions[version].inference
    incarnation, time_seconds = state.incarnations["first"], coordinator.get_time()
    action = "pin" if is_pinned else "unpin"
    return records.ChannelRecord(
        "first", incarnation, time_seconds, state.control_epoch, action, is_pinned, version, weights
    )


def publish_versions(coordinator, count):
    for _ in range(count):
        coordinator.upload_updates(("meter", coordinator.state.version, 1.0))
        coordinator.publish_version()


def test_later_version_can_be_pinned_and_an_earlier_one_cannot():
    coordinator = MemoryCoordinator()
    state = coordinator.state
    assert coordinator.apply_record(prepare_pin(coordinator))
    publish_versions(coordinator, 3)
    assert (state.version, state.inference_version, state.metadata.channels.accepted.version) == (
        3,
        0,
        3,
    )

    assert coordinator.apply_record(prepare_pin(coordinator, version=2))
    assert not coordinator.apply_record(prepare_pin(coordinator, version=1))
    publish_versions(coordinator, 1)
    assert (state.inference_version, state.inference) == (2, state.versions[2].inference)
    # Neither pin has restarted training: each of the four updates added 1.
    assert coordinator.read_checkpoint().training.tolist() == [4.0] * 4


def test_delayed_unpin_does_not_undo_a_later_pin():
    coordinator = MemoryCoordinator()
    delayed_record = prepare_pin(coordinator, is_pinned=False)
    assert coordinator.apply_record(prepare_pin(coordinator))
    assert not coordinator.apply_record(delayed_record)
    assert coordinator.state.pin is not None


def test_pin_holds_against_the_validators_and_its_release_resumes_serving():
    driver = GateDriver(create_validators(50), lambda _, version: 0.8**version)
    assert driver.apply_record(prepare_pin(driver.coordinator))
    assert driver.run_trial().reason == "accepted"
    assert (driver.served_versions, driver.metadata.channels.accepted.version) == ([0], 1)

    assert driver.apply_record(prepare_pin(driver.coordinator, is_pinned=False))
    driver.run_trial()
    assert driver.served_versions == [0, 2]


def test_pin_holds_against_the_hook():
    coordinator = MemoryCoordinator()
    state = coordinator.state
    evaluation = msgspec.structs.replace(state.settings.evaluation, hook="module:score")
    settings = msgspec.structs.replace(state.settings, evaluation=evaluation)
    assert coordinator.apply_record(records.SettingsRecord(state.control_epoch, settings))
    assert coordinator.apply_record(prepare_pin(coordinator))
    publish_versions(coordinator, 1)
    record = build_evaluation(state.metadata, state.get_current_entry())
    assert record.is_accepted and coordinator.apply_record(record)
    assert (state.inference_version, state.inference_scores) == (0, {})


def test_format_3_cannot_store_a_pin():
    coordinator = MemoryCoordinator(format_version=3)
    rollback = coordinator.prepare_rollback(coordinator.state.get_current_entry())
    for record in (prepare_pin(coordinator), msgspec.structs.replace(rollback, is_pinned=True)):
        with pytest.raises(InputError, match="needs format_version=4"):
            coordinator.apply_record(record)
