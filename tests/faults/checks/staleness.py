"""Guarantees 11 to 13: the staleness bound, true reasons, and malformed updates."""

import bisect
import itertools
import math
from collections import defaultdict
from functools import cached_property

from tests.faults.checks.control_states import get_publication_states
from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.checks.refusals import UNCONDITIONAL_REASONS, check_failure_rates
from tests.faults.history import LedgerUpdate, Request

# A command that timed out may still commit, and a node's view of free space may lag, this long.
_LAG_SECONDS = 15.0
# For each reason, the events that make it true, and for how many seconds after their end.
# A node learns of a thin disk's full pool only from a write that fails with ENOSPC.
_CAUSE_LAG_SECONDS = {
    "paused": {"pause_uploads": 0.0},
    "disk_full": {"disk_full": _LAG_SECONDS, "disk_watermark": _LAG_SECONDS, "pool_full": 0.0},
}
# The limit is 1,000 requests in 5 s. One download can be two requests, and a paused node handles
# its backlog at once.
_RATE_LIMIT_REQUEST_COUNT, _RATE_LIMIT_WINDOW_SECONDS = 500, 30.0


class _VersionNumbers:
    """The two versions of an abort count as no staleness."""

    def __init__(self, evidence: Evidence) -> None:
        self._abort_versions = [row.version for row in evidence.history.versions if row.is_abort]

    def count_steps(self, base_version: int, version: int) -> int:
        copied = (number + offset for number in self._abort_versions for offset in (0, 1))
        return version - base_version - sum(base_version < item <= version for item in copied)

    def find_oldest_base(self, version: int, max_staleness: int) -> int:
        base_version = version - max_staleness
        while self.count_steps(base_version - 1, version) <= max_staleness:
            base_version -= 1
        return base_version


def check_staleness_bound(evidence: Evidence) -> Verdict:
    """11. No applied update exceeds the bound that the operator had set at application."""
    verdict, numbers = Verdict(), _VersionNumbers(evidence)
    rollbacks = [
        row.version for row in evidence.history.versions if row.restored_version is not None
    ]
    for version, rows in evidence.applied_rows.items():
        bound = evidence.versions[version].max_staleness if version in evidence.versions else -1
        last_rollback = max((number for number in rollbacks if number <= version), default=0)
        for row in rows:
            verdict.require(
                row.staleness == numbers.count_steps(row.base_version, version - 1) <= bound
                and row.base_version >= last_rollback,
                "an applied update exceeds max_staleness or precedes a rollback",
                row,
                bound,
                last_rollback,
            )
    initial_bound = evidence.run.initial_max_staleness
    for logged, expected in evidence.get_configured_values("set_max_staleness", initial_bound):
        verdict.require(
            logged.max_staleness == expected,
            "a version was published under another bound than the configured one",
            logged,
            expected,
        )
    return verdict


