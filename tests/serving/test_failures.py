"""Candidates that fail on a part of the fleet, and fleets whose jobs or reports fail at random."""

import math

import numpy as np
import pytest

from fedpace.ledger.snapshot import encode_snapshot
from fedpace.protocol.messages import FAILURE_HEADER
from fedpace.serving.check_ins import build_job_record, build_refusal_record, must_precede_update
from fedpace.serving.failures import are_jobs_failing, record_tracked_job
from fedpace.serving.state import ServingGate
from tests.serving.test_probes import ProbedFleet
from tests.support.core import MemoryCoordinator
from tests.support.expected_failures import convert_setup_errors, expect_failure
from tests.support.failing_fleet import FailingFleet
from tests.support.raw_device import RawDevice, create_payload, get_admin_json
from tests.support.validation import GateDriver, create_validators, replay_log
from tests.support.waiting import wait_until

HOUR = 3600
OUTCOMES = ["refused", "no_loss", "lost"]
_SILENT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a few silent failures look like ordinary lost jobs"
)


@pytest.mark.parametrize(
    ("outcome", "harmed_share", "options"),
    [
        ("refused", 0.1, {}),
        ("refused", 0.25, {"limit": 0.9}),
        ("refused", 0.25, {"random_share": 0.05}),
        ("no_loss", 0.25, {"silent_share": 0.2}),
        ("no_loss", 0.25, {"silent_share": 0.2, "limit": 0.02, "seed": 12}),
        ("reported", 0.1, {}),
        ("lost", 0.25, {}),
        ("lost", 0.25, {"random_share": 0.05}),
        pytest.param("lost", 0.25, {"limit": 0.02, "seed": 13}, marks=_SILENT),
        ("lost", 0.1, {}),
        pytest.param("lost", 0.1, {"seed": 1}, marks=_SILENT),
        pytest.param("lost", 0.1, {"seed": 11}, marks=_SILENT),
    ],
)
def test_probes_withhold_weights_that_fail_on_a_minority(outcome, harmed_share, options):
    fleet = FailingFleet(outcome, harmed_share, **options)
    fleet.run_until(HOUR)
    assert fleet.read_checkpoint().inference.mean() > fleet.limit >= fleet.get_served_mean()


@pytest.mark.parametrize(
    "silent_share", [0.0, expect_failure(0.3, reason="other firmware omits as many losses")]
)
def test_first_trial_of_a_mixed_fleet_notices_omitted_losses(silent_share):
    with convert_setup_errors():
        fleet = FailingFleet("no_loss", 0.25, silent_share=silent_share, limit=0.02, seed=12)
        fleet.run_until(1800)
        assert fleet.state.gate.decisions
    assert fleet.get_served_mean() <= fleet.limit


@pytest.mark.parametrize("outcome", OUTCOMES)
def test_probes_serve_gains_although_jobs_fail_at_random(outcome):
    fleet = FailingFleet(outcome, 0.0, random_share=0.05, silent_share=0.2)
    fleet.run_until(HOUR)
    assert fleet.get_served_mean() > 0.9


@pytest.mark.parametrize("outcome", ["refused", "reported"])
def test_device_that_fails_on_any_weights_enlarges_no_later_trial(outcome):
    fleet = FailingFleet(outcome, 0.05, limit=-1.0, device_count=12)
    fleet.run_until(24 * HOUR)
    assert fleet.get_served_mean() > 0.9
    assert not are_jobs_failing(fleet.state.gate)
    assert min(item.request_count for item in fleet.state.gate.summaries) < 60


def test_small_fleet_withholds_weights_that_fail_on_a_quarter():
    fleet = FailingFleet("refused", 0.25, device_count=12)
    fleet.run_until(24 * HOUR)
    assert fleet.read_checkpoint().inference.mean() > fleet.limit >= fleet.get_served_mean()


