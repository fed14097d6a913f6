"""The TLS contexts of the device port, and the choice between them.

A key exchange on P-384 or P-521 costs at least six times as much as one on P-256. After a fault
many clients reconnect at once. Those that time out then reconnect again, and such handshakes can
sustain the overload. So only a few per second are accepted. Other clients that offer one get a
HelloRetryRequest for P-256, the certificate's own curve, which costs them one round trip. See
journal/bugs/handshake-overload.md.
"""

import re
import ssl
import time
from functools import partial

from fedpace.protocol.messages import NO_TICKET_PROTOCOL
from fedpace.transport.http.ticket_keys import TicketKey
from fedpace.transport.openssl import disable_chain_building, prefer_aes_128, set_ticket_key
from fedpace.transport.socket_stream import SocketStream
from fedpace.transport.tls import ReloadingContext, TlsFiles

# At 3.5 ms each, costly handshakes then take under 2% of a process's time.
_COSTLY_INTERVAL_SECONDS = 0.25
# Identifiers from RFC 8446, sections 4.2 and 4.2.7.
_SUPPORTED_GROUPS_EXTENSION, _KEY_SHARE_EXTENSION = b"\x00\x0a", b"\x00\x33"
_P256_GROUP, _COSTLY_GROUPS = b"\x00\x17", (b"\x00\x18", b"\x00\x19")
# One of those groups, the length of its point, and the prefix of an uncompressed point.
_COSTLY_SHARE_PATTERN = re.compile(rb"\x00(?:\x18\x00\x61|\x19\x00\x85)\x04")
# The headers of the record and of the message, the version and the random value.
_HELLO_PREFIX_BYTES = 5 + 4 + 2 + 32
# It bounds the time for parsing. Only a post-quantum key share makes a ClientHello this long.
_MAX_HELLO_BYTES = 2048
_NO_TICKET_NAME = NO_TICKET_PROTOCOL.encode()


class DeviceContexts:
    """A change of `ticket_key` applies from the next handshake on."""

    def __init__(self, files: TlsFiles, ticket_key: TicketKey | None = None) -> None:
        self._files, self._ticket_key = files, ticket_key or TicketKey()
        self._applied_key = bytes(self._ticket_key)
        self._context = ReloadingContext(files, self._create_context)
        self._p256_context = ReloadingContext(files, partial(self._create_context, "prime256v1"))
        # A TLS 1.3 ticket costs 70 microseconds and 255 bytes.
        self._ticketless_context = ReloadingContext(
            files, partial(self._create_context, ticket_count=0)
        )
        self._next_costly_time = 0.0

    def select_context(self, stream: SocketStream) -> ssl.SSLContext:
        if (key := bytes(self._ticket_key)) != self._applied_key:
            self._applied_key = key
            for context in (self._context, self._p256_context, self._ticketless_context):
                if not set_ticket_key(context.get_current(), key):
                    context.replace_context()  # A new one has its own random key.
        if has_avoidable_costly_share(hello := stream.peek_bytes()[:_MAX_HELLO_BYTES]):
            if (now := time.monotonic()) < self._next_costly_time:
                return self._p256_context.get_current()
            self._next_costly_time = now + _COSTLY_INTERVAL_SECONDS
        return (
            self._ticketless_context if _NO_TICKET_NAME in hello else self._context
        ).get_current()

    def _create_context(
        self, curve_name: str | None = None, ticket_count: int = 1
    ) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self._files.certificate_path, self._files.key_path)
        # Many embedded TLS stacks have no TLS 1.3.
        context.minimum_version = ssl.TLSVersion.TLSv1_2
        context.options |= ssl.OP_NO_RENEGOTIATION
        context.num_tickets = ticket_count
        disable_chain_building(context)
        prefer_aes_128(context)
        set_ticket_key(context, self._applied_key)
        if curve_name is not None:
            context.set_ecdh_curve(curve_name)
        return context


def has_avoidable_costly_share(client_hello: bytes) -> bool:
    """Return whether the first key share is costly, and the client also supports P-256.

    Any input is allowed. OpenSSL validates the message afterwards.
    """
    if not _COSTLY_SHARE_PATTERN.search(client_hello):  # Cheaper than the parsing.
        return False
    remainder = client_hello[_HELLO_PREFIX_BYTES:]
    for length_bytes in (1, 2, 1):  # The session ID, cipher suites and compression methods.
        _, remainder = _split_vector(remainder, length_bytes)
    remainder, extensions = _split_vector(remainder, 2)[0], dict[bytes, bytes]()
    while remainder:
        extension_type = remainder[:2]
        extensions[extension_type], remainder = _split_vector(remainder[2:], 2)
    groups = extensions.get(_SUPPORTED_GROUPS_EXTENSION, b"")[2:]
    return extensions.get(_KEY_SHARE_EXTENSION, b"")[2:4] in _COSTLY_GROUPS and any(
        groups[index : index + 2] == _P256_GROUP for index in range(0, len(groups), 2)
    )


def _split_vector(data: bytes, length_bytes: int) -> tuple[bytes, bytes]:
    """Return the content of the length-prefixed vector at the start of `data`, and the rest."""
    end = length_bytes + int.from_bytes(data[:length_bytes])
    return data[length_bytes:end], data[end:]
