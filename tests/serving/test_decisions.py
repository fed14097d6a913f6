"""What the gate serves, given fleets whose true losses are known."""

import math
import random
from dataclasses import replace

import pytest

from fedpace.serving.budget import MAX_VALIDATION_COUNT
from tests.support.expected_failures import convert_setup_errors, expect_failure
from tests.support.validation import GateDriver, create_validators

HOUR = 3600
FLEET = create_validators(500)
FAST_AND_SLOW = create_validators(400) + create_validators(100, "slow", latency_seconds=500)


def build_loss(get_ratio):
    """Version 0 has a loss of 1, and every other version `get_ratio(validator)`."""
    return lambda validator, version: get_ratio(validator) if version else 1.0


@pytest.mark.parametrize(("ratio", "reason"), [(0.7, "accepted"), (1.3, "worse")])
def test_strong_evidence_decides_within_three_minutes(ratio, reason):
    driver = GateDriver(FLEET, build_loss(lambda _: ratio))
    decision = driver.run_trial(180)
    assert (decision.reason, driver.metadata.inference_version) == (reason, int(ratio < 1))
    assert decision.candidate_loss / decision.served_loss == pytest.approx(ratio, rel=0.03)


def test_gain_of_half_a_percent_is_served_despite_ten_times_the_noise():
    driver = GateDriver(FLEET, build_loss(lambda _: 0.995), noise=0.035)
    driver.check_in(FLEET[0])
    driver.run_fleet(6 * HOUR, version_seconds=300)
    assert driver.metadata.inference_version > 0


@pytest.mark.parametrize("validators", [FLEET, FLEET[:5]], ids=["500", "5"])
def test_slow_degradation_is_not_followed_over_hundreds_of_trials(validators):
    def get_loss(_, version):
        return 1 + version / 2000

    driver = GateDriver(validators, get_loss, maximum_interval_seconds=600)
    driver.check_in(validators[0])
    driver.run_fleet(40 * HOUR, check_in_seconds=10, version_seconds=300)
    assert driver.gate.decision_count > 200
    assert get_loss(None, driver.metadata.version) > 1.2
    assert get_loss(None, driver.metadata.inference_version) <= 1.02


def test_candidate_that_is_worse_for_slow_devices_is_withheld_from_the_start():
    get_loss = build_loss(lambda item: 1.3 if item.latency_seconds > 100 else 0.5)
    driver = GateDriver(FAST_AND_SLOW, get_loss)
    decision = driver.run_trial()
    assert (decision.reason, decision.group) == ("group_worse", "speed:slow")
    driver.run_fleet(3 * HOUR, version_seconds=60)
    assert driver.metadata.inference_version == 0


def test_gain_on_slow_devices_alone_is_served():
    get_loss = build_loss(lambda item: 0.5 if item.latency_seconds > 100 else 1.005)
    assert GateDriver(FAST_AND_SLOW, get_loss).run_trial().reason == "accepted"


def test_improving_slow_devices_delay_a_version_by_two_reports_and_stop_a_regression():
    def get_loss(validator, version):
        is_regressing = validator.latency_seconds > 100 and version > 60
        return 0.9 ** (120 - version if is_regressing else version)

    driver = GateDriver(FAST_AND_SLOW, get_loss)
    driver.check_in(FAST_AND_SLOW[0])
    driver.run_fleet(HOUR, version_seconds=60)
    # Their reports take 500 s, in which 9 versions are published.
    assert driver.metadata.version - driver.metadata.inference_version <= 2 * 9
    driver.run_fleet(2 * HOUR, version_seconds=60)
    assert 58 <= driver.metadata.inference_version <= 60 + 2 * 9
    assert driver.gate.decisions[-1].group == "speed:slow"


