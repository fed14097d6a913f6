"""Headers and JSON bodies of the device API. Firmware can stream the bodies.

All paths start with /v1/models/{model_name}, and device_id is percent-encoded:

    GET /schema                               ModelSchema
    GET /check-in/{device_id}                 CheckIn
    GET /versions/{version}/training          float32 weights; supports Range
    GET /versions/{version}/inference         float32 weights; supports Range
    GET /weights/{version}/{digest}           the version's weights with that digest; supports Range
    GET /authorization                        200 if the token may download weights
    PUT /updates/{base_version}/{device_id}   200 Receipt, or 202 UploadProgress
    GET /updates/{base_version}/{device_id}   Receipt
    PUT /validations/{trial}/{device_id}      ValidationReceipt

Every response with a status of 400 or above is a Refusal.
"""

import enum
import functools
import re
from collections.abc import Mapping, Set
from typing import Literal

import msgspec

from fedpace.protocol.reasons import Reason, RefusedError

DEFAULT_PORT = 8700

# Check-in header. Optional: the comma-separated names of the device's features.
FEATURES_HEADER = "fedpace-features"
# Check-in header. Optional: the highest version that the device knows.
HIGHEST_VERSION_HEADER = "fedpace-highest-version"
# Check-in header. Optional: the version that the device predicts with.
INSTALLED_VERSION_HEADER = "fedpace-installed-version"
# Check-in header. Optional: "1" if the device continues an earlier job, and ignores "train".
JOB_IN_PROGRESS_HEADER = "fedpace-job-in-progress"
# Check-in header. Optional: a FailureCode, for what has failed since the last answered check-in.
FAILURE_HEADER = "fedpace-failure"
# Check-in header. Optional: further codes, separated by commas. Release 0.4.0 ignores it, and
# refuses a list in FAILURE_HEADER.
FURTHER_FAILURES_HEADER = "fedpace-further-failures"
# Check-in header. Optional: the version that FailureCode.INFERENCE refers to.
FAILED_VERSION_HEADER = "fedpace-failed-version"
# Check-in and upload header. Optional: the last `position` that the device received, or
# NO_POSITION. Only a request with this header gets one.
POSITION_HEADER = "fedpace-position"
NO_POSITION = "0"
MAX_POSITION_LENGTH = 63

# Check-in and upload header. Optional: `ModelSchema.digest` of the device's own tensor layout.
SCHEMA_DIGEST_HEADER = "fedpace-schema-digest"
# Of the response to GET /schema: both halves of the signature of `encode_signed_schema`.
SCHEMA_SIGNATURE_HEADER = "fedpace-schema-signature"

# Upload headers. Digests are SHA-256 in hexadecimal.
DIGEST_HEADER = "fedpace-digest"
BASE_DIGEST_HEADER = "fedpace-base-digest"
SAMPLE_COUNT_HEADER = "fedpace-sample-count"
TRAINING_LOSS_HEADER = "fedpace-training-loss"  # Optional: of the base weights, before training.
ENCODING_HEADER = "fedpace-encoding"  # Optional: an EncodingName; float32 by default.
NAN_MARKER_HEADER = "fedpace-nan-marker"  # Optional: the minimum int8 or int16 stands for NaN.
WORK_FRACTION_HEADER = "fedpace-work-fraction"  # Optional: the part of the usual job, in (0, 1].
# Optional: the bytes of weights that the device received since its last acknowledged upload, plus
# those of refused uploads, and RANGE_REQUEST_BYTES for each range after a transfer's first.
DOWNLOADED_BYTES_HEADER = "fedpace-downloaded-bytes"
# The heads, TLS records and packets of a further request on an open connection.
RANGE_REQUEST_BYTES = 1200

MAX_DEVICE_ID_BYTES = 128
MAX_HEADER_BYTES = 8192
# An ALPN name, offered by a client that never resumes. A node then sends no TLS 1.3 ticket.
NO_TICKET_PROTOCOL = "fedpace-no-ticket"
MAX_SAMPLE_COUNT = 2**32 - 1

_FAILURE_CODE_PATTERN = re.compile(r"[a-z0-9_]{1,32}")

NextAction = Literal["check_in", "retry", "fix_request"]
EncodingName = Literal[
    "float32", "float16", "int8", "mixed_float16", "mixed_int8", "int16", "mixed_int16"
]


class Feature(enum.StrEnum):
    """What a device supports. A check-in has a feature's fields only if the request names it."""

    VALIDATION = "validation"
    DEADLINE = "deadline"
    COMPACT = "compact"
    CONFIGURATION = "configuration"
    SIGNATURE = "signature"  # A client announces it by itself if it has the model's key.


