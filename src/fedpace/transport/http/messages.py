"""Request and response types, independent of the HTTP server that carries them."""

import random
import re
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import NamedTuple, Protocol, TypeVar

import msgspec

from fedpace.protocol.messages import NextAction, Refusal
from fedpace.protocol.reasons import HTTP_STATUS, RETRYABLE_STATUSES, Reason, RefusedError
from fedpace.transport.background_window import BackgroundWindow

_Value = TypeVar("_Value")

_JSON_ENCODER = msgspec.json.Encoder()
_READ_BYTES = 8192
_BODY_IDLE_SECONDS = 60.0
_MAX_INTEGER = 2**63 - 1
_INTEGER_PATTERN = re.compile(r"[0-9]{1,19}")
# Ranges of the jittered Retry-After. A failover takes under a second; an operator takes minutes.
# DISK_FULL has the default, since behind a proxy the retry reaches another node.
_DEFAULT_RETRY_SECONDS = (0.2, 2.0)
_RETRY_SECONDS = {
    Reason.RATE_LIMITED: (1.0, 5.0),
    Reason.OVERLOADED: (1.0, 5.0),
    Reason.PAUSED: (10.0, 60.0),
}


class BodyInterruptedError(Exception):
    """The connection closed before the end of the request body."""


class Body(Protocol):
    async def read_into(self, buffer: memoryview, timeout_seconds: float) -> int:
        """Fill `buffer` until it is full, the body stops or the time is up. Return the count.

        The first call sends `100 Continue`. If the connection closes, the next call raises
        BodyInterruptedError.
        """

    def is_finished(self) -> bool:
        """Return whether the whole body has been read."""

    def is_arriving(self) -> bool:
        """Return whether input has arrived since the last call, even if `read_into` returned 0.

        A TLS record of 16 KB yields no byte before its end.
        """


@dataclass(slots=True)
class Request:
    method: str
    path: str  # Percent-decoded.
    query_string: str
    headers: Mapping[str, str]  # Names are in lower case.
    body: Body

    async def read_body(self, max_bytes: int) -> bytes:
        content, buffer = bytearray(), memoryview(bytearray(_READ_BYTES))
        while not self.body.is_finished():
            count = await self.body.read_into(buffer, _BODY_IDLE_SECONDS)
            if not (count or self.body.is_finished() or self.body.is_arriving()):
                raise BodyInterruptedError
            content += buffer[:count]
            if len(content) > max_bytes:
                raise RefusedError(Reason.BODY_TOO_LARGE, f"the body exceeds {max_bytes} bytes")
        return bytes(content)

    async def read_json(self, body_type: type[_Value], max_bytes: int = 4096) -> _Value:
        try:
            return msgspec.json.decode(await self.read_body(max_bytes), type=body_type)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise RefusedError(Reason.INVALID_REQUEST, f"the body is invalid: {error}") from error


class Response(NamedTuple):
    status: int
    headers: list[tuple[str, str]]
    body: bytes | memoryview
    # Called once, when the body is sent or its connection has failed.
    release_body: Callable[[], None] | None = None
    is_paced: bool = False  # `release_body` then waits until most of the body has left the kernel.
    window: BackgroundWindow | None = None  # With one, the body yields to other traffic.


Handler = Callable[[Request], Awaitable[Response]]


def build_response(content_type: str, body: bytes, status: int = 200) -> Response:
    return Response(status, [("content-type", content_type), ("cache-control", "no-store")], body)


def build_json_response(value: object, status: int = 200) -> Response:
    return build_response("application/json", _JSON_ENCODER.encode(value), status)


def build_refusal_response(error: RefusedError) -> Response:
    status, retry_seconds = HTTP_STATUS[error.reason], None
    next_action: NextAction = "fix_request"
    if status in RETRYABLE_STATUSES:
        next_action = "retry"
        lower, upper = _RETRY_SECONDS.get(error.reason, _DEFAULT_RETRY_SECONDS)
        retry_seconds = round(error.minimum_retry_seconds + random.uniform(lower, upper), 3)
    elif status in (409, 410) or error.reason in (Reason.UNKNOWN_BASE, Reason.NOT_FOUND):
        next_action = "check_in"
    refusal = Refusal(
        "refused", error.reason, error.message, next_action, error.current_version, retry_seconds
    )
    response = build_json_response(refusal, status)
    if retry_seconds is not None:
        response.headers.append(("retry-after", str(max(1, round(retry_seconds)))))
    if status == 401:
        # Browsers read one challenge per header. For Basic they ask for a password: the token.
        response.headers.append(("www-authenticate", "Bearer"))
        response.headers.append(("www-authenticate", 'Basic realm="fedpace"'))
    return response


def parse_integer(name: str, text: str | None, maximum: int = _MAX_INTEGER) -> int:
    if text is None or not _INTEGER_PATTERN.fullmatch(text) or int(text) > maximum:
        raise RefusedError(
            Reason.INVALID_REQUEST,
            f"{name} must be an integer from 0 to {maximum}, got {shorten_text(text)}",
        )
    return int(text)


def shorten_text(text: str | None) -> str:
    """Return a request's text in a form that keeps a refusal within a 2 KB buffer."""
    return "nothing" if text is None else repr(text[:80])
