"""Devices that validate. Their losses are a function of the candidate's digest, which a check
recomputes."""

import asyncio
import functools
import math
import random
import zlib
from typing import Literal

from msgspec.structs import replace

from tests.faults.history import TEMPORARY_STATUSES, Report, Request
from tests.faults.recording.client import RecordingClient
from tests.faults.recording.metrics import METRICS_SAMPLE_COUNT, format_metric_headers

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
    client: RecordingClient, check_in: Request, generator: random.Random, report_index: int | None
) -> None:
    """Report as the check-in asks, and with `report_index` add metrics.

    Sometimes also send a false report, which must not count.
    """
    device_id, offer = check_in.device_id, check_in.response
    trial, served_loss = offer.validation_trial or 0, generator.uniform(0.9, 1.1)
    digests = offer.inference_digest or "", offer.candidate_digest or ""
    ratio = compute_loss_ratio(digests[1], get_cohort(device_id))
    report = Report(served_loss, served_loss * ratio * generator.uniform(0.98, 1.02), _SAMPLE_COUNT)
    headers = {}
    if report_index is not None:
        report = replace(report, sample_count=METRICS_SAMPLE_COUNT, index=report_index)
        headers = format_metric_headers(*digests, report_index, generator)
    send_report = functools.partial(client.send_report, trial=trial, metric_headers=headers)
    while (await send_report(device_id, report=report)).http_status in TEMPORARY_STATUSES:
        await asyncio.sleep(generator.uniform(0, 0.5))
    if generator.random() < 0.2:
        sender = generator.choice([device_id, f"uninvited-{generator.getrandbits(48):x}"])
        await send_report(sender, report=replace(report, candidate_loss=0.01))