class _ReasonOracle:
    """Decides from the history alone whether a reason code can be true."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        rows = evidence.history.versions
        self._versions = [row.version for row in rows]
        numbers = _VersionNumbers(evidence)
        minimums = [
            numbers.find_oldest_base(row.version, row.max_staleness)
            if row.restored_version is None
            else row.version
            for row in rows
        ]
        self._minimum_base_versions = list(itertools.accumulate(minimums, max))
        # A new bound also applies to the version that is current when it is set.
        self._change_minimums = [
            (
                change.start,
                numbers.find_oldest_base(
                    evidence.get_version_limit(
                        change.end + (not change.is_confirmed) * _LAG_SECONDS
                    ),
                    int(change.value or 0),
                ),
            )
            for change in evidence.get_events("set_max_staleness")
        ]
        self._states = get_publication_states(evidence)
        self._accepted: dict[str, list[tuple[int, float]]] = defaultdict(list)
        for row in evidence.history.updates:
            key = (row.device_id, row.base_version), row.digest
            start, _ = evidence.submissions.get(key, (math.inf, None))
            self._accepted[row.device_id].append((row.base_version, start))

    @cached_property
    def _request_starts(self) -> dict[str, list[float]]:
        starts = defaultdict(list)
        for request in sorted(self._evidence.requests, key=lambda request: request.start):
            starts[request.device_id].append(request.start)
        return starts

    @cached_property
    def _candidate_ids(self) -> dict[int | None, set[str]]:
        """By version, the devices that counted towards `minimum_device_count` and were resolved."""
        device_ids = defaultdict(set)
        for row in self._evidence.history.updates:
            is_probe = self._evidence.probe_flags.get(row.base_version)
            if row.reason in (None, "precondition_failed") and not is_probe:
                device_ids[row.version].add(row.device_id)
        return device_ids

    def is_too_stale(self, base_version: int, current_version: int, time: float) -> bool:
        index = bisect.bisect_right(self._versions, current_version)
        if index and base_version < self._minimum_base_versions[index - 1]:
            return True
        return any(start < time and base_version < low for start, low in self._change_minimums)

    def is_true_rejection(self, row: LedgerUpdate) -> bool:
        evidence = self._evidence
        if row.version is None or row.version not in evidence.versions:
            return False
        if row.reason == "too_stale":
            time = evidence.get_publication_time(row.version)
            return self.is_too_stale(row.base_version, row.version - 1, time)
        if row.reason == "rolled_back":
            return evidence.versions[row.version].restored_version is not None
        if (state := self._states.get(row.version)) and row.reason == "forbidden":
            return state.is_excluded(row.device_id)
        if state and row.reason == "precondition_failed":
            start, _ = evidence.submissions[(row.device_id, row.base_version), row.digest]
            seconds = evidence.get_publication_time(row.version) - start
            return (
                len(self._candidate_ids[row.version]) < state.minimum_device_count
                and seconds >= evidence.run.maximum_interval_seconds
            )
        # No run lasts until payload_deadline_seconds, and no valid payload can fail a step.
        return False

    def is_true_refusal(self, request: Request) -> bool:
        evidence, reason, update = self._evidence, request.response.reason, request.update
        if reason in UNCONDITIONAL_REASONS:  # `check_failure_rates` bounds their number.
            return request.http_status == 503
        if reason == "rate_limited":
            starts = self._request_starts[request.device_id]
            first = bisect.bisect(starts, request.start - _RATE_LIMIT_WINDOW_SECONDS)
            return bisect.bisect(starts, request.end) - first >= _RATE_LIMIT_REQUEST_COUNT
        if request.kind == "token_probe" or (
            request.kind == "download" and request.http_status == 401
        ):
            return reason == "unauthenticated" and any(
                event.value == request.device_id and event.start < request.end
                for event in evidence.get_events("revoke")
            )
        if request.kind == "key_probe":
            return reason == "unauthenticated" and any(
                request.version < int(event.value or 0) and event.start < request.end
                for event in evidence.get_events("retire_keys")
            )
        if lag_seconds := _CAUSE_LAG_SECONDS.get(reason or ""):
            return any(
                event.start < request.end and request.start < event.end + lag_seconds[event.kind]
                for event in evidence.get_events(*lag_seconds)
            )
        if not update:
            # Guarantees 3 and 7 decide whether a receipt or version should have been found.
            return reason == "not_found" and request.kind not in ("check_in", "validation_report")
        if reason == "too_stale":
            current_version = evidence.get_version_limit(request.end)
            return self.is_too_stale(update.base_version, current_version, request.end)
        if reason == "superseded":
            return any(
                base_version > update.base_version and start < request.end
                for base_version, start in self._accepted[update.device_id]
            )
        if reason == "conflict":
            rows = evidence.rows.get(request.identity, [])
            return any(row.digest != update.digest for row in rows)
        return reason == update.defect


def check_reasons(evidence: Evidence) -> Verdict:
    """12. Every rejection and refusal has a reason, and the reason is true."""
    verdict, oracle = Verdict(), _ReasonOracle(evidence)
    for row in evidence.history.updates:
        if row.status == "rejected":
            verdict.require(oracle.is_true_rejection(row), "a rejection's reason is false", row)
    for request in evidence.requests:
        if request.http_status >= 400:
            verdict.require(oracle.is_true_refusal(request), "a refusal's reason is false", request)
    if verdict.evidence_count:
        check_failure_rates(evidence, verdict)
    return verdict


def check_malformed_updates(evidence: Evidence) -> Verdict:
    """13. A malformed update is never accepted, and no published model is non-finite."""
    verdict = Verdict()
    for request, update in evidence.uploads:
        if update.defect:
            rows = evidence.rows.get(request.identity, [])
            verdict.require(
                request.http_status != 200 and all(row.digest != update.digest for row in rows),
                "a malformed update was accepted",
                request,
                rows,
            )
    if verdict.evidence_count:
        for request in evidence.downloads:
            if request.http_status == 200:
                verdict.require(request.response.is_finite, "a model is not finite", request)
    return verdict
