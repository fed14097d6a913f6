"""Both ends of the calls with which nodes write, read and verify each other's copies."""

import struct
from collections.abc import Awaitable, Callable, Mapping

import msgspec

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.archive import Archive
from fedpace.extents.disk import LocalDisk
from fedpace.extents.runs import Span, StoredRanges
from fedpace.ledger.records import Extent, Member, decode_value, encode_value
from fedpace.model.encoding import ByteBuffer
from fedpace.transport.background_transfers import BackgroundTransfers, is_in_background
from fedpace.transport.buffers import allocate_aligned
from fedpace.transport.calls import Call
from fedpace.transport.peer_calls import send_call, serve_call
from fedpace.transport.peers import PeerClient, PeerServer
from fedpace.transport.progress import TransferProgress

# A write's body is the blocks, the file name, and then the offset and the length of the blocks.
# The blocks come first, so that they arrive aligned.
_TRAILER_FORMAT = struct.Struct("<QQ")
_BASE_TIMEOUT_SECONDS = 5.0
_MINIMUM_BYTES_PER_SECOND = 1 << 20

# The calls that carry blocks have raw bodies, which need no copy.
_VERIFY = Call[Extent, None]("extent.verify", Extent, None)
_PROBE = Call[None, None]("extent.probe", None, None)
_FIND_ARCHIVED = Call[tuple[str, Extent], bool]("extent.find_archived", tuple[str, Extent], bool)
_LIST_UNCONFIRMED = Call[list[Extent], list[Extent]](
    "extent.list_unconfirmed", list[Extent], list[Extent]
)
_LIST_STORED = Call[list[Span], StoredRanges]("extent.list_stored", list[Span], StoredRanges)


class _ReadRequest(msgspec.Struct, array_like=True):
    extent: Extent
    start: int  # From the extent's first byte.
    length: int


def compute_timeout_seconds(byte_count: int) -> float:
    return _BASE_TIMEOUT_SECONDS + byte_count / _MINIMUM_BYTES_PER_SECOND


class RemoteDisks:
    """Every method raises UnavailableError unless the member answers.

    Under `run_in_background`, blocks travel in pieces, as the path's congestion allows.
    """

    def __init__(self, client: PeerClient | None, background: BackgroundTransfers) -> None:
        self._client, self.background = client, background

    async def write_blocks(
        self,
        member: Member,
        file_name: str,
        offset: int,
        blocks: memoryview,
        progress: TransferProgress,
    ) -> None:
        async def write_piece(start: int, end: int) -> bool:
            trailer = file_name.encode() + _TRAILER_FORMAT.pack(offset + start, end - start)
            parts: list[ByteBuffer] = [blocks[start:end], trailer]
            await self._call_member(member, "extent.write", parts, end - start, progress)
            if end - start < len(blocks):
                progress.record_progress()
            return True

        if is_in_background():
            await self.background.transfer_in_pieces(member, len(blocks), write_piece)
        else:
            await write_piece(0, len(blocks))

    async def read_range(
        self, member: Member, extent: Extent, start: int, length: int
    ) -> memoryview:
        """Return unverified bytes, or none if the member has no good copy."""

        def encode_request(offset: int, byte_count: int) -> bytes:
            return encode_value(_ReadRequest(extent, start + offset, byte_count))

        data = await self._read_bytes(member, "extent.read", encode_request, length)
        return memoryview(b"") if data is None else data

    async def relay_range(
        self, member: Member, extent: Extent, start: int, length: int
    ) -> memoryview:
        """As `read_range`, but the member reads from any source that it can reach."""
        body = encode_value(_ReadRequest(extent, start, length))
        return await self._call_member(member, "extent.relay", [body], extent.length)

    async def read_span(self, member: Member, span: Span) -> memoryview | None:
        """Return unverified bytes, or None if the member's file does not have the range."""

        def encode_request(offset: int, byte_count: int) -> bytes:
            return encode_value(
                Span(span.file_name, span.offset + offset, byte_count, span.holders)
            )

        return await self._read_bytes(member, "extent.span", encode_request, span.length)

    async def verify_copy(self, member: Member, extent: Extent) -> None:
        """Have the member read its copy back, after repairing it if necessary."""
        timeout_seconds = compute_timeout_seconds(extent.length)
        await send_call(self._get_client(member), member, _VERIFY, extent, timeout_seconds)

    async def list_unconfirmed(self, member: Member, extents: list[Extent]) -> list[Extent]:
        timeout_seconds = compute_timeout_seconds(sum(extent.length for extent in extents))
        client = self._get_client(member)
        return await send_call(client, member, _LIST_UNCONFIRMED, extents, timeout_seconds)

    async def list_stored_ranges(self, member: Member, spans: list[Span]) -> StoredRanges:
        client = self._get_client(member)
        return await send_call(client, member, _LIST_STORED, spans, _BASE_TIMEOUT_SECONDS)

    async def check_writable(self, member: Member) -> None:
        await send_call(self._get_client(member), member, _PROBE, None, _BASE_TIMEOUT_SECONDS)

    async def has_archived_extent(self, member: Member, url: str, extent: Extent) -> bool:
        """Return whether the member can read it from that archive. From format 3 on."""
        client, timeout_seconds = self._get_client(member), compute_timeout_seconds(extent.length)
        return await send_call(client, member, _FIND_ARCHIVED, (url, extent), timeout_seconds)

    async def _read_bytes(
        self, member: Member, name: str, encode_request: Callable[[int, int], bytes], length: int
    ) -> memoryview | None:
        """`encode_request` takes the offset within the `length` bytes, and a piece's length."""
        pieces: dict[int, memoryview] = {}

        async def read_piece(start: int, end: int) -> bool:
            request = encode_request(start, end - start)
            pieces[start] = await self._call_member(member, name, [request], end - start)
            return len(pieces[start]) == end - start

        if is_in_background() and length:
            is_complete = await self.background.transfer_in_pieces(member, length, read_piece)
        else:
            is_complete = await read_piece(0, length)
        if not is_complete:
            return None
        if len(pieces) == 1:
            return pieces[0]
        data = allocate_aligned(length)
        for start, piece in pieces.items():
            data[start : start + len(piece)] = piece
        return data

    async def _call_member(
        self,
        member: Member,
        name: str,
        parts: list[ByteBuffer],
        byte_count: int,
        progress: TransferProgress | None = None,
    ) -> memoryview:
        timeout_seconds = compute_timeout_seconds(byte_count)
        return await self._get_client(member).call_with_buffers(
            member, name, parts, timeout_seconds, progress or TransferProgress()
        )

    def _get_client(self, member: Member) -> PeerClient:
        if self._client is None:
            raise UnavailableError(f"this store has no connection to node={member.name}")
        return self._client


