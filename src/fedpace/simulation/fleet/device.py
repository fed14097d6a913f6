"""One simulated device: it follows its DeviceModel's schedule through the real client."""

import asyncio
import math
import struct
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from dataclasses import dataclass, field
from typing import cast

from fedpace.client.device import AsyncDeviceClient
from fedpace.client.payloads import parse_encoding, select_offer
from fedpace.errors import UnavailableError
from fedpace.model.encoding import Encoding, get_payload_length
from fedpace.protocol.messages import CheckIn, FailureCode, Feature, Receipt
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.simulation.devices import DeviceModel, JobOrder, JobPlan
from fedpace.simulation.fleet.model_cache import ModelCache
from fedpace.simulation.fleet.reports import FleetActivity
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import (
    Task,
    TrainingJob,
    ValidationTask,
    get_validation_sample_count,
    supports_validation,
    validate_models,
)

# Bounds a process's sockets and the weights in its memory during a burst.
MAX_CONCURRENT_REQUESTS = 128
# An acknowledgement as base_version, the start of the digest, and the status.
_ACKNOWLEDGEMENT = struct.Struct("<q8s1s")


@dataclass(frozen=True)
class FleetClock:
    """Converts the machine's monotonic clock, which all processes share, to fleet seconds."""

    start_seconds: float
    time_scale: float

    def get_time(self) -> float:
        return (time.monotonic() - self.start_seconds) * self.time_scale

    async def sleep_until(self, fleet_seconds: float) -> None:
        await asyncio.sleep((fleet_seconds - self.get_time()) / self.time_scale)


@dataclass
class DeviceHost:
    """What the devices of one process share."""

    scenario: Scenario
    task: Task
    cache: ModelCache
    activity: FleetActivity = field(default_factory=FleetActivity)
    # A validation report is delayed independently of its device's job.
    report_tasks: asyncio.TaskGroup = field(default_factory=asyncio.TaskGroup)
    request_slots: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
    )


