"""The published test vectors, and raw HTTP responses for scripted servers."""

import json
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
VECTORS = json.loads((REPOSITORY_DIRECTORY / "docs/reference/test-vectors.json").read_bytes())
RESPONSES = {vector["name"]: vector for vector in VECTORS["responses"]}
# The float32 payload. The vectors' receipts are for this payload and BASE_VERSION.
PAYLOAD = bytes.fromhex(VECTORS["payloads"][0]["hex"])
DIGEST = VECTORS["payloads"][0]["digest"]
BASE_VERSION = 7


def format_response(status: int, body: bytes | str, *header_lines: str) -> bytes:
    body = body.encode() if isinstance(body, str) else body
    lines = [f"HTTP/1.1 {status} Text", f"Content-Length: {len(body)}", *header_lines, "", ""]
    return "\r\n".join(lines).encode() + body


def format_vector(name: str, **replaced_fields: object) -> bytes:
    body = RESPONSES[name]["body"]
    if replaced_fields:
        body = json.dumps(json.loads(body) | replaced_fields)
    return format_response(RESPONSES[name]["http_status"], body)


def format_progress(offset: int) -> bytes:
    return format_response(202, json.dumps({"status": "incomplete", "offset": offset}))


def format_range(first: int, end: int = len(PAYLOAD)) -> bytes:
    header_line = f"Content-Range: bytes {first}-{end - 1}/{len(PAYLOAD)}"
    return format_response(206, PAYLOAD[first:end], header_line)
