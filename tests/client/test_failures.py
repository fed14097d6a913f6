"""Failures and withdrawn models in each Python runner, against scripted responses."""

import asyncio

import numpy as np
import pytest

from fedpace.client import runner
from fedpace.client.device import AsyncDeviceClient, DeviceClient, JobFailedError
from fedpace.client.flower import run_flower_client
from fedpace.client.job import Job
from fedpace.client.retry import RetryPolicy
from fedpace.client.runner import run_device, run_device_async
from fedpace.errors import UnavailableError
from fedpace.model.encoding import compute_digest
from fedpace.protocol.reasons import RefusedError
from tests.client.conftest import QUICK_RETRIES
from tests.client.test_features import (
    CANDIDATE,
    DOWNLOAD,
    SCHEMA,
    VALIDATION_FIELDS,
    ZERO_RECEIPT,
    format_check_in,
    format_refusal,
    get_paths,
    keep_weights,
)
from tests.support.protocol_vectors import PAYLOAD, format_progress, format_range, format_response

FORBIDDEN = format_refusal(403, "forbidden")  # It ends the runner.


@pytest.fixture(autouse=True)
def shorten_pauses(monkeypatch):
    monkeypatch.setattr(runner, "_INITIAL_PAUSE_SECONDS", 0.001)


class FlowerClient:
    def __init__(self, train, validate):
        self._train, self._validate = train, validate

    def get_parameters(self, config):
        return []

    def fit(self, parameters, config):
        result = self._train(Job({}, 0))
        return ([], 0, {}) if result is None else (parameters, result.sample_count, {})

    def evaluate(self, parameters, config):
        return *self._validate({"mean": parameters[1]}), {}


@pytest.fixture(params=["blocking", "asynchronous", "flower"])
def run_script(request, nodes):
    """Run a device until `responses` are used up, and return its check-ins' failure headers."""
    arguments = nodes.urls, "model", "meter", "secret"
    client_options = {"schema": SCHEMA, "retry_policy": QUICK_RETRIES}

    def run_blocking(train, validate, options):
        with DeviceClient(*arguments, **client_options) as client:
            if request.param == "blocking":
                run_device(client, train, validate, **options)
            flower_client = FlowerClient(train, validate)
            run_flower_client(client, flower_client, should_validate=bool(validate), **options)

    async def run_runner(train, validate, options):
        if request.param != "asynchronous":
            await asyncio.to_thread(run_blocking, train, validate, options)
        async with AsyncDeviceClient(*arguments, **client_options) as client:
            await run_device_async(client, train, validate, **options)

    async def run(*responses, train=keep_weights, validate=None, **options):
        nodes.responses += [*responses, FORBIDDEN]
        with pytest.raises(RefusedError, match="forbidden"):
            await run_runner(train, validate, options | {"duration_seconds": 60})
        assert not nodes.responses
        return list_failure_headers(nodes)

    return run


def list_failure_headers(nodes):
    return [
        {name[8:]: value for name, value in item.headers.items() if "fail" in name}
        for item in nodes.requests
        if "check-in" in item.head
    ]


def create_payload(version):
    return np.full(7, version, np.float32).tobytes()


def format_offer(version, weights_version=None, **fields):
    digest = compute_digest(create_payload(weights_version or version)).hex()
    fields = {"action": "wait", "retry_after_seconds": 0} | fields
    return format_check_in(
        inference_version=version,
        inference_digest=digest,
        inference_interval_seconds=86400,
        **fields,
    )


def format_download(version):
    return format_response(200, create_payload(version))


class Installations:
    """An `install` function that fails for each of `failing_versions` in turn."""

    def __init__(self, *failing_versions, code="storage"):
        self._failing_versions, self._code = list(failing_versions), code
        self.versions = []

    def install_model(self, tensors, version):
        if self._failing_versions[:1] == [version]:
            self._failing_versions.pop(0)
            raise JobFailedError(self._code)
        self.versions.append(version)


def fail_training(job):
    raise JobFailedError("out_of_memory")


@pytest.mark.parametrize(
    ("train", "code"), [(fail_training, "out_of_memory"), (lambda _: None, "no_data")]
)
async def test_job_failure_does_not_replace_the_failure_of_a_version(run_script, train, code):
    install = Installations(5, code="inference").install_model
    responses = format_check_in(), DOWNLOAD, DOWNLOAD
    assert await run_script(*responses, train=train, install=install) == [
        {},
        {"failure": "inference", "failed-version": "5", "further-failures": code},
    ]


