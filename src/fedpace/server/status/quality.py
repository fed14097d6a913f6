"""Reads the weights and device names that the assessment of the model's quality needs."""

import asyncio
from contextlib import suppress

from async_lru import alru_cache

from fedpace.errors import FedpaceError
from fedpace.history.device_names import read_device_ids
from fedpace.history.reader import HistorySource, capture_history
from fedpace.model.encoding import decode_vector
from fedpace.monitoring.movement import Movement, classify_movement, select_compared_versions
from fedpace.monitoring.quality import QualityAssessment
from fedpace.monitoring.suspects import list_active_suspects
from fedpace.monitoring.trend import Progress
from fedpace.protocol.admin_messages import Problem
from fedpace.protocol.quality_status import QualityStatus
from fedpace.server.services import Services

# Status must answer without a quorum or an archive. A slower read goes on for the next request.
_READ_TIMEOUT_SECONDS = 1.0


class MovementProbe:
    def __init__(self, services: Services) -> None:
        self._replica, self._versions = services.replica, services.versions
        self._get_movement = alru_cache(1)(self._read_movement)

    async def measure_movement(self) -> Movement:
        """Every node compares the same versions, and reads again only after half a stride."""
        versions = select_compared_versions(self._replica.state)
        return await self._get_movement(versions) if versions else Movement.UNKNOWN

    async def _read_movement(self, versions: range) -> Movement:
        vectors = []
        for version in versions:
            entry = await self._versions.find_entry_at_or_before(version)
            if entry.probe is not None:  # The version before a probe has the policy's weights.
                entry = await self._versions.find_entry_at_or_before(entry.version - 1)
            content = await self._versions.read_weights(entry.version, entry.training)
            vectors.append(decode_vector(self._replica.state.schema, content))
        return await asyncio.to_thread(classify_movement, *vectors)


class SuspectNames:
    """Caches the identifiers of the current suspects, by device index."""

    def __init__(self, services: Services) -> None:
        self._replica, self._store = services.replica, services.store
        self.names: dict[int, str] = {}

    async def read_names(self) -> None:
        state = self._replica.state
        suspects = list_active_suspects(state)
        self.names = {index: name for index, name in self.names.items() if index in suspects}
        unnamed = {index: item for index, item in suspects.items() if index not in self.names}
        if not unnamed:
            return
        history = capture_history(state, self._replica.get_unsealed_records())
        device_ids = await read_device_ids(
            HistorySource(history, self._store.read_extents),
            [item.segment for item in unnamed.values()],
        )
        for index, item in unnamed.items():
            if item.segment in device_ids:
                self.names[index] = device_ids[item.segment][item.offset]


class QualityCollector:
    def __init__(self, services: Services) -> None:
        self._replica = services.replica
        self._probe, self._suspect_names = MovementProbe(services), SuspectNames(services)
        self._movement, self._reading = Movement.UNKNOWN, set[asyncio.Task[None]]()

    async def collect_quality(self) -> tuple[QualityStatus, list[Problem]]:
        sequence, assessment = self._replica.state.sequence, self._assess_quality()
        if not self._reading:  # Requests must not queue up behind an archive that hangs.
            task = asyncio.create_task(self._read_details(assessment.progress))
            task.add_done_callback(self._reading.discard)
            self._reading.add(task)
        await asyncio.wait(self._reading, timeout=_READ_TIMEOUT_SECONDS)
        if self._replica.state.sequence != sequence:
            assessment = self._assess_quality()
        return assessment.build_report(self._movement, self._suspect_names.names)

    def _assess_quality(self) -> QualityAssessment:
        return QualityAssessment(self._replica.state, self._replica.clock.get_time())

    async def _read_details(self, progress: Progress) -> None:
        with suppress(FedpaceError):
            await self._suspect_names.read_names()
        if not progress.depends_on_movement:
            self._movement = Movement.UNKNOWN
            return
        with suppress(FedpaceError):
            self._movement = await self._probe.measure_movement()
