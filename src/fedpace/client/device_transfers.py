"""Downloads and uploads that keep their progress from one attempt to the next."""

from collections.abc import Mapping

from fedpace.client.retry import TransientError
from fedpace.client.transport import Exchange, ProtocolError, Transport
from fedpace.model.encoding import ByteBuffer, compute_digest
from fedpace.protocol.messages import POSITION_HEADER, RANGE_REQUEST_BYTES, Receipt, UploadProgress
from fedpace.protocol.reasons import Reason, RefusedError


class Download:
    """The bytes of one immutable version, fetched in ranges of at most `chunk_bytes`."""

    def __init__(
        self, transport: Transport, path: str, *, digest: str, length: int, chunk_bytes: int | None
    ) -> None:
        self._transport, self._path = transport, path
        self._digest, self._length, self._chunk_bytes = digest, length, chunk_bytes or length
        self._content = bytearray()
        self._has_received_corrupt_bytes = False
        self.received_byte_count = 0  # Including discarded bytes, and the cost of further ranges.

    def get_offset(self) -> int:
        return len(self._content)

    async def attempt_transfer(self, url: str) -> bytearray:
        """Fetch the missing bytes from the node at `url`; return all bytes, verified."""
        while len(self._content) < self._length:
            await self._fetch_range(url)
        content, self._content = self._content, bytearray()
        if (digest := compute_digest(content).hex()) != self._digest:
            self._has_received_corrupt_bytes = True
            error = TransientError(f"{self._path} has digest {digest}, expected {self._digest}")
            error.corrupt_byte_count = len(content)
            raise error
        self._transport.transfer_backoff.record_intact_download()
        return content

    async def _fetch_range(self, url: str) -> None:
        first = len(self._content)
        end = min(first + self._chunk_bytes, self._length)
        headers = {} if end - first == self._length else {"range": f"bytes={first}-{end - 1}"}
        if self._has_received_corrupt_bytes:
            headers["cache-control"] = "no-cache"  # A proxy then replaces its copy.
        exchange = Exchange("GET", self._path, headers)
        try:
            await self._transport.send_request(url, exchange)
        finally:
            self.received_byte_count += len(exchange.response_body)
            if first and self._chunk_bytes < self._length and exchange.response_body:
                self.received_byte_count += RANGE_REQUEST_BYTES
            content_range = exchange.response_headers.get("content-range", "")
            if exchange.status == 206 and content_range.startswith(f"bytes {first}-"):
                self._content += exchange.response_body
            elif exchange.status == 200 and len(exchange.response_body) > first:
                # A proxy may ignore Range and send the whole representation.
                self._content = exchange.response_body
        if len(self._content) == first:
            raise TransientError(f"{self._path} returned no bytes at offset {first}")


class Upload:
    """One payload, sent in ranges of at most `chunk_bytes` until a receipt arrives."""

    def __init__(
        self,
        transport: Transport,
        path: str,
        headers: Mapping[str, str],
        payload: ByteBuffer,
        *,
        chunk_bytes: int | None,
        expect_continue: bool,
        resume: bool,
    ) -> None:
        self._transport, self._path, self._headers = transport, path, headers
        self._payload, self._chunk_bytes = memoryview(payload), chunk_bytes or len(payload)
        self._expect_continue = expect_continue
        # None: unknown until the coordinator is asked.
        self._offset: int | None = None if resume else 0
        self._reported_offset = 0
        self.sent_byte_count = 0  # With RANGE_REQUEST_BYTES for each body.
        self._has_restarted = False
        # After a failure: a proxy or an earlier release times out while a long TLS record arrives.
        self._has_short_writes = resume

    def get_offset(self) -> int:
        """Return the last offset that the coordinator reported."""
        return self._reported_offset

    async def attempt_transfer(self, url: str) -> Receipt:
        """Send the missing bytes to the node at `url`, and return the receipt."""
        backoff, request_count = self._transport.transfer_backoff, 1
        while True:
            first = self._offset
            exchange = self._build_exchange()
            try:
                await self._transport.send_request(url, exchange)
            except (TransientError, ProtocolError) as error:
                if exchange.status == 417 and exchange.expect_continue:
                    self._expect_continue = False
                    continue
                if isinstance(error, TransientError):
                    error.request_count = request_count
                if exchange.sent_byte_count:
                    self._offset, self._has_short_writes = None, True
                    backoff.record_body(is_acknowledged=False)
                elif exchange.expect_continue and not exchange.status:
                    # aiohttp waits for `100 Continue` forever, and some proxies never relay it.
                    self._expect_continue = False
                raise
            except RefusedError as error:
                if error.reason != Reason.DIGEST_MISMATCH or self._has_restarted:
                    raise
                # The digest was computed from these bytes, so they were corrupted on the way.
                self._offset, self._has_restarted = 0, True
                continue
            finally:
                if exchange.sent_byte_count:
                    self.sent_byte_count += exchange.sent_byte_count + RANGE_REQUEST_BYTES
            if exchange.status != 202:
                return exchange.decode_response(Receipt)
            offset = exchange.decode_response(UploadProgress).offset
            if not 0 <= offset <= len(self._payload):
                raise ProtocolError(f"offset={offset} is outside {len(self._payload)} bytes")
            # A complete payload without a receipt is finished by sending its last byte again.
            self._offset = self._reported_offset = min(offset, len(self._payload) - 1)
            if first is None:
                request_count = 2
                continue
            backoff.record_body(is_acknowledged=self._offset > first)
            if self._offset <= first:
                raise TransientError(f"the upload went back from offset {first} to {offset}")

    def _build_exchange(self) -> Exchange:
        first, length = self._offset, len(self._payload)
        headers = dict(self._headers)
        if first is None:
            headers["content-range"] = f"bytes */{length}"
            return Exchange("PUT", self._path, headers)
        byte_count = self._transport.transfer_backoff.limit_body(
            self._transport.retry_interval_seconds, min(self._chunk_bytes, length)
        )
        body = self._payload[first : first + byte_count]
        if first + len(body) < length:  # Only a request that can get the receipt needs it.
            headers.pop(POSITION_HEADER, None)
        if len(body) < length:
            headers["content-range"] = f"bytes {first}-{first + len(body) - 1}/{length}"
        expect_continue = self._expect_continue and first == 0
        return Exchange("PUT", self._path, headers, body, expect_continue, self._has_short_writes)