class FailureCode(enum.StrEnum):
    OUT_OF_MEMORY = "out_of_memory"
    NO_DATA = "no_data"
    DIVERGED = "diverged"
    STORAGE = "storage"
    INTERRUPTED = "interrupted"  # By a reset or a loss of power.
    CONFIGURATION = "configuration"  # The job's configuration is unusable.
    INFERENCE = "inference"  # The served model could not be installed or run.
    OTHER = "other"


class CheckIn(msgspec.Struct, frozen=True, omit_defaults=True):
    """The current version. `retry_after_seconds` is 0 when `action` is "train".

    Every field with a default may be absent, even for a device that has announced its feature.
    """

    action: Literal["train", "wait"]
    retry_after_seconds: float
    version: int
    digest: str
    length: int
    inference_version: int
    inference_digest: str
    # Under a data cap: the time between retries that a device reaches during a long outage.
    retry_interval_seconds: float | None = None
    # Feature.DEADLINE, with "train". The device stops training after `deadline_seconds`, but not
    # before it has used `minimum_sample_count` samples or has finished its usual job.
    deadline_seconds: float | None = None
    minimum_sample_count: int | None = None
    # Feature.COMPACT, with "train": the recommended encoding of the update, and a shorter form of
    # the training weights. The update is then the trained minus the decoded weights.
    upload_encoding: EncodingName | None = None
    compact_encoding: EncodingName | None = None
    compact_digest: str | None = None
    compact_length: int | None = None
    # Feature.COMPACT: a shorter form of the inference weights, and the least time that should
    # pass between two downloads of inference weights.
    inference_compact_encoding: EncodingName | None = None
    inference_compact_digest: str | None = None
    inference_compact_length: int | None = None
    inference_interval_seconds: float | None = None
    # Feature.COMPACT: the last rollback, or abort that concerns the device. The interval does not
    # apply to a device below it.
    minimum_inference_version: int | None = None
    # Feature.VALIDATION, with either action; see `fedpace.protocol.validation`.
    validation_trial: int | None = None
    candidate_version: int | None = None
    candidate_digest: str | None = None
    # From format 5 on. Before it, a stage takes a non-finite served loss for the largest gain.
    accepts_served_nan: bool = False
    # Both features: a shorter form of the candidate's inference weights.
    candidate_compact_encoding: EncodingName | None = None
    candidate_compact_digest: str | None = None
    candidate_compact_length: int | None = None
    position: str | None = None  # See POSITION_HEADER.
    # Feature.CONFIGURATION, with "train": numbers for the training function, by name.
    configuration: dict[str, int | float] | None = None
    # A score of `inference_version`, and of no other version, is an alarm if it exceeds this.
    inference_threshold: float | None = None
    # Feature.SIGNATURE: see `fedpace.protocol.signatures`. Each half has the form of a digest.
    signature_r: str | None = None
    signature_s: str | None = None


class Receipt(msgspec.Struct, frozen=True, omit_defaults=True):
    """An acknowledgement: the update is durable.

    `version` is the version that applied or rejected it. `staleness` is the number of versions
    published after `base_version` and before `version`, apart from those of aborts.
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
    position: str | None = None  # See POSITION_HEADER. Only an embedded node's receipt has one.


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


@functools.lru_cache(maxsize=64)
def parse_features(header: str | None) -> frozenset[Feature]:
    """Return the features in a FEATURES_HEADER. Those of later releases are ignored."""
    names = {name.strip() for name in (header or "").lower().split(",")}
    return frozenset(feature for feature in Feature if feature in names)


def format_failure_headers(codes: Set[FailureCode], failed_version: int | None) -> dict[str, str]:
    """INFERENCE is first, since it can abort a release and every node reads FAILURE_HEADER."""
    names = sorted(codes, key=lambda code: (code is not FailureCode.INFERENCE, code))
    headers = {FAILURE_HEADER: names[0].value} if names else {}
    if names[1:]:
        headers[FURTHER_FAILURES_HEADER] = ",".join(names[1:])
    if FailureCode.INFERENCE in codes and failed_version is not None:
        headers[FAILED_VERSION_HEADER] = str(failed_version)
    return headers


def parse_failure_codes(headers: Mapping[str, str]) -> set[FailureCode]:
    """`headers` must have FAILURE_HEADER."""
    further_names = headers.get(FURTHER_FAILURES_HEADER, "").replace(",", " ").split()
    codes = {_parse_failure_code(FURTHER_FAILURES_HEADER, name) for name in further_names}
    return codes | {_parse_failure_code(FAILURE_HEADER, headers[FAILURE_HEADER])}


def _parse_failure_code(header_name: str, text: str) -> FailureCode:
    """A well-formed code of a later release counts as OTHER."""
    if not _FAILURE_CODE_PATTERN.fullmatch(text):
        raise RefusedError(
            Reason.INVALID_REQUEST,
            f"{header_name} must have 1 to 32 lower-case letters, digits and underscores, "
            f"got {text[:64]!r}",
        )
    return next((code for code in FailureCode if code == text), FailureCode.OTHER)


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
