"""The wire format with which a device compares a candidate with the served inference weights.

A check-in that announced the `validation` feature may be answered with `validation_trial`,
`candidate_version` and `candidate_digest`, whether its action is "train" or "wait". The device
then scores the inference weights of `inference_version` and of `candidate_version` on the same
rows, which it never trains on, and reports both losses before it trains:

    PUT /v1/models/{model_name}/validations/{validation_trial}/{device_id}    ValidationReceipt

The request has no body. It may be repeated; only a device's first report for a trial counts.
"""

import re
from typing import Literal

import msgspec

from fedpace.protocol.reasons import Reason, RefusedError

COHORT_HEADER = "fedpace-cohort"  # Optional, in a check-in.
# A report has these two and SAMPLE_COUNT_HEADER. A loss is a decimal number, "nan" or "inf".
SERVED_LOSS_HEADER = "fedpace-served-loss"
CANDIDATE_LOSS_HEADER = "fedpace-candidate-loss"

_COHORT_PATTERN = re.compile(r"[A-Za-z0-9._-]{1,32}")


class ValidationReceipt(msgspec.Struct, frozen=True):
    """Both values are final. "ignored": the device was not asked, or the trial has expired."""

    status: Literal["recorded", "ignored"]


def is_valid_cohort(cohort: str) -> bool:
    return _COHORT_PATTERN.fullmatch(cohort) is not None


def validate_cohort(cohort: str) -> None:
    """Raise RefusedError unless `cohort` is a valid value of COHORT_HEADER."""
    if not is_valid_cohort(cohort):
        raise RefusedError(
            Reason.INVALID_REQUEST,
            f"cohort must have 1 to 32 letters, digits, '.', '_' or '-', got {cohort[:64]!r}",
        )
