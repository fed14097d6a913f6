"""Each problem is raised where its runbook says, and ends with its cause."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.monitoring.problems import find_ledger_problems
from fedpace.protocol.reasons import RefusedError
from tests.support.core import MemoryCoordinator
from tests.support.installations import run_fedpace, send_request
from tests.support.monitoring import TimelineDriver, assess_quality
from tests.support.processes import list_children
from tests.support.traffic import FAST_SETTINGS, get_status, upload_and_resolve, upload_constant
from tests.support.waiting import wait_until

MODEL = ModelSchema((TensorSpec("weight", (16,)),)), np.arange(16, dtype=np.float32)
SETTINGS = ["minimum_interval_seconds=0", "maximum_interval_seconds=0.01", "policy.name=fedpace-2"]


def get_codes(coordinator, now_seconds):
    return [problem.code for problem in find_ledger_problems(coordinator.state, now_seconds)]


def test_idle_fleet_is_not_a_stall():
    assert get_codes(MemoryCoordinator(), 1e6) == []


def test_stall_is_measured_from_the_arrival_that_made_a_version_due():
    coordinator = MemoryCoordinator()
    coordinator.upload_updates(("a", 0, 1.0))  # It arrives at 2 s.
    assert get_codes(coordinator, 61.5) == []
    assert get_codes(coordinator, 62.5) == ["publication_stalled"]


def test_pin_is_a_problem_after_a_day():
    coordinator = MemoryCoordinator()
    rollback = coordinator.prepare_rollback(coordinator.state.get_current_entry())
    assert coordinator.apply_record(replace(rollback, is_pinned=True))
    assert [get_codes(coordinator, hours * 3600) for hours in (23, 25)] == [[], ["model_pinned"]]


@pytest.mark.parametrize("reason", ["non_finite", "wrong_length", "unauthenticated", "overloaded"])
def test_reason_that_refuses_every_upload_is_named_until_uploads_succeed(reason):
    driver = TimelineDriver()
    for index in range(200):
        driver.publish_version([0.99**index] * 20)
    for _ in range(72):
        driver.refuse_requests(reason, 20)
    quality, problems = assess_quality(driver.state, now_seconds=driver.now_seconds)
    assert (quality.trend, list(problems)) == ("stalled", ["requests_refused"])
    assert f"refused as {reason}, and 0 uploads accepted" in problems["requests_refused"]
    for _ in range(40):
        driver.publish_version([0.13] * 20)
    quality, problems = assess_quality(driver.state, now_seconds=driver.now_seconds)
    assert (quality.trend, problems) == ("improving", {})


@pytest.mark.parametrize(
    ("reason", "refused_count", "interval_count", "is_problem"),
    [
        ("non_finite", 100, 1, True),
        ("non_finite", 15, 72, False),  # A minority.
        ("too_stale", 100, 6, False),  # As after a rollback.
        ("too_stale", 100, 72, True),
    ],
)
def test_refusals_are_a_problem_only_if_they_outnumber_the_accepted_uploads(
    reason, refused_count, interval_count, is_problem
):
    driver = TimelineDriver()
    for _ in range(interval_count):
        driver.publish_version([None] * 20)
        driver.refuse_requests(reason, refused_count, 5.0)
    quality, problems = assess_quality(driver.state, now_seconds=driver.now_seconds)
    assert (quality.trend, list(problems)) == ("unknown", ["requests_refused"] * is_problem)


def test_node_names_the_reason_for_which_it_refuses_uploads(start_cluster):
    connection = start_cluster(settings=FAST_SETTINGS).connection
    for index in range(10):
        with pytest.raises(RefusedError, match="norm_too_large"):
            upload_constant(connection, f"meter-{index}", 1e30)
    (problem,) = wait_until(lambda: get_status(connection).problems)
    assert "10 requests were refused as norm_too_large" in problem.message


def test_abnormal_group_is_named_until_it_stops_uploading():
    driver = TimelineDriver()
    driver.publish_version([None] * 60, norms=[1.0] * 59 + [300.0])
    assert assess_quality(driver.state)[1] == {}
    driver.publish_version([None] * 60, norms=[1.0] * 54 + [300.0] * 6)
    message = assess_quality(driver.state)[1]["abnormal_updates"]
    assert message.startswith("6 devices")
    assert all(f"index-{index}" in message for index in range(54, 60))
    for _ in range(4):
        driver.publish_version([None] * 54)
    quality, problems = assess_quality(driver.state)
    assert (quality.abnormal_devices, problems) == ([], {})


def test_small_group_in_a_large_fleet_counts_only_if_it_persists():
    driver = TimelineDriver()
    for expected in [[], [], ["abnormal_updates"]]:
        driver.publish_version([None] * 2000, norms=[1.0] * 1996 + [300.0] * 4)
        assert list(assess_quality(driver.state)[1]) == expected


def test_status_reports_diverging_jobs_until_guard_is_off(start_cluster):
    cluster = start_cluster(model=MODEL, settings=SETTINGS)

    def upload_and_get_codes(count):
        for index in range(count):
            upload_and_resolve(cluster.connection, "meter", 100.0 if index % 3 == 2 else 0.01)
        return [problem.code for problem in get_status(cluster.connection).problems]

    assert upload_and_get_codes(2) == []
    assert upload_and_get_codes(120) == ["training_diverges"]
    assignment = "policy.options.divergence_guard=false"
    run_fedpace("config", "set", cluster.directory, assignment, "--yes")
    assert upload_and_get_codes(2) == []


def test_node_that_is_down_appears_in_the_metrics_of_the_others(start_cluster):
    cluster = start_cluster(node_count=3)
    cluster.kill_node("node3")
    response = send_request(cluster.connection, "/metrics", token=cluster.connection.monitor_token)
    assert b'fedpace_problem{code="node_down"} 1' in response.body


def test_voter_whose_etcd_does_not_commit_is_reported_and_not_ready(start_cluster):
    cluster = start_cluster(node_count=3)
    token = cluster.connection.monitor_token
    get_response = partial(send_request, cluster.connection, token=token)
    (etcd,) = list_children(cluster, "etcd", "node3")
    etcd.suspend()
    try:
        wait_until(lambda: b'problem{code="node_down"} 1' in get_response("/metrics").body)
        wait_until(lambda: b"does not commit" in get_response("/ready", node_name="node3").body)
    finally:
        etcd.kill()
