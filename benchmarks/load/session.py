"""Device operations with retries across nodes, and a check of every response."""

import asyncio
import hashlib
import itertools
import math
import random
import ssl
import struct
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec
import xxhash

from benchmarks.load.failover import POLICY, FailoverTimeout, Watchdog
from benchmarks.load.http import (
    BodyConsumer,
    ConnectionPool,
    HttpConnection,
    Request,
    Response,
    TlsResumption,
)
from benchmarks.load.results import CheckFailedError, LoadResult
from benchmarks.load.traffic import Payload
from fedpace.client.retry import RetrySchedule, TransientError
from fedpace.deployment.connection import load_connection
from fedpace.protocol import messages
from fedpace.protocol.messages import CheckIn, Receipt, Refusal
from fedpace.protocol.reasons import RETRYABLE_STATUSES

_RETRY_DEADLINE_SECONDS = 300.0
_AUDIT_CONCURRENCY = 32
_AUDIT_POLL_SECONDS = 0.2
_RESOLUTION_DEADLINE_SECONDS = 120.0
# The device index, base version and payload digest of an acknowledged update.
_ACKNOWLEDGEMENT_FORMAT = struct.Struct("<qq32s")

_CHECK_IN_DECODER = msgspec.json.Decoder(CheckIn)
_RECEIPT_DECODER = msgspec.json.Decoder(Receipt)
_REFUSAL_DECODER = msgspec.json.Decoder(Refusal)


@dataclass(slots=True)
class Device:
    index: int
    device_id: str
    headers: str
    node_index: int  # The node that answered last; a failure moves the device to the next one.
    # The device's own connection, to the node at `node_index`. None: it uses shared connections.
    connections: list[HttpConnection] | None = None
    resumption: TlsResumption | None = None  # None: every handshake is a full one.
    failover_timeout: FailoverTimeout = field(default_factory=FailoverTimeout)

    def close_connections(self) -> None:
        while self.connections:
            self.connections.pop().close()


class AttemptFailedError(Exception):
    """A session without retries got a temporary refusal, or no response. It names the cause."""