@pytest.mark.parametrize(
    "validators",
    [FLEET, expect_failure(FAST_AND_SLOW, reason="each trial awaits a report of each slow class")],
)
def test_improving_slow_devices_are_not_awaited(validators):
    with convert_setup_errors():
        driver = GateDriver(validators, lambda _, version: 0.9**version)
        driver.check_in(validators[0])
        driver.run_fleet(HOUR, version_seconds=60)
        assert driver.metadata.inference_version > 0
    assert driver.metadata.version - driver.metadata.inference_version <= 3


def test_known_cohort_of_one_percent_withholds_a_candidate():
    validators = FLEET + create_validators(5, "rare", cohort="rare")

    def get_loss(validator, version):
        return 2.0 if version > 1 and validator.cohort else 0.8**version

    driver = GateDriver(validators, get_loss)
    driver.check_in(validators[0])
    driver.publish_version()
    driver.check_in(validators[-1])
    driver.run_fleet(24 * HOUR, check_in_seconds=60)
    assert driver.metadata.inference_version == 1
    driver.gate.age_start_seconds = driver.now_seconds - 24 * HOUR
    driver.run_fleet(6 * HOUR, version_seconds=300)
    assert driver.metadata.inference_version == 1
    assert driver.gate.decisions[-1].group == "cohort:rare"


@pytest.mark.parametrize(
    "absurd_losses", [(1e30, 1e30), (1e30, 0.5), (-1.0, -2.0), (2.0, 2.0), (999.0, 999.0)]
)
@pytest.mark.parametrize("ratio", [0.97, 1.03])
def test_a_fifth_of_absurd_validators_changes_no_outcome(ratio, absurd_losses):
    class FaultyDriver(GateDriver):
        def compute_losses(self, validator, trial):
            is_faulty = validator.device_id[-1] in "05"
            return absurd_losses if is_faulty else super().compute_losses(validator, trial)

    driver = FaultyDriver(FLEET, build_loss(lambda _: ratio))
    driver.check_in(FLEET[0])
    driver.run_fleet(HOUR, version_seconds=120)
    assert (driver.metadata.inference_version > 0) == (ratio < 1)


class MinorityDriver(GateDriver):
    """One device in `modulus` reports `get_losses()`, and the others `ratio` as the change."""

    def __init__(self, get_losses, modulus, ratio, validators=FLEET, **options):
        super().__init__(validators, build_loss(lambda _: ratio), **options)
        self._get_losses, self._minority = get_losses, set(validators[::modulus])
        self.check_in(validators[0])
        self.run_fleet(HOUR, version_seconds=120)

    def compute_losses(self, validator, trial):
        is_member = validator in self._minority
        return self._get_losses() if is_member else super().compute_losses(validator, trial)


@pytest.mark.parametrize("ratio", [0.97, 1.03])
@pytest.mark.parametrize(
    "losses",
    [(0.5, math.nan), (0.5, 1e9), (1e9, math.inf), (0.1, 9.0), (-2.5, 0.5), (-1.0, math.nan)],
)
def test_equal_or_non_finite_harm_to_a_fifth_of_the_fleet_is_withheld(losses, ratio):
    assert MinorityDriver(lambda: losses, 5, ratio).served_versions == [0]


def test_one_non_finite_loss_outweighs_the_large_gains_of_a_small_fleet():
    driver = MinorityDriver(lambda: (1.0, math.nan), 20, 0.1, FLEET[:20])
    assert {decision.reason for decision in driver.gate.decisions} == {"worse"}


def test_losses_that_fail_at_random_for_either_model_do_not_hold_gains():
    generator = random.Random(0)
    driver = MinorityDriver(lambda: generator.sample([1.0, math.nan], 2), 5, 0.7)
    assert driver.metadata.inference_version > 0


def test_random_failures_do_not_excuse_a_candidate_that_always_fails_on_a_tenth():
    class FlakyDriver(MinorityDriver):
        def compute_losses(self, validator, trial):
            losses = super().compute_losses(validator, trial)
            return [math.nan if self._generator.random() < 0.02 else item for item in losses]

    for seed in range(5):
        driver = FlakyDriver(lambda: (1.0, math.nan), 10, 0.7, FLEET[:40], seed=seed)
        assert driver.served_versions == [0]


