"""The retry schedule."""

import random

import pytest

from fedpace.client.retry import RetryPolicy, RetrySchedule, TransientError
from fedpace.errors import InputError
from fedpace.protocol.reasons import Reason


class UpperBoundGenerator(random.Random):
    def uniform(self, lower, upper):
        return upper


def create_schedule(generator=None):
    policy = RetryPolicy(initial_backoff_seconds=1, maximum_backoff_seconds=3)
    return RetrySchedule(policy, 2, generator or UpperBoundGenerator())


def test_backoff_doubles_after_every_node_has_failed():
    schedule, error = create_schedule(), TransientError("reset")
    retries = [schedule.schedule_retry(index % 2, error, 0) for index in range(6)]
    assert retries == [(1, 1), (0, 1), (1, 2), (0, 2), (1, 3), (0, 3)]


def test_delays_differ_between_devices():
    delays = {
        create_schedule(random.Random(seed)).schedule_retry(0, TransientError("reset"), 0)[1]
        for seed in range(100)
    }
    assert len(delays) == 100


def test_retry_after_of_one_node_delays_only_that_node():
    schedule = create_schedule()
    error = TransientError("", reason=Reason.UNAVAILABLE, retry_after_seconds=10)
    assert schedule.schedule_retry(0, error, 0) == (1, 1)
    assert schedule.schedule_retry(1, TransientError("reset"), 4) == (0, 6 + 1)


@pytest.mark.parametrize("reason", [Reason.PAUSED, Reason.OVERLOADED, Reason.RATE_LIMITED])
def test_retry_after_of_a_cluster_wide_refusal_delays_every_node(reason):
    error = TransientError("", reason=reason, retry_after_seconds=10)
    assert create_schedule().schedule_retry(0, error, 5) == (1, 10 + 1)


@pytest.mark.parametrize("value", [0, -1, float("nan")])
def test_non_positive_timeout_is_refused(value):
    with pytest.raises(InputError, match="failover_seconds must be positive"):
        RetryPolicy(failover_seconds=value)
