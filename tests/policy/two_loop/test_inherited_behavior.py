"""Runs those tests of `fedpace-3` that need none of its internals under the default policy."""

import pytest

from tests.released.policies.test_fedpace_3 import (  # noqa: F401
    assert_burst_keeps_progress,
    test_bound_covers_seen_and_unseen_delays,
    test_clock_jump_barely_changes_interval,
    test_faulty_first_update_does_not_change_a_trained_model,
    test_interval_follows_delays,
    test_job_rate_obeys_the_budget_options,
    test_large_update_is_clipped_and_one_like_the_weights_is_ignored,
    test_zero_model_recovers_from_a_faulty_first_update,
)
from tests.released.policies.test_fedpace_3_step_bounds import (  # noqa: F401
    test_least_step_follows_a_low_learning_rate,
    test_least_step_grows_while_small_jobs_keep_agreeing,
    train_on_part_of_fleet,
)


@pytest.fixture
def name():
    return "fedpace-4"


def test_step_does_not_grow_while_a_part_of_a_small_fleet_agrees(name):
    """Up to 8 devices always get a plain step, which `fedpace-3` also anneals."""
    models = train_on_part_of_fleet(name=name)
    early, late = ((models[index] - models[index - 100]).mean() for index in (600, -1))
    # One update per lag of 9 versions is FedBuff's stable rate.
    assert 0 < late < 1.3 * min(early, 100 * 0.9e-4 / 9)


@pytest.mark.parametrize(("staleness", "drift"), [(350, 0), (200, 0), (150, 0.3)])
@pytest.mark.parametrize("has_earlier_burst", [False, True])
def test_burst_with_an_admitted_delay_does_not_undo_progress(
    name, staleness, drift, has_earlier_burst
):
    assert_burst_keeps_progress(name, staleness, drift, has_earlier_burst)
