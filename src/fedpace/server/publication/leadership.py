"""Decides when this voter acts as the publisher, and runs the publisher's jobs."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

import structlog

from fedpace.errors import FedpaceError, InvariantError
from fedpace.ledger.defects import describe_recent_defect
from fedpace.ledger.records import ClaimRecord
from fedpace.model.encoding import get_max_payload_length
from fedpace.server.publication.publisher import Publisher
from fedpace.server.replica.heartbeats import HeartbeatMonitor
from fedpace.server.replica.replica import RETRY_SECONDS, Replica
from fedpace.server.replica.slowness import SlownessState

_POLL_SECONDS = 0.1
# How long a publisher may fail its heartbeats before a standby claims the role. Nodes that are
# short of CPU miss heartbeats without a fault, so the last step's duration is added, up to the
# maximum, unless the publisher's process has stopped.
_TAKEOVER_SECONDS = 0.3
_MAX_TAKEOVER_EXTENSION_SECONDS = 3.0
# How long a version may be overdue where the publisher only makes no progress. The time for the
# step's bytes at this rate is added, where the policy's own work counts as so many payloads.
_STALL_SECONDS = 8.0
_STEP_BYTES_PER_SECOND = 200e6
_POLICY_PAYLOAD_COUNT = 100
_MAX_STALL_SECONDS = 30.0
# After a failed attempt, a publisher reports for this long that another voter may take over.
_FAILURE_MEMORY_SECONDS = 2.0
_REPORTED_FAILURE_COUNT = 3  # In a row. An election can fail a job once or twice.

_logger = structlog.get_logger()


def _log_failure(event: str, error: Exception, **fields: str) -> str:
    """Return the cause for the status. A defect would repeat on the next publisher too."""
    if isinstance(error, FedpaceError):
        _logger.warning(event, cause=str(error), **fields)
        return str(error)
    _logger.error(event, exc_info=error, **fields)
    return repr(error)


class Leadership:
    def __init__(self, replica: Replica, monitor: HeartbeatMonitor, publisher: Publisher) -> None:
        self._replica, self._monitor, self._publisher = replica, monitor, publisher
        self._failure_time = -_FAILURE_MEMORY_SECONDS
        # Why the last attempt to publish failed; None once the ledger has a newer version.
        self._failure: tuple[int, str] | None = None
        self.job_errors: dict[str, str] = {}  # Of the jobs that keep failing, by name.
        self.slowness = SlownessState()  # In a cluster, that of the node's monitor.
        self.is_in_step = False  # A step continues after a takeover.

    def is_publisher(self) -> bool:
        return self._replica.state.publisher == self._replica.node_name

    def can_publish(self) -> bool:
        has_failed = time.monotonic() - self._failure_time < _FAILURE_MEMORY_SECONDS
        return self._replica.is_voter() and not has_failed and not self.slowness.is_slow

    def get_failure(self) -> str | None:
        """Return why this node last failed to publish the version that is still outstanding.

        Without such a failure, return any defect that a recent step has worked around.
        """
        if self._failure is None or self._failure[0] != self._replica.state.version:
            now_seconds = self._replica.clock.get_time()
            return describe_recent_defect(self._publisher.last_defect, now_seconds)
        return self._failure[1]

    async def run(self, wait_for_seal: Callable[[], Awaitable[None]]) -> NoReturn:
        replica = self._replica
        while True:
            wait_seconds = self._get_seconds_until_due()
            try:
                if not replica.is_voter():
                    await asyncio.sleep(1.0)
                elif replica.state.publisher is None:
                    await replica.commit_record(ClaimRecord(replica.node_name, None))
                elif not self.is_publisher():
                    self._publisher.release_obsolete_results()
                    await self._watch_publisher()
                elif wait_seconds > 0:
                    await replica.wait_for_change(min(wait_seconds, 1.0))
                else:
                    await wait_for_seal()
                    if self._get_seconds_until_due() <= 0:
                        self.is_in_step = True
                        await self._publisher.publish_version()
                    self._failure_time = -_FAILURE_MEMORY_SECONDS
            except InvariantError:
                raise
            except Exception as error:
                self._failure_time = time.monotonic()
                self._failure = replica.state.version, _log_failure("cannot publish", error)
                await asyncio.sleep(RETRY_SECONDS)
            finally:
                self.is_in_step = False

    async def repeat_job(
        self, job: Callable[[], Awaitable[None]], *, retry_seconds: float
    ) -> NoReturn:
        """Call `job` several times a second whenever this node is the publisher."""
        failure_count = 0
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            try:
                if self.is_publisher():
                    await job()
                failure_count = 0
                self.job_errors.pop(job.__name__, None)
            except InvariantError:
                raise
            except Exception as error:
                cause = _log_failure("job failed", error, job=job.__name__)
                if (failure_count := failure_count + 1) >= _REPORTED_FAILURE_COUNT:
                    self.job_errors[job.__name__] = cause
                await asyncio.sleep(retry_seconds)

    async def take_over_from(self, slow_name: str) -> None:
        """A standby would claim the role only once a version is late, which it may never be."""
        if self._replica.state.publisher == slow_name and self.can_publish():
            await self._claim_role(slow_name)

    async def _claim_role(self, publisher: str) -> None:
        if await self._replica.commit_record(ClaimRecord(self._replica.node_name, publisher)):
            _logger.info("took over publication", previous_publisher=publisher)

    def _get_seconds_until_due(self) -> float:
        return self._replica.state.get_publication_time() - self._replica.clock.get_time()

    def _compute_stall_seconds(self) -> float:
        state = self._replica.state
        payload_count = state.updates.pending_count + _POLICY_PAYLOAD_COUNT
        byte_count = payload_count * get_max_payload_length(state.schema)
        return min(_STALL_SECONDS + byte_count / _STEP_BYTES_PER_SECOND, _MAX_STALL_SECONDS)

    async def _watch_publisher(self) -> None:
        """Return when the version or the publisher changes, or after claiming the role."""
        replica = self._replica
        publisher, version = replica.state.publisher, replica.state.version
        # The jitter keeps both standbys from claiming at once.
        base_seconds = _TAKEOVER_SECONDS * random.uniform(1, 2)
        extension_seconds = min(replica.last_step_seconds, _MAX_TAKEOVER_EXTENSION_SECONDS)
        healthy_time = time.monotonic()
        stall_time = healthy_time + self._compute_stall_seconds()
        while publisher is not None:
            await asyncio.sleep(_POLL_SECONDS)
            state, now = replica.state, time.monotonic()
            if (state.publisher, state.version) != (publisher, version):
                return
            # A node that reaches no other voter knows nothing, and could store no checkpoint.
            is_cut_off = not self._is_majority_reachable()
            if is_cut_off or self._monitor.can_publish(publisher) or not self.can_publish():
                healthy_time = now
            if is_cut_off or self._get_seconds_until_due() > 0:
                stall_time = now + self._compute_stall_seconds()
                if self._monitor.is_reachable(publisher):
                    continue
            if now > stall_time:
                await replica.run_read_barrier()  # It may be this node's view that has stalled.
                if replica.state.version != version:
                    return
            is_stopped = self._monitor.is_stopped(publisher)
            takeover_seconds = base_seconds + (0 if is_stopped else extension_seconds)
            if now - healthy_time > takeover_seconds or now > stall_time:
                return await self._claim_role(publisher)

    def _is_majority_reachable(self) -> bool:
        voters = [item.name for item in self._replica.state.members.values() if item.is_voter]
        return 2 * sum(map(self._monitor.is_reachable, voters)) >= len(voters)
