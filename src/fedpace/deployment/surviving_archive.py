"""Reads from an archive that a disaster may have damaged or taken."""

import asyncio
import logging
import time

from fedpace.errors import UnavailableError
from fedpace.extents.archive import Archive, MissingArchiveError
from fedpace.extents.runs import Span
from fedpace.ledger.records import Extent

_OUTAGE_SECONDS = 30.0
_RETRY_SECONDS = 0.5

_logger = logging.getLogger(__name__)


class SurvivingArchive:
    """It outlasts a short outage, and an unreadable object costs only its own extents."""

    def __init__(self, url: str) -> None:
        self.url, self._archive = url, Archive(url)
        self._failure_start_time: float | None = None  # Since the last read that returned data.
        self._is_lost = False

    async def read_extent(self, extent: Extent) -> memoryview | None:
        while not self._is_lost:
            try:
                if (data := await self._archive.read_extent(extent)) is not None:
                    self._failure_start_time = None
                return data
            except UnavailableError as error:
                if not await self._wait_for_retry(error):
                    await self._check_archive(error)
                    break
        return None

    async def _wait_for_retry(self, error: UnavailableError) -> bool:
        self._failure_start_time = self._failure_start_time or time.monotonic()
        is_over = time.monotonic() >= self._failure_start_time + _OUTAGE_SECONDS
        if is_over or isinstance(error, MissingArchiveError):
            return False
        await asyncio.sleep(_RETRY_SECONDS)
        return True

    async def _check_archive(self, error: UnavailableError) -> None:
        """Stop using the archive unless it can list a file, which need not exist."""
        try:
            await self._archive.has_object(Span("probe", 0, 0, ()))
        except UnavailableError:
            if not self._is_lost:
                _logger.warning("warning: continuing without an archive: %s", error)
            self._is_lost = True
