"""Typed calls between nodes. Requests and results travel in their stored form.

That form is the oldest format that represents the value, so a node of an earlier release reads it.
"""

from collections.abc import Awaitable, Callable

from fedpace.ledger.records import Member, decode_value, encode_value
from fedpace.transport.calls import Call, RequestType, ResultType
from fedpace.transport.peers import PeerClient, PeerServer
from fedpace.transport.progress import TransferProgress


def serve_call(
    server: PeerServer,
    call: Call[RequestType, ResultType],
    handler: Callable[[RequestType], Awaitable[ResultType]],
) -> None:
    async def handle_body(body: bytes) -> bytes:
        return encode_value(await handler(decode_value(body, call.request_type)))

    server.add_handler(call.name, handle_body)


async def send_call(
    client: PeerClient,
    member: Member,
    call: Call[RequestType, ResultType],
    request: RequestType,
    timeout_seconds: float,
    progress: TransferProgress | None = None,
) -> ResultType:
    """After UnavailableError the handler may or may not have run.

    With `progress`, the call continues beyond `timeout_seconds` while its bytes are moving.
    """
    body: bytes | memoryview
    data = encode_value(request)
    if progress is None:
        body = await client.call(member, call.name, data, timeout_seconds=timeout_seconds)
    else:
        body = await client.call_with_buffers(member, call.name, [data], timeout_seconds, progress)
    result: ResultType = decode_value(body, call.result_type)
    return result
