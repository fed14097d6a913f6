"""A stage's trial: whom it asks, how many reports it needs, and what it concludes from them."""

import itertools
import math
import random

import pytest

from fedpace.ledger import records
from fedpace.ledger.devices import compute_device_key
from fedpace.monitoring.rollout import summarize_rollout
from fedpace.monitoring.rollout_tables import _describe_plan
from fedpace.protocol.messages import FailureCode
from fedpace.rollout import counts, stage_trials
from fedpace.rollout.failures import FailureTally
from fedpace.rollout.membership import compute_position
from fedpace.rollout.stage_review import compute_rank
from fedpace.serving.state import FailureHistory, FailureKind
from tests.support.core import MemoryCoordinator
from tests.support.rollout import change_channels, change_settings, publish_update, store_labels
from tests.support.stages import (
    NORTH,
    SOUTH,
    STAGE_SECONDS,
    apply_due_record,
    build_report,
    collect_losses,
    collect_reports,
    create_fleet,
    list_canary_devices,
    request_validations,
)

PILOTS = [f"pilot-{index}" for index in range(60)]


def start_release(*assignments, **options):
    """The devices of region=north outside the first 10% are the next stage."""
    coordinator = create_fleet(*assignments, **options)
    change_channels(coordinator, "promote")
    return coordinator


def start_pilot_release(trainer_ids):
    """The canary has labels and no update. Every other device is in the next stage."""
    coordinator = MemoryCoordinator()
    store_labels(coordinator, dict.fromkeys(PILOTS, ("group=pilot",)))
    plan = "rollout.stages=['group=pilot']", f"rollout.stage_seconds={STAGE_SECONDS}"
    change_settings(coordinator, *plan)
    coordinator.upload_updates(*((name, 0, 1.0) for name in trainer_ids))
    coordinator.publish_version()
    change_channels(coordinator, "promote")
    return coordinator


def describe_release(coordinator):
    return summarize_rollout(coordinator.state, coordinator.get_time()).release


@pytest.mark.parametrize(
    ("get_losses", "expected_action", "expected_text"),
    [
        (lambda index: (1.0, 0.6 if index % 8 else 12.0), "abort", "+102.5%"),
        (lambda index: (1.0, 0.6) if index % 4 else (20.0, 44.0), "abort", "+99.1%"),
        (lambda index: (1.0, 1.3) if index % 4 else (20.0, 10.0), "promote", "-40.9%"),
        (lambda index: (1.0, 0.5 if index % 4 else math.nan), "abort", "not finite"),
        (lambda index: (0.0, 0.1), "abort", "changed by +"),
        (lambda index: (-2.5, -2.25), "abort", "+10.0%"),
        (lambda index: (1.0, 1.0), "promote", "+0.0%"),
        # A few false gains must not outweigh the other devices' regression.
        (lambda index: (1.0, 1.5) if index % 64 else (5000.0, 1.0), "abort", "scaled down"),
    ],
)
def test_stage_decides_by_the_mean_loss(get_losses, expected_action, expected_text):
    coordinator = start_release()
    collect_losses(coordinator, get_losses)
    assert expected_text in describe_release(coordinator).explanation
    assert apply_due_record(coordinator, STAGE_SECONDS) == expected_action


@pytest.mark.parametrize("loss", [math.nan, math.inf, 0.0, -1.0])
def test_unusable_reports_neither_pass_a_stage_nor_dilute_harm(loss):
    coordinator = start_release()
    collect_losses(coordinator, lambda _: (loss, loss), NORTH[:200])
    assert describe_release(coordinator).report_count == 0
    assert apply_due_record(coordinator, STAGE_SECONDS) is None
    assert len(collect_reports(coordinator, lambda _: 1.05)) == 32
    assert apply_due_record(coordinator) == "abort"


@pytest.mark.parametrize(
    ("served_failures", "is_failed", "expected_action"),
    [
        ((0, 2, 4), lambda index: index % 10 == 9, "abort"),
        ((0,), lambda index: index in (1, 2), "promote"),
    ],
    ids=["hidden_tenth", "random_surplus"],
)
def test_stage_tells_random_failures_from_a_surplus(served_failures, is_failed, expected_action):
    def get_losses(index):
        is_served_failed = index in served_failures or index % 50 == 40
        return math.nan if is_served_failed else 1.0, math.nan if is_failed(index) else 0.9

    coordinator = start_release()
    collect_losses(coordinator, get_losses)
    assert apply_due_record(coordinator, STAGE_SECONDS) == expected_action


def test_failures_of_a_later_candidate_do_not_count_against_a_release():
    coordinator = start_release()
    coordinator.state.gate.failures[FailureKind.NON_FINITE_REPORT] = FailureHistory(ratio=100.0)
    assert len(collect_reports(coordinator, lambda _: 0.5)) < 32 * (1 + math.log(len(NORTH) / 32))
    assert describe_release(coordinator).report_count == 32
    assert apply_due_record(coordinator, STAGE_SECONDS) == "promote"


