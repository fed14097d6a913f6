"""Headers and JSON bodies of the device API. Bodies are flat, so that firmware can stream them.

All paths start with /v1/models/{model_name}, and device_id is percent-encoded:

    GET /schema                               ModelSchema
    GET /check-in/{device_id}                 CheckIn
    GET /versions/{version}/training          float32 weights; supports Range
    GET /versions/{version}/inference         float32 weights; supports Range
    PUT /updates/{base_version}/{device_id}   200 Receipt, or 202 UploadProgress
    GET /updates/{base_version}/{device_id}   Receipt

Every response with a status of 400 or above is a Refusal.
"""

from typing import Literal

import msgspec

from fedpace.protocol.reasons import Reason, RefusedError

DEFAULT_PORT = 8700

# Upload headers. Digests are SHA-256 in hexadecimal.
DIGEST_HEADER = "fedpace-digest"
BASE_DIGEST_HEADER = "fedpace-base-digest"
SAMPLE_COUNT_HEADER = "fedpace-sample-count"
TRAINING_LOSS_HEADER = "fedpace-training-loss"  # Optional: of the base weights, before training.
ENCODING_HEADER = "fedpace-encoding"  # Optional: float32 (default), float16 or int8.

MAX_DEVICE_ID_BYTES = 128
MAX_HEADER_BYTES = 8192
MAX_SAMPLE_COUNT = 2**32 - 1

NextAction = Literal["check_in", "retry", "fix_request"]


class CheckIn(msgspec.Struct, frozen=True):
    """The current version. `retry_after_seconds` is 0 when `action` is "train"."""

    action: Literal["train", "wait"]
    retry_after_seconds: float
    version: int
    digest: str
    length: int
    inference_version: int
    inference_digest: str


class Receipt(msgspec.Struct, frozen=True, omit_defaults=True):
    """An acknowledgement: the update is durable.

    `version` is the version that applied or rejected it. `staleness` is the number of versions
    published after `base_version` and before `version`.
    """

    status: Literal["pending", "applied", "rejected"]
    base_version: int
    digest: str
    current_version: int
    next_action: NextAction
    version: int | None = None
    staleness: int | None = None
    weight: float | None = None
    reason: Reason | None = None


class UploadProgress(msgspec.Struct, frozen=True):
    """Not an acknowledgement: the coordinator holds the first `offset` bytes of the payload."""

    status: Literal["incomplete"]
    offset: int


class Refusal(msgspec.Struct, frozen=True, omit_defaults=True):
    """Not an acknowledgement."""

    status: Literal["refused"]
    reason: Reason
    message: str
    next_action: NextAction
    current_version: int | None = None
    retry_after_seconds: float | None = None


def validate_device_id(device_id: str) -> None:
    """Raise RefusedError unless `device_id` is printable text that a URL path can carry."""
    # Percent-decoding replaces invalid UTF-8 with U+FFFD, which would merge different devices.
    if "\ufffd" in device_id:
        raise RefusedError(Reason.INVALID_REQUEST, "device_id must be valid UTF-8, without U+FFFD")
    if not device_id.isprintable() or device_id != device_id.strip() or device_id in (".", ".."):
        raise RefusedError(
            Reason.INVALID_REQUEST,
            "device_id must be printable, have no surrounding space and not be '.' or '..', "
            f"got {device_id[:MAX_DEVICE_ID_BYTES]!r}",
        )
    if not 1 <= (length := len(device_id.encode())) <= MAX_DEVICE_ID_BYTES:
        raise RefusedError(
            Reason.INVALID_REQUEST,
            f"device_id must have 1 to {MAX_DEVICE_ID_BYTES} bytes, got {length}",
        )
