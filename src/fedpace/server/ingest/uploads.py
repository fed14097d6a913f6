"""The path of one upload: its credential, admission from its headers, the body, and the receipt.

It runs in a worker process, or in the ledger process of a node without workers.
"""

import msgspec

from fedpace.errors import UnavailableError
from fedpace.extents.store import ExtentStore
from fedpace.model.encoding import ByteBuffer
from fedpace.model.schema import ModelSchema
from fedpace.protocol.messages import Receipt, UploadProgress, validate_device_id
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.authentication import Authenticator
from fedpace.server.config import Limits
from fedpace.server.http.routing import convert_to_refusal
from fedpace.server.ingest import calls
from fedpace.server.ingest.receiver import Receiver
from fedpace.server.ingest.segment_writer import SegmentWriter
from fedpace.server.ingest.spool_files import SpoolFiles
from fedpace.server.ingest.upload_request import UploadRequest, parse_upload_request
from fedpace.server.replica.view import View, ViewReader
from fedpace.server.schema_digest import validate_schema_digest
from fedpace.transport.channel import Channel
from fedpace.transport.http.messages import (
    Request,
    Response,
    build_json_response,
    parse_integer,
)
from fedpace.transport.transfer_window import TransferKind, TransferWindow

# Follows the model's prefix. Its groups are the base version and the device.
UPDATE_PATTERN = "/updates/([^/]*)/(.*)"


class Ingest:
    """Keep `run` running."""

    def __init__(
        self,
        schema: ModelSchema,
        limits: Limits,
        authenticator: Authenticator,
        reader: ViewReader,
        store: ExtentStore,
        spool_files: SpoolFiles,
        ledger: Channel,
        *,
        is_in_worker: bool = False,
        window: TransferWindow | None = None,
    ) -> None:
        self._window = window or TransferWindow()
        self._schema, self._authenticator = schema, authenticator
        self._reader, self._ledger = reader, ledger
        check_free_space = store.locations.disk.space.check_free_space
        self._receiver = Receiver(limits, spool_files, ledger, check_free_space)
        self._segment_writer = SegmentWriter(schema, reader, store, ledger, is_in_worker)

    async def run(self) -> None:
        await self._segment_writer.run()

    async def handle_upload(self, request: Request, version_text: str, device_id: str) -> Response:
        validate_device_id(device_id)
        view = await self._authorize_request(request, device_id)
        base_version = parse_integer("base_version", version_text)
        try:
            validate_schema_digest(self._schema, request.headers, view.format_version)
            upload = parse_upload_request(self._schema, device_id, base_version, request.headers)
            result = await self._accept_upload(upload, request)
            # Only an embedded node can lose an acknowledged update to the restoration of a disk.
            if upload.position and len(view.members) == 1 and isinstance(result, Receipt):
                position = await self._ledger.call(calls.SIGN_POSITION, None)
                result = msgspec.structs.replace(result, position=position)
        except Exception as error:
            reason = convert_to_refusal(error).reason
            self._ledger.notify(calls.RECORD_REFUSAL, (device_id, base_version, reason))
            raise
        return build_json_response(result, 202 if isinstance(result, UploadProgress) else 200)

    async def _authorize_request(self, request: Request, device_id: str) -> View:
        header = request.headers.get("authorization")
        return (await self._reader.authorize_device(self._authenticator, header, device_id))[0]

    async def _accept_upload(
        self, upload: UploadRequest, request: Request
    ) -> Receipt | UploadProgress:
        """Return a receipt only for a durable update. UnavailableError leaves the outcome open."""
        ledger = self._ledger
        if not await ledger.call(
            calls.ADMIT_UPLOAD, calls.UploadIdentity.from_request(upload)
        ) and (receipt := await ledger.call(calls.RESOLVE_UPLOAD, upload)):
            return receipt
        result = await self._receive_upload(upload, request)
        if isinstance(result, Receipt) or (result is not None and upload.is_ranged):
            return result
        if (receipt := await ledger.call(calls.RESOLVE_UPLOAD, upload)) is None:
            # The spool entry was evicted, or uploads were paused just while the record was applied.
            raise UnavailableError("the upload was not recorded")
        return receipt

    async def _receive_upload(
        self, upload: UploadRequest, request: Request
    ) -> Receipt | UploadProgress | None:
        window, kind = self._window, TransferKind.UPLOAD
        slot = await window.acquire_slot(kind, upload.start, upload.stop, upload.payload_length)

        async def commit_if_authorized(_: UploadRequest, payload: ByteBuffer) -> Receipt | None:
            slot.renew(len(payload))
            # The body can arrive long after the headers, and after a revocation.
            await self._authorize_request(request, upload.device_id)
            return await self._commit_payload(upload, payload)

        try:
            result = await self._receiver.receive_payload(
                upload, request.body, commit_if_authorized
            )
        finally:
            slot.release()
        if upload.start == upload.stop and isinstance(result, UploadProgress):
            # Clients send the body that follows this query without `Expect`.
            window.check_capacity(kind, result.offset)
        return result

    async def _write_upload(self, upload: UploadRequest, payload: ByteBuffer) -> Receipt | None:
        try:
            return await self._segment_writer.write_upload(upload, payload)
        except RefusedError as error:
            if error.reason != Reason.NORM_TOO_LARGE:
                raise
        # That refusal is final, so it needs the `max_update_norm` from after a read barrier.
        receipt = await self._ledger.call(calls.RESOLVE_UPLOAD, upload)
        return receipt or await self._segment_writer.write_upload(upload, payload)

    async def _commit_payload(self, upload: UploadRequest, payload: ByteBuffer) -> Receipt | None:
        try:
            return await self._write_upload(upload, payload)
        except RefusedError:
            await self._ledger.call(calls.DISCARD_PARTIAL, upload.compute_spool_key())
            raise