def test_rare_random_failures_seldom_make_a_gain_count_as_worse():
    class FlakyDriver(GateDriver):
        def compute_losses(self, validator, trial):
            losses = super().compute_losses(validator, trial)
            return [math.nan if self._generator.random() < 0.02 else item for item in losses]

    driver = FlakyDriver(FLEET, lambda _, version: 0.95**version)
    driver.check_in(FLEET[0])
    driver.run_fleet(3 * HOUR, version_seconds=120)
    reasons = [decision.reason for decision in driver.gate.decisions]
    assert reasons.count("accepted") >= 0.85 * len(reasons) > 20


@pytest.mark.parametrize("losses", [(9.0, 0.1), (0.1, 9.0), (0.0, 0.0)])
def test_equal_reports_count_like_nearly_equal_ones(losses):
    generator = random.Random(0)
    equal, distinct = (
        MinorityDriver(lambda n=noise: [x + n * generator.random() for x in losses], 5, 1.03)
        for noise in (0.0, 1e-9)
    )
    first, second = equal.gate.decisions[0], distinct.gate.decisions[0]
    assert (first.reason, first.report_count) == (second.reason, second.report_count)
    assert first.candidate_loss == pytest.approx(second.candidate_loss)


@pytest.mark.parametrize(("ratio", "noise"), [(0.99, 0), (0.99, 0.01), (1.01, 0), (1.01, 0.01)])
def test_constant_false_gain_of_a_fifth_serves_no_growing_regression(ratio, noise):
    generator = random.Random(0)
    driver = MinorityDriver(lambda: (9.0 * generator.gauss(1, noise), 0.1), 5, 1.0)
    start_version = driver.metadata.version
    driver.get_loss = lambda _, version: ratio ** max(version - start_version, 0)
    driver.run_fleet(3 * HOUR, version_seconds=120)
    loss = driver.get_loss(None, driver.metadata.inference_version)
    assert loss <= (1.02 if ratio > 1 else 0.6)


@pytest.mark.parametrize("losses", [(0.5, math.nan), (0.1, 9.0)])
def test_format_4_discards_equal_and_non_finite_reports(losses):
    assert MinorityDriver(lambda: losses, 5, 0.97, format_version=4).served_versions != [0]


@pytest.mark.parametrize("online_count", [20, 19])
def test_small_fleet_decides_after_its_losses_have_fallen(online_count):
    driver = GateDriver(FLEET[:20], build_loss(lambda _: 1.3))
    assert driver.run_trial().reason == "worse"
    driver.validators = FLEET[:online_count]
    driver.get_loss = lambda _, version: 0.2 if version else 0.4
    assert driver.run_trial(2 * HOUR).reason == "accepted"


def test_minority_with_plausible_false_gains_cannot_serve_a_regression():
    generator = random.Random(0)
    get_loss = build_loss(
        lambda item: generator.uniform(0, 0.1) if item.device_id[-1] in "05" else 1.1
    )
    driver = GateDriver(FLEET, get_loss)
    driver.check_in(FLEET[0])
    driver.run_fleet(HOUR, version_seconds=120)
    assert driver.metadata.inference_version == 0


@pytest.mark.parametrize("count", [1, 2, 5])
def test_tiny_fleet_serves_a_clear_gain(count):
    driver = GateDriver(FLEET[:count], build_loss(lambda _: 0.7))
    assert driver.run_trial(2 * HOUR, check_in_seconds=60).reason == "accepted"


def test_one_of_five_validators_does_not_decide_while_the_others_are_offline():
    driver = GateDriver(FLEET[:5], lambda _, version: 0.7**version)
    driver.run_trial(check_in_seconds=60)
    driver.validators = FLEET[:1]
    assert driver.run_trial(3 * HOUR, check_in_seconds=60).reason == "too_few_reports"
    assert driver.metadata.inference_version == 1