@pytest.mark.parametrize(("failing_value", "version"), [(1, "5"), (3, "6")])
async def test_failed_validation_names_its_model_and_the_cycle_continues(
    run_script, nodes, failing_value, version
):
    def validate(tensors):
        if tensors["mean"][0] == failing_value:
            raise JobFailedError("inference")
        return 1.0, 16

    installations = Installations()
    responses = format_offer(5, 1, **VALIDATION_FIELDS, accepts_served_nan=True), format_download(1)
    headers = await run_script(
        *responses,
        format_response(200, CANDIDATE),
        format_response(200, b'{"status":"recorded"}'),
        validate=validate,
        install=installations.install_model,
    )
    assert headers == [{}, {"failure": "inference", "failed-version": version}]
    (report,) = [item for item in nodes.requests if "/validations/" in item.head]
    losses = [report.headers[f"fedpace-{name}-loss"] for name in ("served", "candidate")]
    assert losses == (["nan", "1.0"] if failing_value == 1 else ["1.0", "nan"])
    assert installations.versions == [5]


async def test_failure_of_the_served_model_is_no_report_before_format_5(run_script, nodes):
    def validate(tensors):
        if tensors["mean"][0] == 1:
            raise JobFailedError("inference")
        return 1.0, 16

    responses = format_offer(5, 1, **VALIDATION_FIELDS), format_download(1)
    headers = await run_script(*responses, format_response(200, CANDIDATE), validate=validate)
    assert not [item for item in nodes.requests if "/validations/" in item.head]
    assert headers[-1]["failure"] == "inference"


async def test_failed_installation_is_repeated_without_a_download(run_script):
    installations, rollback = Installations(2, 2), {"minimum_inference_version": 2}
    await run_script(
        *(format_offer(1), format_download(1)),
        *(format_offer(2, **rollback), format_download(2)),
        *[format_offer(2, **rollback)] * 3,
        install=installations.install_model,
    )
    assert installations.versions == [1, 2]


async def test_failed_installations_download_few_models_and_keep_a_usable_one(run_script):
    installations, rollback = Installations(2, 3, 3), {"minimum_inference_version": 2}
    await run_script(
        *(format_offer(1), format_download(1)),
        *(format_offer(2, **rollback), format_download(2)),
        *(format_offer(3, **rollback), format_download(3)),
        *(format_offer(version, **rollback) for version in (4, 5, 6)),
        install=installations.install_model,
    )
    assert installations.versions == [1, 3]


async def test_abort_reinstalls_the_weights_that_a_failed_installation_may_have_overwritten(
    run_script,
):
    installations = Installations(2)
    await run_script(
        *(format_offer(1), format_download(1)),
        *(format_offer(2, minimum_inference_version=2), format_download(2)),
        *(format_offer(3, 1, minimum_inference_version=3), format_download(1)),
        install=installations.install_model,
    )
    assert installations.versions == [1, 3]


async def test_withdrawn_model_is_replaced_before_a_validation(run_script, nodes):
    request_counts = []
    await run_script(
        *(format_offer(1), format_download(1)),
        *(format_offer(2, minimum_inference_version=2, **VALIDATION_FIELDS), format_download(2)),
        format_refusal(404, "not_found"),
        validate=lambda _: (1.0, 16),
        install=lambda *_: request_counts.append(len(nodes.requests)),
    )
    assert request_counts == [2, 4]


async def test_failure_is_kept_until_a_check_in_is_answered(nodes, create_client):
    client = create_client(
        *(format_check_in(), DOWNLOAD, format_response(502, "")),
        *[format_check_in(inference_version=9)] * 2,
        retry_policy=RetryPolicy(deadline_seconds=0),
    )
    await client.download_inference_model(await client.check_in())
    client.report_failure("inference")
    with pytest.raises(UnavailableError):
        await client.check_in()
    client.report_failure("inference", 4)
    client.report_failure("storage")
    for _ in range(2):
        await client.check_in()
    headers = {"failure": "inference", "failed-version": "5"}
    assert list_failure_headers(nodes) == [
        {},
        headers,
        headers | {"further-failures": "storage"},
        {},
    ]


