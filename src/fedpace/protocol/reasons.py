"""Reason codes, and the HTTP status of a response that refuses a request with one."""

import enum

from fedpace.errors import FedpaceError


class Reason(enum.StrEnum):
    # In the receipt of an acknowledged update that was later rejected; also TOO_STALE.
    PAYLOAD_UNAVAILABLE = "payload_unavailable"
    STEP_FAILED = "step_failed"
    ROLLED_BACK = "rolled_back"
    # Permanent refusals.
    TOO_STALE = "too_stale"
    SUPERSEDED = "superseded"
    CONFLICT = "conflict"
    # Malformed requests. They do not consume the update's identity.
    INVALID_REQUEST = "invalid_request"
    SCHEMA_MISMATCH = "schema_mismatch"
    WRONG_LENGTH = "wrong_length"
    DIGEST_MISMATCH = "digest_mismatch"
    NON_FINITE = "non_finite"
    NORM_TOO_LARGE = "norm_too_large"
    ZERO_SAMPLES = "zero_samples"
    UNKNOWN_BASE = "unknown_base"
    INVALID_RANGE = "invalid_range"
    PRECONDITION_FAILED = "precondition_failed"
    HEADERS_TOO_LARGE = "headers_too_large"
    BODY_TOO_LARGE = "body_too_large"
    NOT_FOUND = "not_found"
    UNKNOWN_PATH = "unknown_path"
    METHOD_NOT_ALLOWED = "method_not_allowed"
    PRUNED = "pruned"
    UNAUTHENTICATED = "unauthenticated"
    FORBIDDEN = "forbidden"
    # Temporary refusals. The same request may succeed later, or on another node.
    BODY_TIMEOUT = "body_timeout"
    RATE_LIMITED = "rate_limited"
    OVERLOADED = "overloaded"
    UNAVAILABLE = "unavailable"
    DISK_FULL = "disk_full"
    PAUSED = "paused"


HTTP_STATUS = {
    Reason.TOO_STALE: 410,
    Reason.SUPERSEDED: 410,
    Reason.CONFLICT: 409,
    Reason.INVALID_REQUEST: 400,
    Reason.SCHEMA_MISMATCH: 422,
    Reason.WRONG_LENGTH: 422,
    Reason.DIGEST_MISMATCH: 422,
    Reason.NON_FINITE: 422,
    Reason.NORM_TOO_LARGE: 422,
    Reason.ZERO_SAMPLES: 422,
    Reason.UNKNOWN_BASE: 422,
    Reason.INVALID_RANGE: 416,
    Reason.PRECONDITION_FAILED: 412,
    Reason.HEADERS_TOO_LARGE: 431,
    Reason.BODY_TOO_LARGE: 413,
    Reason.NOT_FOUND: 404,
    Reason.UNKNOWN_PATH: 404,
    Reason.METHOD_NOT_ALLOWED: 405,
    Reason.PRUNED: 410,
    Reason.UNAUTHENTICATED: 401,
    Reason.FORBIDDEN: 403,
    Reason.BODY_TIMEOUT: 408,
    Reason.RATE_LIMITED: 429,
    Reason.OVERLOADED: 503,
    Reason.UNAVAILABLE: 503,
    Reason.DISK_FULL: 503,
    Reason.PAUSED: 503,
}
RETRYABLE_STATUSES = frozenset({408, 429, 503})


class RefusedError(FedpaceError):
    """The coordinator refuses a request. `current_version` is set only after a read barrier."""

    minimum_retry_seconds = 0.0  # A node adds this to the reason's usual `retry_after_seconds`.

    def __init__(self, reason: Reason, message: str, current_version: int | None = None) -> None:
        super().__init__(reason, message, current_version)
        self.reason, self.message, self.current_version = reason, message, current_version

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"
