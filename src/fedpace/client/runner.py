"""A device's whole life, from a training function and an optional validation function."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any, TypedDict, TypeVar, Unpack

from fedpace.client.blocking import CallingThread, call_in_thread_pool
from fedpace.client.device import (
    AsyncDeviceClient,
    DeviceClient,
    JobFailedError,
    Model,
    parse_features,
)
from fedpace.client.installer import ModelInstaller
from fedpace.client.job import Job, TrainingResult, ValidationResult
from fedpace.errors import FedpaceError, InputError, UnavailableError
from fedpace.model.schema import Vector
from fedpace.protocol.messages import CheckIn, FailureCode, Feature
from fedpace.protocol.metrics import NO_METRICS, ModelMetrics
from fedpace.protocol.reasons import Reason, RefusedError

Tensors = dict[str, Vector]
# Returns None if the device has no data for this job.
TrainFunction = Callable[[Job], TrainingResult | None]
# Returns at least the mean loss and the number of rows. Consecutive calls must use the same rows,
# and the device must never train on them.
ValidateFunction = Callable[[Tensors], ValidationResult | tuple[float, int]]
_Score = tuple[float, int, ModelMetrics]  # The loss, the number of rows, and the metrics.

# The fleet has moved on, or local training diverged on this version. The next job may succeed.
_OBSOLETE_REASONS = frozenset(
    {
        Reason.TOO_STALE,
        Reason.SUPERSEDED,
        Reason.CONFLICT,
        Reason.UNKNOWN_BASE,
        Reason.NOT_FOUND,
        Reason.PRUNED,
    }
)
_DIVERGED_REASONS = frozenset({Reason.NON_FINITE, Reason.NORM_TOO_LARGE})
# After a cycle without an update. It doubles, because each repetition downloads a model.
_INITIAL_PAUSE_SECONDS = 1.0
_MAXIMUM_PAUSE_SECONDS = 3600.0
# The time between check-ins during one transfer. It doubles, since they share a slow link with it.
_INITIAL_POLL_SECONDS, _MAXIMUM_POLL_SECONDS = 30.0, 600.0
# A failing upload is abandoned once this many check-ins, over 45 minutes, have offered a job.
# The coordinator is then neither unreachable nor paused, and may never take that update.
_MAX_IGNORED_JOB_COUNT = 8

_Result = TypeVar("_Result")

_logger = logging.getLogger(__name__)


class RunOptions(TypedDict, total=False):
    # Receives the tensors and the version of each served model that the device should predict with.
    # After JobFailedError, it is called again at each check-in.
    install: Callable[[Tensors, int], object]
    # Replaces `install`, and also receives that version's threshold, or None while it has none. A
    # change of the threshold alone calls it too.
    install_detector: Callable[[Tensors, int, float | None], object]
    # Default: "compact", "configuration" and "deadline". Leave out "deadline" if `train` cannot
    # stop early. "validation" is announced exactly if `validate` is given.
    features: Iterable[Feature | str]
    # The least time between two check-ins. Default: 0, so that only the coordinator paces.
    interval_seconds: float
    update_count: int  # The call returns after this many updates. Default: never.
    duration_seconds: float  # The call returns after this long. Default: never.


@dataclass
class DeviceSummary:
    update_count: int = 0  # Acknowledged updates.
    validation_count: int = 0  # Recorded reports.
    refusal_count: int = 0
    failure_count: int = 0  # Of JobFailedError.


def run_device(
    client: DeviceClient,
    train: TrainFunction,
    validate: ValidateFunction | None = None,
    **options: Unpack[RunOptions],
) -> DeviceSummary:
    """Check in, validate, train and upload. The functions run on the calling thread.

    It outlasts outages and obsolete updates, and raises RefusedError where an operator must act.
    """
    thread = CallingThread()
    runner = _Runner(client._client, train, validate, options, thread.call_function)
    return client._loop_thread.run_coroutine(runner.run_cycles(), thread)


async def run_device_async(
    client: AsyncDeviceClient,
    train: TrainFunction,
    validate: ValidateFunction | None = None,
    **options: Unpack[RunOptions],
) -> DeviceSummary:
    """As `run_device`. The functions run on the event loop's default executor."""
    return await _Runner(client, train, validate, options, call_in_thread_pool).run_cycles()


