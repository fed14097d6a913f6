"""Indexes over a history that several checks share."""

import bisect
import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property

from tests.faults.history import (
    Event,
    History,
    Identity,
    LedgerUpdate,
    LedgerVersion,
    Request,
    Response,
    Update,
)

Interval = tuple[float, float]
VOTER_COUNT = 3
# These never excuse a node from serving.
HARMLESS_FAULTS = ("clock_jump", "archive_outage")
# Requests on the worker's connections may fail, but the node must continue.
_WORKER_FAULTS = ("kill_worker", "pause_worker", "crash_worker_at")
# The cluster replaces such a voter, so its loss does not add up with another fault to an outage.
VOTER_LOSS_KIND = "lose_voter"
# The fault's nodes are all the voters that remain, and at least one of them restarts.
QUORUM_LOSS_KIND = "lose_quorum"
# Messages abbreviate digests.
_DIGEST_PATTERN = re.compile(r"([0-9a-f]{8})[0-9a-f]{56}")


@dataclass
class Verdict:
    """A check that examined nothing (`evidence_count` 0) has not passed."""

    evidence_count: int = 0
    violations: list[str] = field(default_factory=list)

    def require(self, condition: object, message: str, *evidence: object) -> None:
        self.evidence_count += 1
        if not condition:
            text = f"{message}: {', '.join(map(repr, evidence))}"
            self.violations.append(_DIGEST_PATTERN.sub(r"\1", text))


def get_outcome(source: Response | LedgerUpdate) -> tuple[object, ...]:
    """Return the fields of a final receipt or ledger row that must never change."""
    is_applied = source.status == "applied"
    detail = (source.staleness, source.weight) if is_applied else source.reason
    return source.status, source.digest, source.version, detail


def subtract_intervals(interval: Interval, excluded: Iterable[Interval]) -> Iterator[Interval]:
    """Yield the parts of `interval` outside `excluded`, which is sorted by start."""
    start, end = interval
    for excluded_start, excluded_end in excluded:
        if start < excluded_start < end:
            yield start, excluded_start
        if excluded_start < end:
            start = max(start, excluded_end)
    if start < end:
        yield start, end


def measure_remainder(interval: Interval, excluded: Iterable[Interval]) -> float:
    """Return the total length of `interval` outside `excluded`, which is sorted by start."""
    return sum(end - start for start, end in subtract_intervals(interval, excluded))


def _get_node_name(index: int) -> str:
    return f"node{index + 1}"


