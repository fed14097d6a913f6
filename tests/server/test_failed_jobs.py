"""Under a data cap, a job without an accepted update delays the device's next job."""

import itertools

import pytest

from fedpace.client.transport import Transport
from fedpace.ledger.cap_budget import FailureHistory, compute_failure_delay, divide_cap
from fedpace.ledger.check_in import compute_wait_seconds
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.admission import JobAdmission
from fedpace.protocol.messages import Feature
from fedpace.server.failed_jobs import FailedJobs
from tests.support.core import MemoryCoordinator
from tests.support.expected_failures import convert_setup_errors, expect_failure
from tests.support.raw_device import RawDevice, assert_refusal, create_payload, get_admin_json
from tests.support.rollout import change_settings
from tests.support.traffic import open_device
from tests.support.waiting import wait_until

CAP_BYTES, MONTH_SECONDS = 200_000, 31 * 86400
CAP_SETTING = f"scheduling.monthly_data_cap_bytes={CAP_BYTES}"


def test_second_refused_upload_or_reported_failure_delays_the_next_job(start_cluster):
    """The reserve of 20 KB covers one job."""
    connection = start_cluster(settings=[CAP_SETTING, "policy.name=fedbuff"]).connection
    refused, payload = RawDevice(connection), create_payload(float("nan"))
    base = refused.check_in()
    for action in ("train", "wait"):
        assert_refusal(refused.upload_payload(base, payload), "non_finite")
        assert refused.check_in()["action"] == action
    for code, action in (("no_data", "wait"), ("inference", "train")):
        device = RawDevice(connection)
        path, headers = f"check-in/{device.path_segment}", {"fedpace-failure": code}
        answers = [device.send_request(path, headers).decode_json() for _ in range(3)]
        assert [answer["action"] for answer in answers] == ["train", action, action]


def test_failed_jobs_on_one_node_delay_the_next_job_on_the_others(start_cluster):
    cluster = start_cluster(node_count=3, settings=[CAP_SETTING, "policy.name=fedbuff"])
    first, *others = (RawDevice(cluster.connection, "meter", f"node{n}") for n in (1, 2, 3))
    base, payload = first.check_in(), create_payload(float("nan"))
    for _ in range(2):
        assert_refusal(first.upload_payload(base, payload), "non_finite")
    wait_until(lambda: [item.check_in()["action"] for item in others] == ["wait", "wait"])


def test_failed_job_is_priced_with_a_float32_upload():
    """The clients send a non-finite update in that encoding, whichever the job names."""
    coordinator, waits = MemoryCoordinator(schema=ModelSchema((TensorSpec("w", (50_000,)),))), []
    for encoding in ("int16", "int8"):
        change_settings(coordinator, "scheduling.monthly_data_cap_bytes=100000000")
        change_settings(coordinator, f"scheduling.upload_encoding={encoding}")
        now_seconds = coordinator.get_time()
        failures = FailureHistory(10**6, now_seconds, is_last_job=True)
        arguments = JobAdmission(), None, frozenset([Feature.COMPACT]), now_seconds
        waits.append(compute_wait_seconds(coordinator.state, *arguments, failures=failures))
    assert waits[0] == waits[1] < 86400


def test_history_of_another_node_replaces_only_an_earlier_one():
    coordinator, failed_jobs = MemoryCoordinator(), FailedJobs()
    start_seconds = coordinator.get_time()

    def merge_history(job_count, seconds, is_last_job):
        history = FailureHistory(job_count, start_seconds + seconds, is_last_job)
        failed_jobs.merge_history(coordinator.state.metadata, "meter", history)
        result = failed_jobs.find_history("meter")
        return result.job_count, round(result.time_seconds - start_seconds), result.is_last_job

    assert merge_history(5, 1, True) == (5, 1, True)
    assert merge_history(5, 1, False) == merge_history(5, 1, True) == (5, 1, False)
    assert merge_history(4, 0, False) == (5, 1, False)
    assert merge_history(1, 2, True) == (5, 2, True)  # From a node that has restarted.
    assert merge_history(1, MONTH_SECONDS, True) == (1, MONTH_SECONDS, True)


