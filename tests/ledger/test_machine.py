import msgspec
import numpy as np
import pytest

from fedpace.errors import CorruptionError
from fedpace.ledger import key_index, records
from fedpace.ledger.settings import EvaluationSettings, Settings
from fedpace.ledger.snapshot import decode_snapshot, encode_snapshot
from fedpace.ledger.updates import Outcome
from fedpace.policy.interface import Pace
from fedpace.protocol.reasons import Reason
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.evaluations import build_evaluation


@pytest.fixture
def coordinator():
    return MemoryCoordinator()


def advance_versions(coordinator, count):
    for _ in range(count):
        coordinator.upload_updates(("fast", coordinator.state.metadata.version, 0.0))
        coordinator.publish_version()


def prepare_settings(coordinator, **changes):
    metadata = coordinator.state.metadata
    settings = msgspec.structs.replace(metadata.settings, **changes)
    return records.SettingsRecord(metadata.control_epoch, settings)


def test_repeated_segment_is_accepted_once(coordinator):
    segment = coordinator.prepare_segment([("a", 0, 1.0)])
    coordinator.apply_record(segment)
    coordinator.apply_record(segment)
    assert coordinator.state.updates.pending_count == 1


def test_first_of_two_payloads_with_one_identity_wins(coordinator):
    coordinator.upload_updates(("a", 0, 1.0), ("a", 0, 5.0))
    coordinator.publish_version()
    assert coordinator.read_checkpoint().training.tolist() == [1.0] * 4


def test_segment_of_fenced_incarnation_is_ignored(coordinator):
    segment = coordinator.prepare_segment([("a", 0, 1.0)])
    coordinator.apply_record(records.StartRecord("first"))
    assert not coordinator.apply_record(segment)
    assert coordinator.get_outcome("a", 0) is None


def test_second_publisher_of_one_parent_is_ignored(coordinator):
    coordinator.upload_updates(("a", 0, 1.0))
    conflicting_record = coordinator.prepare_publication("second")
    coordinator.upload_updates(("b", 0, 3.0))
    coordinator.publish_version()
    assert not coordinator.apply_record(conflicting_record)
    assert coordinator.read_checkpoint().training.tolist() == [2.0] * 4


def test_publication_prepared_before_a_lower_bound_is_ignored(coordinator):
    advance_versions(coordinator, 3)
    coordinator.upload_updates(("slow", 0, 1.0))
    publication = coordinator.prepare_publication()
    assert coordinator.apply_record(prepare_settings(coordinator, max_staleness=1))
    assert not coordinator.apply_record(publication)
    coordinator.publish_version()
    assert coordinator.get_outcome("slow", 0) is Outcome.TOO_STALE


def test_publication_that_applies_an_update_past_the_bound_is_ignored(coordinator):
    advance_versions(coordinator, 3)
    coordinator.upload_updates(("slow", 0, 1.0))
    publication = coordinator.prepare_publication()
    coordinator.apply_record(prepare_settings(coordinator, max_staleness=1))
    assert not coordinator.apply_record(msgspec.structs.replace(publication, control_epoch=1))


def test_raising_the_bound_does_not_readmit_a_refused_update(coordinator):
    advance_versions(coordinator, 4)
    assert coordinator.state.check_admission(None, 0) is Reason.TOO_STALE
    coordinator.apply_record(prepare_settings(coordinator, max_staleness=100))
    coordinator.upload_updates(("slow", 0, 1.0))
    assert coordinator.get_outcome("slow", 0) is None


def test_older_update_of_one_device_is_superseded(coordinator):
    advance_versions(coordinator, 2)
    coordinator.upload_updates(("a", 2, 1.0))
    device = coordinator.state.find_device("a")
    assert coordinator.state.check_admission(device, 1) is Reason.SUPERSEDED


def test_rollback_publishes_a_new_number_and_rejects_the_buffer(coordinator):
    initial_entry = coordinator.state.get_current_entry()
    coordinator.upload_updates(("a", 0, 1.0))
    coordinator.publish_version()
    coordinator.upload_updates(("a", 1, 1.0))
    rollback = coordinator.prepare_rollback(initial_entry)
    assert coordinator.apply_record(rollback)
    assert not coordinator.apply_record(rollback)
    entry = coordinator.state.get_current_entry()
    assert (entry.version, entry.training) == (2, initial_entry.training)
    assert entry.policy_state == coordinator.state.metadata.versions[1].policy_state
    assert coordinator.get_outcome("a", 1) is Outcome.ROLLED_BACK
    assert coordinator.state.check_admission(None, 1) is Reason.TOO_STALE


