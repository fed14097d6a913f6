"""The settings of deadlines, admission, compact transfers and the data cap."""

from typing import Annotated, Literal

import msgspec

from fedpace.model.compact import get_download_encoding
from fedpace.model.encoding import Encoding, get_payload_length
from fedpace.model.schema import ModelSchema
from fedpace.policy.interface import Pace

_NonNegative = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
_MIN_JOB_RATE_PER_SECOND = 1e-6


class SchedulingSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # A number gives every job that deadline. 0: no deadlines.
    deadline_seconds: Literal["policy"] | _NonNegative = "policy"
    # A number fixes the rate at which the fleet starts jobs. 0: no limit.
    job_rate_per_second: Literal["policy"] | _NonNegative = "policy"
    # No deadline shortens a job below this. Fewer samples are easier to recover from an update.
    minimum_sample_count: Annotated[int, msgspec.Meta(ge=1, le=2**32 - 1)] = 16
    compact_transfers: bool = True  # False recommends float32 in both directions.
    # "int8" saves a quarter of a job's bytes, but slows the training of some models. Use it if a
    # simulation of yours shows no harm.
    #
    # See journal/compact-transfers.md.
    upload_encoding: Literal["int16", "int8"] = "int16"
    # "float16" rounds the served model itself, also in exports, which halves the downloads for
    # inference and validation. Under a gate it needs validation, reported losses or a hook. It is
    # off because a model with sensitive values, such as frequencies, is then never served, or
    # damaged without a gate. Use it under a low data cap, if your loss is the same in float16.
    #
    # See journal/meter-bytes.md.
    inference_encoding: Literal["float32", "float16"] = "float32"
    # The least time between a device's downloads of stable weights. A rollback ends the wait.
    inference_interval_seconds: _NonNegative = 86400.0
    # The limit per device and UTC calendar month, in both directions together. 0: no cap.
    monthly_data_cap_bytes: Annotated[int, msgspec.Meta(ge=0, le=10**12)] = 0

    @property
    def is_inference_rounded(self) -> bool:
        return self.compact_transfers and self.inference_encoding == "float16"

    def get_model_lengths(self, schema: ModelSchema) -> tuple[int, int]:
        """Return the bytes of float32 weights, and of a download of new inference weights."""
        encoding = get_download_encoding(schema) if self.is_inference_rounded else Encoding.FLOAT32
        return get_payload_length(schema, Encoding.FLOAT32), get_payload_length(schema, encoding)

    def get_deadline(self, pace: Pace) -> float:
        configured = self.deadline_seconds
        return max(0.0, pace.deadline_seconds if isinstance(configured, str) else configured)

    def get_job_rate(self, pace: Pace) -> float:
        configured = self.job_rate_per_second
        rate = pace.job_rate_per_second if isinstance(configured, str) else configured
        return max(rate, _MIN_JOB_RATE_PER_SECOND) if rate > 0 else 0.0