@pytest.mark.parametrize("reporting_index", [0, 1])
def test_restarted_node_learns_the_count_from_the_next_report(reporting_index):
    coordinator, nodes, messages = MemoryCoordinator(), [FailedJobs(), FailedJobs()], []
    change_settings(coordinator, CAP_SETTING)
    metadata, now_seconds = coordinator.state.metadata, coordinator.get_time()
    nodes[1].merge_history(metadata, "meter", FailureHistory(5, now_seconds, is_last_job=True))
    for node in nodes:
        node.on_change = lambda *message: messages.append(message)
    nodes[0].record_job("meter")
    nodes[reporting_index].record_failure(metadata, "meter", now_seconds + 1)
    for _ in range(2):
        sent_messages, messages[:] = list(messages), []
        for message, node in itertools.product(sent_messages, nodes):
            node.merge_history(metadata, *message)
    assert not messages
    assert nodes[0].find_history("meter") == nodes[1].find_history("meter")
    assert nodes[0].find_history("meter").job_count == 5


def test_first_failed_job_of_a_month_delays_nothing_in_any_cluster():
    budget = divide_cap(10_000_000, 200_000, 200_000)
    delays = [compute_failure_delay(budget, 10_000_000, 440_000, count, 48) for count in (1, 2)]
    assert delays[0] == 0 < delays[1]


@pytest.mark.parametrize("repeats_report", [False, True])
def test_month_of_failed_jobs_fits_the_share_of_jobs_and_the_reserve(repeats_report):
    coordinator, failed_jobs, job_count = MemoryCoordinator(), FailedJobs(), 0
    change_settings(coordinator, CAP_SETTING, "policy.name=fedbuff")
    now_seconds = start_seconds = coordinator.get_time()
    while now_seconds < start_seconds + MONTH_SECONDS and job_count < 100:
        if repeats_report and job_count:
            failed_jobs.record_failure(coordinator.state.metadata, "meter", now_seconds)
        wait_seconds = compute_wait_seconds(
            coordinator.state,
            JobAdmission(),
            None,
            frozenset(),
            now_seconds,
            failures=failed_jobs.find_history("meter"),
        )
        if not wait_seconds:
            job_count += 1
            failed_jobs.record_job("meter")
            failed_jobs.record_failure(coordinator.state.metadata, "meter", now_seconds)
        now_seconds += wait_seconds
    job_bytes = 3 * 4200  # The bodies are tiny.
    assert 0.3 * CAP_BYTES < job_count * job_bytes < 0.7 * CAP_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the client counts its ranges")
def test_ranges_of_a_released_client_count_towards_the_data_cap(start_cluster):
    connection = start_cluster(settings=[CAP_SETTING]).connection
    device, payload = RawDevice(connection), create_payload()
    base = device.check_in()
    responses = [device.upload_range(base, payload, index, index + 4) for index in range(0, 256, 4)]
    if responses[-1].status != 200:
        raise RuntimeError(responses[-1].body)
    usage = get_admin_json(connection, "status")["scheduling"]["monthly_bytes"]
    # Each request has at least 400 bytes of headers.
    assert usage["uploaded"]["maximum"] + usage["downloaded"]["maximum"] > 400 * len(responses)


@pytest.mark.parametrize(
    "lost_count", [0, expect_failure(1, reason="a failure report does not identify its job")]
)
def test_first_failed_job_is_free_after_a_lost_response(start_cluster, monkeypatch, lost_count):
    run_with_retries = Transport.run_with_retries

    async def repeat_request(*arguments, **options):
        for _ in range(lost_count):
            await run_with_retries(*arguments, **options)
        return await run_with_retries(*arguments, **options)

    with convert_setup_errors():
        connection = start_cluster(settings=[CAP_SETTING, "policy.name=fedbuff"]).connection
        with open_device(connection, "meter") as device:
            assert device.check_in().action == "train"
            device.report_failure("no_data")
            monkeypatch.setattr(Transport, "run_with_retries", repeat_request)
            action = device.check_in().action
    assert action == "train"
