"""Devices that validate. Their losses are a function of the candidate's digest, which a check
recomputes."""

import asyncio
import math
import random
import zlib
from typing import Literal

from tests.faults.history import TEMPORARY_STATUSES, Report, Request
from tests.faults.recording.client import RecordingClient

Quality = Literal["better", "worse", "worse_for_cohort", "non_finite"]
MINORITY_COHORT = "minority"
_QUALITIES: tuple[Quality, ...] = ("better",) * 4 + (
    "worse",
    "worse",
    "worse_for_cohort",
    "non_finite",
)
_SAMPLE_COUNT = 16


def get_quality(digest: str) -> Quality:
    return _QUALITIES[zlib.crc32(digest.encode()) % len(_QUALITIES)]


def get_cohort(device_id: str) -> str:
    return (MINORITY_COHORT, "majority", "majority", "")[zlib.crc32(device_id.encode()) % 4]


def compute_loss_ratio(digest: str, cohort: str) -> float:
    """Return the candidate's loss over the served one. A cohort's regression is a net gain."""
    return {
        "better": 0.7,
        "worse": 1.5,
        "worse_for_cohort": 1.3 if cohort == MINORITY_COHORT else 0.5,
        "non_finite": math.nan,
    }[get_quality(digest)]


async def validate_candidate(
    client: RecordingClient, check_in: Request, generator: random.Random
) -> None:
    """Report as the check-in asks. Sometimes also send a false report, which must not count."""
    device_id, offer = check_in.device_id, check_in.response
    trial, served_loss = offer.validation_trial or 0, generator.uniform(0.9, 1.1)
    ratio = compute_loss_ratio(offer.candidate_digest or "", get_cohort(device_id))
    report = Report(served_loss, served_loss * ratio * generator.uniform(0.98, 1.02), _SAMPLE_COUNT)
    while (await client.send_report(device_id, trial, report)).http_status in TEMPORARY_STATUSES:
        await asyncio.sleep(generator.uniform(0, 0.5))
    if generator.random() < 0.2:
        sender = generator.choice([device_id, f"uninvited-{generator.getrandbits(48):x}"])
        await client.send_report(sender, trial, Report(served_loss, 0.01, _SAMPLE_COUNT))
