"""Confirms that the ledger's records are in two failure domains, as the payloads are.

Any majority of the voters commits a record. If one domain holds such a majority, as it must with
two sites, losing that domain could leave an acknowledged payload without its header.
"""

import asyncio
import sys
import time
from typing import NoReturn

from fedpace.errors import FedpaceError, UnavailableError
from fedpace.extents.store import ExtentStore
from fedpace.ledger.records import Member
from fedpace.log.etcd.log import EtcdLog
from fedpace.log.ledger_log import LedgerLog
from fedpace.server.replica.batching import Batcher, compute_batch_interval

_MAX_CONCURRENT_CHECK_COUNT = 4
_ATTEMPT_TIMEOUT_SECONDS, _ATTEMPT_INTERVAL_SECONDS = 1.0, 5.0


class LedgerCopies:
    """Keep `run` running."""

    def __init__(self, log: LedgerLog, store: ExtentStore) -> None:
        self._log, self._locations = log, store.locations
        self._confirmed_sequence, self._next_attempt_time = 0, 0.0
        self._checks: Batcher[int] = Batcher(
            self._check_sequences,
            max_batch_size=sys.maxsize,
            max_concurrent_batches=_MAX_CONCURRENT_CHECK_COUNT,
            get_interval_seconds=lambda: compute_batch_interval(
                len(self._locations.placement.members)
            ),
        )

    async def run(self) -> NoReturn:
        await self._checks.run()

    async def confirm_sequence(self, sequence: int) -> None:
        """Return once the committed records through `sequence` survive the loss of any domain."""
        if (
            self._locations.placement.domains.minority_voters
            and sequence > self._confirmed_sequence
        ):
            await self._checks.submit(sequence)

    async def try_confirming_sequence(self, sequence: int) -> None:
        """As `confirm_sequence`, but it waits only briefly, and only for a voter that works."""
        if time.monotonic() >= self._next_attempt_time:
            try:
                async with asyncio.timeout(_ATTEMPT_TIMEOUT_SECONDS):
                    await self.confirm_sequence(sequence)
            except (UnavailableError, TimeoutError):
                self._next_attempt_time = time.monotonic() + _ATTEMPT_INTERVAL_SECONDS

    async def has_sequence(self, voter: Member, sequence: int) -> bool:
        """Return whether the voter's own disk has the committed records through `sequence`."""
        if not isinstance(self._log, EtcdLog):
            return True
        try:
            await self._log.wait_for_voter(voter, sequence)
        except FedpaceError:
            return False
        return True

    async def _check_sequences(self, sequences: list[int]) -> None:
        sequence, voters = max(sequences), self._locations.placement.domains.minority_voters
        if not voters:  # Their domain was declared lost meanwhile.
            return
        if not any(await asyncio.gather(*(self.has_sequence(item, sequence) for item in voters))):
            raise UnavailableError(
                f"only one failure domain has the ledger through sequence={sequence}; "
                f"{', '.join(voter.name for voter in voters)} did not confirm it"
            )
        self._confirmed_sequence = max(self._confirmed_sequence, sequence)
