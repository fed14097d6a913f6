"""Small fleets in which some devices fail on any weights."""

import math

import pytest
from msgspec.structs import replace

from fedpace.ledger.devices import compute_device_key
from fedpace.serving.broken_devices import is_failure_expected
from fedpace.serving.state import FailureStreak, Invitation, Observation, ServingGate
from tests.support.failing_fleet import FailingFleet

HOUR = 3600


class BreakingFleet(FailingFleet):
    """From version 10 on, the device `broken_index` of 12 has the loss `faulty_loss`."""

    def __init__(self, outcome, harmed_share, broken_index, faulty_loss=math.nan, seed=None):
        seed = broken_index if seed is None else seed
        super().__init__(outcome, harmed_share, device_count=12, seed=seed)
        self._broken_index, self._faulty_loss = broken_index, faulty_loss

    def upload_update(self, index, version, update, loss):
        is_broken = index == self._broken_index and version >= 10
        super().upload_update(index, version, update, self._faulty_loss if is_broken else loss)


@pytest.mark.parametrize(
    ("outcome", "broken_index", "faulty_loss"),
    [
        ("refused", 2, math.nan),
        ("refused", 9, math.nan),
        ("reported", 2, math.nan),
        ("no_loss", 11, math.nan),
        ("no_loss", 2, 1e9),
    ],
)
def test_device_that_breaks_after_some_uploads_delays_no_gain(outcome, broken_index, faulty_loss):
    """With no broken device, twelve seeds reach 0.9 within 7 hours."""
    fleet = BreakingFleet(outcome, 0.0, broken_index, faulty_loss)
    fleet.run_until(8 * HOUR)
    assert fleet.get_served_mean() > 0.9


def test_first_device_that_breaks_after_some_uploads_delays_no_gain():
    fleet = BreakingFleet("refused", 0.0, 0, seed=2)
    fleet.run_until(10 * HOUR)
    assert fleet.get_served_mean() > 0.9


def test_device_that_never_reports_a_loss_still_shows_harm_by_other_failures():
    gate = ServingGate(failure_streaks={compute_device_key("meter-0")[0]: FailureStreak(2, 1)})
    probe = Invitation("meter-0", 0.0, 0, 1.0, False)
    assert is_failure_expected(gate, replace(probe, observation=Observation(1.0)))
    assert not is_failure_expected(gate, replace(probe, is_lost=True))
    assert not is_failure_expected(gate, replace(probe, is_lost=True, is_refused=True))


@pytest.mark.parametrize("outcome", ["refused", "no_loss"])
def test_broken_device_excuses_no_failure_of_others(outcome):
    fleet = BreakingFleet(outcome, 0.25, 11)
    fleet.run_until(12 * HOUR)
    assert fleet.read_checkpoint().inference.mean() > fleet.limit >= fleet.get_served_mean()
