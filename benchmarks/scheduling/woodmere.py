"""Time and bytes of the `woodmere` scenario: 120,000 meters and 49,664 parameters."""

import math
from collections.abc import Sequence
from concurrent.futures import Executor

from msgspec.structs import replace

from benchmarks.policy.builtin.cases import Case
from benchmarks.policy.suite.comparison import Report
from benchmarks.scheduling.levers import (
    NO_ADMISSION,
    NO_COMPACT_TRANSFERS,
    NO_DEADLINES,
    PendingReport,
)
from fedpace.ledger.data_usage import add_framing
from fedpace.released.policies.fedpace_1.policy import LegacyPolicy
from fedpace.simulation.comparison.metrics import HOLD_SECONDS
from fedpace.simulation.scenario import load_scenario
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.engine import run_simulation
from fedpace.simulation.virtual.results import Sample

_DAY_SECONDS = 86400
_MAX_TARGET_SECONDS = 6 * 3600
_VARIANTS = {
    "defaults": (),
    "all_devices_float32": (NO_ADMISSION, NO_COMPACT_TRANSFERS),
    "release_0_1_0": (
        f"coordinator.policy.name='{LegacyPolicy.__module__}:{LegacyPolicy.__name__}'",
        "coordinator.scheduling.monthly_data_cap_bytes=0",
        "coordinator.validation.mode='off'",
        NO_DEADLINES,
        NO_COMPACT_TRANSFERS,
    ),
}


def find_target_sample(assignments: Sequence[str], worker_count: int) -> Sample | None:
    """Return the first sample from which the 12-hour target holds for two hours.

    The target is the loss that the tuned baseline holds from hour 12. It was recorded on seed 0,
    the scenario's own, because that run takes half an hour.
    """
    target = Case("full_scale", "correlated").get_best_baselines("final")[0].held_loss
    scenario = load_scenario("woodmere", ["evaluation_interval_seconds=60", *assignments])
    first = None

    def check_sample(sample: Sample, _) -> bool:
        nonlocal first
        first = (first or sample) if sample.inference.loss <= target else None
        if first is None:
            return sample.time_seconds >= _MAX_TARGET_SECONDS
        return sample.time_seconds >= first.time_seconds + HOLD_SECONDS

    run_simulation(
        scenario, worker_count=worker_count, evaluate_training=False, observer=check_sample
    )
    return first


def measure_target(executor: Executor, worker_count: int) -> PendingReport:
    runs = {
        name: executor.submit(find_target_sample, assignments, worker_count)
        for name, assignments in _VARIANTS.items()
    }

    def collect_report() -> Report:
        cases = {name: _describe_sample(run.result()) for name, run in runs.items()}
        defaults, unlimited, release = cases.values()
        return {
            "hours": defaults["hours"],
            "gigabytes": defaults["gigabytes"],
            "byte_reduction": release["gigabytes"] / defaults["gigabytes"],
            "byte_reduction_with_same_policy": unlimited["gigabytes"] / defaults["gigabytes"],
            "time_ratio": defaults["hours"] / unlimited["hours"],
            "cases": cases,
        }

    return collect_report


def simulate_week(day_count: float, worker_count: int, is_model_small: bool) -> Report:
    """The data drifts halfway. Monthly figures assume that every such period costs the same.

    A small model is four times as fast to simulate. Its bodies count at the real model's size.
    """
    duration_seconds = day_count * _DAY_SECONDS
    scenario = load_scenario(
        "woodmere",
        [
            f"duration_seconds={duration_seconds}",
            "evaluation_interval_seconds=3600",
            f"drifts=[{{start_seconds={duration_seconds / 2},amount=2}}]",
        ],
    )
    real_size = create_task(scenario.task).schema.size
    if is_model_small:
        scenario = replace(scenario, task=load_scenario("correlated").task)
    size_ratio = real_size / create_task(scenario.task).schema.size
    samples = run_simulation(scenario, worker_count=worker_count, evaluate_training=False).samples
    last, traffic, middle = samples[-1], samples[-1].traffic, len(samples) // 2

    def scale_bytes(total_bytes: int, body_bytes: int) -> float:
        total = total_bytes + (size_ratio - 1) * add_framing(body_bytes)
        return total * 30 / day_count / scenario.device_count / 1e6

    sent = scale_bytes(traffic.sent_bytes, last.uploaded_bytes)
    received = scale_bytes(traffic.received_bytes, traffic.downloaded_bytes)
    return {
        "megabytes_per_meter_month": sent + received,
        "sent_megabytes_per_meter_month": sent,
        "is_model_small": is_model_small,
        "busiest_meter_megabytes": size_ratio * traffic.max_device_bytes / 1e6,
        "cap_megabytes": scenario.coordinator.scheduling.monthly_data_cap_bytes / 1e6,
        "loss_before_drift": samples[middle - 1].inference.loss,
        "final_loss": samples[-1].inference.loss,
        "cases": {
            f"hour {sample.time_seconds / 3600:g}": _describe_sample(sample)
            for index, sample in enumerate(samples)
            if index % 12 == 0 or 0 < index % middle <= 3
        },
    }


def _describe_sample(sample: Sample | None) -> Report:
    if sample is None:
        return {"hours": math.inf, "gigabytes": math.inf}
    return {
        "hours": sample.time_seconds / 3600,
        "gigabytes": sample.traffic.total_bytes / 1e9,
        "loss": sample.inference.loss,
        "upload_count": sample.sum_cohorts().upload_count,
        "validation_count": sample.validation_request_count,
        "check_in_count": sample.traffic.check_in_count,
        "job_rate_per_second": sample.job_rate_per_second,
        "deadline_seconds": sample.deadline_seconds,
    }