def test_five_devices_decide_nothing_without_the_one_that_holds_the_loss():
    def get_loss(validator, version):
        return 100.0 * (1 + version) if validator is FLEET[0] else 0.7**version

    driver = GateDriver(FLEET[:5], get_loss)
    driver.check_in(FLEET[0])
    driver.publish_version()
    driver.check_in(FLEET[0])
    driver.run_fleet(HOUR, check_in_seconds=60)
    assert driver.gate.decisions[-1].reason == "not_better"
    driver.validators = FLEET[1:5]
    assert driver.run_trial(2 * HOUR, check_in_seconds=60).reason == "too_few_reports"


def test_rapid_trials_do_not_outrun_the_slow_devices_reports():
    validators = create_validators(8000) + create_validators(2000, "slow", latency_seconds=500)

    def get_loss(validator, version):
        is_regressing = validator.latency_seconds > 100 and version > 150
        return 0.9 ** (300 - version if is_regressing else version)

    driver = GateDriver(validators, get_loss, max_reports_per_hour=1e6)
    driver.check_in(validators[0])
    driver.run_fleet(2400, check_in_seconds=0.05, version_seconds=5)
    assert driver.gate.decisions[-1].group == "speed:slow"
    assert driver.metadata.inference_version <= 150 + 2 * 500 / 5


def test_one_frequent_validator_does_not_decide_for_the_fleet():
    get_loss = build_loss(lambda item: 0.5 if item is FLEET[0] else 1.5)
    driver = GateDriver(FLEET[:1], get_loss)
    driver.check_in(FLEET[0])
    driver.publish_version()
    driver.run_fleet(1800)
    driver.validators = FLEET
    driver.run_fleet(600)
    assert [decision.reason for decision in driver.gate.decisions] == ["worse"]


def test_lost_reports_do_not_block_the_gate():
    validators = FLEET + create_validators(250, "silent", latency_seconds=math.inf)
    driver = GateDriver(validators, lambda _, version: 0.9**version)
    driver.check_in(FLEET[0])
    driver.run_fleet(HOUR, version_seconds=60)
    assert driver.metadata.version - driver.metadata.inference_version <= 10


def test_requests_become_rare_on_a_plateau_and_frequent_again_after_a_gain():
    driver = GateDriver(FLEET, lambda _, version: 1.0)
    driver.check_in(FLEET[0])
    counts = []
    for _ in range(3):
        driver.request_count = 0
        driver.run_fleet(48 * HOUR, check_in_seconds=10, version_seconds=1800)
        counts.append(driver.request_count)
    # Days five and six allow 1000 * ln(6 / 4) requests, and eight small trials of 40.
    assert counts[0] > counts[1] > counts[2]
    assert counts[2] < 1000 * math.log(6 / 4) + 8 * 40 + MAX_VALIDATION_COUNT
    first_version, driver.request_count = driver.metadata.version, 0
    driver.get_loss = lambda _, version: 0.95 ** max(version - first_version, 0)
    driver.run_fleet(8 * HOUR, check_in_seconds=10, version_seconds=600)
    assert driver.metadata.version - driver.metadata.inference_version <= 2


def test_large_fleet_is_asked_for_no_more_than_the_hourly_limit():
    driver = GateDriver(
        create_validators(50_000), lambda _, version: 0.7**version, max_reports_per_hour=200
    )
    driver.check_in(FLEET[0])
    driver.run_fleet(3 * HOUR, check_in_seconds=0.1, version_seconds=60)
    # The first hour's allowance is there at the start, and a trial always finishes.
    assert 3 * 200 < driver.request_count <= 4 * 200 + MAX_VALIDATION_COUNT


def run_cohort_trade_off(get_urban_loss):
    """Every version gains 3% for the rural majority."""

    def get_loss(validator, version):
        return get_urban_loss(version) if validator.cohort == "urban" else 10 * 0.97**version

    rural = create_validators(350, cohort="rural")
    driver = GateDriver(
        rural + create_validators(150, "urban", cohort="urban"), get_loss, noise=0.01
    )
    driver.check_in(rural[0])
    driver.run_fleet(10 * HOUR, version_seconds=900)
    return driver


