"""The gate after silence, lost requests, negative losses and changes of its settings."""

import pytest

from fedpace.ledger import records
from fedpace.monitoring.hold import find_hold_problems
from tests.support.validation import GateDriver, Validator, create_validators

FLEET = create_validators(300)
HOUR_SECONDS, DAY_SECONDS = 3600, 86400


def create_driver(loss_factor=0.9, **options):
    return GateDriver(FLEET, lambda _, version: loss_factor**version, **options)


def publish_without_reports(driver, hour_count):
    for _ in range(hour_count):
        driver.now_seconds += HOUR_SECONDS
        driver.publish_version()


@pytest.mark.parametrize("offset", [0, 10])
def test_regression_of_a_minority_counts_although_its_losses_are_negative(offset):
    def get_loss(validator, version):
        return offset + (-0.9 + 0.6 * version if validator in FLEET[:100] else 0.9 - 0.05 * version)

    driver = GateDriver(FLEET, get_loss, noise=1e-4)
    driver.run_trial()
    assert driver.served_versions == [0]


def test_five_devices_get_a_large_gain_that_one_of_them_lacks():
    fleet = create_validators(5)
    ratios = dict(zip(fleet, (0.1, 0.2, 0.95, 0.95, 1.1), strict=True))
    driver = GateDriver(fleet, lambda item, version: ratios[item] if version else 1.0)
    assert [driver.run_trial().reason for _ in range(3)] == ["not_better", "not_better", "accepted"]


def test_version_that_was_found_worse_is_not_served_after_a_silent_week():
    driver = create_driver(2.0)
    assert driver.run_trial().reason == "worse"
    publish_without_reports(driver, 8 * 24)
    assert driver.served_versions == [0]


def test_silence_stays_a_problem_in_mode_required():
    driver = create_driver(mode="required")
    publish_without_reports(driver, 7 * 24 + 6)
    assert driver.check_in(Validator("prototype"))  # A request is no report.
    problems = find_hold_problems(driver.coordinator.state, [], driver.now_seconds)
    assert [problem.code for problem in problems] == ["validators_silent"]


def test_validator_that_never_reports_does_not_freeze_the_served_model():
    driver = create_driver()
    for _ in range(48):
        driver.check_in(Validator("prototype"))
        publish_without_reports(driver, 1)
    assert len(driver.served_versions) > 24


def test_one_check_in_without_a_report_holds_the_served_model_for_six_hours():
    driver = create_driver()
    driver.check_in(Validator("prototype"))
    publish_without_reports(driver, 7)
    assert driver.served_versions == [0]
    publish_without_reports(driver, 2)
    assert driver.served_versions == [0, 9]


def test_outage_before_the_first_report_does_not_end_the_gate():
    driver = create_driver()
    driver.check_in(FLEET[0])
    publish_without_reports(driver, 1)
    driver.now_seconds += DAY_SECONDS
    publish_without_reports(driver, 2)
    assert driver.served_versions == [0]


def test_outage_after_a_late_first_request_does_not_end_the_gate():
    driver = create_driver()
    driver.check_in(FLEET[0])
    publish_without_reports(driver, 5)
    assert driver.check_in(FLEET[0])
    driver.now_seconds += DAY_SECONDS
    publish_without_reports(driver, 2)
    assert driver.served_versions == [0]


def test_validator_that_checks_in_once_a_day_is_asked():
    driver, trials = create_driver(), []
    for _ in range(5):
        trials.append(driver.check_in(Validator("daily")))
        publish_without_reports(driver, 24)
    assert any(trials)


def test_lost_request_does_not_stop_later_trials():
    driver = GateDriver(create_validators(300, latency_seconds=0), lambda _, version: 0.5**version)
    driver.run_trial()
    driver.publish_version()
    trial = driver.check_in(Validator("offline", latency_seconds=DAY_SECONDS))
    driver.run_fleet(60, check_in_seconds=0.02, version_seconds=1)
    assert driver.gate.trial_count > 40
    report = records.ValidationReportRecord(driver.now_seconds, trial.number, "offline", 1, 3, 16)
    assert [driver.apply_record(report) for _ in range(2)] == [True, False]
    assert driver.gate.groups["speed:medium"].changes == [1.0]