def test_pause_refuses_new_updates_and_makes_the_buffer_due(coordinator):
    coordinator.upload_updates(("a", 0, 1.0))
    assert coordinator.state.get_publication_time() == 1.0
    coordinator.apply_record(records.PauseRecord(0, True))
    coordinator.upload_updates(("b", 0, 1.0))
    assert coordinator.get_outcome("b", 0) is None
    assert coordinator.state.get_publication_time() == 0.0


def test_unreadable_segment_stays_pending_until_its_deadline():
    coordinator = MemoryCoordinator(Settings(policy=MEAN_POLICY, payload_deadline_seconds=4))
    coordinator.upload_updates(("lost", 0, 9.0))
    sequence = len(coordinator.log)
    coordinator.upload_updates(("a", 0, 1.0))
    coordinator.publish_version(unreadable_sequences=[sequence])
    assert coordinator.get_outcome("lost", 0) is Outcome.PENDING
    coordinator.upload_updates(("a", 1, 1.0))
    coordinator.publish_version(unreadable_sequences=[sequence])
    assert coordinator.get_outcome("lost", 0) is Outcome.PAYLOAD_UNAVAILABLE
    assert coordinator.read_checkpoint().training.tolist() == [2.0] * 4


def test_inference_version_follows_only_accepted_evaluations():
    evaluation = EvaluationSettings(hook="example:score")
    coordinator = MemoryCoordinator(Settings(policy=MEAN_POLICY, evaluation=evaluation))
    advance_versions(coordinator, 3)
    metadata = coordinator.state.metadata
    for version, loss, expected in [(2, 1.0, 2), (3, 2.0, 2), (1, 1.0, 2)]:
        coordinator.apply_record(build_evaluation(metadata, metadata.versions[version], loss))
        assert metadata.inference_version == expected


def test_device_that_contributed_to_the_current_version_waits(coordinator):
    coordinator.upload_updates(("a", 0, 1.0))
    state = coordinator.state
    assert state.compute_check_in_wait(state.find_device("a"), 0.0) > 0
    assert state.compute_check_in_wait(state.find_device("b"), 0.0) == 0


def test_devices_are_found_across_index_merges_and_a_snapshot(coordinator, monkeypatch):
    monkeypatch.setattr(key_index, "_MINIMUM_MERGE_COUNT", 300)
    device_ids = [f"meter-{index}" for index in range(2000)]
    coordinator.upload_updates(*((device_id, 0, 0.0) for device_id in device_ids))
    restored = decode_snapshot(b"".join(encode_snapshot(coordinator.state)))
    for state in (coordinator.state, restored):
        indexes = [state.find_device(device_id).device_index for device_id in device_ids]
        assert indexes == np.arange(2000).tolist()
        assert state.find_device("meter-2000") is None


def test_record_with_a_later_format_is_refused():
    data = records.encode_value(records.StartRecord("first"))
    later_format = records.FORMAT_VERSION + 1
    with pytest.raises(CorruptionError, match=rf"format_version=\[{later_format}\]"):
        records.decode_record(bytes([later_format]) + data[1:])


def test_long_delay_holds_a_device_back_only_if_versions_have_passed():
    """Its delay is from time 0 to its record's time, as after an idle period."""
    coordinator = MemoryCoordinator()
    state, pace = coordinator.state, Pace(2, 0.0, 0.5, max_delay_seconds=1.0)
    coordinator.upload_updates(("slow", 0, 1.0))
    now_seconds, waits = state.metadata.time_seconds, []
    for version in range(2):  # max_staleness is 3.
        coordinator.upload_updates(("fast", version, 1.0))
        record = coordinator.prepare_publication()
        entry = msgspec.structs.replace(record.entry, pace=pace)
        assert coordinator.apply_record(msgspec.structs.replace(record, entry=entry))
        waits.append(state.compute_check_in_wait(state.find_device("slow"), now_seconds))
    assert waits == [0.0, 1.0]
