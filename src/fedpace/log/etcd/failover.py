"""Sends each request to one working etcd member, and finds another when it fails or is silent.

A request that a dead leader received is never answered, so silence has to trigger a retry. But
repeating every slow append would add load exactly when etcd is overloaded. A slow request
therefore starts a probe, which all requests share: barriers to every member. The request is
repeated only when a probe has committed and the request is still unanswered.

Between distant sites or on busy cores every request is slow, so "slow" is relative to the best
member in the last probe. See journal/large-clusters.md.
"""

import asyncio
import contextlib
import math
import random
import time
import zlib
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd.gateway import CompactedError, Gateway, NoSpaceError
from fedpace.log.etcd.keyspace import commit_barrier

_Result = TypeVar("_Result")

TIMEOUT_SECONDS = 4.0
# A request starts a probe after twice the least recent latency, within this range.
_MINIMUM_PROBE_DELAY_SECONDS, _MAX_PROBE_DELAY_SECONDS = 0.15, 0.6
# For this long, times `interval_factor`, a probe's latency counts as recent.
_LATENCY_MEMORY_SECONDS = 2.0
# A probe repeats its barriers within these ranges, by `interval_factor`. A member without a leader
# holds a barrier for 3 s, or until it has one.
_ELECTION_INTERVAL_RANGE, _OUTAGE_INTERVAL_RANGE = (0.1, 1.0), (0.4, 2.5)
_ELECTION_SECONDS = 1.5
# How long a request may trail a committed probe. It doubles with each attempt.
_GRACE_SECONDS = 0.1
_ERROR_DELAY_SECONDS = 0.02
# An `interval_factor` above this means over six nodes without a vote.
LARGE_CLUSTER_FACTOR = 2.0
_MAX_BACKOFF_SECONDS = 8.0
# A distant leader commits as soon as a local follower. A change of member costs new connections, so
# the node's own or current member wins a probe unless it is later by a third, or by this much.
_MAX_HANDICAP_SECONDS = 0.06


def start_task(awaitable: Awaitable[_Result]) -> asyncio.Future[_Result]:
    """Start a task whose exception needs no reader."""
    task = asyncio.ensure_future(awaitable)
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
    return task


