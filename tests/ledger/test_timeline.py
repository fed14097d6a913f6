"""The timeline in the ledger state: bounded, exact in its totals, and equal after a snapshot."""

import msgspec
import pytest

from fedpace.ledger import records
from fedpace.ledger.machine import apply_record
from fedpace.ledger.snapshot import are_states_equal, decode_snapshot, encode_snapshot
from fedpace.ledger.timeline.events import MAX_EVENT_COUNT, find_undoing_version
from fedpace.ledger.timeline.periods import MAX_PERIOD_COUNT, merge_periods
from fedpace.ledger.timeline.updates import MAX_SUSPECT_COUNT
from tests.support.core import MemoryCoordinator
from tests.support.monitoring import TimelineDriver


def test_week_of_versions_stays_bounded_and_keeps_its_totals_and_both_ends():
    driver = TimelineDriver()
    for index in range(2016):
        driver.publish_version([1.0, 2.0, 3.0], interval_seconds=300)
        if index == 1000:
            driver.roll_back(900)
    periods = driver.state.timeline.periods
    total = merge_periods(periods)
    assert len(periods) <= MAX_PERIOD_COUNT
    assert len(records.encode_value(driver.state.timeline)) < 50_000
    assert (total.applied_count, total.training_loss.mean) == (3 * 2016, 2.0)
    lengths = [period.last_version - period.first_version for period in periods]
    assert lengths[0] < 3 and lengths[-12:] == [0] * 12 and max(lengths) < 100
    assert 1002 in [period.first_version for period in periods]  # No period spans the rollback.


def test_node_that_starts_from_a_snapshot_gets_the_same_timeline():
    driver = TimelineDriver()
    for index in range(600):
        driver.publish_version([1 / (1 + index), 0.3, None], norms=[1.0, 1.1, 50.0])
        if index == 300:
            restarted = decode_snapshot(b"".join(encode_snapshot(driver.state)))
    for record in driver.coordinator.log[restarted.sequence :]:
        assert apply_record(restarted, restarted.sequence + 1, record)
    assert are_states_equal(restarted, driver.state)
    assert restarted.timeline.suspects[2].abnormal_count == 600


@pytest.mark.parametrize("position", [0, 1, 10])
def test_absurd_loss_is_discarded_even_alone_in_its_version(position):
    driver = TimelineDriver()
    for index in range(12):
        driver.publish_version([1e30 if index == position else 0.5])
    assert merge_periods(driver.state.timeline.periods).training_loss.mean == 0.5


def test_real_jump_of_the_loss_is_followed():
    driver = TimelineDriver()
    for loss in [0.001] * 40 + [5.0] * 40:
        driver.publish_version([loss])
    assert driver.state.timeline.periods[-1].training_loss.mean == 5.0


def test_rollback_counts_pending_updates_as_rejected_and_marks_the_undone_versions():
    driver = TimelineDriver()
    for _ in range(9):
        driver.publish_version([1.0])
    driver.upload_updates([1.0, 1.0])
    driver.roll_back(5)
    timeline = driver.state.timeline
    assert sum(item.rejected_count for item in timeline.periods[-1].speeds.values()) == 2

    def list_undone_versions():
        return [item for item in range(14) if find_undoing_version(timeline.events, item)]

    assert list_undone_versions() == [6, 7, 8, 9]
    driver.publish_version([1.0])
    driver.roll_back(8)  # Version 12 brings 6 to 8 back.
    assert list_undone_versions() == [9, 10, 11]


def test_events_have_their_own_time_and_one_kind_cannot_displace_another():
    coordinator = MemoryCoordinator()
    state = coordinator.state
    settings = msgspec.structs.replace(state.settings, max_staleness=7)
    coordinator.apply_record(records.SettingsRecord(0, settings, event_time_seconds=500.0))
    assert not coordinator.apply_record(records.PauseRecord(0, True))  # An old control_epoch.
    for _ in range(2 * MAX_EVENT_COUNT):
        coordinator.apply_record(records.StartRecord("first"))
    first, *others = state.timeline.events
    assert (first.time_seconds, first.description) == (500.0, "max_staleness: 3 to 7")
    assert [event.kind for event in others] == ["start"] * MAX_EVENT_COUNT


def test_refusals_are_counted_once_across_repeats_reordering_and_restarts():
    coordinator = MemoryCoordinator()

    def log_refusals(first_incarnation, count):
        incarnation = coordinator.state.incarnations["first"]
        coordinator.apply_record(
            records.RefusalRecord(
                "first", incarnation, 1.0, first_incarnation, {"too_stale": count}, {2: count}
            )
        )

    for count in (3, 5, 5, 4, 6):
        log_refusals(1, count)
    coordinator.apply_record(records.StartRecord("first"))
    log_refusals(9, 2)
    timeline = coordinator.state.timeline
    assert timeline.refusal_counts == {"too_stale": 8}
    assert merge_periods(timeline.periods).speeds[2].refused_count == 8


def test_suspects_come_from_norms_and_weights_and_leave_with_a_normal_update():
    driver = TimelineDriver()
    # Normal: 0 to 4, a short job (5), a large update with weight (6), a discounted one (7).
    norms = [1.0] * 5 + [0.05, 4.0, 1.0, 4.0, 12.0, 0.0]
    driver.publish_version([None] * 11, norms=norms, weights=[1] * 7 + [0, 0, 1, 1])
    assert list(driver.state.timeline.suspects) == [8, 9, 10]
    driver.publish_version([None] * 11, norms=[1.0] * 9 + [12.0, 1.0])
    assert {key: item.abnormal_count for key, item in driver.state.timeline.suspects.items()} == {
        9: 2
    }
    driver.publish_version([None] * 1000, norms=[1.0] * 700 + [1e6] * 300)
    assert len(driver.state.timeline.suspects) == MAX_SUSPECT_COUNT
    assert driver.state.timeline.periods[-1].abnormal_count == 300


def test_poorly_fitted_devices_are_no_suspects_when_the_median_norm_collapses():
    driver = TimelineDriver()
    for _ in range(3):
        driver.publish_version([None] * 40)
    driver.publish_version([None] * 40, norms=[0.01] * 38 + [1.0, 5.0])
    assert list(driver.state.timeline.suspects) == [39]


def test_fleet_with_dispersed_norms_has_only_extreme_or_unweighted_suspects():
    driver = TimelineDriver()
    norms = [0.0, *(2.0 ** (index / 3) for index in range(-20, 18)), 1e4, 100.0]
    driver.publish_version([None] * 41, norms=norms, weights=[1] * 40 + [0])
    assert list(driver.state.timeline.suspects) == [39, 40]


def test_timeline_starts_at_the_upgrade_with_the_last_rollback():
    driver = TimelineDriver(MemoryCoordinator(format_version=1))
    state = driver.state
    driver.publish_version([1.0])
    driver.roll_back(0)
    assert state.timeline is None
    upgrade = records.UpgradeRecord(state.control_epoch, state.settings, format_version=2)
    assert driver.coordinator.apply_record(upgrade)
    assert [event.kind for event in state.timeline.events] == ["rollback", "upgrade"]
