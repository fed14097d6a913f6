"""Conditional and ranged responses for immutable weights, following RFC 9110 sections 13 and 14."""

import re

from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.transport.http.messages import Request, Response, build_refusal_response, shorten_text
from fedpace.transport.transfer_window import TransferKind, TransferWindow

_RANGE_PATTERN = re.compile(r"bytes=([0-9]{0,30})-([0-9]{0,30})", re.I)


def build_download_response(request: Request, digest: bytes, weights: bytes) -> Response:
    request_headers = request.headers
    entity_tag = f'"{digest.hex()}"'
    headers = [("etag", entity_tag), ("cache-control", "private, max-age=31536000, immutable")]
    required_tags = request_headers.get("if-match", "*")
    if required_tags != "*" and entity_tag not in map(str.strip, required_tags.split(",")):
        raise RefusedError(Reason.PRECONDITION_FAILED, f"if-match does not list {entity_tag}")
    cached_tags = request_headers.get("if-none-match", "")
    if entity_tag in cached_tags or cached_tags == "*":
        return Response(304, headers, b"")
    headers += [("content-type", "application/octet-stream"), ("accept-ranges", "bytes")]
    range_text, length = request_headers.get("range"), len(weights)
    byte_range = None
    is_current = request_headers.get("if-range", entity_tag) == entity_tag
    if range_text is not None and is_current and request.method == "GET":
        byte_range = _parse_range(range_text, length)
    if byte_range is None:
        return Response(200, headers, weights)
    start, stop = byte_range
    if start >= stop:
        message = f"range={shorten_text(range_text)} is outside the {length} bytes of the weights"
        response = build_refusal_response(RefusedError(Reason.INVALID_RANGE, message))
        response.headers.append(("content-range", f"bytes */{length}"))
        return response
    headers.append(("content-range", f"bytes {start}-{stop - 1}/{length}"))
    return Response(206, headers, memoryview(weights)[start:stop])


async def admit_download(window: TransferWindow, response: Response) -> Response:
    """Return `response` once it has a slot, or release its body and raise RefusedError."""
    if response.status not in (200, 206):
        return response
    start, stop, length = 0, len(response.body), len(response.body)
    if response.status == 206:
        start, last, length = map(
            int, re.findall("[0-9]+", dict(response.headers)["content-range"])
        )
        stop = last + 1
    release_content = response.release_body
    try:
        slot = await window.acquire_slot(TransferKind.DOWNLOAD, start, stop, length)
    except BaseException:
        if release_content is not None:
            release_content()
        raise

    def release_body() -> None:
        slot.release()
        if release_content is not None:
            release_content()

    return Response(*response[:3], release_body, window.is_limited())


def _parse_range(text: str, length: int) -> tuple[int, int] | None:
    """Return (start, stop), or None to ignore an invalid header or one with several ranges."""
    match = _RANGE_PATTERN.fullmatch(text)
    if match is None or not (match[1] or match[2]):
        return None
    if not match[1]:
        return max(0, length - int(match[2])), length
    if not match[2]:
        return int(match[1]), length
    first, last = int(match[1]), int(match[2])
    return (first, min(last + 1, length)) if first <= last else None