class Failover:
    def __init__(self, gateway: Gateway, voters: Sequence[Member], node_name: str) -> None:
        self._gateway, self._node_name = gateway, node_name
        self.voters = list(voters)
        self.preferred = self._choose_first_voter()
        self._probe: asyncio.Future[None] | None = None
        self._barriers: set[asyncio.Future[None]] = set()
        # All nodes probe the same three members, so each of many nodes probes less often.
        self.interval_factor = 1.0
        self._latency_seconds, self._latency_time = 0.0, -math.inf
        self._next_round_time = 0.0
        self._failure_time: float | None = None  # The start of the probes that have all failed.

    def set_voters(self, voters: Sequence[Member]) -> None:
        if self.voters != list(voters):
            self._failure_time = None
        self.voters = list(voters)
        if self.preferred not in voters:
            self.preferred = self._choose_first_voter()

    async def run_request(
        self, request: Callable[[Member], Awaitable[_Result]], call_count: int = 1
    ) -> _Result:
        """Return the first result of `request`, which may run more than once.

        It makes `call_count` sequential calls, and is late only after that many times as long.
        """
        corrupt_voters: list[Member] = []
        cause = "no member answered"
        grace_seconds = _GRACE_SECONDS
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                while True:
                    while self._is_backing_off():
                        await asyncio.wait([self._start_probe()])
                    candidates = (self.preferred, *self.voters)
                    voter = next(voter for voter in candidates if voter not in corrupt_voters)
                    task, start_time = start_task(request(voter)), time.monotonic()
                    try:
                        if await self._wait_for_answer(task, grace_seconds, call_count):
                            result, self._failure_time = task.result(), None
                            if time.monotonic() - start_time < self._latency_seconds / 2:
                                self._latency_seconds /= 2
                            return result
                        grace_seconds *= 2
                    except (CompactedError, NoSpaceError):
                        raise
                    except CorruptionError:
                        corrupt_voters.append(voter)
                        if all(voter in corrupt_voters for voter in self.voters):
                            raise
                    except UnavailableError as error:
                        cause = str(error)
                        await asyncio.sleep(_ERROR_DELAY_SECONDS)
                        await asyncio.wait([self._start_probe()])
                    finally:
                        task.cancel()
        except TimeoutError:
            raise UnavailableError(
                f"the ledger had no quorum for {TIMEOUT_SECONDS} s: {cause}"
            ) from None

    def compute_probe_delay(self) -> float:
        """Return the seconds after which a request to the preferred voter is late."""
        return self._compute_delay(_MINIMUM_PROBE_DELAY_SECONDS)

    def close(self) -> None:
        if self._probe is not None:
            self._probe.cancel()
        for barrier in self._barriers:
            barrier.cancel()

    def _choose_first_voter(self) -> Member:
        """A voter starts with its own member. Other nodes spread over the voters."""
        default = self.voters[zlib.crc32(self._node_name.encode()) % len(self.voters)]
        return next((voter for voter in self.voters if voter.name == self._node_name), default)

    async def _wait_for_answer(
        self, task: asyncio.Future[Any], grace_seconds: float, call_count: int
    ) -> bool:
        delay_seconds = self.compute_probe_delay()
        delay_seconds = max(min(call_count * delay_seconds, TIMEOUT_SECONDS / 4), delay_seconds)
        await asyncio.wait([task], timeout=delay_seconds)
        if not task.done():
            await asyncio.wait([task, self._start_probe()], return_when=asyncio.FIRST_COMPLETED)
        if not task.done():
            await asyncio.wait([task], timeout=grace_seconds)
        return task.done()

    def _compute_delay(self, minimum_seconds: float) -> float:
        """Return after how long an answer is late. Many nodes tolerate slow members for longer."""
        age_seconds = time.monotonic() - self._latency_time
        is_recent = age_seconds < _LATENCY_MEMORY_SECONDS * self.interval_factor
        is_large = self.interval_factor > LARGE_CLUSTER_FACTOR
        max_seconds = TIMEOUT_SECONDS * 0.75 if is_large else _MAX_PROBE_DELAY_SECONDS
        return max(min(2 * self._latency_seconds * is_recent, max_seconds), minimum_seconds)

    def _is_backing_off(self) -> bool:
        """Return whether only the probe may call a member, and only one in each round.

        A request that times out loses its connection. The handshakes of many nodes' retries would
        keep the members too busy to answer in time.
        """
        return (
            self.interval_factor > LARGE_CLUSTER_FACTOR
            and self._failure_time is not None
            and time.monotonic() - self._failure_time > TIMEOUT_SECONDS
            and all(voter.name != self._node_name for voter in self.voters)
        )

    def _start_probe(self) -> asyncio.Future[None]:
        if self._probe is None or self._probe.done():
            self._probe = start_task(self._probe_members())
        return self._probe

    async def _probe_members(self) -> None:
        """Prefer the first member that commits a barrier, if one does before the timeout."""
        has_succeeded = asyncio.Event()
        is_voter = any(voter.name == self._node_name for voter in self.voters)
        home_name = self._node_name if is_voter else self.preferred.name

        async def probe_member(voter: Member) -> None:
            barrier_time = time.monotonic()
            await commit_barrier(self._gateway, voter)
            latency_seconds = time.monotonic() - barrier_time
            if voter.name != home_name:
                await asyncio.sleep(min(latency_seconds / 3, _MAX_HANDICAP_SECONDS))
            if not has_succeeded.is_set():
                self.preferred, self._latency_time = voter, time.monotonic()
                self._latency_seconds = latency_seconds
                self._failure_time = None
                has_succeeded.set()

        start_time = time.monotonic()
        failure_time = self._failure_time = self._failure_time or start_time
        while not has_succeeded.is_set() and time.monotonic() - start_time < TIMEOUT_SECONDS:
            # Slower probes run to completion. Cancelling them would discard their TLS connections.
            voters = self.voters
            if self._is_backing_off():
                voters = []
                if (now := time.monotonic()) >= self._next_round_time:
                    delay_seconds = min((now - failure_time) / 2, _MAX_BACKOFF_SECONDS)
                    self._next_round_time = now + delay_seconds * random.uniform(0.5, 1.5)
                    voters = [random.choice(self.voters)]
            for voter in voters:
                barrier = start_task(probe_member(voter))
                self._barriers.add(barrier)
                barrier.add_done_callback(self._barriers.discard)
            is_election = time.monotonic() - failure_time < _ELECTION_SECONDS
            shortest, longest = _ELECTION_INTERVAL_RANGE if is_election else _OUTAGE_INTERVAL_RANGE
            interval_seconds = min(shortest * self.interval_factor, longest)
            if self.interval_factor > LARGE_CLUSTER_FACTOR:
                interval_seconds = self._compute_delay(interval_seconds)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(interval_seconds):
                    await has_succeeded.wait()
