"""Makes validated uploads durable, in batches.

Commit order: the segment on two of three disks, then its record. Only the ledger order decides
which of several concurrent duplicates counts, so callers read the outcome from the state.
"""

import asyncio
import time
from typing import NamedTuple

from fedpace.errors import UnavailableError
from fedpace.ledger.records import SegmentRecord, UpdateHeader
from fedpace.model.encoding import ByteBuffer, get_max_payload_length
from fedpace.server.activity import Activity
from fedpace.server.batching import Batcher
from fedpace.server.replica import Replica
from fedpace.server.upload_request import UploadRequest
from fedpace.storage.extents.store import ExtentStore
from fedpace.storage.failpoints import reach_failpoint

_SEGMENT_BYTES = 8 << 20
# A header is at most 200 bytes, which keeps the record well under MAX_RECORD_BYTES.
_MAX_HEADER_COUNT = 2000
_MAX_CONCURRENT_SEGMENTS = 6
# Every node applies every record, so all nodes together append at most about 300 per second.
_INTERVAL_SECONDS_PER_NODE = 0.003


class _ValidUpload(NamedTuple):
    request: UploadRequest
    payload: ByteBuffer
    norm: float


class SegmentWriter:
    def __init__(self, replica: Replica, store: ExtentStore, activity: Activity) -> None:
        self._replica, self._store, self._activity = replica, store, activity
        max_payload_length = get_max_payload_length(replica.state.metadata.schema)
        self._batcher = Batcher(
            self._write_segment,
            max_batch_size=min(max(_SEGMENT_BYTES // max_payload_length, 1), _MAX_HEADER_COUNT),
            max_concurrent_batches=_MAX_CONCURRENT_SEGMENTS,
            get_interval_seconds=lambda: (
                _INTERVAL_SECONDS_PER_NODE * len(replica.state.metadata.members)
            ),
        )

    async def run(self) -> None:
        await self._batcher.run()

    def write_upload(
        self, request: UploadRequest, payload: ByteBuffer, norm: float
    ) -> asyncio.Future[None]:
        """Finish once this node has applied the upload's record, which is also a read barrier."""
        return self._batcher.submit(_ValidUpload(request, payload, norm))

    async def _write_segment(self, uploads: list[_ValidUpload]) -> None:
        replica = self._replica
        if not replica.has_quorum:
            # Without this, retries during an outage would fill the disks with unrecorded segments.
            await replica.synchronize()
        headers, offset = [], 0
        for request, payload, norm in uploads:
            headers.append(
                UpdateHeader(
                    request.device_id,
                    request.base_version,
                    request.digest,
                    request.sample_count,
                    request.training_loss,
                    norm,
                    request.encoding,
                    offset,
                )
            )
            offset += len(payload)
        # Read before the write: a fence in between must invalidate the record.
        incarnation, start_time = replica.incarnation, time.monotonic()
        reach_failpoint("upload.before_segment")
        extent = await self._store.append("payload", [upload.payload for upload in uploads])
        reach_failpoint("upload.after_segment")
        now = replica.clock.get_time()
        if not await replica.commit(
            SegmentRecord(replica.node_name, incarnation, now, extent, headers)
        ):
            raise UnavailableError(f"this node's incarnation={incarnation} was fenced")
        reach_failpoint("upload.after_append")
        self._activity.commit_seconds.observe(time.monotonic() - start_time)
