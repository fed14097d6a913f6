"""Trials of probes in which a fifth of the devices hold two thirds of the loss."""

import math

import numpy as np
import pytest

from fedpace.ledger.records import Evidence
from fedpace.ledger.settings import ValidationSettings
from fedpace.serving.fleet import FleetView
from fedpace.serving.loss_level import record_losses, record_norms
from fedpace.serving.probe_review import ProbeReviewer
from fedpace.serving.review import get_request_limits
from fedpace.serving.sample import Coverage
from fedpace.serving.state import (
    PROBE_POSITIONS,
    Candidate,
    Comparison,
    Invitation,
    Observation,
    ServingGate,
    SlowClasses,
)
from tests.serving.test_probes import ProbedFleet

_SHARES, _LOSSES = np.array([0.8, 0.2]), np.array([1.0, 8.0])
_FLEET = FleetView(
    known_validator_count=0,
    validator_count=0,
    has_losses=True,
    loss_share=1.0,
    slow_classes=SlowClasses(1.0, 1.0, 1.0),
    long_gap_share=1.0,
    are_slow_devices_alike=True,
    unknown_share=0.0,
    fast_share=0.5,
    max_delay_seconds=1.0,
    long_delay_seconds=math.inf,
    long_delay_share=0.0,
)


def draw_probe(generator, changes, position, is_normalized, groups):
    """A gradient's norm is the root of the loss. Local Adam divides the update by it."""
    index = generator.choice(2, p=groups[0])
    loss = groups[1][index] * generator.lognormal(0, 0.4)
    slope = loss * generator.normal(changes[index], 0.05)
    loss *= 1 + position * changes[index]
    divisor = math.sqrt(loss) if is_normalized else 1.0
    return Observation(
        1.0, slope=slope / divisor, norm=math.sqrt(loss) / divisor, training_loss=loss
    )


def run_trial(seed, changes, is_normalized, groups, has_losses, change_probe=None):
    """Return the decision after a series of gains, which has confirmed the slopes."""
    generator = np.random.default_rng(seed)
    gate = ServingGate(strictness=1, slope_scale=1.0, has_gradients=True)
    losses = [draw_probe(generator, changes, 0, False, groups).training_loss for _ in range(256)]
    record_losses(gate, [(0, 1.0, loss) for loss in losses if has_losses], 0.0)
    record_norms(gate, [math.sqrt(loss) for loss in losses if not has_losses])
    fleet = _FLEET._replace(has_losses=has_losses, loss_share=float(has_losses))
    limits = get_request_limits(gate, Evidence.PROBES, 192)
    trial = Comparison(0, Evidence.PROBES, Candidate(1, None), 0, 0.0, *limits, 0)
    while True:
        for index in range(len(trial.invitations), trial.request_limit):
            arm = index % len(PROBE_POSITIONS)
            probe = draw_probe(generator, changes, PROBE_POSITIONS[arm], is_normalized, groups)
            probe.training_loss = probe.training_loss if has_losses else None
            if change_probe:
                change_probe(generator, probe, PROBE_POSITIONS[arm])
            invitation = Invitation(str(index), 0.0, 1, 60.0, False, arm=arm, observation=probe)
            trial.invitations[str(index)] = invitation
        trial.report_count = len(trial.invitations)
        reviewer = ProbeReviewer(gate, trial, fleet, ValidationSettings(), 2.0, False, Coverage.ALL)
        if (review := reviewer.review_evidence()).reason is not None:
            return review.reason
        assert review.request_limit > trial.request_limit
        trial.request_limit = review.request_limit


def count_acceptances(
    changes, is_normalized, groups=(_SHARES, _LOSSES), count=200, has_losses=True
):
    reasons = (run_trial(seed, changes, is_normalized, groups, has_losses) for seed in range(count))
    return sum(reason == "accepted" for reason in reasons)


_RARE_HOLDERS = np.array([0.95, 0.05]), np.array([1.0, 60.0])
_RAREST_HOLDERS = np.array([0.98, 0.02]), np.array([1.0, 100.0])


@pytest.mark.parametrize(
    ("is_normalized", "has_losses"),
    [(False, True), (True, True), (False, False)],
    ids=["sgd", "adam", "no_losses"],
)
def test_slopes_await_the_twentieth_of_the_fleet_that_holds_the_loss(is_normalized, has_losses):
    changes = np.array([-0.1, 0.137])
    assert np.average(changes, weights=np.multiply(*_RARE_HOLDERS)) == pytest.approx(0.08, abs=1e-3)
    assert count_acceptances(changes, is_normalized, _RARE_HOLDERS, 40, has_losses) <= 1