def add_handlers(
    server: PeerServer,
    disk: LocalDisk,
    *,
    read_local: Callable[[Extent], memoryview | None],
    read_any_copy: Callable[[Extent], Awaitable[memoryview]],
    verify_copy: Callable[[Extent], Awaitable[None]],
    list_unconfirmed: Callable[[list[Extent]], Awaitable[list[Extent]]],
    archives: Mapping[str, Archive],
) -> None:
    async def handle_write(body: memoryview) -> bytes:
        offset, length = _TRAILER_FORMAT.unpack(body[-_TRAILER_FORMAT.size :])
        file_name = str(body[length : -_TRAILER_FORMAT.size], "utf-8")
        await disk.write_blocks(file_name, offset, body[:length])
        return b""

    async def handle_read(body: memoryview) -> ByteBuffer:
        request = decode_value(body, _ReadRequest)
        extent = request.extent
        if request.length == extent.length:
            data = await disk.run_read(read_local, extent)
        else:
            offset = extent.offset + request.start
            data = await disk.run_read(
                disk.files.read_range, extent.file_name, offset, request.length
            )
        return b"" if data is None else data

    async def handle_relay(body: memoryview) -> ByteBuffer:
        request = decode_value(body, _ReadRequest)
        try:
            return (await read_any_copy(request.extent))[request.start :][: request.length]
        except CorruptionError:
            return b""

    async def handle_span(body: memoryview) -> ByteBuffer:
        return await disk.run_read(disk.files.read_span, decode_value(body, Span)) or b""

    async def handle_probe(_: None) -> None:
        disk.space.check_free_space()

    async def handle_find_archived(request: tuple[str, Extent]) -> bool:
        url, extent = request
        return url in archives and await archives[url].read_extent(extent) is not None

    server.add_buffer_handler("extent.write", handle_write)
    server.add_buffer_handler("extent.read", handle_read)
    server.add_buffer_handler("extent.span", handle_span)
    server.add_buffer_handler("extent.relay", handle_relay)
    serve_call(server, _VERIFY, verify_copy)
    serve_call(server, _LIST_UNCONFIRMED, list_unconfirmed)
    serve_call(server, _LIST_STORED, disk.list_stored_ranges)
    serve_call(server, _PROBE, handle_probe)
    serve_call(server, _FIND_ARCHIVED, handle_find_archived)