class _Runner:
    def __init__(
        self,
        client: AsyncDeviceClient,
        train: TrainFunction,
        validate: ValidateFunction | None,
        options: RunOptions,
        call_function: Callable[[Callable[[], Any]], Awaitable[Any]],
    ) -> None:
        if unknown_names := options.keys() - RunOptions.__annotations__.keys():
            raise TypeError(f"unexpected keyword arguments: {sorted(unknown_names)}")
        if "install" in options and "install_detector" in options:
            raise TypeError("pass either install or install_detector, got both")
        self._client, self._train, self._validate = client, train, validate
        self._options, self._call_function = options, call_function
        features = parse_features(options.get("features", set(Feature) - {Feature.SIGNATURE}))
        self._features = features - {Feature.VALIDATION}
        if validate is not None:
            self._features |= {Feature.VALIDATION}
        self._summary = DeviceSummary()
        self._pause_seconds = _INITIAL_PAUSE_SECONDS
        self._usual_call_count = 1
        self._retry_interval_seconds = 0.0  # Of the latest check-in.
        self._ignored_job_count = 0  # Since the current upload first failed.
        has_threshold = options.get("install_detector") is not None
        can_install = has_threshold or options.get("install") is not None
        self._installer = ModelInstaller(
            client, self._install_model if can_install else None, has_threshold=has_threshold
        )

    async def run_cycles(self) -> DeviceSummary:
        update_limit = self._options.get("update_count", math.inf)
        timeout = asyncio.timeout(self._options.get("duration_seconds"))
        try:
            async with timeout:
                next_seconds = 0.0
                while self._summary.update_count < update_limit:
                    await asyncio.sleep(next_seconds - time.monotonic())
                    next_seconds = time.monotonic() + self._options.get("interval_seconds", 0.0)
                    delay_seconds = await self._attempt_cycle()
                    next_seconds = max(next_seconds, time.monotonic() + delay_seconds)
        except TimeoutError:
            if not timeout.expired():
                raise
        return self._summary

    async def _attempt_cycle(self) -> float:
        """Return the delay before the next check-in."""
        try:
            return await self._run_cycle()
        except RefusedError as error:
            if error.reason not in _OBSOLETE_REASONS | _DIVERGED_REASONS:
                raise
            self._summary.refusal_count += 1
            if error.reason in _DIVERGED_REASONS:
                self._client.report_failure(FailureCode.DIVERGED)
            level = logging.WARNING if error.reason in _DIVERGED_REASONS else logging.INFO
            _logger.log(level, "device %s was refused: %s", self._client.device_id, error)
        except JobFailedError as error:
            self._report_failure(error, self._installer.get_installed_version())
        except FedpaceError as error:
            return self._handle_outage(error)
        return self._take_pause()

    def _report_failure(self, error: JobFailedError, version: int | None = None) -> None:
        _logger.warning("device %s failed: %s", self._client.device_id, error)
        self._summary.failure_count += 1
        self._client.report_failure(error.code, version)

    def _handle_outage(self, error: FedpaceError) -> float:
        """Return the delay before the next request, or raise `error` if it is no outage."""
        if not self._client.is_outage(error):
            raise error
        _logger.warning("device %s: %s", self._client.device_id, error)
        return max(self._take_pause(), _get_retry_after(error))

    def _take_pause(self) -> float:
        seconds = self._pause_seconds
        self._pause_seconds = min(2 * seconds, _MAXIMUM_PAUSE_SECONDS)
        return seconds

    async def _run_cycle(self) -> float:
        check_in = await self._check_in()
        await self._handle_served_model(check_in)
        if check_in.action == "wait":
            return check_in.retry_after_seconds
        if not await self._run_job(check_in):
            return self._take_pause()
        self._pause_seconds = _INITIAL_PAUSE_SECONDS
        return 0.0

    async def _check_in(self, *, has_job: bool = False) -> CheckIn:
        version = self._installer.get_installed_version()
        return await self._client.check_in(
            self._features, installed_version=version, should_retry=not has_job, has_job=has_job
        )

    async def _handle_served_model(self, check_in: CheckIn) -> None:
        self._retry_interval_seconds = check_in.retry_interval_seconds or 0.0
        if self._installer.is_withdrawn(check_in):  # The candidate's download could delay it.
            await self._installer.install_due_model(check_in)
        if self._validate is not None and check_in.validation_trial is not None:
            await self._run_validation(check_in, self._validate)
        await self._installer.install_due_model(check_in)

    async def _install_model(self, model: Model, threshold: float | None) -> bool:
        tensors = await self._copy_tensors(model)
        if (install_detector := self._options.get("install_detector")) is not None:
            install = partial(install_detector, tensors, model.version, threshold)
        else:
            install = partial(self._options["install"], tensors, model.version)
        try:
            await self._call_function(install)
        except JobFailedError as error:  # The device still trains.
            self._report_failure(error, model.version)
            return False
        return True

    async def _run_transfer(self, transfer: Coroutine[Any, Any, _Result]) -> _Result:
        """Check in while `transfer` lasts, so that it cannot hide a rollback or an abort."""
        task = asyncio.create_task(transfer)
        poll_seconds, delay_seconds = _INITIAL_POLL_SECONDS, 0.0
        try:
            while True:
                interval_seconds = self._options.get("interval_seconds", 0.0)
                timeout_seconds = max(
                    poll_seconds, delay_seconds, interval_seconds, self._retry_interval_seconds
                )
                if (await asyncio.wait([task], timeout=timeout_seconds))[0]:
                    return task.result()
                poll_seconds = min(2 * poll_seconds, _MAXIMUM_POLL_SECONDS)
                delay_seconds = await self._poll_served_model()
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)

    async def _poll_served_model(self) -> float:
        """Return the least delay before the next poll. The job in progress is the only one."""
        try:
            check_in = await self._check_in(has_job=True)
            self._ignored_job_count += check_in.action == "train"
            await self._handle_served_model(check_in)
        except FedpaceError as error:
            self._tolerate_error(error, "cannot get the served model")
            return _get_retry_after(error)
        return 0.0

    async def _copy_tensors(self, model: Model) -> Tensors:
        return (await self._client.get_schema()).split_vector(model.weights.copy())

    async def _run_validation(self, check_in: CheckIn, validate: ValidateFunction) -> None:
        """A failed request or JobFailedError does not stop the cycle."""
        try:
            served = await self._copy_tensors(await self._installer.get_served_model(check_in))
            candidate = await self._copy_tensors(await self._installer.download_candidate(check_in))
        except FedpaceError as error:
            await self._abandon_validation(error)
            return
        outcomes = await self._call_function(partial(_score_models, validate, served, candidate))
        versions, results = (check_in.inference_version, check_in.candidate_version), []
        for version, outcome in zip(versions, outcomes, strict=False):
            if not isinstance(outcome, JobFailedError):
                results.append(outcome)
                continue
            self._report_failure(outcome, version)
            if outcome.code is not FailureCode.INFERENCE:
                return
            # Without a report, the devices that can run the candidate would decide alone.
            results.append((math.nan, 0, NO_METRICS))
        served_loss, sample_count, served_metrics = results[0]
        candidate_loss, candidate_count, candidate_metrics = results[1]
        if any(isinstance(outcome, JobFailedError) for outcome in outcomes):
            sample_count = max(sample_count, candidate_count)
            served_metrics = candidate_metrics = NO_METRICS
        has_served_failed = isinstance(outcomes[0], JobFailedError)
        if not sample_count or (has_served_failed and not check_in.accepts_served_nan):
            return
        try:
            self._summary.validation_count += await self._client.report_validation(
                check_in,
                served_loss,
                candidate_loss,
                sample_count=sample_count,
                served_metrics=served_metrics,
                candidate_metrics=candidate_metrics,
            )
        except FedpaceError as error:
            await self._abandon_validation(error)

    async def _abandon_validation(self, error: FedpaceError) -> None:
        self._tolerate_error(error, "cannot validate")
        await asyncio.sleep(_get_retry_after(error))

    def _tolerate_error(self, error: FedpaceError, description: str) -> None:
        """Log a refusal or an outage, and raise any other `error`."""
        if not (isinstance(error, RefusedError) or self._client.is_outage(error)):
            raise error
        _logger.warning("device %s %s: %s", self._client.device_id, description, error)

    async def _run_job(self, check_in: CheckIn) -> bool:
        """Return whether an update was acknowledged."""
        model = await self._run_transfer(self._client.download_model(check_in))
        tensors = await self._copy_tensors(model)

        def run_training() -> tuple[Job, TrainingResult | None]:
            # The deadline counts from here, not from the wait for an executor thread.
            job = Job(
                tensors,
                model.version,
                math.inf if check_in.deadline_seconds is None else check_in.deadline_seconds,
                check_in.minimum_sample_count or 1,
                self._usual_call_count,
                configuration=dict(check_in.configuration or {}),
            )
            return job, self._train(job)

        job, result = await self._call_function(run_training)
        if result is None:
            self._client.report_failure(FailureCode.NO_DATA)
            return False
        if not isinstance(result, TrainingResult):
            raise InputError(f"train must return a TrainingResult, got {type(result).__name__}")
        if result.sample_count is None and not job.sample_count:
            raise InputError("train must return sample_count, or use job.iterate_batches")
        if result.sample_count == 0:
            self._client.report_failure(FailureCode.NO_DATA)
            return False
        self._usual_call_count = job.compute_usual_call_count()
        upload_update = partial(
            self._client.upload_update,
            model,
            result.compute_delta(await self._client.get_schema(), model.weights),
            sample_count=result.sample_count or job.sample_count,
            training_loss=result.training_loss,
            work_fraction=job.work_fraction
            if result.work_fraction is None
            else result.work_fraction,
        )
        await self._run_transfer(self._repeat_upload(upload_update))
        self._summary.update_count += 1
        return True

    async def _repeat_upload(self, upload_update: Callable[..., Awaitable[object]]) -> None:
        """The update is kept through an outage or a pause of any length."""
        should_resume = False
        while True:
            try:
                await upload_update(resume=should_resume)
                return
            except FedpaceError as error:
                if not should_resume:
                    self._ignored_job_count = 0
                if self._ignored_job_count >= _MAX_IGNORED_JOB_COUNT:
                    raise
                await asyncio.sleep(self._handle_outage(error))
            should_resume = True


def _score_models(validate: ValidateFunction, *models: Tensors) -> list[_Score | JobFailedError]:
    """A failure other than `inference` concerns no model, and ends the list."""
    outcomes: list[_Score | JobFailedError] = []
    for tensors in models:
        try:
            outcomes.append(_score_model(validate, tensors))
        except JobFailedError as error:
            outcomes.append(error)
            if error.code is not FailureCode.INFERENCE:
                break
    return outcomes


def _score_model(validate: ValidateFunction, tensors: Tensors) -> _Score:
    """The scores are counted at once, because the next call may overwrite their array."""
    if not isinstance(result := validate(tensors), ValidationResult):
        loss, sample_count = result
        result = ValidationResult(loss, sample_count)
    return result.loss, result.sample_count, result.build_metrics()


def _get_retry_after(error: FedpaceError) -> float:
    return error.retry_after_seconds if isinstance(error, UnavailableError) else 0.0
