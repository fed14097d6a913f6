import numpy as np
import pytest

from fedpace.policy.budget import DeviceHistory, compute_wait_seconds
from fedpace.policy.interface import Pace
from tests.policy.driver import PolicyDriver

THROTTLED = Pace(9, 1, 5, minimum_gap_seconds=100, admission_share=0.1, max_delay_seconds=5000)
TIMES = 1000 + np.arange(2000) / 100


def count_admissions(pace, history):
    return sum(compute_wait_seconds(pace, history, now_seconds=now) == 0 for now in TIMES)


@pytest.mark.parametrize("history", [None, DeviceHistory(1, 990.0, 995.0)])
def test_pace_without_budget_admits_everyone(history):
    assert count_admissions(Pace(9, 1, 5), history) == len(TIMES)


@pytest.mark.parametrize("history", [None, DeviceHistory(1, 500.0, 510.0)])
def test_admission_share_of_check_ins_may_train(history):
    assert 160 < count_admissions(THROTTLED, history) < 240


def test_recent_contributor_waits_for_rest_of_gap():
    assert compute_wait_seconds(THROTTLED, DeviceHistory(1, 970.0, 980.0), now_seconds=1000) == 70


def test_device_is_admitted_after_three_expected_waits():
    # The gap of 100 s and 3 * 100 s / 0.1 have passed.
    assert count_admissions(THROTTLED, DeviceHistory(1, -2101.0, -2000.0)) == len(TIMES)


def test_device_slower_than_bound_skips_for_limited_time():
    pace, history = Pace(9, 1, 5, max_delay_seconds=5000), DeviceHistory(1, 0.0, 6000.0)
    assert compute_wait_seconds(pace, history, now_seconds=7000, is_near_bound=True) == 4000
    assert compute_wait_seconds(pace, history, now_seconds=11000, is_near_bound=True) == 0


def test_long_delay_from_idle_period_causes_no_wait():
    pace, history = Pace(9, 1, 5, max_delay_seconds=5000), DeviceHistory(0, 0.0, 604800.0)
    assert compute_wait_seconds(pace, history, now_seconds=604801) == 0


@pytest.mark.parametrize(
    ("check_in_count", "options", "expected_count"),
    [(400, {}, 20), (15, {}, 15), (100, {"update_budget": False}, 100)],
)
def test_admission_settles_at_target_count(check_in_count, options, expected_count):
    driver = PolicyDriver(
        "fedpace", np.ones(4), format_version=1, target_update_count=20, **options
    )
    generator, count = np.random.default_rng(0), check_in_count
    for _ in range(60):
        pace = driver.apply_updates(generator.normal(size=(count, 4))).pace
        count = round(check_in_count * pace.admission_share)
    assert count == expected_count
