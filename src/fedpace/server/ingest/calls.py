"""What the process that receives an upload asks of the ledger process."""

import msgspec

from fedpace.ledger.records import Extent, UpdateHeader
from fedpace.protocol.messages import Receipt
from fedpace.protocol.reasons import Reason
from fedpace.server.ingest.upload_request import UploadRequest
from fedpace.transport.calls import Call


class StoredSegment(msgspec.Struct, frozen=True, array_like=True):
    """`incarnation` was read before the write."""

    incarnation: int
    extent: Extent
    headers: list[UpdateHeader]
    write_seconds: float


class UploadIdentity(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The fields of an `UploadRequest` that its admission depends on."""

    device_id: str
    base_version: int
    base_digest: bytes
    position: str | None
    has_body: bool

    @classmethod
    def from_request(cls, upload: UploadRequest) -> "UploadIdentity":
        has_body = upload.start < upload.stop
        return cls(
            upload.device_id, upload.base_version, upload.base_digest, upload.position, has_body
        )


class PartialUpload(msgspec.Struct, frozen=True, array_like=True):
    """The first `length` bytes of a payload, in the spool's file named `key`."""

    key: str
    device_id: str
    base_version: int
    length: int
    payload_length: int = 0  # For which the spool reserves space.


# Counts the request. True: the update is new, and its body may be read. False: call RESOLVE_UPLOAD.
ADMIT_UPLOAD = Call[UploadIdentity, bool]("admit_upload", UploadIdentity, bool)
# After a read barrier: the stored receipt or a refusal, or None if the body may be read.
RESOLVE_UPLOAD = Call[UploadRequest, Receipt | None](
    "resolve_upload", UploadRequest, Receipt | None
)
# A receipt for each header, or None where the upload needs RESOLVE_UPLOAD.
COMMIT_SEGMENT = Call[StoredSegment, list[Receipt | None]](
    "commit_segment", StoredSegment, list[Receipt | None]
)
# The same for a segment that only this node has fsynced so far. None: call COMMIT_SEGMENT later.
DELEGATE_SEGMENT = Call[StoredSegment, list[Receipt | None] | None](
    "delegate_segment", StoredSegment, list[Receipt | None] | None
)
# A position that is not before any receipt so far.
SIGN_POSITION = Call[None, str]("sign_position", None, str)
# The device, the base version and the reason.
RECORD_REFUSAL = Call[tuple[str, int, Reason], None](
    "record_refusal", tuple[str, int, Reason], None
)

# Follows every write to the spool. It raises RefusedError if the spool is full.
RECORD_PARTIAL = Call[PartialUpload, None]("record_partial", PartialUpload, None)
# The held length, after asking the other nodes if this one holds less than `length`.
FIND_PARTIAL = Call[PartialUpload, int]("find_partial", PartialUpload, int)
DISCARD_PARTIAL = Call[str, None]("discard_partial", str, None)
