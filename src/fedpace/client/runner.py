"""A device's whole life, from a training function and an optional validation function."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any, TypedDict, Unpack

from fedpace.client.blocking import CallingThread, call_in_thread_pool
from fedpace.client.device import (
    AsyncDeviceClient,
    DeviceClient,
    JobFailedError,
    Model,
    parse_features,
)
from fedpace.client.job import Job, TrainingResult, ValidationResult
from fedpace.client.payloads import WeightsOffer, select_offer
from fedpace.errors import FedpaceError, InputError, UnavailableError
from fedpace.model.schema import Vector
from fedpace.protocol.messages import CheckIn, FailureCode, Feature
from fedpace.protocol.metrics import ModelMetrics
from fedpace.protocol.reasons import Reason, RefusedError

Tensors = dict[str, Vector]
# Returns None if the device has no data for this job.
TrainFunction = Callable[[Job], TrainingResult | None]
# Returns at least the mean loss and the number of rows. Consecutive calls must use the same rows,
# and the device must never train on them.
ValidateFunction = Callable[[Tensors], ValidationResult | tuple[float, int]]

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

_logger = logging.getLogger(__name__)


class RunOptions(TypedDict, total=False):
    # Receives the tensors and the version of each served model that the device should predict with.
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
        self._installed_digest, self._install_seconds = "", -math.inf
        self._installed_version, self._usual_call_count = 0, 1
        self._installed_threshold: float | None = None
        # The served model and the last candidate, which becomes the served one if it is accepted.
        self._held_models: list[tuple[WeightsOffer, Model]] = []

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
            self._report_failure(error)
        except FedpaceError as error:
            return self._handle_outage(error)
        return self._take_pause()

    def _report_failure(self, error: JobFailedError) -> None:
        _logger.warning("device %s failed: %s", self._client.device_id, error)
        self._summary.failure_count += 1
        self._client.report_failure(error.code)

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
        check_in = await self._client.check_in(self._features)
        if self._validate is not None and check_in.validation_trial is not None:
            await self._run_validation(check_in, self._validate)
        if (install := self._options.get("install")) is not None:
            await self._install_served_model(check_in, install)
        if (install_detector := self._options.get("install_detector")) is not None:
            threshold = check_in.inference_threshold
            await self._install_served_model(
                check_in,
                lambda tensors, version: install_detector(tensors, version, threshold),
                threshold,
            )
        if check_in.action == "wait":
            return check_in.retry_after_seconds
        if not await self._run_job(check_in):
            return self._take_pause()
        self._pause_seconds = _INITIAL_PAUSE_SECONDS
        return 0.0

    async def _copy_tensors(self, model: Model) -> Tensors:
        return (await self._client.get_schema()).split_vector(model.weights.copy())

    async def _run_validation(self, check_in: CheckIn, validate: ValidateFunction) -> None:
        """A failed request does not stop the cycle."""
        try:
            served = await self._copy_tensors(await self._get_served_model(check_in))
            candidate_model = await self._client.download_candidate_model(check_in)
            self._held_models[1:] = [(select_offer(check_in, "candidate"), candidate_model)]
            candidate = await self._copy_tensors(candidate_model)
        except FedpaceError as error:
            await self._abandon_validation(error)
            return
        results = await self._call_function(
            lambda: [_score_model(validate, tensors) for tensors in (served, candidate)]
        )
        (served_loss, sample_count, served_metrics), (candidate_loss, _, candidate_metrics) = (
            results
        )
        if not sample_count:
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
        if not (isinstance(error, RefusedError) or self._client.is_outage(error)):
            raise error
        _logger.warning("device %s cannot validate: %s", self._client.device_id, error)
        await asyncio.sleep(_get_retry_after(error))

    def _find_served_model(self, check_in: CheckIn) -> Model | None:
        offer = select_offer(check_in, "inference")
        return next((model for held, model in self._held_models if held == offer), None)

    async def _get_served_model(self, check_in: CheckIn) -> Model:
        model = self._find_served_model(check_in)
        model = model or await self._client.download_inference_model(check_in)
        self._held_models[:1] = [(select_offer(check_in, "inference"), model)]
        return model

    async def _install_served_model(
        self,
        check_in: CheckIn,
        install: Callable[[Tensors, int], object],
        threshold: float | None = None,
    ) -> None:
        is_installed = check_in.inference_digest == self._installed_digest
        if is_installed and threshold == self._installed_threshold:
            self._installed_version = check_in.inference_version
            return
        is_withdrawn = self._installed_version < (check_in.minimum_inference_version or 0)
        due_seconds = self._install_seconds + (check_in.inference_interval_seconds or 0.0)
        is_due = is_installed or is_withdrawn or time.monotonic() >= due_seconds
        if is_due or self._find_served_model(check_in):
            model = await self._get_served_model(check_in)
            tensors = await self._copy_tensors(model)
            try:
                await self._call_function(partial(install, tensors, model.version))
            except JobFailedError as error:  # The device still trains, and tries the next model.
                self._report_failure(error)
            self._installed_digest, self._install_seconds = model.digest, time.monotonic()
            self._installed_version, self._installed_threshold = model.version, threshold

    async def _run_job(self, check_in: CheckIn) -> bool:
        """Return whether an update was acknowledged."""
        model = await self._client.download_model(check_in)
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
        should_resume = False
        while True:  # The update is kept through an outage of any length.
            try:
                await upload_update(resume=should_resume)
                break
            except FedpaceError as error:
                await asyncio.sleep(self._handle_outage(error))
            should_resume = True
        self._summary.update_count += 1
        return True


def _score_model(validate: ValidateFunction, tensors: Tensors) -> tuple[float, int, ModelMetrics]:
    """The scores are counted at once, because the next call may overwrite their array."""
    if not isinstance(result := validate(tensors), ValidationResult):
        loss, sample_count = result
        result = ValidationResult(loss, sample_count)
    return result.loss, result.sample_count, result.build_metrics()


def _get_retry_after(error: FedpaceError) -> float:
    return error.retry_after_seconds if isinstance(error, UnavailableError) else 0.0