def test_late_reports_reopen_a_stage_that_has_passed():
    coordinator = start_release()
    slow_requests = list(request_validations(coordinator, NORTH, 1.0))
    coordinator.get_time = lambda: 950.0
    names = [name for name in NORTH if name not in dict(slow_requests)]
    for request in itertools.islice(request_validations(coordinator, names), 32):
        assert coordinator.apply_record(build_report(coordinator, *request, (1.0, 0.9)))
    for request in slow_requests:
        assert coordinator.apply_record(build_report(coordinator, *request, (1.0, 2.0)))
    assert apply_due_record(coordinator, STAGE_SECONDS) == "abort"


@pytest.mark.parametrize(
    ("validator_count", "loss", "expected_action"),
    [(100, 1.5, "promote"), (100, 1.6, "abort"), (20, 1.5, None)],
)
def test_unclear_stage_ends_once_its_validators_are_exhausted(
    validator_count, loss, expected_action
):
    coordinator = start_release()
    names = sorted(set(NORTH) - list_canary_devices(coordinator.state))[:validator_count]
    collect_reports(coordinator, lambda index: 0.5 if index % 2 else loss, names)
    assert apply_due_record(coordinator, STAGE_SECONDS) is None
    interval_seconds = coordinator.state.settings.validation.maximum_interval_seconds
    assert apply_due_record(coordinator, interval_seconds) == expected_action


def test_upgrade_discards_the_verdict_of_the_earlier_estimator():
    coordinator = start_release(format_version=4)
    state = coordinator.state
    collect_reports(coordinator, lambda index: 0.6 if index % 8 else 12.0)
    assert state.metadata.channels.release.trial.is_worse is False
    upgrade = records.UpgradeRecord(state.control_epoch, state.settings, format_version=5)
    assert coordinator.apply_record(upgrade)
    assert apply_due_record(coordinator, STAGE_SECONDS) is None
    collect_reports(coordinator, lambda index: 0.6 if index % 8 else 12.0)
    assert apply_due_record(coordinator) == "abort"


def test_labelled_devices_without_updates_hide_no_others():
    coordinator = start_pilot_release(SOUTH[:60])
    assert summarize_rollout(coordinator.state, 0.0).labels[0].device_count == 120
    assert apply_due_record(coordinator, STAGE_SECONDS) is None
    collect_reports(coordinator, lambda _: 5.0, SOUTH[:60])
    assert apply_due_record(coordinator) == "abort"


@pytest.mark.parametrize(("other_loss", "expected_action"), [(5.0, "abort"), (0.9, "promote")])
def test_devices_without_labels_or_updates_are_asked_when_they_check_in(
    other_loss, expected_action
):
    coordinator = start_pilot_release(PILOTS[:1])
    assert collect_reports(coordinator, lambda _: 1.1, SOUTH[:1]) == SOUTH[:1]
    assert apply_due_record(coordinator) is None  # One report of an unknown number of devices.
    collect_reports(coordinator, lambda _: other_loss, SOUTH)
    assert apply_due_record(coordinator, STAGE_SECONDS) == expected_action


def test_harm_to_a_whole_small_stage_aborts_at_once():
    coordinator = start_pilot_release(SOUTH[:3])
    collect_reports(coordinator, lambda _: 2.0, SOUTH[:3])
    assert apply_due_record(coordinator) == "abort"


@pytest.mark.parametrize("has_labels", [False, True])
def test_release_does_not_wait_for_a_share_that_selects_no_device(has_labels):
    names = [name for name in SOUTH if compute_position(compute_device_key(name)[0]) >= 0.02]
    coordinator = MemoryCoordinator()
    change_settings(coordinator, "rollout.stages=['1%', '2%']")
    if has_labels:
        store_labels(coordinator, dict.fromkeys(names, ("region=south",)))
    coordinator.upload_updates(*((name, 0, 1.0) for name in names))
    coordinator.publish_version()
    assert [apply_due_record(coordinator, 1e6 * step) for step in (1, 2, 3)] == [
        "promote",
        "promote",
        None,
    ]


def test_release_does_not_wait_for_devices_that_entered_it_under_other_labels():
    coordinator = create_fleet("rollout.stages=['region=north', 'region=east']")
    change_channels(coordinator, "promote")
    store_labels(coordinator, dict.fromkeys(NORTH, ("region=east",)))
    assert describe_release(coordinator).device_count == len(NORTH)
    assert apply_due_record(coordinator, STAGE_SECONDS) == "promote"


