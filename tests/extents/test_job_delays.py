"""The maintenance jobs of an idle node wake the process together."""

import pytest

from fedpace.maintenance.jobs import align_delay


def test_jobs_with_different_delays_and_step_times_share_their_ticks():
    wake_times = set()
    for delay_seconds, step_seconds in ((0.2, 0.001), (0.5, 0.003), (0.5, 0.007), (1.0, 0.02)):
        now = 0.0
        while now < 10:
            now += step_seconds
            aligned_seconds = align_delay(delay_seconds, now)
            assert aligned_seconds == pytest.approx(delay_seconds, abs=0.125)
            wake_times.add(round(now := now + aligned_seconds, 6))
    assert len(wake_times) == 40


@pytest.mark.parametrize("delay_seconds", [0.0, 0.05])
def test_busy_job_waits_for_no_tick(delay_seconds):
    assert align_delay(delay_seconds, 0.13) == delay_seconds