class LoadSession:
    """The connections and results of one process. Times count from the Unix time `start_time`."""

    def __init__(self, directory: Path, start_time: float, seed: int) -> None:
        self.connection = load_connection(directory)
        # As firmware should offer. A system's default of P-384 costs seven times as much.
        self.connection.ssl_context.set_ecdh_curve("prime256v1")
        self._pools = [
            ConnectionPool(url, self.connection.ssl_context) for url in self.connection.urls
        ]
        self._prefix = f"/v1/models/{self.connection.model_name}"
        self._clock_offset = time.time() - time.monotonic() - start_time
        self._highest_version = 0
        self._checksums: dict[str, int] = {}
        self._acknowledgements = bytearray()
        self.makes_retries, self.timeout_seconds = True, POLICY.idle_timeout_seconds
        self.random = random.Random(seed)
        self.result = LoadResult()

    def get_time(self) -> float:
        return time.monotonic() + self._clock_offset

    def record_latency(self, name: str, start_seconds: float) -> None:
        now_seconds = self.get_time()
        self.result.add_latency(name, now_seconds, now_seconds - start_seconds)

    def choose_node(self) -> int:
        return self.random.randrange(len(self._pools))

    def enable_resumption(self, device: Device) -> None:
        """Use TLS 1.2 with session tickets, as the reference firmware does."""
        self.connection.ssl_context.maximum_version = ssl.TLSVersion.TLSv1_2
        device.resumption = TlsResumption(self.connection.ssl_context)

    def create_device(self, index: int) -> Device:
        self.change_identity(device := Device(0, "", "", self.choose_node()), index)
        return device

    def change_identity(self, device: Device, index: int) -> None:
        device.index, device.device_id = index, f"meter-{index}"
        token = self.connection.get_device_token(device.device_id)
        device.headers = f"Authorization: Bearer {token}\r\n"

    def balance_device(self, device: Device) -> None:
        """Move the device to a random node if that is less busy, as a load balancer would."""
        index = self.random.randrange(len(self._pools))
        if self._pools[index].active_count < self._pools[device.node_index].active_count:
            device.node_index = index

    async def check_in(self, device: Device, *, is_compact: bool = False) -> CheckIn:
        headers = device.headers + (f"{messages.FEATURES_HEADER}: compact\r\n" * is_compact)
        request = Request("GET", f"{self._prefix}/check-in/{device.device_id}", headers)
        minimum_version, start_seconds = self._highest_version, self.get_time()
        response = await self._send_with_retries(device, request)
        self.record_latency("check_in", start_seconds)
        check_in = _CHECK_IN_DECODER.decode(_require_success(request, response))
        if check_in.version < minimum_version:
            raise CheckFailedError(f"version={check_in.version} after version={minimum_version}")
        self._highest_version = max(self._highest_version, check_in.version)
        return check_in

    async def download_model(self, device: Device, check_in: CheckIn) -> None:
        """Check a version's SHA-256 once, and later downloads against that copy's XXH3."""
        path = f"{self._prefix}/versions/{check_in.version}/training"
        if digest := check_in.compact_digest:
            path = f"{self._prefix}/weights/{check_in.version}/{digest}"
            self.result.add_count("compact_download_count")
        digest = digest or check_in.digest
        request, checksum = Request("GET", path, device.headers), xxhash.xxh3_64()
        expected_checksum, chunks = self._checksums.get(digest), list[bytes]()

        def start_attempt() -> BodyConsumer:
            checksum.reset()
            chunks.clear()
            return chunks.append if expected_checksum is None else checksum.update

        _require_success(request, await self._send_with_retries(device, request, start_attempt))
        if expected_checksum is None:
            body = b"".join(chunks)
            is_intact = hashlib.sha256(body).hexdigest() == digest
            self._checksums[digest] = xxhash.xxh3_64_intdigest(body)
        else:
            is_intact = checksum.intdigest() == expected_checksum
        if not is_intact:
            raise CheckFailedError(f"{path} does not match digest={digest}")

    async def upload_update(
        self,
        device: Device,
        base: CheckIn,
        payload: Payload,
        *,
        expects_continue: bool = False,
        bytes_per_second: float | None = None,
    ) -> Receipt | Refusal:
        """Return the receipt, or a refusal that no retry can change."""
        headers = (
            f"{device.headers}{messages.DIGEST_HEADER}: {payload.digest}\r\n"
            f"{messages.BASE_DIGEST_HEADER}: {base.digest}\r\n"
            f"{messages.ENCODING_HEADER}: {payload.encoding_name}\r\n"
            f"{messages.SAMPLE_COUNT_HEADER}: {64 + device.index % 64}\r\n"
        )
        path = f"{self._prefix}/updates/{base.version}/{device.device_id}"
        request = Request("PUT", path, headers, payload.parts, expects_continue, bytes_per_second)
        response = await self._send_with_retries(device, request)
        if response.status != 200:
            self.result.add_count("refused_after_body_count", response.was_body_sent)
            return _REFUSAL_DECODER.decode(response.body)
        receipt = _check_receipt(response, base.version, payload.digest)
        self.record_acknowledgement(device, base.version, payload.digest)
        return receipt

    def record_acknowledgement(self, device: Device, base_version: int, digest: str) -> None:
        self.result.add_count("acknowledged_count")
        self._acknowledgements += _ACKNOWLEDGEMENT_FORMAT.pack(
            device.index, base_version, bytes.fromhex(digest)
        )

    async def audit_receipts(self, stride: int = 1) -> None:
        """Fetch the final receipt of every `stride`-th acknowledged update, from a random node."""
        self.makes_retries = True
        acknowledgements = _ACKNOWLEDGEMENT_FORMAT.iter_unpack(self._acknowledgements)
        sample = itertools.islice(acknowledgements, 0, None, stride)
        deadline_seconds = self.get_time() + _RESOLUTION_DEADLINE_SECONDS

        async def audit_sample() -> None:
            for index, base_version, digest in sample:
                device = self.create_device(index)
                path = f"{self._prefix}/updates/{base_version}/{device.device_id}"
                request = Request("GET", path, device.headers)
                while (response := await self._send_with_retries(device, request)).status == 200:
                    status = _check_receipt(response, base_version, digest.hex()).status
                    if status != "pending" or self.get_time() > deadline_seconds:
                        self.result.add_count(f"{status}_count")
                        break
                    await asyncio.sleep(_AUDIT_POLL_SECONDS)
                else:
                    self.result.add_count("lost_count")

        await asyncio.gather(*(audit_sample() for _ in range(_AUDIT_CONCURRENCY)))

    async def _send_with_retries(
        self,
        device: Device,
        request: Request,
        start_attempt: Callable[[], BodyConsumer] | None = None,
    ) -> Response:
        """Retry on the shipped client's schedule, through the nodes in either direction."""
        start_seconds, node_count = self.get_time(), len(self._pools)
        schedule, step, position = None, 0, 0
        while self.get_time() < start_seconds + _RETRY_DEADLINE_SECONDS:
            try:
                response = await self._send_attempt(device, request, start_attempt)
            except OSError as error:
                failure = TransientError(type(error).__name__)
            else:
                if response.status not in RETRYABLE_STATUSES:
                    return response
                refusal = _REFUSAL_DECODER.decode(response.body)
                failure = TransientError(
                    refusal.reason,
                    reason=refusal.reason,
                    retry_after_seconds=refusal.retry_after_seconds or 0.0,
                )
            device.close_connections()
            if not self.makes_retries:
                raise AttemptFailedError(str(failure))
            self.result.add_count(f"retry_after_{failure}_count")
            if schedule is None:
                schedule = RetrySchedule(POLICY, node_count, self.random)
                step = self.random.choice((-1, 1))
            position, delay_seconds = schedule.schedule_retry(
                position, failure, self.get_time() - start_seconds
            )
            device.node_index = (device.node_index + step) % node_count
            await asyncio.sleep(delay_seconds)
        raise CheckFailedError(f"{request.method} {request.path} had no final response: {failure}")

    async def _send_attempt(
        self, device: Device, request: Request, start_attempt: Callable[[], BodyConsumer] | None
    ) -> Response:
        pool, node_count = self._pools[device.node_index], len(self._pools)
        transfer_seconds = sum(map(len, request.body)) / (request.bytes_per_second or math.inf)
        consume_body = start_attempt() if start_attempt else None
        send_request = partial(
            pool.send_request,
            request,
            self.timeout_seconds + transfer_seconds,
            consume_body,
            device.connections,
            device.resumption,
        )
        if node_count == 1 or not self.makes_retries:
            return await send_request()
        watchdog = Watchdog(device.failover_timeout, node_count, pool.check_readiness)
        return await watchdog.run_attempt(send_request(watchdog))


def _require_success(request: Request, response: Response) -> bytes:
    if response.status != 200:
        raise CheckFailedError(f"{request.path} gave status={response.status}: {response.body!r}")
    return response.body


def _check_receipt(response: Response, base_version: int, digest: str) -> Receipt:
    receipt = _RECEIPT_DECODER.decode(response.body)
    is_resolved_too_early = receipt.status != "pending" and (receipt.version or 0) <= base_version
    if (receipt.base_version, receipt.digest) != (base_version, digest) or is_resolved_too_early:
        raise CheckFailedError(f"expected {base_version=} and {digest=}, got {receipt}")
    return receipt
