"""What the devices of one load process do. Each process owns a disjoint share of the devices."""

import asyncio
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import numpy as np

from benchmarks.load.results import CheckFailedError
from benchmarks.load.session import AttemptFailedError, Device, LoadSession
from benchmarks.load.traffic import (
    Payload,
    choose_encoding_name,
    generate_device_indexes,
    generate_payloads,
)
from fedpace.protocol.messages import CheckIn, Receipt, Refusal

SLOW_LINK_KILOBITS_PER_SECOND = (20.0, 250.0)
_BYTES_PER_KILOBIT = 125


@dataclass(frozen=True)
class Share:
    """Process `index` of `count`, over all machines."""

    index: int
    count: int
    generator: np.random.Generator

    def get_devices(self, device_count: int, first_index: int = 0) -> range:
        return range(first_index + self.index, first_index + device_count, self.count)


class Workload(Protocol):
    async def run(self, session: LoadSession, share: Share) -> None: ...


@dataclass(frozen=True)
class Cycles:
    """Check-in, download and upload, from `-warm_up_seconds` to `duration_seconds`.

    With `rate` (cycles per second), arrivals are Poisson and a cycle's latency counts from its
    scheduled start. Without, `concurrency` cycles are always in progress.
    """

    duration_seconds: float
    device_count: int = 120_000
    concurrency: int = 256
    rate: float | None = None
    reconnects: bool = False  # Each cycle ends its connection, as a real device's does.
    warm_up_seconds: float = 3.0
    first_index: int = 0
    is_compact: bool = False
    # A cycle ends at its first failure, or after this long without a response. None: it retries.
    attempt_timeout_seconds: float | None = None
    uploads: bool = True  # False: a cycle is only a check-in.
    # Both need `reconnects`. The upload has its own connection, and that resumes the first one.
    splits_connection: bool = False
    resumes_session: bool = False

    async def run(self, session: LoadSession, share: Share) -> None:
        devices = share.get_devices(self.device_count, self.first_index)
        indexes = generate_device_indexes(devices, share.generator)
        payloads = await _create_payloads(session, share, self.is_compact)
        if self.attempt_timeout_seconds is not None:
            session.makes_retries, session.timeout_seconds = False, self.attempt_timeout_seconds
        active_indexes: set[int] = set()

        async def run_cycle(start_seconds: float) -> None:
            """Check in with one device after another until one is told to train.

            One `wait` may concern only that device. After a second one the node is full, so the
            cycle waits as it is told, and then chooses a node again.
            """
            device = Device(0, "", "", session.choose_node())
            device.connections = [] if self.reconnects else None
            if self.resumes_session:
                session.enable_resumption(device)
            if self.rate is None:  # Or all cycles would collect at the slowest machine.
                session.balance_device(device)
            for attempt_count in itertools.count(1):
                index = next(index for index in indexes if index not in active_indexes)
                active_indexes.add(index)
                session.change_identity(device, index)
                try:
                    wait_seconds = await self._run_job(session, device, payloads)
                except AttemptFailedError as error:
                    session.result.add_count(f"failed_with_{error}_count")
                    session.record_latency("refusal", start_seconds)
                    return
                finally:
                    active_indexes.remove(index)
                if wait_seconds is None:
                    break
                if attempt_count % 2 == 0:
                    device.close_connections()
                    if session.get_time() + wait_seconds > self.duration_seconds:
                        return await asyncio.sleep(self.duration_seconds - session.get_time())
                    await asyncio.sleep(wait_seconds)
                    device.node_index = session.choose_node()
            session.record_latency("cycle", start_seconds)
            device.close_connections()

        async def repeat_cycles() -> None:
            while (now_seconds := session.get_time()) < self.duration_seconds:
                await run_cycle(now_seconds)

        await asyncio.sleep(-self.warm_up_seconds - session.get_time())
        async with asyncio.TaskGroup() as group:
            if self.rate is None:
                for _ in share.get_devices(self.concurrency):
                    group.create_task(repeat_cycles())
                return
            start_seconds = -self.warm_up_seconds
            while start_seconds < self.duration_seconds:
                await asyncio.sleep(start_seconds - session.get_time())
                group.create_task(run_cycle(start_seconds))
                start_seconds += session.random.expovariate(self.rate / share.count)

    async def _run_job(
        self, session: LoadSession, device: Device, payloads: Iterator[Payload]
    ) -> float | None:
        """Return the seconds for which the device is told to wait, or None after its job."""
        check_in = await session.check_in(device, is_compact=self.is_compact)
        if not self.uploads:
            return None
        if check_in.action != "train":
            session.result.add_count("wait_count")
            return check_in.retry_after_seconds
        await session.download_model(device, check_in)
        if self.splits_connection:
            device.close_connections()
        if self.reconnects:
            device.headers += "Connection: close\r\n"
        upload_seconds = session.get_time()
        _require_receipt(await session.upload_update(device, check_in, next(payloads)))
        session.record_latency("acknowledgement", upload_seconds)
        if device.resumption:
            session.result.add_count("resumed_count", device.resumption.was_resumed)
        return None


