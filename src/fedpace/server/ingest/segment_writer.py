"""Validates uploads and makes them durable, in batches.

Commit order: the segment on two of three disks, then its record, which the ledger process appends.
"""

import asyncio
import math
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from fedpace.extents.store import ExtentStore
from fedpace.ledger.records import Extent, UpdateHeader
from fedpace.log.etcd.failover import start_task
from fedpace.model.encoding import (
    ByteBuffer,
    compute_payload_norm,
    compute_role_norms,
    decode_vector,
    get_max_payload_length,
    has_minimum_integer,
)
from fedpace.model.schema import ModelSchema
from fedpace.protocol.messages import Receipt
from fedpace.protocol.reasons import RefusedError
from fedpace.runtime.failpoints import reach_failpoint
from fedpace.server.ingest.calls import COMMIT_SEGMENT, DELEGATE_SEGMENT, StoredSegment
from fedpace.server.ingest.throttle import CommitThrottle
from fedpace.server.ingest.upload_request import UploadRequest, validate_payload
from fedpace.server.replica.batching import (
    BURST_COUNT,
    Batcher,
    LoadInterval,
    compute_batch_interval,
)
from fedpace.server.replica.view import ViewReader
from fedpace.transport.channel import Channel

_SEGMENT_BYTES = 8 << 20
# A header is at most 200 bytes, which keeps the record well under MAX_RECORD_BYTES.
_MAX_HEADER_COUNT = 2000
# Enough to overlap hashing, replication and the append. With three, a burst left the event loop
# idle for a quarter of the time.
_MAX_CONCURRENT_SEGMENTS = 6
# Hashing releases the GIL. For less than this, a switch of threads costs more than it frees.
_INLINE_BYTES = 512 << 10
_VALIDATION_THREAD_COUNT = 2
# A worker has no idle core for a thread, which only keeps a large model from blocking its loop.
_WORKER_INLINE_BYTES = _SEGMENT_BYTES
# Each segment costs three fsyncs, and every worker writes its own. A busy worker waits longer, for
# larger segments: the longest at this many uploads per second.
_WORKER_INTERVAL_RANGE, _BUSY_WORKER_RATE = (0.01, 0.04), 200.0
# A replicated segment has about three times the fixed cost; see journal/cycle-cpu.md.
_REPLICATED_INTERVAL_RATIO, _MAX_REPLICATED_INTERVAL_SECONDS = 3, 0.08


@dataclass(slots=True)
class _Upload:
    request: UploadRequest
    payload: ByteBuffer
    norm: float
    role_norms: tuple[float, float] | None
    refusal: RefusedError | None = None
    receipt: Receipt | None = None