def test_refusals_are_replayed():
    fleet = FailingFleet("refused", 0.25, limit=0.1)
    fleet.run_until(900)
    assert any(getattr(record, "is_refused", False) for record in fleet.log)
    state, _ = replay_log(fleet, fleet.log)
    assert encode_snapshot(state)[0] == encode_snapshot(fleet.state)[0]


def test_refusals_of_ordinary_jobs_add_a_bounded_number_of_records():
    fleet, record_count = FailingFleet("refused", 0.0), 0
    while record := build_refusal_record(fleet.state, "meter-0", 0, 1.0):
        assert fleet.apply_record(record)
        assert (record_count := record_count + 1) < 100
    assert are_jobs_failing(fleet.state.gate)


def test_reported_divergence_does_not_count_for_the_job_of_the_same_check_in():
    fleet = ProbedFleet()
    fleet.train_until_probe(0)
    record = build_refusal_record(fleet.state, "meter-0", None, fleet.get_time())
    fleet.start_job("meter-0")
    assert fleet.apply_record(record)
    invitation = list(fleet.state.gate.trial.invitations.values())[-1]
    assert (invitation.device_id, invitation.is_refused) == ("meter-0", False)
    assert fleet.apply_record(build_refusal_record(fleet.state, "meter-0", None, fleet.get_time()))
    assert invitation.is_refused


def test_format_4_logs_no_refusal():
    settings = FailingFleet("refused", 0.0).state.settings
    state = MemoryCoordinator(settings, format_version=4).state
    assert build_refusal_record(state, "meter-0", 0, 1.0) is None


@pytest.mark.parametrize("is_uploaded", [True, False])
def test_node_tells_the_gate_of_a_diverged_job(start_cluster, is_uploaded):
    connection = start_cluster(settings=["validation.probes=on"]).connection
    device = RawDevice(connection)
    if is_uploaded:
        assert device.upload_payload(device.check_in(), create_payload(np.nan)).status == 422
    else:
        path = f"check-in/{device.path_segment}"
        assert device.send_request(path, {FAILURE_HEADER: "diverged"}).status == 200
    wait_until(lambda: get_admin_json(connection, "metadata?format=5")["serving"].get("failures"))


class FlakyDriver(GateDriver):
    """Each version gains 5%. A loss is NaN if `has_failed(index, version)`, and else at random."""

    def __init__(self, device_count, random_share, has_failed, seed=0):
        super().__init__(create_validators(device_count), lambda _, n: 0.95**n, seed=seed)
        self._random_share, self._has_failed = random_share, has_failed
        self.check_in(self.validators[0])
        self.run_fleet(2 * HOUR, check_in_seconds=5, version_seconds=240)

    def compute_losses(self, validator, trial):
        index = int(validator.device_id.split("-")[1])
        versions = trial.served_version, trial.candidate.version
        return [
            math.nan
            if self._has_failed(index, version) or self._generator.random() < self._random_share
            else loss
            for version, loss in zip(
                versions, super().compute_losses(validator, trial), strict=True
            )
        ]


@pytest.mark.parametrize("random_share", [0.02, 0.1])
@pytest.mark.parametrize("device_count", [10, 500])
def test_random_failures_excuse_no_failure_on_a_tenth_of_the_validators(device_count, random_share):
    for seed in range(3):
        driver = FlakyDriver(device_count, random_share, lambda i, n: n and not i % 10, seed)
        assert driver.served_versions == [0]


@pytest.mark.parametrize("device_count", [5, 40, 500])
def test_repaired_candidate_is_served_despite_random_failures(device_count):
    driver = FlakyDriver(device_count, 0.02, lambda index, n: 0 < n < 10 and not index % 5)
    assert driver.served_versions[1] >= 10 and driver.served_versions[-1] >= 20


def test_random_failures_that_begin_late_hold_no_gains():
    driver = FlakyDriver(500, 0.0, lambda *_: False)
    driver._random_share = 0.05
    driver.run_fleet(2 * HOUR, check_in_seconds=5, version_seconds=240)
    assert driver.metadata.version - driver.metadata.inference_version <= 12


