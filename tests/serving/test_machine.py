"""The gate's records among the other records: idempotence, replay, bounds and interruptions."""

import math

import msgspec
import pytest

from fedpace.aggregation.selection import select_updates
from fedpace.aggregation.step import plan_step
from fedpace.errors import CorruptionError
from fedpace.history.retention import list_live_extents
from fedpace.ledger import records
from fedpace.ledger.machine import apply_record
from fedpace.ledger.settings import EvaluationSettings, Settings
from fedpace.ledger.snapshot import encode_snapshot
from fedpace.serving.check_ins import should_ask_device
from fedpace.serving.groups import MAX_COHORT_COUNT
from fedpace.serving.history import MAX_SUMMARY_COUNT
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.evaluations import build_evaluation
from tests.support.validation import GateDriver, Validator, create_validators, replay_log

FLEET = create_validators(300)
DAY = 86400


def create_driver(**options):
    return GateDriver(FLEET, lambda _, version: 0.9**version, **options)


def open_trial(driver):
    driver.check_in(FLEET[0])
    driver.publish_version()
    return driver.check_in(FLEET[0])


def test_every_version_is_served_until_a_validator_checks_in():
    driver = create_driver()
    driver.publish_version()
    assert not driver.gate.is_gated
    open_trial(driver)
    assert (driver.metadata.version, driver.metadata.inference_version) == (2, 1)


def test_required_mode_holds_the_first_version_without_any_validator():
    driver = create_driver(mode="required")
    for _ in range(3):
        driver.publish_version()
        driver.now_seconds += 30 * DAY
    assert driver.metadata.inference_version == 0


def test_auto_mode_serves_again_a_week_after_the_validators_vanished():
    driver = create_driver()
    driver.run_trial()
    for _ in range(7 * 4 + 1):
        driver.publish_version()
        driver.now_seconds += DAY / 4
    assert driver.metadata.inference_version == 1
    driver.publish_version()  # The policy computed this one while it relied on the gate.
    assert (driver.metadata.inference_version, driver.gate.is_gated) == (1, False)
    driver.publish_version()
    assert driver.metadata.inference_version == driver.metadata.version


def test_downtime_does_not_count_as_silence():
    driver = create_driver()
    driver.run_trial()
    for _ in range(5):
        driver.publish_version()
        driver.now_seconds += 365 * DAY
    assert driver.metadata.inference_version == 1


def test_turning_the_gate_off_cancels_the_trial_and_serves_the_next_version():
    driver = create_driver()
    open_trial(driver)
    driver.publish_version()
    driver.change_settings(mode="off")
    assert (driver.metadata.inference_version, driver.gate.decisions[-1].reason) == (0, "cancelled")
    assert driver.check_in(FLEET[1]) is None
    driver.publish_version()
    assert driver.metadata.inference_version == 3


def test_format_1_has_no_validation():
    coordinator = MemoryCoordinator(format_version=1)
    assert not should_ask_device(coordinator.state, "meter", "", set(), 1.0)
    assert not apply_record(coordinator.state, 99, records.ValidationRequestRecord(1.0, "meter"))


def test_repeated_and_unrequested_records_change_nothing():
    driver = create_driver()
    trial = open_trial(driver)
    request = driver.coordinator.log[-1]
    report = records.ValidationReportRecord(1001.0, trial.number, "meter-0", 2.0, 1.0, 16)
    assert driver.apply_record(report)
    before = msgspec.to_builtins(driver.gate)
    for record in [
        request,
        report,
        msgspec.structs.replace(report, candidate_loss=math.nan),
        msgspec.structs.replace(report, device_id="meter-1"),
        msgspec.structs.replace(report, trial=7),
    ]:
        assert not driver.apply_record(record)
    assert msgspec.to_builtins(driver.gate) == before


def test_pause_stops_decisions():
    driver = create_driver()
    open_trial(driver)
    driver.run_fleet(20)
    assert driver.apply_record(records.PauseRecord(0, is_paused=True))
    driver.run_fleet(3600)
    assert not driver.gate.decisions
    assert driver.apply_record(records.PauseRecord(1, is_paused=False))
    driver.run_fleet(600)
    assert driver.metadata.inference_version == 1


def test_rollback_is_served_at_once_and_no_earlier_candidate_follows_it():
    driver = create_driver()
    open_trial(driver)
    driver.publish_version()
    assert driver.apply_record(driver.coordinator.prepare_rollback(driver.metadata.versions[0]))
    driver.run_fleet(3600)
    assert driver.served_versions == [0, 3]
    assert [decision.reason for decision in driver.gate.decisions] == ["cancelled"]


def test_import_republishes_the_served_weights_and_not_the_candidate():
    driver = create_driver()
    served = driver.metadata.inference
    open_trial(driver)
    members = list(driver.metadata.members.values())
    assert driver.apply_record(records.RestoreRecord(2000.0, members, version=50))
    assert (driver.metadata.inference_version, driver.metadata.inference) == (50, served)
    assert not driver.gate.list_candidates()