class SimulatedDevice:
    def __init__(self, host: DeviceHost, model: DeviceModel, client: AsyncDeviceClient) -> None:
        self._host, self._model, self._client = host, model, client
        self._acknowledgements = bytearray()
        self._features = host.scenario.cohorts[model.cohort_index].features
        if not (model.can_validate and supports_validation(host.task)):
            self._features = tuple(set(self._features) - {Feature.VALIDATION})

    async def run_schedule(self, clock: FleetClock) -> None:
        """Run to the end of the scenario. A job or a report that would end later is abandoned."""
        not_before_seconds = 0.0
        while math.isfinite(start_seconds := self._model.advance_to_check_in(not_before_seconds)):
            with self._count_refusal():
                not_before_seconds = await self._run_cycle(clock, start_seconds)
            not_before_seconds = max(not_before_seconds, clock.get_time())

    async def check_receipts(self, outcome_counts: Counter[str]) -> None:
        """Fetch the receipt of every acknowledged update, and count its outcome."""
        for base_version, digest, status in _ACKNOWLEDGEMENT.iter_unpack(self._acknowledgements):
            receipt = await self._client.get_receipt(base_version)
            if receipt is None:
                outcome_counts["lost"] += 1
                continue
            _, current_digest, current_status = _ACKNOWLEDGEMENT.unpack(_pack_receipt(receipt))
            is_consistent = current_digest == digest and status in (b"p", current_status)
            outcome_counts[receipt.status if is_consistent else "altered"] += 1

    async def _run_cycle(self, clock: FleetClock, start_seconds: float) -> float:
        """Check in and run the job, if any. Return the earliest time of the next check-in."""
        host = self._host
        async with self._acquire_slot(clock, start_seconds):
            check_in = await self._client.check_in(self._features)
            host.activity.check_in_count += 1
            validation_seconds = 0.0
            if check_in.validation_trial is not None:
                with self._count_refusal():
                    validation_seconds = await self._validate(clock, check_in, start_seconds)
            if check_in.action == "wait":
                wait_seconds = check_in.retry_after_seconds * clock.time_scale
                return clock.get_time() + max(wait_seconds, validation_seconds)
            offer = select_offer(check_in, "training")
            host.cache.store_model(offer, (await self._client.download_model(check_in)).weights)
        upload_encoding = parse_encoding(check_in.upload_encoding or Encoding.FLOAT32)
        order = JobOrder(
            offer.payload_length,
            get_payload_length(host.task.schema, upload_encoding),
            (check_in.deadline_seconds or 0.0) * clock.time_scale,
            check_in.minimum_sample_count or 1,
            validation_seconds,
        )
        host.activity.downloaded_bytes += order.download_bytes
        plan = self._model.plan_job(order)
        if not plan.is_lost and plan.end_seconds <= host.scenario.duration_seconds:
            async with self._acquire_slot(clock, plan.end_seconds):
                await self._train_and_upload(check_in, plan, start_seconds)
            host.activity.uploaded_bytes += order.upload_bytes
            host.activity.shortened_job_count += plan.work_fraction < 1
        elif plan.is_lost:
            self._client.report_failure(FailureCode.INTERRUPTED)
        return plan.end_seconds

    async def _validate(self, clock: FleetClock, check_in: CheckIn, start_seconds: float) -> float:
        """Score both models and schedule the report. Return the fleet seconds that it took."""
        host, model = self._host, self._model
        served = await self._client.download_inference_model(check_in)
        candidate = await self._client.download_candidate_model(check_in)
        byte_count = select_offer(check_in, "inference").payload_length
        byte_count += select_offer(check_in, "candidate").payload_length
        host.activity.downloaded_bytes += byte_count
        plan = model.plan_validation(byte_count, get_validation_sample_count(host.task))
        report_seconds = plan.report_seconds
        if report_seconds is None or report_seconds > host.scenario.duration_seconds:
            return plan.duration_seconds
        drift = host.scenario.get_drift(start_seconds)
        jobs = [
            TrainingJob(
                weights, model.device_index, model.class_index, plan.seed, drift, plan.work_fraction
            )
            for weights in (served.weights, candidate.weights)
        ]
        task = cast(ValidationTask, host.task)
        losses, metrics, sample_count = validate_models(task, jobs, plan.sample_count)

        async def send_report() -> None:
            with self._count_refusal():
                async with self._acquire_slot(clock, report_seconds):
                    is_recorded = await self._client.report_validation(
                        check_in,
                        losses[0],
                        losses[1],
                        sample_count=sample_count,
                        served_metrics=metrics[0],
                        candidate_metrics=metrics[1],
                    )
                host.activity.validation_count += is_recorded

        host.report_tasks.create_task(send_report())
        return plan.duration_seconds

    async def _train_and_upload(
        self, check_in: CheckIn, plan: JobPlan, start_seconds: float
    ) -> None:
        host, model = self._host, self._model
        weights = host.cache.load_weights(select_offer(check_in, "training"))
        if weights is None:
            weights = (await self._client.download_model(check_in)).weights
        drift = host.scenario.get_drift(start_seconds)
        job = TrainingJob(
            weights, model.device_index, model.class_index, plan.seed, drift, plan.work_fraction
        )
        [update] = host.task.train([job._replace(configuration=check_in.configuration or {})])
        receipt = await self._client.upload_update(
            check_in,
            update.delta,
            sample_count=update.sample_count,
            training_loss=None if math.isnan(update.training_loss) else update.training_loss,
            work_fraction=plan.work_fraction,
        )
        self._acknowledgements += _pack_receipt(receipt)
        staleness = receipt.staleness
        if staleness is None:
            staleness = receipt.current_version - receipt.base_version
        host.activity.staleness_counts[staleness] += 1

    @contextmanager
    def _count_refusal(self) -> Iterator[None]:
        """Count and suppress a failed request, unless the fleet's credentials are at fault."""
        try:
            yield
        except RefusedError as error:
            if error.reason in (Reason.UNAUTHENTICATED, Reason.FORBIDDEN):
                raise
            self._host.activity.refusal_counts[error.reason.value] += 1
        except UnavailableError:
            self._host.activity.refusal_counts[Reason.UNAVAILABLE.value] += 1

    @asynccontextmanager
    async def _acquire_slot(self, clock: FleetClock, fleet_seconds: float) -> AsyncIterator[None]:
        """Wait until `fleet_seconds` and for a request slot, and record the lag."""
        await clock.sleep_until(fleet_seconds)
        async with self._host.request_slots:
            activity = self._host.activity
            lag_seconds = (clock.get_time() - fleet_seconds) / clock.time_scale
            activity.max_lag_seconds = max(activity.max_lag_seconds, lag_seconds)
            yield


def _pack_receipt(receipt: Receipt) -> bytes:
    digest = bytes.fromhex(receipt.digest)
    return _ACKNOWLEDGEMENT.pack(receipt.base_version, digest, receipt.status.encode())
