"""New devices that each run one job on their own connections, with the client's retries."""

import asyncio
import contextlib
import itertools
import logging
import math
from dataclasses import dataclass

from benchmarks.links.cases import BYTES_PER_KILOBIT, Case
from benchmarks.load.results import CheckFailedError
from benchmarks.load.session import Device, LoadSession
from benchmarks.load.traffic import Payload, generate_payloads
from benchmarks.load.workloads import Share
from fedpace.client.device import AsyncDeviceClient
from fedpace.protocol.messages import CheckIn, Refusal

WARM_UP_SECONDS = 4
_WAIT_SECONDS = 0.1  # Until the closed loop replaces a device that was told to wait.
# A reconnection ends, but its backlog outlasts the run even at the links' limit.
_RECONNECTION_SHARE = 0.6
_DEFAULT_DEVICES = Case()


@dataclass(frozen=True)
class LinkLoad:
    """It records the latencies `check_in`, `wait`, `download`, `acknowledgement` and `cycle`."""

    case: Case

    async def run(self, session: LoadSession, share: Share) -> None:
        # uvloop logs a traceback for each TLS connection that a device aborts.
        logging.getLogger("asyncio").disabled = True
        devices = _Devices(self.case, session, share)
        await devices.run_closed_loop()
        if self.case.load_factor:
            await devices.run_open_loop()


class _Devices:
    def __init__(self, case: Case, session: LoadSession, share: Share) -> None:
        self._case, self._session, self._share = case, session, share
        self._indexes = itertools.count(share.index, share.count)
        self._payloads = generate_payloads(case.value_count, share.generator, "int16")

    async def run_closed_loop(self) -> None:
        case, session, base = self._case, self._session, await self._fetch_base()

        async def repeat_jobs() -> None:
            await asyncio.sleep(session.random.random())
            while session.get_time() < 0:
                if not await self._run_job(base, _DEFAULT_DEVICES):
                    await asyncio.sleep(_WAIT_SECONDS)

        await asyncio.sleep(-case.closed_loop_seconds - WARM_UP_SECONDS - session.get_time())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(-session.get_time()), asyncio.TaskGroup() as group:
                for _ in self._share.get_devices(case.concurrency * case.node_count):
                    group.create_task(repeat_jobs())

    async def run_open_loop(self) -> None:
        case, session, base = self._case, self._session, await self._fetch_base()
        rate = case.load_factor * case.compute_link_limit()
        stop_seconds = case.settling_seconds + case.open_loop_seconds
        arrival_share = _RECONNECTION_SHARE if case.holds_updates and case.load_factor > 2 else 2
        device_count = case.device_count or math.ceil(arrival_share * rate * stop_seconds)
        timeout_seconds = None if case.device_count else stop_seconds - session.get_time()
        due_seconds = 0.0
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds), asyncio.TaskGroup() as group:
                for _ in self._share.get_devices(device_count):
                    due_seconds += session.random.expovariate(rate / self._share.count)
                    if (delay_seconds := due_seconds - session.get_time()) > 0:
                        await asyncio.sleep(delay_seconds)
                    group.create_task(self._run_job(base, case))

    async def _fetch_base(self) -> CheckIn | None:
        if not self._case.holds_updates:
            return None
        return await self._session.check_in(self._session.create_device(next(self._indexes)))

    async def _run_job(self, base: CheckIn | None, behavior: Case) -> bool:
        """Return False if the device is told to wait. With `base`, it already holds an update."""
        session, start_seconds = self._session, self._session.get_time()
        device = session.create_device(next(self._indexes))
        if session.random.random() < behavior.first_node_share:
            device.node_index = 0
        client = (_LibraryClient if self._case.uses_library else _Client)(session, device, behavior)
        async with contextlib.aclosing(client):
            if base is None:
                if (base := await client.check_in()).action != "train":
                    session.record_latency("wait", start_seconds)
                    return False
                download_seconds = session.get_time()
                await client.download_model(base)
                session.record_latency("download", download_seconds)
                if behavior.training_seconds:
                    device.close_connections()
                    await asyncio.sleep(
                        behavior.training_seconds * session.random.uniform(0.5, 1.5)
                    )
            upload_seconds = session.get_time()
            await client.upload_update(base, next(self._payloads))
        session.record_latency("acknowledgement", upload_seconds)
        session.record_latency("cycle", start_seconds)
        return True


class _Client:
    def __init__(self, session: LoadSession, device: Device, behavior: Case) -> None:
        self._session, self._device, self._behavior = session, device, behavior
        device.connections = []

    async def check_in(self) -> CheckIn:
        return await self._session.check_in(self._device)

    async def download_model(self, base: CheckIn) -> None:
        await self._session.download_model(self._device, base)

    async def upload_update(self, base: CheckIn, payload: Payload) -> None:
        is_slow = self._session.random.random() < self._behavior.slow_device_share
        answer = await self._session.upload_update(
            self._device,
            base,
            payload,
            expects_continue=self._behavior.expects_continue,
            bytes_per_second=is_slow * self._behavior.device_kilobits * BYTES_PER_KILOBIT or None,
        )
        if isinstance(answer, Refusal):
            raise CheckFailedError(f"an admissible upload was refused: {answer}")

    async def aclose(self) -> None:
        self._device.close_connections()


class _LibraryClient:
    """The library checks each download's digest and each receipt, and chooses its own node."""

    def __init__(self, session: LoadSession, device: Device, behavior: Case) -> None:
        self._session, self._device, connection = session, device, session.connection
        self._client = AsyncDeviceClient(
            connection.urls,
            connection.model_name,
            device.device_id,
            connection.get_device_token(device.device_id),
            ssl_context=connection.ssl_context,
            proxy=False,
            expect_continue=behavior.expects_continue,
            on_retry=lambda error: session.result.add_count(f"retry_after_{error.reason}_count"),
        )
        self.download_model, self.aclose = self._client.download_model, self._client.close

    async def check_in(self) -> CheckIn:
        start_seconds, check_in = self._session.get_time(), await self._client.check_in()
        self._session.record_latency("check_in", start_seconds)
        return check_in

    async def upload_update(self, base: CheckIn, payload: Payload) -> None:
        await self._client.upload_payload(
            base, b"".join(payload.parts), sample_count=64, encoding=payload.encoding_name
        )
        self._session.record_acknowledgement(self._device, base.version, payload.digest)