def test_version_needs_both_the_hook_and_the_devices():
    settings = Settings(policy=MEAN_POLICY, evaluation=EvaluationSettings(hook="module:score"))
    driver = create_driver(settings=settings)
    assert open_trial(driver) is None
    driver.publish_version()
    for version, is_accepted in [(1, True), (2, False)]:
        record = build_evaluation(driver.metadata, driver.metadata.versions[version], version)
        assert driver.apply_record(record) and record.is_accepted == is_accepted
    assert driver.metadata.inference_version == 0
    driver.run_fleet(600)
    assert driver.metadata.inference_version == 1
    assert driver.metadata.inference_scores == {"loss": 1, "best_loss": 1}


def test_repeated_evaluation_of_an_older_version_is_never_served():
    settings = Settings(policy=MEAN_POLICY, evaluation=EvaluationSettings(hook="module:score"))
    driver = GateDriver(FLEET, lambda _, version: [1.0, 0.1, 0.5][version], settings=settings)
    open_trial(driver)
    driver.publish_version()
    for version in (2, 1):
        record = build_evaluation(driver.metadata, driver.metadata.versions[version])
        assert driver.apply_record(record) and record.is_accepted
        driver.check_in(FLEET[version])
    driver.run_fleet(3600)
    assert driver.served_versions == [0, 2]


def test_served_and_candidate_weights_stay_live():
    driver = create_driver()
    open_trial(driver)
    for _ in range(2):
        driver.publish_version()
    extents, versions = list_live_extents(driver.metadata), driver.metadata.versions
    assert [number for number in versions if versions[number].inference.extent in extents] == [
        0,
        1,
        3,
    ]


def test_policy_receives_the_decided_trials():
    driver = create_driver()
    decision = driver.run_trial()
    driver.coordinator.upload_updates(("trainer", 1, 1.0))
    selection = select_updates(driver.coordinator.state, driver.now_seconds)
    (trial,) = plan_step(selection, driver.coordinator.read_checkpoint()).context.trials
    assert (trial.baseline_version, trial.candidate_version, trial.is_accepted) == (0, 1, True)
    assert (trial.baseline_loss, trial.candidate_loss) == (
        decision.served_loss,
        decision.candidate_loss,
    )


def test_policy_learns_of_the_gate_from_the_first_report_until_a_long_silence():
    driver = create_driver()
    open_trial(driver)
    driver.coordinator.upload_updates(("trainer", 1, 1.0))
    record = driver.coordinator.prepare_publication()
    driver.run_fleet(5)
    assert driver.apply_record(record)
    for _ in range(18):
        driver.publish_version()
        driver.now_seconds += DAY / 4
    _, selections = replay_log(driver.coordinator, driver.coordinator.log)
    # A step sees the state as of its parent. The silence reaches 3.5 days at the 17th version.
    assert [item.is_validated for item in selections] == [False] * 2 + [True] * 15 + [False] * 3


def test_replay_through_snapshots_gives_the_same_state():
    driver = create_driver()
    driver.check_in(FLEET[0])
    driver.run_fleet(1200, version_seconds=60)
    state, _ = replay_log(driver.coordinator, driver.coordinator.log)
    assert driver.gate.logged_decision_count > 5
    assert encode_snapshot(state)[0] == encode_snapshot(driver.coordinator.state)[0]


def test_replay_hides_a_decision_that_came_during_the_step():
    driver = create_driver()
    open_trial(driver)
    driver.coordinator.upload_updates(("trainer", 1, 1.0))
    record = driver.coordinator.prepare_publication()
    driver.run_fleet(600)
    assert driver.apply_record(record)
    driver.publish_version()
    _, selections = replay_log(driver.coordinator, driver.coordinator.log)
    assert [len(selection.trials) for selection in selections] == [0, 0, 1]


def test_replay_detects_an_altered_report():
    driver = create_driver()
    driver.run_trial()
    driver.publish_version()
    log = list(driver.coordinator.log)
    index = next(
        i for i, item in enumerate(log) if isinstance(item, records.ValidationReportRecord)
    )
    log[index] = msgspec.structs.replace(
        log[index], candidate_loss=log[index].candidate_loss + 1e-9
    )
    with pytest.raises(CorruptionError, match="validation decisions"):
        replay_log(driver.coordinator, log)


def test_state_is_bounded_with_a_cohort_per_device():
    validators = [Validator(f"meter-{index}", f"cohort-{index}") for index in range(300)]
    driver = GateDriver(validators, lambda _, version: 1.0 + version, maximum_interval_seconds=60)
    driver.check_in(validators[0])
    driver.run_fleet(6 * 3600, version_seconds=60)
    assert driver.gate.decision_count > MAX_SUMMARY_COUNT
    assert len(driver.gate.groups) == MAX_COHORT_COUNT + 2  # The others, and one speed class.
    assert len(driver.gate.summaries) == MAX_SUMMARY_COUNT
    assert len(msgspec.msgpack.encode(driver.gate)) < 200_000