class Evidence:
    def __init__(self, history: History) -> None:
        self.history, self.run = history, history.run
        self.requests = sorted(history.requests, key=lambda request: request.end)
        self.versions = {row.version: row for row in history.versions}
        self.faults = [event for event in self.run.events if event.node_indexes]
        self.uploads = [(request, request.update) for request in self.requests if request.update]
        self.downloads = [item for item in self.requests if item.kind.endswith("download")]
        self.rows: dict[Identity, list[LedgerUpdate]] = {}
        for row in history.updates:
            self.rows.setdefault((row.device_id, row.base_version), []).append(row)
        # The first acknowledgement of each update.
        self.acknowledgements: dict[tuple[Identity, str], Request] = {}
        for request, update in self.uploads:
            if request.http_status == 200:
                self.acknowledgements.setdefault((request.identity, update.digest), request)
        self.final_receipts = {
            request.identity: request
            for request in self.requests
            if request.kind == "final_receipt" and request.http_status in (200, 404)
        }
        observations = [
            (request.start, request.end, version)
            for request in self.requests
            if (version := request.get_current_version()) is not None
        ]
        self._observation_ends = [end for _, end, _ in observations]
        self._highest_versions = list(itertools.accumulate((item[2] for item in observations), max))
        observations.sort(reverse=True)
        self._observation_starts = [start for start, _, _ in reversed(observations)]
        self._lowest_versions = list(itertools.accumulate((item[2] for item in observations), min))[
            ::-1
        ]

    @cached_property
    def submissions(self) -> dict[tuple[Identity, str], tuple[float, Update]]:
        """The time at which each update was first sent, by identity and digest."""
        submissions: dict[tuple[Identity, str], tuple[float, Update]] = {}
        for request, update in sorted(self.uploads, key=lambda upload: upload[0].start):
            submissions.setdefault((request.identity, update.digest), (request.start, update))
        return submissions

    @cached_property
    def applied_rows(self) -> dict[int, list[LedgerUpdate]]:
        """The applied updates of each version."""
        rows = defaultdict(list)
        for row in self.history.updates:
            if row.status == "applied":
                rows[-1 if row.version is None else row.version].append(row)
        return dict(rows)

    @cached_property
    def probe_flags(self) -> dict[int, bool]:
        """Whether each version is a probe. Those whose record was pruned are absent."""
        entries = (record.entry for record in self.history.records if record.entry)
        return {entry.version: entry.probe is not None for entry in entries}

    def list_outages_and_pauses(self) -> list[tuple[float, float]]:
        """Return the sorted intervals in which no version needs to be published."""
        pauses = [(event.start, event.end) for event in self.get_events("pause_uploads")]
        return sorted(self.outages + pauses)

    def get_events(self, *kinds: str) -> list[Event]:
        return [event for event in self.run.events if event.kind in kinds]

    def find_faults(self, *kinds: str) -> list[Event]:
        """Return the faults whose kind contains one of `kinds`."""
        return [fault for fault in self.faults if any(kind in fault.kind for kind in kinds)]

    def get_received_version(self, time: float) -> int:
        """Return the highest version that any client had received before `time`, or -1."""
        index = bisect.bisect_left(self._observation_ends, time)
        return self._highest_versions[index - 1] if index else -1

    def get_version_limit(self, time: float) -> int:
        """Return an upper bound on the current version at `time`, from later requests."""
        index = bisect.bisect_right(self._observation_starts, time)
        if index < len(self._lowest_versions):
            return self._lowest_versions[index]
        return max(self.versions, default=-1)

    def get_configured_values(
        self, kind: str, initial_value: object = None
    ) -> Iterator[tuple[LedgerVersion, object]]:
        """Yield each version for which the commands of `kind` determine a setting, and its value.

        That is between a confirmed command and the start of the next one.
        """
        changes = self.get_events(kind)
        periods = [(-math.inf, initial_value)]
        periods += [(item.end, item.value if item.is_confirmed else None) for item in changes]
        ends = [change.start for change in changes] + [math.inf]
        for (start, value), end in zip(periods, ends, strict=True):
            first = self.get_version_limit(start) + 1
            for version in range(first, self.get_received_version(end) + 1):
                if value is not None and version in self.versions:
                    yield self.versions[version], value

    def get_expected_digest(self, download: Request) -> str | None:
        if download.requested_digest:
            return download.requested_digest
        if (row := self.versions.get(download.version)) is None:
            return None
        return row.served_digest if download.kind == "inference_download" else row.digest

    def get_publication_time(self, version: int) -> float:
        """Return when a client first received `version` or a later one."""
        index = bisect.bisect_left(self._highest_versions, version)
        return self._observation_ends[index] if index < len(self._highest_versions) else math.inf

    @cached_property
    def publication_times(self) -> list[float]:
        """The times at which a client received a higher version than any before."""
        return sorted(map(self.get_publication_time, set(self._highest_versions)))

    @cached_property
    def _check_ins(self) -> dict[int, list[Request]]:
        check_ins = defaultdict(list)
        for request in sorted(self.requests, key=lambda request: request.start):
            if request.kind == "check_in" and request.http_status == 200:
                check_ins[request.node_index].append(request)
        return dict(check_ins)

    def find_next_check_in(self, node_index: int, time: float) -> Request | None:
        """Return the first check-in sent after `time` that the node served."""
        requests = self._check_ins.get(node_index, [])
        index = bisect.bisect_left(requests, time, key=lambda request: request.start)
        return requests[index] if index < len(requests) else None

    def get_recovery_time(self, fault: Event, node_index: int) -> float:
        """Return when the node first served a check-in that was sent after `fault` had ended."""
        check_in = self.find_next_check_in(node_index, fault.end)
        return check_in.start if check_in else math.inf

    @cached_property
    def _rosters(self) -> list[tuple[int, set[str]]]:
        """The names of each set of voters, after the version at which the ledger named it."""
        version, rosters = 0, [(0, set(map(_get_node_name, range(VOTER_COUNT))))]
        for record in self.history.records:
            if record.entry:
                version = record.entry.version
            elif record.type == "voter":
                rosters.append((version, {voter.name for voter in record.voters}))
        return rosters

    def _can_stop_quorum(self, node_indexes: tuple[int, int], time: float) -> bool:
        """Return whether both nodes were voters during the last version received before `time`.

        Three domains must survive the loss of any one, wherever the votes are.
        """
        domains = self.run.failure_domains
        if len(set(domains)) >= VOTER_COUNT and len({domains[i] for i in node_indexes}) == 1:
            return False
        version, names = self.get_received_version(time), set(map(_get_node_name, node_indexes))
        versions = [first_version for first_version, _ in self._rosters]
        start = max(bisect.bisect_left(versions, version) - 1, 0)
        rosters = self._rosters[start : bisect.bisect(versions, max(version, 0))]
        return any(names <= roster for _, roster in rosters)

    @cached_property
    def outages(self) -> list[Interval]:
        """The intervals in which no service is promised.

        That is while the embedded node or two current voters are faulty or recovering.
        """
        impairments = [
            (index, fault.start, self.get_recovery_time(fault, index))
            for fault in self.faults
            for index in fault.node_indexes
            if not fault.kind.startswith((*HARMLESS_FAULTS, *_WORKER_FAULTS, VOTER_LOSS_KIND))
        ]
        if self.run.node_count == 1:
            return sorted((start, end) for _, start, end in impairments)
        return sorted(
            (max(first[1], second[1]), max(first[2], second[2]))
            for first, second in itertools.combinations(impairments, 2)
            if first[0] != second[0]
            and max(first[1], second[1]) < min(first[2], second[2])
            and self._can_stop_quorum((first[0], second[0]), max(first[1], second[1]))
        )
