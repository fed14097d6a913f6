"""Compact transfers, deadlines, validation and `run_device`, against scripted responses."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from fedpace.client import runner
from fedpace.client.device import DeviceClient, JobFailedError
from fedpace.client.job import Job, TrainingResult, ValidationResult
from fedpace.client.retry import RetryPolicy
from fedpace.client.runner import DeviceSummary, run_device, run_device_async
from fedpace.client.transport import ProtocolError
from fedpace.errors import FedpaceError, InputError
from fedpace.model.encoding import Encoding, compute_digest, decode_vector, encode_vector
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.protocol.reasons import RefusedError
from tests.support.protocol_vectors import (
    DIGEST,
    PAYLOAD,
    format_progress,
    format_response,
    format_vector,
)
from tests.support.signatures import MODEL_KEY, SIGNED_CHECK_INS, format_schema
from tests.support.waiting import wait_until_async

SCHEMA = ModelSchema((TensorSpec("weight", (2, 2)), TensorSpec("mean", (3,), "statistic")))
WEIGHTS = np.frombuffer(PAYLOAD, np.float32)
CANDIDATE = np.full(7, 3, np.float32).tobytes()
VALIDATION_FIELDS = {
    "validation_trial": 4,
    "candidate_version": 6,
    "candidate_digest": compute_digest(CANDIDATE).hex(),
}
RECORDED = format_response(200, '{"status": "recorded"}')


@pytest.fixture(autouse=True)
def shorten_pauses(monkeypatch):
    monkeypatch.setattr(runner, "_INITIAL_PAUSE_SECONDS", 0.001)


def format_check_in(**fields):
    weights = {"digest": DIGEST, "inference_digest": DIGEST, "length": len(PAYLOAD)}
    return format_vector("train", **(weights | {"version": 7, "inference_version": 5} | fields))


def format_receipt(payload):
    return format_vector("pending", digest=compute_digest(payload).hex())


def format_refusal(status, reason):
    body = {"status": "refused", "reason": reason, "message": "", "next_action": "check_in"}
    return format_response(status, msgspec.json.encode(body))


def get_paths(nodes):
    return [request.head.split()[1].removeprefix("/v1/models/model/") for request in nodes.requests]


def keep_weights(job):
    return TrainingResult(job.tensors, sample_count=5)


DOWNLOAD, ZERO_RECEIPT = format_response(200, PAYLOAD), format_receipt(bytes(28))


async def test_job_gets_its_configuration_and_each_failure_is_reported_once(nodes, create_client):
    jobs, outcomes = [], [JobFailedError("out_of_memory"), None]

    def train(job):
        jobs.append(job)
        if isinstance(outcome := outcomes.pop(0) if outcomes else keep_weights(job), Exception):
            raise outcome
        return outcome

    def install(tensors, version):
        if version == 6:
            raise JobFailedError("inference")

    job = format_check_in(configuration={"rate": 0.5, "steps": 3}), DOWNLOAD
    client = create_client(
        *(job[0], DOWNLOAD, DOWNLOAD, *job, *job, format_refusal(422, "non_finite")),
        format_check_in(inference_version=6, inference_digest=compute_digest(CANDIDATE).hex()),
        *(format_response(200, CANDIDATE), DOWNLOAD, ZERO_RECEIPT),
        *[format_check_in(inference_version=6)] * 2,
        schema=SCHEMA,
    )
    summary = await run_device_async(client, train, install=install, update_count=1)
    for _ in range(2):
        await client.check_in()
    assert (summary.failure_count, summary.update_count) == (2, 1)
    assert [job.configuration for job in jobs] == [{"rate": 0.5, "steps": 3}] * 3 + [{}]
    assert [
        item.headers.get("fedpace-failure") for item in nodes.requests if "check-in" in item.head
    ] == [None, "out_of_memory", "no_data", "diverged", "inference", None]
    with pytest.raises(InputError, match="code must be one of"):
        client.report_failure("a\r\nb")


@pytest.mark.parametrize("name", SIGNED_CHECK_INS)
async def test_check_in_without_a_valid_signature_is_retried(nodes, create_client, name):
    client = create_client(SIGNED_CHECK_INS[name], SIGNED_CHECK_INS["signed"], model_key=MODEL_KEY)
    assert (await client.check_in()).inference_version == 5
    assert nodes.get_headers("fedpace-features") == ["signature"] * (
        1 if name.startswith("signed") else 2
    )
    with pytest.raises(InputError, match="model_key must be"):
        create_client(model_key=MODEL_KEY[:-2])


@pytest.mark.parametrize(
    "tensors",
    [
        SCHEMA.tensors[::-1],
        (TensorSpec("weight", (4,)), SCHEMA.tensors[1]),
        (TensorSpec("weight", (2, 2), dtype="int8"), SCHEMA.tensors[1]),
    ],
    ids=["order", "shape", "dtype"],
)
async def test_requested_schema_needs_its_signature(create_client, tensors):
    unsigned = format_response(200, msgspec.json.encode(ModelSchema(tensors)))
    responses = unsigned, format_schema(ModelSchema(tensors), SCHEMA), format_schema(SCHEMA, SCHEMA)
    assert await create_client(*responses, model_key=MODEL_KEY).get_schema() == SCHEMA


async def test_check_in_announces_only_what_the_caller_names(nodes, create_client):
    await create_client(format_check_in()).check_in()
    await create_client(format_check_in(), cohort="rural").check_in(["validation", "compact"])
    assert nodes.get_headers("fedpace-features") == [None, "compact,validation"]
    assert nodes.get_headers("fedpace-cohort") == [None, "rural"]
    with pytest.raises(InputError, match="features must be among"):
        await create_client().check_in(["compression"])
    with pytest.raises(RefusedError, match="cohort must have"):
        create_client(cohort="a\r\nb")


@pytest.mark.parametrize("encoding", list(Encoding), ids=lambda encoding: encoding.name)
async def test_compact_cycle(nodes, create_client, encoding):
    name, payload = encoding.name.lower(), encode_vector(SCHEMA, WEIGHTS, encoding)
    digest = compute_digest(payload).hex()
    check_in = format_check_in(
        upload_encoding=name,
        compact_encoding=name,
        compact_digest=digest,
        compact_length=len(payload),
    )
    responses = check_in, format_response(200, payload), *[format_receipt(payload)] * 2
    client = create_client(*responses, schema=SCHEMA)
    model = await client.download_model(await client.check_in(["compact"]))
    assert np.array_equal(model.weights, decode_vector(SCHEMA, payload, encoding))
    assert not model.weights.flags.writeable
    for work_fraction in (0.25, 1):
        await client.upload_update(model, WEIGHTS, sample_count=1, work_fraction=work_fraction)
    assert get_paths(nodes)[1] == f"weights/7/{digest}"
    assert nodes.requests[-1].body == payload
    assert nodes.get_headers("fedpace-encoding")[-1] == name
    assert nodes.get_headers("fedpace-base-digest")[-1] == DIGEST
    assert nodes.get_headers("fedpace-work-fraction")[2:] == ["0.25", None]
    assert nodes.get_headers("fedpace-downloaded-bytes")[2:] == [str(len(payload)), None]


@pytest.mark.parametrize(
    ("fields", "expected_path"),
    [({}, "versions/7/training"), ({"upload_encoding": "float32"}, f"weights/7/{DIGEST}")],
)
async def test_content_address_is_used_only_where_the_node_has_it(
    nodes, create_client, fields, expected_path
):
    client = create_client(format_check_in(**fields), DOWNLOAD)
    await client.download_model(await client.check_in(["compact"]))
    assert get_paths(nodes)[1] == expected_path


async def test_update_that_overflows_the_recommended_encoding_is_float32(nodes, create_client):
    delta = np.full(7, 1e5, np.float32)
    client = create_client(format_check_in(upload_encoding="float16"), format_receipt(delta.data))
    await client.upload_update(await client.check_in(["compact"]), delta, sample_count=1)
    assert nodes.get_headers("fedpace-encoding")[-1] == "float32"


@pytest.mark.parametrize(
    ("deadline_seconds", "minimum_sample_count", "expected_counts"),
    [(np.inf, 1, (100, 1.0)), (0, 1, (10, 0.05)), (0, 25, (30, 0.15)), (0, 500, (100, 1.0))],
)
def test_batches_stop_at_the_deadline_but_not_below_the_minimum(
    deadline_seconds, minimum_sample_count, expected_counts
):
    job = Job({}, 0, deadline_seconds, minimum_sample_count)
    rows = [row for batch in job.iterate_batches(100, 10, epoch_count=2) for row in batch]
    assert (job.sample_count, job.work_fraction) == expected_counts
    assert (len(set(rows)), len(rows) / 200) == expected_counts


def test_one_call_per_epoch_reports_the_work_of_all_epochs():
    job, row_count = Job({}, 0), 0
    next(job.iterate_batches(100, 10))  # As for the loss before training, which is no epoch.
    for epoch_index in range(5):
        if epoch_index == 3:
            job.deadline_seconds = 0
        row_count += sum(map(len, job.iterate_batches(100, 10)))
    assert (row_count, job.sample_count, job.work_fraction) == (320, 100, 0.64)


@pytest.mark.parametrize(("consume_batches", "sample_count"), [(next, 16), (list, 96)])
def test_earlier_call_does_not_count_towards_the_minimum(consume_batches, sample_count):
    job = Job({}, 0, minimum_sample_count=16)
    consume_batches(job.iterate_batches(96, 32))
    job.deadline_seconds = 0
    assert (len(list(job.iterate_batches(96, 1))), job.sample_count) == (16, sample_count)


def test_epoch_loop_that_ends_at_the_deadline_reports_its_share_of_all_epochs():
    job = Job({}, 0)
    for epoch_index in job.iterate_epochs(5):
        if epoch_index == 1:
            job.deadline_seconds = 0
        list(job.iterate_batches(100, 50))
    assert job.work_fraction == pytest.approx(0.3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the planned epochs are unknown")
def test_own_epoch_loop_of_a_first_job_reports_its_share_of_all_epochs():
    job = Job({}, 0)
    for epoch_index in range(5):
        if epoch_index == 1:
            job.deadline_seconds = 0
        list(job.iterate_batches(100, 50))
        if job.should_stop(job.sample_count):
            break
    assert job.work_fraction == 0.3


def test_own_epoch_loops_of_any_length_make_the_same_calls_until_the_deadline():
    """Each trains on 150 rows, which is 0.75 of two epochs and 0.3 of five."""
    histories = []
    for epoch_count in (2, 5):
        spy = Mock(wraps=(job := Job({}, 0)))
        for epoch_index in range(epoch_count):
            if epoch_index == 1:
                job.deadline_seconds = 0
            list(spy.iterate_batches(100, 50))
            if spy.should_stop(job.sample_count):
                break
        histories.append(spy.mock_calls)
        # The highest possible value, which gives the update its lowest weight.
        assert job.work_fraction == 0.75
    assert histories[0] == histories[1]


async def test_own_epoch_loop_is_measured_against_the_last_complete_job(nodes, create_client):
    # The epochs that each job plans, and the one in which its deadline passes.
    plans = [(5, None), (5, 1), (5, 2), (2, None), (2, 0)]
    client = create_client(*[format_check_in(), DOWNLOAD, ZERO_RECEIPT] * 5, schema=SCHEMA)

    def train(job):
        epoch_count, late_index = plans.pop(0)
        for epoch_index in range(epoch_count):
            if epoch_index == late_index:
                job.deadline_seconds = 0
            list(job.iterate_batches(100, 50))
            if job.should_stop(job.sample_count):
                break
        return TrainingResult(job.tensors)

    await run_device_async(client, train, update_count=5)
    fractions = [float(text or 1) for text in nodes.get_headers("fedpace-work-fraction")[2::3]]
    assert fractions == pytest.approx([1, 0.3, 0.5, 1, 0.25])


async def test_requested_schema_is_not_sent_back_as_a_digest(nodes, create_client):
    client = create_client(format_response(200, msgspec.json.encode(SCHEMA)), format_check_in())
    assert await client.get_schema() == SCHEMA
    await client.check_in()
    assert nodes.get_headers("fedpace-schema-digest") == [None, None]


async def test_runner_validates_installs_and_trains(nodes, create_client):
    client = create_client(
        format_check_in(deadline_seconds=0, minimum_sample_count=3, **VALIDATION_FIELDS),
        DOWNLOAD,
        format_response(200, CANDIDATE),
        RECORDED,
        DOWNLOAD,
        ZERO_RECEIPT,
        # The candidate was accepted, and the device already holds it.
        format_check_in(inference_version=6, inference_digest=compute_digest(CANDIDATE).hex()),
        DOWNLOAD,
        ZERO_RECEIPT,
        schema=SCHEMA,
    )
    installed_versions = []

    def train(job):
        list(job.iterate_batches(8, 2))
        return TrainingResult(job.tensors, training_loss=0.5)

    summary = await run_device_async(
        client,
        train,
        lambda tensors: (np.nan if tensors["mean"][0] == 3 else 1.5, 16),
        install=lambda tensors, version: installed_versions.append(version),
        update_count=2,
    )
    assert (summary, installed_versions) == (DeviceSummary(2, 1, 0), [5, 6])
    assert get_paths(nodes)[1:4] == [
        "versions/5/inference",
        "versions/6/inference",
        "validations/4/meter",
    ]
    check_in, _, _, report, _, first, _, _, second = (item.headers for item in nodes.requests)
    assert check_in["fedpace-features"] == "compact,configuration,deadline,validation"
    assert (report["fedpace-served-loss"], report["fedpace-candidate-loss"]) == ("1.5", "nan")
    assert (report["fedpace-sample-count"], report["content-length"]) == ("16", "0")
    assert (first["fedpace-sample-count"], first["fedpace-work-fraction"]) == ("4", "0.5")
    assert (first["fedpace-downloaded-bytes"], second["fedpace-downloaded-bytes"]) == ("84", "28")
    assert second["fedpace-sample-count"] == "8"


async def test_runner_keeps_the_interval_between_inference_downloads(nodes, create_client):
    fields = {"inference_interval_seconds": 3600, "retry_after_seconds": 0}
    client = create_client(
        format_check_in(action="wait", **fields),
        DOWNLOAD,
        format_check_in(inference_version=6, inference_digest="0" * 64, **fields),
        DOWNLOAD,
        ZERO_RECEIPT,
        schema=SCHEMA,
    )
    versions = []
    await run_device_async(
        client, keep_weights, install=lambda _, version: versions.append(version), update_count=1
    )
    assert versions == [5]
    assert nodes.get_headers("fedpace-features")[0] == "compact,configuration,deadline"


async def test_runner_reports_metrics_and_pairs_each_threshold_with_its_model(nodes, create_client):
    fields = {"inference_interval_seconds": 3600, "retry_after_seconds": 0, "action": "wait"}
    newer = {"inference_version": 8, "inference_digest": "0" * 64, "inference_threshold": 9.0}
    client = create_client(
        format_check_in(**fields, **VALIDATION_FIELDS),
        *(DOWNLOAD, format_response(200, CANDIDATE), RECORDED),
        *[format_check_in(inference_threshold=0.5, **fields)] * 2,
        format_check_in(**fields, **newer),  # The interval delays this model, and its threshold.
        format_refusal(403, "forbidden"),
        schema=SCHEMA,
    )
    installed, scores = [], np.zeros(2)

    def validate(tensors):
        scores[:] = 1 + (tensors["mean"][0] == 3)  # Both calls return the same array.
        return ValidationResult(0.5, 2, scores, counters={"missed": 1})

    with pytest.raises(RefusedError):
        await run_device_async(
            client, keep_weights, validate, install_detector=lambda _, *pair: installed.append(pair)
        )
    assert installed == [(5, None), (5, 0.5)]
    report = next(item.headers for item in nodes.requests if "validations" in item.head)
    assert report["fedpace-served-normal-scores"] == f"{0xBF800}:2"
    assert report["fedpace-candidate-normal-scores"] == f"{0xC0000}:2"
    assert report["fedpace-candidate-counters"] == "missed=1"


async def test_runner_replaces_a_withdrawn_model_within_the_interval(create_client):
    fields = {"inference_interval_seconds": 3600, "retry_after_seconds": 0}
    rollback = {"inference_version": 6, "minimum_inference_version": 6}
    client = create_client(
        format_check_in(action="wait", **fields),
        DOWNLOAD,
        format_check_in(
            action="wait", inference_digest=compute_digest(CANDIDATE).hex(), **fields, **rollback
        ),
        format_response(200, CANDIDATE),
        format_refusal(403, "forbidden"),
        schema=SCHEMA,
    )
    versions = []
    with pytest.raises(RefusedError):
        await run_device_async(
            client, keep_weights, install=lambda _, version: versions.append(version)
        )
    assert versions == [5, 6]


@pytest.mark.parametrize(
    "responses",
    [[], [format_check_in(), DOWNLOAD], [format_check_in(**VALIDATION_FIELDS)]],
    ids=["check_in", "upload", "validation"],
)
async def test_runner_obeys_a_retry_after_beyond_the_deadline(
    create_client, monkeypatch, responses
):
    sleep = asyncio.sleep

    async def raise_long_delay(seconds):
        if seconds >= 3000:
            raise InterruptedError
        await sleep(seconds)

    monkeypatch.setattr(asyncio, "sleep", raise_long_delay)
    refusals = (
        *[format_response(503, "", "Retry-After: 3600")] * 2,
        format_refusal(403, "forbidden"),
    )
    client = create_client(*responses, *refusals, schema=SCHEMA)
    with pytest.raises(InterruptedError):
        await run_device_async(client, keep_weights, lambda _: (1, 1))


async def test_stop_iteration_in_a_callback_is_raised(create_client):
    client = create_client(format_check_in(), DOWNLOAD, schema=SCHEMA)
    with pytest.raises(RuntimeError, match="StopIteration"):
        await run_device_async(client, lambda _: next(iter([])), duration_seconds=30)


async def test_training_does_not_block_name_resolution(nodes, create_client):
    loop, is_training_finished = asyncio.get_running_loop(), threading.Event()
    loop.set_default_executor(ThreadPoolExecutor(1))
    loop.run_in_executor(None, is_training_finished.wait)
    nodes.urls = [url.replace("127.0.0.1", "localhost") for url in nodes.urls]
    try:
        assert (await create_client(format_check_in(), proxy=False).check_in()).version == 7
    finally:
        is_training_finished.set()


async def test_runner_outlasts_a_portal_at_urls_that_have_worked(create_client):
    redirects = [format_response(302, "", "Location: /login")] * 2
    with pytest.raises(ProtocolError):
        await run_device_async(create_client(*redirects), keep_weights)
    responses = format_check_in(), *redirects, format_check_in(), DOWNLOAD, *redirects, ZERO_RECEIPT
    client = create_client(*responses, schema=SCHEMA)
    assert (await run_device_async(client, keep_weights, update_count=1)).update_count == 1


async def test_download_bypasses_caches_after_corrupt_bytes(nodes, create_client):
    client = create_client(format_check_in(), format_response(200, CANDIDATE), DOWNLOAD)
    await client.download_model(await client.check_in())
    assert nodes.get_headers("cache-control") == [None, None, "no-cache"]


async def test_close_ends_the_calls_of_other_threads(nodes):
    nodes.responses.append(format_check_in(action="wait", retry_after_seconds=3600))
    client, errors = DeviceClient(nodes.urls, "model", "meter", "secret"), []

    def run_until_closed():
        try:
            run_device(client, keep_weights)
        except FedpaceError as error:
            errors.append(str(error))

    (thread := threading.Thread(target=run_until_closed, daemon=True)).start()
    await wait_until_async(lambda: nodes.requests)
    await asyncio.to_thread(client.close)
    await asyncio.to_thread(thread.join, 30)
    assert errors == ["the client was closed during the call"]
    with pytest.raises(FedpaceError, match="is closed"):
        client.check_in()


async def test_failed_validation_does_not_stop_training(create_client):
    responses = format_check_in(**VALIDATION_FIELDS), format_refusal(410, "pruned")
    client = create_client(*responses, DOWNLOAD, ZERO_RECEIPT, schema=SCHEMA)
    summary = await run_device_async(client, keep_weights, lambda _: (1, 1), update_count=1)
    assert summary == DeviceSummary(1, 0, 0)


@pytest.mark.parametrize(("status", "reason"), [(410, "too_stale"), (422, "non_finite")])
async def test_runner_continues_after_a_refused_update(create_client, status, reason):
    cycle = format_check_in(), DOWNLOAD
    responses = *cycle, format_refusal(status, reason), *cycle, ZERO_RECEIPT
    client = create_client(*responses, schema=SCHEMA)
    assert await run_device_async(client, keep_weights, update_count=1) == DeviceSummary(1, 0, 1)


async def test_runner_stops_at_a_revoked_token(create_client):
    with pytest.raises(RefusedError, match="unauthenticated"):
        await run_device_async(create_client(format_refusal(401, "unauthenticated")), keep_weights)


async def test_runner_keeps_an_update_through_an_outage(nodes, create_client):
    failure = format_response(502, "")
    client = create_client(
        *(failure, format_check_in(), DOWNLOAD, failure, format_progress(10), ZERO_RECEIPT),
        schema=SCHEMA,
        retry_policy=RetryPolicy(deadline_seconds=0),
    )
    assert (await run_device_async(client, keep_weights, update_count=1)).update_count == 1
    assert nodes.get_headers("content-range")[3:] == [None, "bytes */28", "bytes 10-27/28"]


async def test_runner_returns_after_its_duration(create_client):
    client = create_client(format_check_in(action="wait", retry_after_seconds=3600))
    assert await run_device_async(client, keep_weights, duration_seconds=0.1) == DeviceSummary()


@pytest.mark.parametrize(
    ("train", "message"),
    [
        (lambda job: job.tensors, "must return a TrainingResult, got dict"),
        (lambda job: TrainingResult(job.tensors), "must return sample_count"),
        (lambda job: TrainingResult({"weight": np.eye(2)}, sample_count=1), "lack 'mean'"),
        (lambda job: TrainingResult({"weight": np.ones(4)}, sample_count=1), r"shape=\(4,\)"),
        (lambda job: TrainingResult(job.tensors, None, 1, 0), "work_fraction must be above 0"),
    ],
)
async def test_invalid_training_result_names_its_cause(create_client, train, message):
    with pytest.raises(InputError, match=message):
        await run_device_async(create_client(format_check_in(), DOWNLOAD, schema=SCHEMA), train)


async def test_blocking_runner_trains_on_the_calling_thread_and_raises_its_errors(nodes):
    nodes.responses += [format_check_in(), DOWNLOAD, ZERO_RECEIPT, format_check_in(), DOWNLOAD]
    threads = []

    def train(job):
        threads.append(threading.current_thread())
        if len(threads) == 2:
            raise TimeoutError("the sensor did not answer")
        return keep_weights(job)

    def run_blocking():
        with DeviceClient(nodes.urls, "model", "meter", "secret", schema=SCHEMA) as client:
            with pytest.raises(TimeoutError, match="sensor"):
                run_device(client, train)
            assert threads == [threading.current_thread()] * 2

    await asyncio.to_thread(run_blocking)


async def test_interruptions_of_a_transfer_do_not_add_up_under_a_data_cap(create_client):
    policy = RetryPolicy(deadline_seconds=15, initial_backoff_seconds=1e-6)
    check_in = format_check_in(retry_interval_seconds=3600)
    failures = [format_response(502, "")] * 15
    responses = [DOWNLOAD[:-2], *failures, DOWNLOAD[:-1], *failures, DOWNLOAD]
    client = create_client(check_in, *responses, retry_policy=policy)
    offer = await client.check_in()
    assert (await client.download_model(offer)).digest == offer.digest