def test_counts_of_large_tables_are_estimates_with_a_lower_bound(monkeypatch):
    coordinator = start_release()
    coordinator.upload_updates(*((f"meter-{index}", 1, 1.0) for index in range(2000)))
    state = coordinator.state
    arguments = state.metadata.channels.release, "50%", []
    exact = counts.DeviceCounter(state).count_added(*arguments)
    monkeypatch.setattr(counts, "_MAX_SCANNED_COUNT", 500)
    estimate = counts.DeviceCounter(state).count_added(*arguments)
    assert estimate.expected == pytest.approx(exact.expected, rel=0.1)
    assert 0.7 * exact.expected < estimate.minimum < exact.minimum == exact.expected


def test_plan_counts_the_known_devices_and_marks_shares_as_approximate():
    coordinator = start_release()
    plan = _describe_plan(summarize_rollout(coordinator.state, 0.0), is_pinned=False)
    count = len(list_canary_devices(coordinator.state))  # Without the device "trainer".
    assert plan.startswith(f"10% (about {count} devices), then region=north (600 devices)")


def test_promotion_skips_the_stages_that_a_larger_one_covers():
    stages = ["1%", "10%", "20%,region=north", "region=north", "50%"]
    coordinator = create_fleet(f"rollout.stages={stages}")
    for stage in ("1%", "50%", None):
        change_channels(coordinator, "promote", stage=stage)
    assert describe_release(coordinator).stages == ["1%", "50%", "region=north"]
    change_channels(coordinator, "promote")
    assert coordinator.state.inference_version == 1


@pytest.mark.parametrize("change", ["inclusion", "added labels", "exchanged labels"])
def test_devices_that_join_a_stage_after_its_verdict_are_asked(change):
    coordinator = start_release("jobs.excluded=['firmware=1']")
    store_labels(coordinator, dict.fromkeys(SOUTH[:600], ("firmware=1", "region=north")))
    collect_reports(coordinator, lambda _: 0.9)
    if change == "inclusion":
        change_settings(coordinator, "jobs.excluded=[]")
    else:
        removed_ids = NORTH if change == "exchanged labels" else []
        changes = dict.fromkeys(removed_ids, ("firmware=1",))
        store_labels(coordinator, changes | dict.fromkeys(SOUTH[:600], ("firmware=2",)))
    assert apply_due_record(coordinator, STAGE_SECONDS) is None
    collect_reports(coordinator, lambda _: 2.0, SOUTH)
    assert apply_due_record(coordinator) == "abort"


def test_stage_asks_no_device_in_mode_off_or_during_a_pause():
    coordinator = start_release("validation.mode=off")
    assert not collect_reports(coordinator, lambda _: 0.9)
    assert describe_release(coordinator).explanation.startswith("no report is required")
    change_settings(coordinator, "validation.mode=auto")
    assert apply_due_record(coordinator, STAGE_SECONDS) is None
    assert coordinator.apply_record(records.PauseRecord(coordinator.state.control_epoch, True))
    assert not collect_reports(coordinator, lambda _: 0.9)


def test_silent_device_is_asked_once_per_trial_number():
    coordinator = start_pilot_release(SOUTH[:2])
    interval_seconds = coordinator.state.settings.validation.maximum_interval_seconds
    requests = [
        request
        for hour in range(1, 2 + 2 * round(interval_seconds / 3600))
        for request in request_validations(coordinator, SOUTH[:2], 3600.0 * hour)
    ]
    assert len(requests) == len(set(requests)) == 6
    assert coordinator.apply_record(build_report(coordinator, *requests[0], (1.0, 0.9)))
    assert apply_due_record(coordinator, 3600 + STAGE_SECONDS) == "promote"


def test_stage_requests_count_toward_the_budget_of_validations():
    coordinator = start_release("validation.max_reports_per_hour=1")
    publish_update(coordinator)
    assert len(collect_reports(coordinator, lambda _: 0.9)) == 32
    assert coordinator.state.metadata.serving.budget_time_seconds > 31 * 3600


def collect_uneven_reports(coordinator, device_ids, period_ratio, get_candidate_loss):
    """Every other device checks in `period_ratio` times as often. Two long periods pass."""
    generator, check_ins = random.Random(0), []
    for index, name in enumerate(device_ids):
        period = 1 / period_ratio if index % 2 else 1.0
        phase = period * generator.random()
        check_ins += [(phase + period * step, index, name) for step in range(round(2 / period))]
    request_count = 0
    for _, index, name in sorted(check_ins):
        for request in request_validations(coordinator, [name]):
            losses = 1.0, get_candidate_loss(is_frequent=bool(index % 2))
            assert coordinator.apply_record(build_report(coordinator, *request, losses))
            request_count += 1
    return request_count


