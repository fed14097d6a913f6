"""Logs which members are absent, and ends abandoned removals and the loss of a returned domain.

A wrong absence only makes extra copies, so one node's heartbeats are evidence enough. Only an
operator declares a domain lost, because that weakens what an acknowledgement means.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NoReturn

import structlog

from fedpace.errors import FedpaceError
from fedpace.extents.placement import COPY_COUNT
from fedpace.ledger.absences import can_log_absences
from fedpace.ledger.failure_domains import get_failure_domain
from fedpace.ledger.records import AbsenceRecord, DomainLossRecord
from fedpace.ledger.state import Metadata
from fedpace.server.replica.heartbeats import HeartbeatMonitor
from fedpace.server.replica.replica import Replica

_INTERVAL_SECONDS = 0.5
# A longer interval means that this process was paused, which must count against no member.
_MAX_INTERVAL_SECONDS = 2.0
# `fedpace node remove` repeats its AbsenceRecord every few seconds for as long as it runs.
_DEPARTURE_TIMEOUT_SECONDS = 15.0
# That of release 0.4.0 logs only one. While copies move, it gets its default timeout.
_MAX_DEPARTURE_SECONDS = 3600.0

_logger = structlog.get_logger()


def _can_rebuild_copies(metadata: Metadata) -> bool:
    return can_log_absences(metadata) and len(metadata.members) > COPY_COUNT


async def log_clean_stop(replica: Replica) -> None:
    """Postpone the rebuild of this node's copies to `repair.rebuild_after_stop_seconds`."""
    metadata, name = replica.state.metadata, replica.node_name
    if _can_rebuild_copies(metadata) and name not in metadata.absences:
        with suppress(FedpaceError):
            await replica.commit_record(AbsenceRecord(name, replica.incarnation, "stopped"))


class AbsenceTracker:
    """Every node that may publish measures the durations, so that a takeover restarts none."""

    def __init__(self, replica: Replica, monitor: HeartbeatMonitor) -> None:
        self._replica, self._monitor = replica, monitor
        self._unreachable_seconds: dict[tuple[str, int], float] = {}  # By name and incarnation.
        self._working_seconds: dict[str, float] = {}  # By lost domain.
        # Since the last record that said so, by leaving node and the count of those records.
        self._leaving_seconds: dict[tuple[str, int], float] = {}

    async def run(self) -> None:
        # Separately, since the check of a domain can wait for a voter.
        async with asyncio.TaskGroup() as group:
            group.create_task(self._repeat_step(self._track_nodes))
            group.create_task(self._repeat_step(self._track_departures))
            group.create_task(self._repeat_step(self._track_lost_domains))

    async def _repeat_step(self, run_step: Callable[[float], Awaitable[None]]) -> NoReturn:
        """`run_step` gets the seconds since its last call."""
        step_time = time.monotonic()
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            previous_time, step_time = step_time, time.monotonic()
            if self._replica.has_quorum:  # Otherwise it may be this node that is cut off.
                with suppress(FedpaceError):  # The next interval repeats it.
                    await run_step(min(step_time - previous_time, _MAX_INTERVAL_SECONDS))

    async def _track_nodes(self, elapsed_seconds: float) -> None:
        metadata = self._replica.state.metadata
        keys = [(name, metadata.incarnations.get(name, 0)) for name in metadata.members]
        self._unreachable_seconds = {
            key: self._unreachable_seconds.get(key, 0.0) + elapsed_seconds
            for key in keys
            if not self._monitor.can_hold_copies(key[0])
        }
        settings = metadata.settings.repair
        for name, incarnation in keys:
            reason = metadata.absences.get(name)
            timeout_seconds = (
                settings.rebuild_after_stop_seconds
                if reason == "stopped"
                else settings.rebuild_after_seconds
            )
            if reason == "unreachable" and self._is_working(name):
                if await self._commit_as_publisher(AbsenceRecord(name, incarnation, None)):
                    _logger.info("node is back", name=name)
            elif (
                reason in (None, "stopped")
                and self._unreachable_seconds.get((name, incarnation), 0.0) >= timeout_seconds
                and _can_rebuild_copies(metadata)
                and await self._commit_as_publisher(AbsenceRecord(name, incarnation, "unreachable"))
            ):
                _logger.warning("rebuilding the copies of an unreachable node", name=name)

    def _is_working(self, name: str) -> bool:
        return self._monitor.has_answered(name) and self._monitor.can_hold_copies(name)

    async def _track_departures(self, elapsed_seconds: float) -> None:
        """A leaving node takes no copy and no vote, so that must end with the command."""
        metadata, counts = self._replica.state.metadata, self._replica.departure_counts
        self._leaving_seconds = {
            (name, counts[name]): self._leaving_seconds.get((name, counts[name]), 0.0)
            + elapsed_seconds
            for name, reason in metadata.absences.items()
            if reason == "leaving"
        }
        for (name, count), seconds in self._leaving_seconds.items():
            is_extended = count <= 1 and self._is_moving_copies(name)
            if seconds >= (_MAX_DEPARTURE_SECONDS if is_extended else _DEPARTURE_TIMEOUT_SECONDS):
                record = AbsenceRecord(name, metadata.incarnations.get(name, 0), None)
                if await self._commit_as_publisher(record):
                    _logger.warning("the removal of a node was abandoned", name=name)

    def _is_moving_copies(self, leaving_name: str) -> bool:
        names, monitor = self._replica.state.members.keys() - {leaving_name}, self._monitor
        return all(
            monitor.can_hold_copies(name) and not monitor.is_full(name) for name in names
        ) and not all(map(monitor.has_all_copies, names))

    async def _track_lost_domains(self, elapsed_seconds: float) -> None:
        metadata = self._replica.state.metadata
        control_epoch = metadata.control_epoch  # A later declaration voids the record.
        self._working_seconds = {
            domain: self._working_seconds.get(domain, 0.0) + elapsed_seconds
            for domain in metadata.lost_domains
            if await self._can_confirm_writes(domain)
        }
        for domain, seconds in self._working_seconds.items():
            record = DomainLossRecord(control_epoch, domain, is_lost=False)
            is_due = seconds >= metadata.settings.repair.rebuild_after_seconds
            if is_due and await self._commit_as_publisher(record):
                _logger.info("failure domain is back", domain=domain)

    async def _can_confirm_writes(self, domain: str) -> bool:
        """Return whether uploads would go on if they needed `domain` again."""
        state = self._replica.state
        members = [item for item in state.members.values() if get_failure_domain(item) == domain]
        if not members:  # An interrupted command declared it lost, and then added no node.
            return True
        if not any(
            self._is_working(item.name) and not self._monitor.is_full(item.name) for item in members
        ):
            return False
        voter_domains = {
            get_failure_domain(item) for item in state.members.values() if item.is_voter
        }
        remaining_domains = voter_domains.difference(state.metadata.lost_domains)
        if len(remaining_domains) == 1 and domain not in voter_domains:
            return False  # The ledger would be in one domain, until a vote has moved to this one.
        has_sequence = self._replica.ledger_copies.has_sequence
        voters = [item for item in members if item.is_voter]
        return all(await asyncio.gather(*(has_sequence(item, state.sequence) for item in voters)))

    async def _commit_as_publisher(self, record: AbsenceRecord | DomainLossRecord) -> bool:
        replica = self._replica
        return replica.state.publisher == replica.node_name and await replica.commit_record(record)
