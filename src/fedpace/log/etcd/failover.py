"""Sends each request to one working etcd member, and finds another when it fails or is silent.

A request that a dead leader received is never answered, so silence has to trigger a retry. But
repeating every slow append would add load exactly when etcd is overloaded. A slow request
therefore starts a probe, which all requests share: barriers to every member. The request is
repeated only when a probe has committed and the request is still unanswered.
"""

import asyncio
import contextlib
import zlib
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd.gateway import CompactedError, Gateway, NoSpaceError
from fedpace.log.etcd.keyspace import commit_barrier

_Result = TypeVar("_Result")

TIMEOUT_SECONDS = 4.0
_PROBE_DELAY_SECONDS = 0.15
_PROBE_INTERVAL_SECONDS = 0.1
# How long a request may trail a committed probe. It doubles with each attempt.
_GRACE_SECONDS = 0.1
_ERROR_DELAY_SECONDS = 0.02


def start_task(awaitable: Awaitable[_Result]) -> asyncio.Future[_Result]:
    """Start a task whose exception needs no reader."""
    task = asyncio.ensure_future(awaitable)
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
    return task


class Failover:
    def __init__(self, gateway: Gateway, voters: Sequence[Member], node_name: str) -> None:
        self._gateway = gateway
        self.voters = list(voters)
        # A voter starts with its own member. Other nodes spread over the three.
        default = self.voters[zlib.crc32(node_name.encode()) % len(self.voters)]
        self.preferred = next((voter for voter in voters if voter.name == node_name), default)
        self._probe: asyncio.Future[None] | None = None
        self._barriers: set[asyncio.Future[None]] = set()

    async def run_request(self, request: Callable[[Member], Awaitable[_Result]]) -> _Result:
        """Return the first result of `request`, which may run more than once."""
        corrupt_voters: list[Member] = []
        cause = "no member answered"
        grace_seconds = _GRACE_SECONDS
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                while True:
                    candidates = (self.preferred, *self.voters)
                    voter = next(voter for voter in candidates if voter not in corrupt_voters)
                    task = start_task(request(voter))
                    try:
                        if await self._wait_for_answer(task, grace_seconds):
                            return task.result()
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

    def close(self) -> None:
        if self._probe is not None:
            self._probe.cancel()
        for barrier in self._barriers:
            barrier.cancel()

    async def _wait_for_answer(self, task: asyncio.Future[Any], grace_seconds: float) -> bool:
        await asyncio.wait([task], timeout=_PROBE_DELAY_SECONDS)
        if not task.done():
            await asyncio.wait([task, self._start_probe()], return_when=asyncio.FIRST_COMPLETED)
        if not task.done():
            await asyncio.wait([task], timeout=grace_seconds)
        return task.done()

    def _start_probe(self) -> asyncio.Future[None]:
        if self._probe is None or self._probe.done():
            self._probe = start_task(self._probe_members())
        return self._probe

    async def _probe_members(self) -> None:
        """Prefer the first member that commits a barrier, if one does before the timeout."""
        has_succeeded = asyncio.Event()

        async def probe_member(voter: Member) -> None:
            await commit_barrier(self._gateway, voter)
            if not has_succeeded.is_set():
                self.preferred = voter
                has_succeeded.set()

        loop = asyncio.get_running_loop()
        start_time = loop.time()
        while not has_succeeded.is_set() and loop.time() - start_time < TIMEOUT_SECONDS:
            # Slower probes run to completion. Cancelling them would discard their TLS connections.
            for voter in self.voters:
                barrier = start_task(probe_member(voter))
                self._barriers.add(barrier)
                barrier.add_done_callback(self._barriers.discard)
            # An election takes under a second. A longer outage is probed less often.
            is_recent = loop.time() - start_time < 1.5
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_PROBE_INTERVAL_SECONDS * (1 if is_recent else 4)):
                    await has_succeeded.wait()
