import numpy as np
import pytest

from fedpace.policy.admission import JobAdmission
from fedpace.policy.budget import DeviceHistory


def request_waits(admission, times, *, job_rate=10.0, history=None, node_count=1):
    return np.array(
        [
            admission.compute_wait_seconds(
                job_rate, history, now_seconds=now, node_count=node_count
            )
            for now in times
        ]
    )


def test_small_fleet_is_admitted_even_if_it_checks_in_at_once():
    times = np.concatenate([hour * 3600 + np.linspace(0, 1, 1900) for hour in range(3)])
    assert not request_waits(JobAdmission(), times).any()


@pytest.mark.parametrize("node_count", [1, 3])
def test_nodes_together_admit_the_job_rate(node_count):
    times = np.arange(0, 2000, node_count / 50)
    waits = request_waits(JobAdmission(), times, node_count=node_count)[times >= 1000]
    assert node_count * np.count_nonzero(waits == 0) == pytest.approx(10_000, rel=0.05)
    # A fifth is admitted, and the window is 200 s.
    assert waits[waits > 0].mean() == pytest.approx(800, rel=0.02)


def test_device_that_has_waited_long_is_always_admitted():
    admission = JobAdmission()
    request_waits(admission, np.arange(0, 1000, 0.02))
    recent, overdue = DeviceHistory(1, 0.0, 0.0), DeviceHistory(1, -12_000.0, -12_000.0)
    assert request_waits(admission, np.arange(1000, 1001, 0.02), history=recent).any()
    assert not request_waits(admission, np.arange(1001, 1002, 0.02), history=overdue).any()


def test_quiet_nodes_of_a_large_cluster_count_toward_the_job_rate():
    nodes, counts, job_count = [JobAdmission() for _ in range(8)], {}, 0
    for index in range(24_000):
        now_seconds, node = index / 120, nodes[max(0, index % 10 - 2)]
        wait_seconds = node.compute_wait_seconds(100, None, now_seconds=now_seconds, node_count=8)
        job_count += now_seconds >= 100 and not wait_seconds
        for node in nodes if index % 1200 == 0 else ():
            others = [count for key, count in counts.items() if count and key is not node]
            node.set_other_counts(
                100, others, now_seconds=now_seconds, max_age_seconds=20, node_count=8
            )
            counts[node] = node.get_count(8)
    assert job_count == pytest.approx(10_000, rel=0.05)
