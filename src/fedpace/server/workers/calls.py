"""The calls between the ledger process and a worker, apart from those of uploads and the view."""

import msgspec

from fedpace.protocol.reasons import Reason
from fedpace.transport.calls import Call


class ForwardedRequest(msgspec.Struct, array_like=True, gc=False):
    method: str
    path: str
    query_string: str
    headers: dict[str, str]
    body_number: int | None  # Names the body in READ_BODY. None: there is no body.


class ForwardedResponse(msgspec.Struct, array_like=True, gc=False):
    status: int
    headers: list[tuple[str, str]]
    body: memoryview
    # For an old version: the ledger process counts it as being sent until RELEASE_DOWNLOAD.
    release_number: int | None = None


class CheckInRequest(msgspec.Struct, array_like=True, gc=False):
    """A check-in whose credential, that of `subject`, the worker has checked."""

    device_id: str
    subject: str
    headers: dict[str, str]  # Those whose names start with "fedpace-".
    link_wait_seconds: float = 0.0  # Positive while transfers wait for the node's link.


class WorkerReport(msgspec.Struct):
    """The counts are those since the previous report."""

    incarnation: int
    # The worker writes no payload file below the first number, and has used none from the second.
    closed_file_number: int
    unused_file_number: int
    failing_nodes: list[str]
    write_error_count: int
    response_counts: list[tuple[str, int, int]]  # Route, status and count.
    refusal_counts: dict[Reason, int]


# From a worker.
FORWARD_REQUEST = Call[ForwardedRequest, ForwardedResponse](
    "forward_request", ForwardedRequest, ForwardedResponse
)
# As above, but a refusal is raised, and the worker counts the response.
CALL_ENDPOINT = Call[ForwardedRequest, ForwardedResponse](
    "call_endpoint", ForwardedRequest, ForwardedResponse
)
# Counts the request, and returns the body of its answer.
ANSWER_CHECK_IN = Call[CheckInRequest, bytes]("answer_check_in", CheckInRequest, bytes)
RELEASE_DOWNLOAD = Call[int, None]("release_download", int, None)
# Raises RefusedError if the device has exceeded the node's rate limit.
COUNT_REQUEST = Call[str, None]("count_request", str, None)
# The file name, offset and length of blocks that the worker has fsynced.
RECORD_WRITE = Call[tuple[str, int, int], None]("record_write", tuple[str, int, int], None)
# The message of an InvariantError.
STOP_NODE = Call[str, None]("stop_node", str, None)

# To a worker. From the body's number, a maximum length and a timeout in seconds, to the bytes,
# whether the body has ended, and `Body.is_arriving`.
READ_BODY = Call[tuple[int, int, float], tuple[bytes, bool, bool]](
    "read_body", tuple[int, int, float], tuple[bytes, bool, bool]
)
# Takes an incarnation, the number below which the worker must start no more of its files, and
# `DiskSpace.checkpoint_bytes`.
Poll = tuple[int, int, int]
POLL_WORKER = Call[Poll, WorkerReport]("poll_worker", Poll, WorkerReport)
# Returns once the requests in progress have been answered.
DRAIN_WORKER = Call[None, None]("drain_worker", None, None)
# Returns once the responses and copies that are being sent have had a moment to finish.
STOP_WORKER = Call[None, None]("stop_worker", None, None)
