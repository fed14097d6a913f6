"""The ledger process's part of an upload: admission, the segment's record and the receipt.

Only the ledger order decides which of several concurrent duplicates counts, so every receipt is
read from the applied state.
"""

import time
from contextlib import suppress

from fedpace.errors import FedpaceError
from fedpace.extents.store import ExtentStore
from fedpace.history.seal_reader import SealReader
from fedpace.ledger.check_in import compute_pause_wait
from fedpace.ledger.records import UpdateHeader
from fedpace.ledger.state import LedgerState
from fedpace.protocol.admin_messages import RecentRefusal
from fedpace.protocol.messages import Receipt
from fedpace.protocol.reasons import HTTP_STATUS, RETRYABLE_STATUSES, Reason, RefusedError
from fedpace.runtime.failpoints import reach_failpoint
from fedpace.server.activity import Activity
from fedpace.server.config import Limits
from fedpace.server.http.rate_limit import RateLimiter
from fedpace.server.ingest import calls
from fedpace.server.ingest.calls import StoredSegment, UploadIdentity
from fedpace.server.ingest.spool import Spool
from fedpace.server.ingest.upload_request import UploadRequest
from fedpace.server.replica.deferred_jobs import DeferredJobs
from fedpace.server.replica.delegation import DISTANT_SECONDS
from fedpace.server.replica.receipts import build_pending_receipt, build_receipt, find_update
from fedpace.server.replica.replica import Replica
from fedpace.server.stale_data.guard import StaleDataGuard
from fedpace.serving.check_ins import build_refusal_record
from fedpace.transport.channel import Channel

# Twice the largest seal_bytes. A full etcd would refuse even the seal record that could free it.
_MAX_UNSEALED_BYTES = 512 << 20


