"""Logs the gate's requests and the validation reports. `fedpace.serving` makes every decision."""

from collections.abc import Mapping, Sequence, Set
from contextlib import suppress

import msgspec

from fedpace.errors import FedpaceError
from fedpace.ledger.machine import get_rules
from fedpace.ledger.records import (
    JobRecord,
    StageRequestRecord,
    ValidationReportRecord,
    ValidationRequestRecord,
)
from fedpace.protocol import messages, metrics, validation
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.released.gate.state import Trial
from fedpace.rollout import membership, stage_trials
from fedpace.rollout.state import StageComparison
from fedpace.server.replica.deferred_jobs import DeferredJobs
from fedpace.server.replica.replica import Replica
from fedpace.server.stale_data.admin_state import COMMAND_DEVICE_IDS
from fedpace.serving import check_ins
from fedpace.serving.estimates import limit_loss
from fedpace.serving.state import Comparison
from fedpace.transport.http.messages import parse_integer, shorten_text

# Until a request is applied, every other check-in of a burst would append one too.
_MAX_CONCURRENT_REQUESTS = 16
# Jobs share appends. This bounds the time that every node needs to apply one.
_MAX_CONCURRENT_JOBS = 64


class ValidationReport(msgspec.Struct, frozen=True):
    trial: int
    device_id: str
    served_loss: float
    candidate_loss: float
    sample_count: int
    metrics: metrics.MetricsPair | None


def parse_cohort(headers: Mapping[str, str]) -> str:
    """Return the cohort of a check-in, or "" if it has none."""
    if cohort := headers.get(validation.COHORT_HEADER, ""):
        validation.validate_cohort(cohort)
    return cohort


def parse_report(trial_text: str, device_id: str, headers: Mapping[str, str]) -> ValidationReport:
    name = messages.SAMPLE_COUNT_HEADER
    sample_count = parse_integer(name, headers.get(name), messages.MAX_SAMPLE_COUNT)
    if sample_count == 0:
        raise RefusedError(Reason.ZERO_SAMPLES, f"{name} must be at least 1, got 0")
    return ValidationReport(
        parse_integer("validation_trial", trial_text),
        device_id,
        _parse_loss(validation.SERVED_LOSS_HEADER, headers),
        _parse_loss(validation.CANDIDATE_LOSS_HEADER, headers),
        sample_count,
        metrics.parse_headers(headers, sample_count),
    )


def _parse_loss(name: str, headers: Mapping[str, str]) -> float:
    try:
        return limit_loss(float(headers.get(name, "")))
    except ValueError:
        raise RefusedError(
            Reason.INVALID_REQUEST,
            f"{name} must be a number, nan or inf, got {shorten_text(headers.get(name))}",
        ) from None


class ValidationService:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._request_count = self._job_count = 0
        self._deferred_jobs = DeferredJobs(replica)

    def should_ask_device(
        self, device_id: str, cohort: str, features: Set[messages.Feature]
    ) -> bool:
        state, now_seconds = self._replica.state, self._replica.clock.get_time()
        return self._request_count < _MAX_CONCURRENT_REQUESTS and (
            check_ins.should_ask_device(state, device_id, cohort, features, now_seconds)
            or stage_trials.build_request(state, device_id, features, now_seconds) is not None
        )

    async def request_validation(
        self, device_id: str, cohort: str, features: Set[messages.Feature]
    ) -> Comparison | Trial | StageComparison | None:
        """Return the trial that the device should report on. Call it after the read barrier.

        The trial compares with the served weights only until the caller awaits again.
        """
        replica, now_seconds = self._replica, self._replica.clock.get_time()
        if not self.should_ask_device(device_id, cohort, features):
            return None
        if request := stage_trials.build_request(replica.state, device_id, features, now_seconds):
            await self._commit_request(request)
            if membership.can_validate_for_gate(replica.state, device_id):
                return stage_trials.find_comparison(replica.state.metadata, request)
            return None
        await self._commit_request(ValidationRequestRecord(now_seconds, device_id, cohort))
        if not membership.can_validate_for_gate(replica.state, device_id):  # It has just moved.
            return None
        return replica.state.gate.find_requested_trial(device_id, now_seconds)

    def build_job_record(
        self, device_id: str, headers: Mapping[str, str], features: Set[messages.Feature]
    ) -> JobRecord | None:
        """Return what to log if the device is told to train the current version."""
        if device_id in COMMAND_DEVICE_IDS:
            return None
        # Only a device that validates is refused for a malformed cohort.
        cohort = headers.get(validation.COHORT_HEADER, "")
        cohort = cohort if cohort and validation.is_valid_cohort(cohort) else ""
        state, now_seconds = self._replica.state, self._replica.clock.get_time()
        return check_ins.build_job_record(state, device_id, cohort, features, now_seconds)

    def defer_job(self, record: JobRecord) -> bool:
        """Log `record` soon and return True, unless the device's answer must wait for it."""
        if check_ins.must_precede_update(self._replica.state, record):
            return False
        self._deferred_jobs.add_record(record)
        return True

    async def log_jobs(self, records: Sequence[JobRecord]) -> None:
        """Call it before the devices get their answers, so that no update precedes its record."""
        if not (records := records[: _MAX_CONCURRENT_JOBS - self._job_count]):
            return
        self._job_count += len(records)
        try:
            with suppress(FedpaceError):  # A check-in is valid without its record.
                await self._replica.commit_jobs(records)
        finally:
            self._job_count -= len(records)

    async def _commit_request(self, record: ValidationRequestRecord | StageRequestRecord) -> None:
        """A check-in is valid without its record. A request that is logged late expires."""
        self._request_count += 1
        try:
            with suppress(FedpaceError):
                await self._replica.commit_record(record)
        finally:
            self._request_count -= 1

    async def accept_report(self, report: ValidationReport) -> validation.ValidationReceipt:
        replica = self._replica
        if self._has_report(report) is None:
            await replica.run_read_barrier()  # Another node may have asked the device.
        if self._has_report(report) is False:
            fields = msgspec.structs.asdict(report)
            if not get_rules(replica.state.metadata).logs_validation_metrics:
                del fields["metrics"]
            if await replica.commit_record(
                ValidationReportRecord(time_seconds=replica.clock.get_time(), **fields)
            ):
                return validation.ValidationReceipt("recorded")
        return validation.ValidationReceipt("recorded" if self._has_report(report) else "ignored")

    def _has_report(self, report: ValidationReport) -> bool | None:
        """Return None if the device was not asked, or the trial has expired."""
        metadata = self._replica.state.metadata
        if report.trial >= stage_trials.FIRST_TRIAL_NUMBER:
            return stage_trials.has_report(metadata, report.trial, report.device_id)
        request = metadata.gate.find_request(report.trial, report.device_id)
        return None if request is None else request.has_report