class SegmentWriter:
    def __init__(
        self,
        schema: ModelSchema,
        reader: ViewReader,
        store: ExtentStore,
        ledger: Channel,
        is_in_worker: bool,
    ) -> None:
        self._schema, self._reader, self._store, self._ledger = schema, reader, store, ledger
        max_payload_length = get_max_payload_length(schema)
        self._threads = ThreadPoolExecutor(_VALIDATION_THREAD_COUNT, "validation")
        self._inline_bytes = _WORKER_INLINE_BYTES if is_in_worker else _INLINE_BYTES
        self._is_in_worker = is_in_worker
        self._load_interval = LoadInterval(_WORKER_INTERVAL_RANGE[1], _BUSY_WORKER_RATE)
        self._throttle = CommitThrottle(reader.shared)
        self._batcher = Batcher(
            self._write_segment,
            max_batch_size=min(max(_SEGMENT_BYTES // max_payload_length, 1), _MAX_HEADER_COUNT),
            max_concurrent_batches=_MAX_CONCURRENT_SEGMENTS,
            get_interval_seconds=self._compute_interval_seconds,
            wait_before_batch=self._throttle.wait_before_commit,
            burst_count=BURST_COUNT,
        )

    async def run(self) -> None:
        with self._threads:
            await self._batcher.run()

    async def write_upload(self, request: UploadRequest, payload: ByteBuffer) -> Receipt | None:
        """Return once this node has applied the upload's record; None if it may have been ignored.

        A malformed payload raises RefusedError, and is not stored.
        """
        arguments = self._schema, payload, request.encoding, request.has_nan_marker
        # Right after its arrival the payload is in the CPU cache, and its norm costs little.
        if len(payload) <= self._inline_bytes:
            norms = _compute_norm(*arguments)
        else:
            norms = await asyncio.wrap_future(self._threads.submit(_compute_norm, *arguments))
        upload = _Upload(request, payload, *norms)
        await self._batcher.submit(upload)
        if upload.refusal is not None:
            # A new exception, so that no reference cycle keeps the payload in memory.
            raise RefusedError(*upload.refusal.args)
        return upload.receipt

    def _compute_interval_seconds(self) -> float:
        seconds = compute_batch_interval(len(self._reader.view.members))
        if not self._is_in_worker:
            return seconds
        load_seconds = self._load_interval.compute_seconds(time.monotonic())
        if len(self._reader.view.members) > 1:
            load_seconds *= _REPLICATED_INTERVAL_RATIO
            load_seconds = min(load_seconds, _MAX_REPLICATED_INTERVAL_SECONDS)
        return max(seconds, _WORKER_INTERVAL_RANGE[0], load_seconds)

    async def _write_segment(self, uploads: list[_Upload]) -> None:
        self._load_interval.add_uploads(len(uploads), time.monotonic())
        view = await self._reader.read_view()
        arguments = uploads, view.max_update_norm
        if sum(len(upload.payload) for upload in uploads) <= self._inline_bytes:
            headers = _validate_uploads(*arguments)
        else:
            headers = await asyncio.wrap_future(self._threads.submit(_validate_uploads, *arguments))
        if not headers:
            return
        uploads = [upload for upload in uploads if upload.refusal is None]
        # Read before the write: a fence in between must invalidate the record.
        incarnation, start_time = self._reader.view.incarnation, time.monotonic()
        reach_failpoint("upload.before_segment")
        delegations: list[asyncio.Future[list[Receipt | None] | None]] = []

        def build_segment(extent: Extent) -> StoredSegment:
            return StoredSegment(incarnation, extent, headers, time.monotonic() - start_time)

        def delegate_segment(extent: Extent) -> None:
            call = self._ledger.call(DELEGATE_SEGMENT, build_segment(extent))
            delegations.append(start_task(call))

        extent = await self._store.writer.append(
            "payload",
            [upload.payload for upload in uploads],
            on_local_copy=delegate_segment if self._reader.shared.is_leader_distant else None,
        )
        reach_failpoint("upload.after_segment")
        receipts = await delegations[0] if delegations else None
        receipts = receipts or await self._ledger.call(COMMIT_SEGMENT, build_segment(extent))
        for upload, receipt in zip(uploads, receipts, strict=True):
            upload.receipt = receipt
        self._throttle.record_commit(time.monotonic() - start_time)


def _compute_norm(
    schema: ModelSchema, payload: ByteBuffer, encoding: int, has_nan_marker: bool
) -> tuple[float, tuple[float, float] | None]:
    """Return the header's `norm` and `role_norms`."""
    if has_nan_marker and has_minimum_integer(schema, payload, encoding):
        return math.nan, None
    vector = decode_vector(schema, payload, encoding)
    return compute_payload_norm(vector), compute_role_norms(schema, vector)


def _validate_uploads(uploads: list[_Upload], max_update_norm: float) -> list[UpdateHeader]:
    """Set `refusal` on each malformed upload, and return the headers of the others."""
    headers, offset = [], 0
    for upload in uploads:
        request = upload.request
        try:
            validate_payload(request, upload.payload, upload.norm, max_update_norm)
        except RefusedError as error:
            upload.refusal = error.with_traceback(None)
            continue
        headers.append(
            UpdateHeader(
                request.device_id,
                request.base_version,
                request.digest,
                request.sample_count,
                request.training_loss,
                upload.norm,
                request.encoding,
                offset,
                request.work_fraction,
                request.downloaded_bytes,
                upload.role_norms,
            )
        )
        offset += len(upload.payload)
    return headers