@pytest.mark.parametrize(
    ("lost_count", "is_retried"),
    [(4, True), (32, True), (4, False), (32, False)],
)
def test_lost_requests_do_not_delay_the_open_trial(lost_count, is_retried):
    driver = GateDriver(create_validators(3000, latency_seconds=0), lambda _, version: 0.5**version)
    driver.announce_validators()
    driver.publish_version()
    for index in range(lost_count):  # As when a crash loses the responses to these check-ins.
        driver.apply_record(records.ValidationRequestRecord(driver.now_seconds, f"lost-{index}"))
        driver.publish_version()
    driver.run_fleet(30, check_in_seconds=0.5)
    for index in range(lost_count if is_retried else 0):
        driver.check_in(Validator(f"lost-{index}"))
    driver.run_fleet(90, check_in_seconds=0.5, version_seconds=10)
    assert driver.gate.decision_count > 0


@pytest.mark.parametrize("return_index", range(15))
def test_small_trial_is_decided_when_a_lost_request_ends(return_index):
    *fleet, lost_validator = validators = create_validators(8, latency_seconds=0)
    driver = GateDriver(validators, lambda _, version: 0.5**version, mode="required")
    driver.announce_validators()
    driver.publish_version()
    request = records.ValidationRequestRecord(driver.now_seconds, lost_validator.device_id)
    assert driver.apply_record(request)
    repeats = 2 * fleet
    repeats.insert(return_index, lost_validator)
    for validator in fleet + repeats:
        driver.validators = [validator]
        driver.run_fleet(0.01, check_in_seconds=0.01)
    assert driver.served_versions == [0, 1]


def test_one_lost_request_is_not_awaited():
    driver = create_driver(0.5, mode="required")
    driver.announce_validators()
    driver.publish_version()
    driver.apply_record(records.ValidationRequestRecord(driver.now_seconds, "lost"))
    driver.run_fleet(120, check_in_seconds=0.5)
    assert driver.served_versions == [0, 1]


def test_repeated_check_in_ends_the_wait_for_a_request():
    fleet = create_validators(3000, latency_seconds=200)
    driver = GateDriver(fleet, lambda _, version: 1.0, noise=0, mode="required")
    driver.announce_validators()
    driver.publish_version()
    device_ids = [f"lost-{index}" for index in range(16)]
    for index, device_id in enumerate(device_ids):
        driver.apply_record(records.ValidationRequestRecord(driver.now_seconds, device_id))
        if index % 4 == 3:  # An unbroken series would count as lost in a crash.
            driver.check_in(fleet[index])
    driver.run_fleet(700)
    assert not driver.gate.decision_count
    for device_id in device_ids:
        driver.check_in(Validator(device_id))
    driver.run_fleet(100)
    assert driver.gate.decision_count == 1


@pytest.mark.parametrize("cohort", ["", "rural"])
def test_slow_devices_that_check_in_together_are_awaited(cohort):
    batch = create_validators(25, "slow", cohort=cohort, latency_seconds=400)
    driver = GateDriver(
        FLEET, lambda item, version: (3 if item in batch else 0.9) ** version, mode="required"
    )
    driver.publish_version()
    for validator in batch:
        driver.check_in(validator)
    driver.run_fleet(600, check_in_seconds=0.5)
    assert [item.reason for item in driver.gate.decisions] in (["worse"], ["group_worse"])


def test_slow_devices_are_not_taken_for_lost_requests():
    fleet = create_validators(2400) + create_validators(600, "slow", latency_seconds=400)

    def get_loss(validator, version):
        return (3 if validator.latency_seconds == 400 else 0.9) ** version

    for seed in range(30):
        assert GateDriver(fleet, get_loss, seed=seed).run_trial().reason != "accepted"


def test_raised_report_rate_ends_the_wait():
    driver = create_driver(0.5, max_reports_per_hour=1)
    driver.run_trial()
    driver.change_settings(max_reports_per_hour=3000)
    driver.run_trial()
    assert driver.served_versions == [0, 1, 2]


def test_lowered_report_timeout_ends_the_wait():
    driver = create_driver(0.5, report_timeout_seconds=7 * DAY_SECONDS, mode="required")
    driver.announce_validators()
    driver.publish_version()
    for index in range(20):
        driver.apply_record(records.ValidationRequestRecord(driver.now_seconds, f"offline-{index}"))
    driver.run_fleet(600)
    assert driver.served_versions == [0]
    driver.change_settings(report_timeout_seconds=10)
    driver.run_fleet(60)
    assert driver.served_versions == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a trial samples few devices")