@dataclass(frozen=True)
class Burst:
    """At second 0, every device opens a connection and uploads an update trained on `base`.

    The recorded latency excludes one transfer at the device's link speed.
    """

    base: CheckIn
    device_count: int
    expects_continue: bool
    link_kilobits_per_second: tuple[float, float] | None = None
    expected_reason: str | None = None  # None: every upload must be acknowledged.
    is_compact: bool = False

    async def run(self, session: LoadSession, share: Share) -> None:
        payloads = generate_payloads(
            self.base.length // 4, share.generator, choose_encoding_name(self.base, self.is_compact)
        )
        devices = [session.create_device(index) for index in share.get_devices(self.device_count)]

        async def upload_update(device: Device, payload: Payload) -> None:
            speeds, rate, transfer_seconds = self.link_kilobits_per_second, None, 0.0
            if speeds:
                rate = session.random.uniform(*speeds) * _BYTES_PER_KILOBIT
                transfer_seconds = sum(map(len, payload.parts)) / rate
            device.headers += "Connection: close\r\n"
            answer = await session.upload_update(
                device,
                self.base,
                payload,
                expects_continue=self.expects_continue,
                bytes_per_second=rate,
            )
            reason = answer.reason if isinstance(answer, Refusal) else None
            if reason != self.expected_reason:
                raise CheckFailedError(f"expected reason={self.expected_reason}, got {answer}")
            session.record_latency("upload", transfer_seconds)

        uploads = [upload_update(device, next(payloads)) for device in devices]
        await asyncio.sleep(-session.get_time())
        await asyncio.gather(*uploads)


@dataclass(frozen=True)
class CheckInProbes:
    """Poisson check-ins of devices that upload nothing, until the file `stop_path` exists."""

    rate: float
    first_index: int
    stop_path: Path
    duration_seconds: float = math.inf

    async def run(self, session: LoadSession, share: Share) -> None:
        await asyncio.sleep(-session.get_time())

        async def check_in(index: int) -> None:
            start_seconds, device = session.get_time(), session.create_device(index)
            device.headers += "Connection: close\r\n"
            await session.check_in(device)
            # Filed under its start, so that probes sent outside a failover can be told apart.
            session.result.add_latency("probe", start_seconds, session.get_time() - start_seconds)

        async with asyncio.TaskGroup() as group:
            for index in itertools.count(self.first_index + share.index, share.count):
                if self.stop_path.exists() or session.get_time() > self.duration_seconds:
                    return
                group.create_task(check_in(index))
                await asyncio.sleep(session.random.expovariate(self.rate / share.count))


@dataclass(frozen=True)
class CheckInBurst:
    """At second 0, every device opens a connection and checks in, as on a full clock minute."""

    device_count: int

    async def run(self, session: LoadSession, share: Share) -> None:
        async def check_in(device: Device) -> None:
            device.headers += "Connection: close\r\n"
            await session.check_in(device)
            session.record_latency("cycle", 0.0)

        devices = [session.create_device(index) for index in share.get_devices(self.device_count)]
        await asyncio.sleep(-session.get_time())
        await asyncio.gather(*map(check_in, devices))


@dataclass(frozen=True)
class Enrollment:
    """Every device uploads once. One check-in serves a whole batch of devices."""

    device_count: int
    concurrency: int = 1024
    batch_size: int = 100

    async def run(self, session: LoadSession, share: Share) -> None:
        payloads = await _create_payloads(session, share)
        indexes = iter(share.get_devices(self.device_count))

        async def upload_batches() -> None:
            while batch := list(itertools.islice(indexes, self.batch_size)):
                base = await session.check_in(session.create_device(batch[0]))
                for index in batch:
                    start_seconds, device = session.get_time(), session.create_device(index)
                    _require_receipt(await session.upload_update(device, base, next(payloads)))
                    session.record_latency("acknowledgement", start_seconds)

        await asyncio.sleep(-session.get_time())
        await asyncio.gather(*(upload_batches() for _ in share.get_devices(self.concurrency)))


async def _create_payloads(
    session: LoadSession, share: Share, is_compact: bool = False
) -> Iterator[Payload]:
    check_in = await session.check_in(
        session.create_device(-1 - share.index), is_compact=is_compact
    )
    return generate_payloads(
        check_in.length // 4, share.generator, choose_encoding_name(check_in, is_compact)
    )


def _require_receipt(answer: Receipt | Refusal) -> None:
    if isinstance(answer, Refusal):
        raise CheckFailedError(f"an admissible upload was refused: {answer}")
