import numpy as np
import pytest

from fedpace.policy.interface import StepContext, UpdateBatch
from fedpace.released.policies.fedpace_3.scheduling import (
    ScheduleState,
    Signals,
    advance_schedule,
    get_noise_scale,
)

SIZE = 64


class Driver:
    """Each update is `signal` in every coordinate, plus standard normal noise."""

    def __init__(self):
        self.state, self._generator = ScheduleState(), np.random.default_rng(0)

    def run_versions(self, version_count, *, signal=0.0, delay=100.0, interval=10.0, count=50):
        for _ in range(version_count):
            updates = signal + self._generator.standard_normal((count, SIZE))
            ones, indexes = np.ones(count), np.arange(count)
            norms = np.linalg.norm(updates, axis=1)
            batch = UpdateBatch(indexes, indexes, indexes, norms, ones, delay * ones, ones, ones)
            context = StepContext(0, interval, 100, ((SIZE,),), np.zeros(SIZE, np.float32))
            signals = Signals(ones / count, updates.mean(axis=0).astype(np.float32))
            self.state, schedule = advance_schedule(self.state, context, batch, signals)
        return schedule


def test_deadline_is_a_share_of_the_slow_delays():
    delays = np.repeat([10.0, 400.0], [40, 10])
    assert Driver().run_versions(5, signal=1, delay=delays).deadline_seconds == pytest.approx(240)


def test_deadline_lets_100_updates_arrive_in_a_small_fleet():
    assert Driver().run_versions(
        5, signal=1, count=4, interval=60
    ).deadline_seconds == pytest.approx(1500)


def test_deadline_grows_with_the_noise():
    # The noise scale is 50, and 5 updates arrive per second.
    schedule = Driver().run_versions(300, signal=1 / 7)
    assert schedule.deadline_seconds == pytest.approx(8 * 50 / 5, rel=0.1)


def test_noise_scale_is_the_ratio_of_power_to_signal():
    driver = Driver()
    driver.run_versions(300, signal=1 / 7)
    assert get_noise_scale(driver.state) == pytest.approx(50, rel=0.1)


def test_job_rate_falls_with_age_and_rises_after_drift():
    driver = Driver()
    assert driver.run_versions(20, signal=1).job_rate_per_second == 10
    assert driver.run_versions(15, signal=1).job_rate_per_second == pytest.approx(
        64 * np.exp(-3.5 / 40), rel=0.01
    )
    settled = driver.run_versions(3165)
    assert settled == pytest.approx((8 * 64 / 100, 4096 / 5))
    drifted = driver.run_versions(10, signal=0.4)
    assert drifted.job_rate_per_second > 60
    assert drifted.deadline_seconds < 150


def test_deadline_grows_with_the_age_of_a_settled_model():
    assert Driver().run_versions(1280, signal=1).deadline_seconds == pytest.approx(200)


def test_idle_period_barely_changes_the_schedule():
    driver = Driver()
    before = driver.run_versions(100, signal=1)
    after = driver.run_versions(1, signal=1, delay=1e7, interval=1e7)
    assert after.job_rate_per_second > before.job_rate_per_second / 2
    assert after.deadline_seconds < 2 * before.deadline_seconds


@pytest.mark.parametrize("options", [{"count": 1}, {"delay": 0.0, "interval": 0.0}])
def test_degenerate_versions_give_a_positive_finite_schedule(options):
    assert all(0 < value < np.inf for value in Driver().run_versions(50, **options))


def test_job_rate_starts_again_after_a_rollback():
    driver = Driver()
    assert driver.run_versions(2000).job_rate_per_second < 6
    driver.state = driver.state._replace(age_seconds=0.0)
    assert driver.run_versions(1).job_rate_per_second > 60


def test_noise_of_small_versions_is_not_a_drift():
    driver = Driver()
    driver.run_versions(3000, count=3)
    assert driver.state.age_seconds == 30_000
