"""The path of one upload: admission from its headers, the body, validation, commit, receipt."""

from fedpace.errors import UnavailableError
from fedpace.extents.store import ExtentStore
from fedpace.history.seal_reader import SealReader
from fedpace.ledger.devices import Device
from fedpace.ledger.state import LedgerState
from fedpace.model.encoding import ByteBuffer, get_max_payload_length
from fedpace.protocol.messages import Receipt, UploadProgress
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.config import Limits
from fedpace.server.ingest.receiver import Receiver
from fedpace.server.ingest.segment_writer import SegmentWriter
from fedpace.server.ingest.spool import Spool
from fedpace.server.ingest.upload_request import UploadRequest
from fedpace.server.replica.receipts import build_receipt, find_update
from fedpace.server.replica.replica import Replica
from fedpace.transport.http.messages import Body

# Twice the largest seal_bytes. A full etcd would refuse even the seal record that could free it.
_MAX_UNSEALED_BYTES = 512 << 20


class Ingest:
    def __init__(
        self,
        replica: Replica,
        store: ExtentStore,
        seal_reader: SealReader,
        spool: Spool,
        segment_writer: SegmentWriter,
        limits: Limits,
    ) -> None:
        self._replica, self._store, self._seal_reader = replica, store, seal_reader
        self._spool, self._segment_writer, self._limits = spool, segment_writer, limits
        max_payload_length = get_max_payload_length(replica.state.metadata.schema)
        self._receiver = Receiver(limits, spool, max_payload_length)

    async def accept_upload(self, upload: UploadRequest, body: Body) -> Receipt | UploadProgress:
        """Return a receipt only for a durable update. UnavailableError leaves the outcome open."""
        replica = self._replica
        device = replica.state.find_device(upload.device_id)
        if upload.start == upload.stop or _check_admission(replica.state, device, upload):
            await replica.run_read_barrier()
            if (receipt := await self._answer_from_ledger(upload)) is not None:
                return receipt
        self._check_capacity()
        if upload.start > 0 and (held_length := await self._find_partial(upload)) < upload.start:
            return UploadProgress("incomplete", held_length)
        is_complete = await self._receiver.receive_payload(upload, body, self._commit_payload)
        if not is_complete and upload.is_ranged:
            return UploadProgress("incomplete", self._spool.get_length(upload.compute_spool_key()))
        if not is_complete or (receipt := await self._answer_from_ledger(upload)) is None:
            # The spool entry was evicted, or uploads were paused just while the record was applied.
            raise UnavailableError("the upload was not recorded")
        return receipt

    async def _commit_payload(self, upload: UploadRequest, payload: ByteBuffer) -> None:
        try:
            await self._segment_writer.write_upload(upload, payload)
        except RefusedError:
            self._discard_partial(upload)
            raise
        self._discard_partial(upload)

    async def _answer_from_ledger(self, upload: UploadRequest) -> Receipt | None:
        """Return the stored receipt or raise the refusal; None for an admissible new update.

        The caller must have passed a read barrier.
        """
        state = self._replica.state
        device = state.find_device(upload.device_id)
        if (reason := _check_admission(state, device, upload)) is None:
            return None
        row = None
        if reason in (Reason.TOO_STALE, Reason.SUPERSEDED):
            row = await find_update(state, self._seal_reader, device, upload.base_version)
        version = state.metadata.version
        if row is None:
            raise RefusedError(reason, _describe_refusal(state, upload, reason), version)
        receipt = build_receipt(row, version)
        if receipt.digest != upload.digest.hex():
            raise RefusedError(
                Reason.CONFLICT,
                f"this device's update for base_version={upload.base_version} "
                f"has digest={receipt.digest}",
                version,
            )
        return receipt

    def _check_capacity(self) -> None:
        if not self._store.has_free_space():
            self._spool.discard_idle_entries()
            raise RefusedError(Reason.DISK_FULL, "free disk space is below reserved_disk_bytes")
        if self._replica.unsealed_bytes >= _MAX_UNSEALED_BYTES:
            raise RefusedError(Reason.OVERLOADED, "the ledger's records are not being sealed")
        if self._replica.state.updates.pending_count >= self._limits.max_pending_updates:
            raise RefusedError(
                Reason.OVERLOADED,
                f"max_pending_updates={self._limits.max_pending_updates} updates are pending",
            )

    async def _find_partial(self, upload: UploadRequest) -> int:
        """Return how many of the payload's bytes this node holds, after asking peers if need be."""
        key = upload.compute_spool_key()
        if self._spool.get_length(key) < upload.start:
            await self._spool.fetch_from_peers(key)
        return self._spool.get_length(key)

    def _discard_partial(self, upload: UploadRequest) -> None:
        if self._spool.used_bytes:
            self._spool.discard_entry(upload.compute_spool_key())


def _check_admission(
    state: LedgerState, device: Device | None, upload: UploadRequest
) -> Reason | None:
    entry = state.metadata.versions.get(upload.base_version)
    if entry is not None and entry.training.digest != upload.base_digest:
        return Reason.UNKNOWN_BASE
    return state.check_admission(device, upload.base_version)


def _describe_refusal(state: LedgerState, upload: UploadRequest, reason: Reason) -> str:
    base = f"base_version={upload.base_version}"
    match reason:
        case Reason.TOO_STALE:
            return f"{base} is below minimum_base_version={state.metadata.minimum_base_version}"
        case Reason.SUPERSEDED:
            return f"this device has an accepted update for a later version than {base}"
        case Reason.UNKNOWN_BASE:
            return f"{base} with digest={upload.base_digest.hex()} was not published"
        case _:
            return "an administrator has paused uploads"