class Admission:
    def __init__(
        self,
        replica: Replica,
        store: ExtentStore,
        seal_reader: SealReader,
        spool: Spool,
        activity: Activity,
        rate_limiter: RateLimiter,
        limits: Limits,
        stale_data_guard: StaleDataGuard,
    ) -> None:
        self._replica, self._store, self._seal_reader = replica, store, seal_reader
        self._spool, self._activity = spool, activity
        self._stale_data_guard, self._refused_jobs = stale_data_guard, DeferredJobs(replica)
        self._rate_limiter, self._limits = rate_limiter, limits

    def add_handlers(self, channel: Channel) -> None:
        channel.add_handler(calls.ADMIT_UPLOAD, self._admit_upload)
        channel.add_handler(calls.RESOLVE_UPLOAD, self._resolve_upload)
        channel.add_handler(calls.COMMIT_SEGMENT, self._commit_segment)
        channel.add_handler(calls.DELEGATE_SEGMENT, self._delegate_segment)
        channel.add_handler(calls.SIGN_POSITION, lambda _: self._stale_data_guard.sign_position())
        channel.add_handler(calls.RECORD_REFUSAL, self._record_refusal)
        self._spool.add_handlers(channel)

    def _admit_upload(self, upload: UploadIdentity) -> bool:
        self._rate_limiter.count_request(upload.device_id)
        self._stale_data_guard.check_upload(
            upload.device_id, upload.base_version, upload.base_digest, upload.position
        )
        state = self._replica.state
        # Without a quorum, retries would fill the disks with segments that no record refers to.
        if not upload.has_body or not self._replica.has_quorum or _check_admission(state, upload):
            return False
        self._check_capacity()
        return True

    async def _resolve_upload(self, upload: UploadRequest) -> Receipt | None:
        await self._replica.run_read_barrier()
        if (receipt := await self._answer_from_ledger(upload)) is None:
            self._check_capacity()
        else:
            await self._replica.confirm_applied_records()
        return receipt

    async def _delegate_segment(self, segment: StoredSegment) -> list[Receipt | None] | None:
        delegation = self._replica.delegation
        if delegation is not None and delegation.find_delegate([segment.extent]):
            with suppress(FedpaceError):
                return await self._commit_segment(segment, is_delegated=True)
        return None

    async def _commit_segment(
        self, segment: StoredSegment, *, is_delegated: bool = False
    ) -> list[Receipt | None]:
        replica, start_time = self._replica, time.monotonic()
        if replica.delegation and (is_delegated or segment.write_seconds >= DISTANT_SECONDS):
            replica.delegation.request_refresh()
        version, headers = replica.state.version, segment.headers
        is_fully_accepted = await replica.commit_segment(
            segment.incarnation, (segment.extent, headers), is_delegated=is_delegated
        )
        reach_failpoint("upload.after_append")
        receipts = self._build_receipts(headers, version if is_fully_accepted else None)
        await replica.confirm_applied_records()
        self._activity.commit_seconds.observe(segment.write_seconds + time.monotonic() - start_time)
        return receipts

    def _build_receipts(
        self, headers: list[UpdateHeader], accepting_version: int | None
    ) -> list[Receipt | None]:
        """`accepting_version` is the version before a commit that accepted all of `headers`."""
        if (version := self._replica.state.version) != accepting_version:
            return [self._find_new_receipt(header) for header in headers]
        # Only a new version resolves an update, so all of them are pending.
        if self._spool.used_bytes:
            for header in headers:
                self._spool.discard_superseded_entries(header.device_id, header.base_version)
        return [build_pending_receipt(item.base_version, item.digest, version) for item in headers]

    def _find_new_receipt(self, header: UpdateHeader) -> Receipt | None:
        """Return the receipt if `header` is its device's last accepted update, and unsealed."""
        state = self._replica.state
        if (device := state.find_device(header.device_id)) is None:
            return None
        base_version = device.history.base_version
        self._spool.discard_superseded_entries(header.device_id, base_version)
        if base_version != header.base_version or device.last_update < state.updates.first_number:
            return None
        receipt = build_receipt(state.updates.get_row(device.last_update), state)
        return receipt if receipt.digest == header.digest.hex() else None

    def _record_refusal(self, refusal: tuple[str, int, Reason]) -> None:
        replica, versions = self._replica, self._replica.state.versions
        # For a base version that is no longer in memory, the oldest one gives a lower bound.
        known_version = max(refusal[1], next(iter(versions)))
        entry = versions.get(known_version) or replica.state.get_current_entry()
        now = replica.clock.get_time()
        if HTTP_STATUS[refusal[2]] not in RETRYABLE_STATUSES:
            self._activity.failed_jobs.record_job(refusal[0])  # Another node may have offered it.
            self._activity.failed_jobs.record_failure(replica.state.metadata, refusal[0], now)
        if refusal[2] in (Reason.NON_FINITE, Reason.NORM_TOO_LARGE) and (
            record := build_refusal_record(replica.state, refusal[0], refusal[1], now)
        ):
            self._refused_jobs.add_record(record)
        self._activity.record_refusal(
            RecentRefusal(now, replica.node_name, *refusal), now - entry.time_seconds
        )

    async def _answer_from_ledger(self, upload: UploadRequest) -> Receipt | None:
        """Return the stored receipt or raise the refusal; None for an admissible new update.

        The caller must have passed a read barrier.
        """
        state = self._replica.state
        if (reason := _check_admission(state, upload)) is None:
            return None
        row = None
        if reason in (Reason.TOO_STALE, Reason.SUPERSEDED):
            device = state.find_device(upload.device_id)
            row = await find_update(state, self._seal_reader, device, upload.base_version)
        version = state.version
        if row is None:
            error = RefusedError(reason, _describe_refusal(state, upload, reason), version)
            if reason == Reason.PAUSED:
                now_seconds = self._replica.clock.get_time()
                error.minimum_retry_seconds = compute_pause_wait(state.metadata, now_seconds)
            raise error
        receipt = build_receipt(row, state)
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


def _check_admission(state: LedgerState, upload: UploadRequest | UploadIdentity) -> Reason | None:
    entry = state.metadata.versions.get(upload.base_version)
    if entry is not None and entry.training.digest != upload.base_digest:
        return Reason.UNKNOWN_BASE
    return state.check_base_version(state.find_base_version(upload.device_id), upload.base_version)


def _describe_refusal(state: LedgerState, upload: UploadRequest, reason: Reason) -> str:
    base = f"base_version={upload.base_version}"
    match reason:
        case Reason.TOO_STALE:
            return f"{base} is below minimum_base_version={state.minimum_base_version}"
        case Reason.SUPERSEDED:
            return f"this device has an accepted update for a later version than {base}"
        case Reason.UNKNOWN_BASE:
            return f"{base} with digest={upload.base_digest.hex()} was not published"
        case _:
            return "an administrator has paused uploads"