@pytest.mark.parametrize("is_upload", [False, True])
async def test_transfer_without_an_end_does_not_hide_a_rollback(
    run_script, nodes, monkeypatch, is_upload
):
    """The test answers the transfer only after the installation."""
    loop, versions = asyncio.get_running_loop(), []
    transfer_response = loop.create_future()
    rollback = format_offer(2, minimum_inference_version=2)

    class Responses(list):
        def pop(self, index):
            path = get_paths(nodes)[-1]
            if path.startswith("updates/" if is_upload else "weights/7/"):
                return transfer_response
            if path.startswith("weights/7/"):
                return DOWNLOAD
            if path.startswith("weights/"):
                return format_download(int(path.split("/")[1]))
            self.clear()
            return rollback if versions else format_offer(1, action="train")

    def install(tensors, version):
        versions.append(version)
        if version == 2:
            loop.call_soon_threadsafe(transfer_response.set_result, FORBIDDEN)

    monkeypatch.setattr(runner, "_INITIAL_POLL_SECONDS", 0.01)
    nodes.responses = Responses()
    await run_script(install=install)
    assert versions == [1, 2]
    check_ins = [item for item in nodes.requests if "check-in" in item.head]
    assert [item.headers.get("fedpace-job-in-progress") for item in check_ins[:2]] == [None, "1"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a job's transfers are polled")
async def test_model_that_is_rolled_back_during_its_download_is_not_installed(
    run_script, nodes, monkeypatch
):
    loop, versions = asyncio.get_running_loop(), []
    slow_download = loop.create_future()

    class Responses(list):
        def pop(self, index):
            *earlier_paths, path = get_paths(nodes)
            if path.startswith("weights/1/"):
                loop.call_later(0.3, slow_download.set_result, format_download(1))
                return slow_download
            if path.startswith("weights/2/"):
                return format_download(2)
            if 2 in versions:
                self.clear()
                return FORBIDDEN
            return (
                format_offer(2, minimum_inference_version=2) if earlier_paths else format_offer(1)
            )

    monkeypatch.setattr(runner, "_INITIAL_POLL_SECONDS", 0.01)
    nodes.responses = Responses()
    await run_script(install=lambda _, version: versions.append(version))
    assert versions == [2]


async def test_ranges_count_towards_the_data_cap(nodes, create_client):
    first_range = format_response(206, PAYLOAD[:14], "Content-Range: bytes 0-13/28")
    client = create_client(
        *(format_check_in(), first_range, format_range(14), format_progress(14), ZERO_RECEIPT),
        chunk_bytes=14,
    )
    model = await client.download_model(await client.check_in())
    await client.upload_update(model, np.zeros(7), sample_count=1)
    assert nodes.get_headers("fedpace-downloaded-bytes")[-1] == str(28 + 2 * 1200)


async def test_check_in_names_the_installed_version_unless_a_failure_may_have_replaced_it(
    run_script, nodes
):
    await run_script(
        *(format_offer(1), format_download(1)),
        *(format_offer(2, minimum_inference_version=2), format_download(2)),
        format_offer(2),
        install=Installations(2).install_model,
    )
    check_ins = [item for item in nodes.requests if "check-in" in item.head]
    versions = [item.headers.get("fedpace-installed-version") for item in check_ins]
    assert versions == [None, "1", None, "2"]


async def test_default_version_is_the_last_served_download_of_this_process(nodes, create_client):
    client = create_client(
        *(format_check_in(**VALIDATION_FIELDS), DOWNLOAD, format_response(200, CANDIDATE)),
        format_check_in(inference_version=6, inference_digest=compute_digest(CANDIDATE).hex()),
        *[format_check_in(inference_version=8)] * 2,
        inference_version=4,
    )
    client.report_failure("inference")  # A later version than 4 may have caused the restart.
    check_in = await client.check_in()
    await client.download_inference_model(check_in)
    await client.download_candidate_model(check_in)
    for _ in range(3):  # The check-ins serve the candidate, and then the weights of version 5.
        client.report_failure("inference")
        await client.check_in()
    versions = [item.get("failed-version") for item in list_failure_headers(nodes)]
    assert versions == [None, "5", "6", "8"]