@pytest.mark.parametrize("period_ratio", [1, 12, 72])
@pytest.mark.parametrize(("rare_loss", "expected_action"), [(1.6, "abort"), (1.1, "promote")])
def test_frequent_devices_do_not_fill_the_sample(period_ratio, rare_loss, expected_action):
    coordinator = start_pilot_release(PILOTS[:1])
    request_count = collect_uneven_reports(
        coordinator, SOUTH, period_ratio, lambda is_frequent: 0.7 if is_frequent else rare_loss
    )
    assert apply_due_record(coordinator, STAGE_SECONDS) == expected_action
    assert request_count < len(SOUTH) / 2


def test_displaced_reports_do_not_fill_a_trial(monkeypatch):
    monkeypatch.setattr(stage_trials, "_MAX_REQUEST_COUNT", 40)
    coordinator = start_pilot_release(PILOTS[:1])
    asked_ids = collect_reports(coordinator, lambda _: 0.9, SOUTH + SOUTH)
    trial = coordinator.state.metadata.channels.release.trial
    assert len(set(asked_ids)) == len(asked_ids) > len(trial.losses) == 40
    assert set(sorted(SOUTH, key=lambda name: compute_rank(trial, name))[:32]) < set(trial.losses)


def test_displacing_requests_stay_within_the_budget():
    coordinator = start_release("validation.max_reports_per_hour=1")
    assert len(collect_reports(coordinator, lambda _: 0.9, NORTH)) == 32


@pytest.mark.parametrize("is_raised", [False, True])
def test_stage_does_not_end_while_its_budget_stops_the_sample(is_raised):
    coordinator = start_release("validation.max_reports_per_hour=16")
    coordinator.get_time = lambda: 10.0
    assert len(collect_reports(coordinator, lambda _: 0.9, NORTH)) == 32
    if is_raised:
        change_settings(coordinator, "validation.max_reports_per_hour=3000")
    assert apply_due_record(coordinator, 3600 + STAGE_SECONDS - 1) is None
    assert apply_due_record(coordinator, 3600 + STAGE_SECONDS) == "promote"


def test_gate_that_has_spent_the_budget_does_not_stop_displacing_requests():
    coordinator = start_release()
    coordinator.state.gate.budget_time_seconds = coordinator.get_time() + STAGE_SECONDS
    assert len(collect_reports(coordinator, lambda _: 0.9, NORTH)) > 64


def test_unanswered_request_does_not_start_the_sample_of_devices_that_join_later():
    coordinator, now_seconds = start_release(), 10.0
    coordinator.get_time = lambda: now_seconds
    assert next(request_validations(coordinator, NORTH))
    store_labels(coordinator, dict.fromkeys(SOUTH, ("region=north",)))
    now_seconds = 5010.0
    collect_reports(coordinator, lambda _: 0.9)
    assert apply_due_record(coordinator, STAGE_SECONDS - 1) is None
    assert apply_due_record(coordinator, STAGE_SECONDS) == "promote"


@pytest.mark.parametrize("change", ["plan", "labels", "pause"])
def test_sample_that_starts_late_gets_a_whole_stage(change):
    coordinator, now_seconds = start_release(), 10.0
    coordinator.get_time = lambda: now_seconds
    collect_reports(coordinator, lambda _: 0.9)
    state = coordinator.state
    if change == "pause":
        for is_paused, seconds in ((True, 110.0), (True, 500.0), (False, 5110.0)):
            record = records.PauseRecord(state.control_epoch, is_paused, event_time_seconds=seconds)
            assert coordinator.apply_record(record)
    elif change == "plan":
        change_settings(coordinator, "rollout.stages=['10%', 'region=south']")
    else:
        store_labels(coordinator, dict.fromkeys(SOUTH, ("region=north",)))
    now_seconds = 5010.0
    collect_reports(coordinator, lambda _: 0.9)
    assert apply_due_record(coordinator, STAGE_SECONDS - 1) is None
    assert apply_due_record(coordinator, STAGE_SECONDS) == "promote"


@pytest.mark.parametrize(
    ("failed_count", "expected_action"),
    [
        (3, "promote"),
        pytest.param(
            20,
            "abort",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="every labelled device counts as working"
            ),
        ),
    ],
    ids=["all_installed", "twenty_installed"],
)
def test_failures_are_a_share_of_the_installed_devices(failed_count, expected_action):
    """None of the canary's 600 labelled devices trains, so the ledger lacks their check-ins."""
    coordinator, tally = create_fleet("rollout.report_count=0"), FailureTally()
    state = coordinator.state
    change_channels(coordinator, "promote", stage="region=north")
    for name in NORTH[:failed_count]:
        tally.add_failure(state, name, FailureCode.INFERENCE)
    assert coordinator.apply_record(tally.take_record("first", state.incarnations["first"], 1.0))
    assert apply_due_record(coordinator, STAGE_SECONDS) == expected_action