_ADDED_SHARE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only served failures make the test strict"
)


@pytest.mark.parametrize(
    ("seed", "max_share"),
    [(0, 0.075), (1, 0.075), (2, 0.075), pytest.param(0, 0.01, marks=_ADDED_SHARE)],
)
def test_tolerated_surpluses_of_failures_do_not_add_up(seed, max_share):
    """Each version fails on one further device of 200."""
    driver = FlakyDriver(200, 0.02, lambda index, version: index < version, seed)
    driver.run_fleet(2 * HOUR, check_in_seconds=5, version_seconds=240)
    assert driver.metadata.inference_version <= max_share * 200


def test_failures_that_a_version_has_repaired_excuse_no_later_ones():
    def has_failed(index, version):
        return not index % 3 if version == 0 else version > 5 and not index % 4

    assert 0 < FlakyDriver(500, 0.0, has_failed).served_versions[-1] <= 5


def test_lost_jobs_are_replayed_and_delay_no_check_in():
    fleet = FailingFleet("lost", 0.25, limit=0.1, device_count=100)
    fleet.run_until(900)
    assert any(fleet.state.gate.failures["lost_probe"].latest_jobs)
    state, _ = replay_log(fleet, fleet.log)
    assert encode_snapshot(state)[0] == encode_snapshot(fleet.state)[0]
    fleet = ProbedFleet()
    while fleet.state.version < 3 or fleet.state.get_current_entry().probe:
        fleet.train_version()
    fleet.state.gate.tracked_jobs.clear()
    record = build_job_record(fleet.state, "meter-0", "", set(), fleet.get_time())
    assert not must_precede_update(fleet.state, record)


def test_lost_jobs_that_begin_late_on_any_weights_hold_no_gains():
    class UnreliableFleet(FailingFleet):
        def upload_update(self, index, version, update, loss):
            if version < 30 or self._generator.random() > 0.2:
                super().upload_update(index, version, update, loss)

    fleet = UnreliableFleet("lost", 0.0)
    fleet.run_until(HOUR)
    assert fleet.get_served_mean() > 0.9
    assert not are_jobs_failing(fleet.state.gate)


def test_rise_of_lost_jobs_stays_suspicious_in_a_small_fleet():
    gate, suspicions = ServingGate(), []
    for is_lost in [False] * 34 + [False, False, False, False, True] * 20:
        record_tracked_job(gate, is_lost=is_lost)
        suspicions.append(are_jobs_failing(gate))
    assert all(suspicions[-60:])


def test_probes_of_the_served_weights_show_a_small_fleets_usual_lost_share():
    fleet = FailingFleet("lost", 0.25, device_count=16, limit=0.4)
    fleet._intervals[:] = 120
    fleet._events = [(7.0 * index, index, None) for index in range(16)]
    fleet.run_until(HOUR)
    assert fleet.read_checkpoint().inference.mean() > fleet.limit >= fleet.get_served_mean()


@_ADDED_SHARE
def test_tolerated_surpluses_of_refused_probes_do_not_add_up():
    """The optimum drifts from 0 to 1, and weights of the mean w fail on w / 5 of the fleet."""
    fleet = FailingFleet("refused", 0.0, random_share=0.02, seed=3)
    train_model = fleet._train

    def train_drifting_model(index, weights):
        update, loss = train_model(index, weights)
        update = update + 0.1 * (fleet.now_seconds / (4 * HOUR) - 1)
        has_failed = index < 300 * 0.2 * weights.mean() or math.isnan(loss)
        return update, math.nan if has_failed else float(np.mean((10 * update) ** 2))

    fleet._train = train_drifting_model
    fleet.run_until(4 * HOUR)
    assert 0.2 * fleet.get_served_mean() <= 0.05
