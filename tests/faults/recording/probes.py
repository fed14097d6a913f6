"""Requests that the fleet never sends: for old versions, and with tokens that become invalid."""

import asyncio
import random

from fedpace.protocol.tokens import Role
from tests.faults.history import REVOCABLE_DEVICE_IDS, TEMPORARY_STATUSES
from tests.faults.recording.client import RecordingClient


class Probes:
    def __init__(self, client: RecordingClient, name: str, generator: random.Random) -> None:
        self._client, self._generator = client, generator
        self._device_id = f"{name}-reader"

    def sample_versions(self, count: int) -> list[int]:
        versions = list(self._client.digests)
        return self._generator.sample(versions, min(count, len(versions)))

    async def read_history(self) -> None:
        """Download any version so far, which may since have been sealed, archived or pruned."""
        while True:
            await asyncio.sleep(0.2)
            for version in self.sample_versions(1):
                is_inference = self._generator.random() < 0.5
                await self._client.download_model(
                    self._device_id, version, is_inference=is_inference
                )

    async def download_until_final(self, version: int) -> None:
        while True:
            request, _ = await self._client.download_model(
                self._device_id, version, is_retried=True
            )
            if request.http_status not in TEMPORARY_STATUSES:
                return
            await asyncio.sleep(0.5)

    async def try_tokens(self) -> None:
        while True:
            await asyncio.sleep(0.05)
            device_id = self._generator.choice(REVOCABLE_DEVICE_IDS)
            await self._client.check_in(device_id, self._client.choose_node(), "token_probe")

    async def try_keys(self) -> None:
        while True:
            await asyncio.sleep(0.05)
            await self._client.probe_key(self._generator.choice([Role.DEVICE, Role.GATEWAY]))