@pytest.mark.parametrize("is_normalized", [False, True], ids=["sgd", "adam"])
def test_losses_await_the_fiftieth_of_the_fleet_that_holds_the_loss(is_normalized):
    changes = np.array([-0.1, 0.168])
    weights = np.multiply(*_RAREST_HOLDERS)
    assert np.average(changes, weights=weights) == pytest.approx(0.08, abs=1e-3)
    assert count_acceptances(changes, is_normalized, _RAREST_HOLDERS, 40) <= 1


def test_losses_of_the_initial_weights_do_not_delay_a_large_gain():
    generator = np.random.default_rng(0)
    gate = ServingGate(recent_losses=[(1.0, 25.0)] * 6 + [(1.0, 0.3)] * 250)
    trial = Comparison(0, Evidence.PROBES, Candidate(1, None), 0, 0.0, 120, 120, 0)
    for index in range(120):
        arm = index % len(PROBE_POSITIONS)
        probe = draw_probe(generator, [-0.6], PROBE_POSITIONS[arm], False, ([1, 0], [0.4]))
        invitation = Invitation(str(index), 0.0, 1, 60.0, False, arm=arm, observation=probe)
        trial.invitations[str(index)] = invitation
    reviewer = ProbeReviewer(gate, trial, _FLEET, ValidationSettings(), 2.0, True, Coverage.ALL)
    assert reviewer.review_evidence().reason == "accepted"


def test_updates_without_losses_show_the_gate_their_norms():
    fleet = ProbedFleet(reports_loss=False)
    updates = fleet.train_version()
    assert fleet.state.gate.recent_square_norms == pytest.approx(np.square(updates).sum(axis=1))


@pytest.mark.parametrize("failed_loss", [None, 1e9])
@pytest.mark.parametrize(("positions", "is_harm"), [((1.0,), True), (PROBE_POSITIONS, False)])
def test_unusable_losses_are_harm_if_only_the_candidate_has_them(positions, is_harm, failed_loss):
    def fail_probe(generator, probe, position):
        if position in positions and generator.random() < 0.25:
            probe.training_loss = failed_loss

    arguments = [-0.2, -0.2], False, (_SHARES, _LOSSES), True, fail_probe
    count = sum(run_trial(seed, *arguments) == "accepted" for seed in range(40))
    assert count <= 1 if is_harm else count >= 36


def test_devices_that_never_report_a_loss_do_not_hide_the_candidates_missing_losses():
    def fail_probe(generator, probe, position):
        if generator.random() < (0.35 if position == 1.0 else 0.1):
            probe.training_loss = None

    arguments = [-0.2, -0.2], False, (_SHARES, _LOSSES), True, fail_probe
    assert sum(run_trial(seed, *arguments) == "accepted" for seed in range(40)) <= 1


def test_gain_of_all_devices_is_accepted_despite_rare_holders_of_the_loss():
    assert count_acceptances([-0.1, -0.1], False, _RARE_HOLDERS, 20) >= 18


def test_rare_holders_that_gain_their_share_are_no_suspect_cluster():
    assert count_acceptances([-0.1, -0.1], False, _RARE_HOLDERS, 20, has_losses=False) >= 12


@pytest.mark.parametrize("is_normalized", [False, True], ids=["sgd", "adam"])
def test_gain_of_the_majority_does_not_hide_a_rise_of_the_mean(is_normalized):
    """The plain slopes of local Adam accept 45 of these 200 trials."""
    changes = np.array([-0.1, 0.17])
    assert np.average(changes, weights=_SHARES * _LOSSES) == pytest.approx(0.08)
    assert count_acceptances(changes, is_normalized) <= 5


@pytest.mark.parametrize("is_normalized", [False, True], ids=["sgd", "adam"])
def test_gain_of_all_devices_is_accepted(is_normalized):
    assert count_acceptances([-0.05, -0.05], is_normalized) >= 180


def test_tie_of_the_recent_losses_is_decided_as_on_every_python_version():
    """Before Python 3.12, the built-in sum of these losses is one unit in the last place lower."""
    losses = [0.01] * 22 + [0.4] * 10
    gate = ServingGate(recent_losses=[(1.0, loss) for loss in losses])
    trial = Comparison(0, Evidence.PROBES, Candidate(1, None), 0, 0.0, 30, 60, 0)
    reviewer = ProbeReviewer(gate, trial, _FLEET, ValidationSettings(), 2.0, False, Coverage.ALL)
    assert not reviewer._has_usable_losses(2 * math.fsum(losses) / len(losses))