def test_tolerated_regressions_of_a_cohort_do_not_add_up():
    driver = run_cohort_trade_off(lambda version: 1.01**version)
    decision = driver.gate.decisions[-1]
    assert (decision.reason, decision.group) == ("group_worse", "cohort:urban")
    assert 1 <= driver.metadata.inference_version <= 5


def test_change_of_the_tolerance_discards_accepted_regressions():
    driver = run_cohort_trade_off(lambda version: 1.01 ** min(version, 20))
    driver.change_settings(max_regression_ratio=0.5)
    driver.run_fleet(HOUR, version_seconds=900)
    driver.change_settings(max_regression_ratio=0.02)
    driver.run_fleet(5 * HOUR, version_seconds=900)
    assert {decision.reason for decision in driver.gate.decisions[-12:]} == {"accepted"}


@pytest.mark.parametrize(
    "get_urban_loss",
    [lambda version: 1.0, lambda version: 0.5 * 1.005**version if version else 1.0],
    ids=["constant", "earlier_gain"],
)
def test_cohort_without_a_net_regression_withholds_nothing(get_urban_loss):
    decisions = run_cohort_trade_off(get_urban_loss).gate.decisions
    assert len(decisions) > 30 and {decision.reason for decision in decisions} == {"accepted"}


def test_large_losses_of_a_minority_do_not_widen_the_tolerance_of_the_median_device():
    def get_loss(validator, version):
        return 1000 * 0.9**version if validator.device_id[-1] in "036" else 4.0**version

    decision = GateDriver(FLEET, get_loss).run_trial()
    assert (decision.reason, decision.group) == ("group_worse", "majority")


@pytest.mark.parametrize(("fast_ratio", "is_served"), [(1.1, True), (3.0, False)])
def test_fitted_cohort_may_give_back_a_little_for_a_large_gain_of_another(fast_ratio, is_served):
    def get_loss(validator, version):
        return [1, 0.01, 0.01 * fast_ratio][version] if validator.cohort else [1, 1, 0.5][version]

    driver = GateDriver(create_validators(200, "fast", cohort="fast") + FLEET[:300], get_loss)
    driver.run_trial()
    driver.run_trial()
    assert driver.served_versions == [0, 1, 2][: 2 + is_served]


@pytest.mark.parametrize(("modulus", "is_decided"), [(12, True), (2, False)])
def test_requests_past_the_usual_latency_count_as_lost_unless_too_many(modulus, is_decided):
    fleet = create_validators(3000)
    driver = GateDriver(fleet, lambda _, version: 1.0 + version)
    driver.check_in(fleet[0])
    driver.run_fleet(HOUR, check_in_seconds=1, version_seconds=300)
    driver.change_settings(max_reports_per_hour=1e6)
    driver.run_fleet(300, check_in_seconds=1)
    decision_count = driver.gate.decision_count
    driver.validators = [
        item if index % modulus else replace(item, latency_seconds=math.inf)
        for index, item in enumerate(fleet)
    ]
    driver.run_trial(600, check_in_seconds=1)
    assert (driver.gate.decision_count > decision_count) == is_decided


def test_cohort_that_withheld_a_candidate_does_not_consent_by_going_offline():
    region = create_validators(200, "region", cohort="region")
    driver = GateDriver(FLEET[:300] + region, build_loss(lambda item: 1.3 if item.cohort else 0.7))
    assert driver.run_trial(1200).group == "cohort:region"
    # Noisy losses leave the region's last few reports without a significant trend.
    driver.gate.groups["cohort:region"].changes.clear()
    driver.validators = FLEET[:300]
    assert driver.run_trial(1500).group == "cohort:region"
    assert driver.served_versions == [0]