def test_regression_on_a_few_devices_without_a_cohort_is_withheld():
    def get_loss(validator, version):
        return 1 + version * (50 if validator in FLEET[-3:] else -0.1)

    for seed in range(5):
        assert GateDriver(FLEET, get_loss, seed=seed).run_trial().reason != "accepted"


def test_scattered_lost_requests_do_not_hold_a_trial_of_prompt_devices():
    driver = GateDriver(create_validators(3000, latency_seconds=0), lambda _, version: 0.5**version)
    driver.announce_validators()
    driver.publish_version()
    for index in range(9):  # Between reports, so they form no unbroken series.
        driver.apply_record(records.ValidationRequestRecord(driver.now_seconds, f"lost-{index}"))
        driver.run_fleet(0.5, check_in_seconds=0.5)
    driver.run_fleet(300, check_in_seconds=0.5, version_seconds=10)
    assert driver.gate.decisions[0].reason == "accepted"


def test_fast_fleet_replaces_lost_requests_within_seconds():
    driver = GateDriver(create_validators(3000, latency_seconds=0), lambda _, version: 0.5**version)
    driver.announce_validators()
    driver.publish_version()
    for index in range(4):
        driver.apply_record(records.ValidationRequestRecord(driver.now_seconds, f"lost-{index}"))
        driver.run_fleet(0.02, check_in_seconds=0.02)
    driver.run_fleet(8, check_in_seconds=0.02)
    assert driver.served_versions == [0, 1]


def test_awaited_cohort_of_slow_devices_does_not_spend_the_budget():
    rural = create_validators(2000, "rural", cohort="rural", latency_seconds=300)
    driver = GateDriver(FLEET, lambda _, version: 0.5**version, mode="required")
    driver.announce_validators()
    driver.publish_version()
    driver.run_fleet(20, check_in_seconds=1)
    driver.check_in(rural[0])
    driver.run_fleet(200, check_in_seconds=1)
    assert driver.gate.trial.awaited_cohorts == ["cohort:rural"]
    driver.validators, earlier_count = rural, driver.request_count
    driver.run_fleet(400, check_in_seconds=0.2)
    assert driver.served_versions == [0, 1]
    assert driver.request_count - earlier_count < 150


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mean loss is the objective")
def test_large_gain_of_a_minority_does_not_make_most_devices_worse():
    minority = set(FLEET[::3])

    def get_loss(validator, version):
        return (10 * 0.2**version) if validator in minority else 1.1**version

    assert GateDriver(FLEET, get_loss).run_trial().reason != "accepted"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like slow devices")
def test_lost_requests_to_a_tenth_of_a_small_fleet_do_not_delay_the_trial():
    driver = create_driver(0.5, mode="required")
    driver.announce_validators()
    driver.publish_version()
    for index in range(30):  # These devices do not check in again.
        driver.apply_record(records.ValidationRequestRecord(driver.now_seconds, f"lost-{index}"))
    driver.run_fleet(600, check_in_seconds=0.5)
    assert driver.served_versions == [0, 1]


def start_with_rare_cohort(rare_ratio):
    """The cohort's device checks in before the first version, and is in no random sample."""
    others, (rare,) = create_validators(200), create_validators(1, "plant", cohort="industrial")
    driver = GateDriver(others, lambda item, n: (rare_ratio if item == rare else 0.5) ** n)
    driver.check_in(rare)
    driver.run_fleet(600, check_in_seconds=1)
    return driver, rare


def test_cohort_outside_every_sample_is_asked():
    driver, rare = start_with_rare_cohort(1000)
    driver.publish_version()
    driver.run_fleet(300, check_in_seconds=1)
    assert driver.served_versions == [0]
    assert driver.check_in(rare)
    driver.run_fleet(900, check_in_seconds=5)
    assert driver.served_versions == [0]


def test_cohort_that_has_left_without_a_report_is_not_awaited():
    driver, _ = start_with_rare_cohort(1)
    driver.run_fleet(7200, check_in_seconds=60)
    driver.publish_version()
    driver.run_fleet(300, check_in_seconds=1)
    assert driver.served_versions == [0, 1]


def test_cohort_that_has_gained_is_asked_about_the_next_version():
    others, rare = create_validators(600), create_validators(6, "plant", cohort="industrial")
    driver = GateDriver(others, lambda item, n: 1000 if n > 1 and item in rare else 0.5**n)
    driver.validators = others + rare
    driver.run_trial(1000, check_in_seconds=1)
    driver.validators = others
    driver.publish_version()
    driver.run_fleet(800, check_in_seconds=1)
    assert driver.served_versions != [0, 1, 2]
