"""Workloads for several machines: a population's check-ins, and latencies by node."""

import asyncio
import ssl
from dataclasses import dataclass

from benchmarks.load.results import CheckFailedError
from benchmarks.load.session import AttemptFailedError, LoadSession
from benchmarks.load.traffic import (
    choose_encoding_name,
    generate_device_indexes,
    generate_payloads,
)
from benchmarks.load.workloads import Share, Workload
from fedpace.protocol.messages import Refusal

_WARM_UP_SECONDS, _ATTEMPT_TIMEOUT_SECONDS = 3.0, 10.0


@dataclass(frozen=True)
class PopulationCheckIns:
    """Poisson check-ins on new connections, with one attempt each.

    `job_fraction` of the devices that are told to train download and upload at once. With
    `resumes_session`, each has a TLS 1.2 ticket of its node, as the reference firmware does.
    """

    duration_seconds: float
    device_count: int
    rate: float
    job_fraction: float
    resumes_session: bool

    async def run(self, session: LoadSession, share: Share) -> None:
        indexes = generate_device_indexes(share.get_devices(self.device_count), share.generator)
        first = await session.check_in(session.create_device(next(indexes)), is_compact=True)
        encoding_name = choose_encoding_name(first, True)
        payloads = generate_payloads(first.length // 4, share.generator, encoding_name)
        session.makes_retries, session.timeout_seconds = False, _ATTEMPT_TIMEOUT_SECONDS
        trained_indexes: set[int] = set()
        tickets: dict[int, ssl.SSLSession | None] = {}  # By node.

        async def check_in(index: int, start_seconds: float) -> None:
            device = session.create_device(index)
            device.connections = []
            if self.resumes_session:
                session.enable_resumption(device)
                device.resumption.session = tickets.get(device.node_index)
            try:
                reply = await session.check_in(device, is_compact=True)
                if device.resumption:
                    tickets[device.node_index] = device.resumption.session
                    session.result.add_count("resumed_count", device.resumption.was_resumed)
                session.record_latency("cycle", start_seconds)
                session.result.add_count(f"{reply.action}_count")
                is_drawn = session.random.random() < self.job_fraction
                if reply.action == "train" and is_drawn and index not in trained_indexes:
                    trained_indexes.add(index)
                    await session.download_model(device, reply)
                    start_seconds = session.get_time()
                    answer = await session.upload_update(device, reply, next(payloads))
                    if isinstance(answer, Refusal):
                        raise CheckFailedError(f"an admissible upload was refused: {answer}")
                    session.record_latency("acknowledgement", start_seconds)
            except AttemptFailedError as error:
                session.result.add_count(f"failed_with_{error}_count")
                session.record_latency("refusal", start_seconds)
            device.close_connections()

        start_seconds = -_WARM_UP_SECONDS
        async with asyncio.TaskGroup() as group:
            while start_seconds < self.duration_seconds:
                if (delay_seconds := start_seconds - session.get_time()) > 0:
                    await asyncio.sleep(delay_seconds)
                group.create_task(check_in(next(indexes), start_seconds))
                start_seconds += session.random.expovariate(self.rate / share.count)


@dataclass(frozen=True)
class LatenciesByNode:
    """Also records each operation by node, as in `check_in@0`, and the downloads."""

    workload: Workload

    async def run(self, session: LoadSession, share: Share) -> None:
        def add_timer(name: str) -> None:
            method = getattr(session, name)

            async def run_with_timer(device, *arguments, **keywords):
                start_seconds = session.get_time()
                result = await method(device, *arguments, **keywords)
                if name == "download_model":
                    session.record_latency("download", start_seconds)
                if start_seconds >= 0:
                    seconds = session.get_time() - start_seconds
                    session.result.add_latency(f"{name}@{device.node_index}", 0, seconds)
                return result

            setattr(session, name, run_with_timer)

        for name in ("check_in", "download_model", "upload_update"):
            add_timer(name)
        await self.workload.run(session, share)
