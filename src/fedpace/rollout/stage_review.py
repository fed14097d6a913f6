"""The sequential test of a stage's trial, with the gate's estimate of the mean loss.

The number of reports doubles until a confidence bound decides. A small stage cannot supply that
many, so the estimate itself decides once half of its devices have reported. That verdict is
provisional: further devices are still asked, and the ledger does not know all of them.

Devices that check in often report first. The sample therefore consists of the reports with the
lowest ranks, and a device with a lower one is asked for as long as the stage lasts.
"""

import math
from functools import partial

from msgspec.structs import replace

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.settings import Settings
from fedpace.rollout.state import StageEstimate, StageTrial
from fedpace.serving.estimates import MAX_LOSS, LossPair, Mean, estimate_paired_losses
from fedpace.serving.failures import FailureTest, compare_report_failures
from fedpace.serving.state import ServingGate

# The number of reports doubles up to this multiple of `report_count`, so there are four reviews.
MAX_REPORT_RATIO = 8
# In standard errors. Each review errs with a probability of 0.6% at the tolerated loss.
CRITICAL_SCORE = 2.5
MIN_SCORED_COUNT = 8  # The standard error of fewer reports is unreliable.
_MAX_CHANGE_RATIO = 1e6  # It keeps the change of a stable loss of 0 finite.


def compute_rank(trial: StageTrial, device_id: str) -> int:
    """Return a uniform 32-bit hash that differs between trials."""
    return compute_device_key(device_id)[1] * (2 * (trial.first_number or 0) + 1) % 2**32


def estimate_change(trial: StageTrial, tolerance: float, gate: ServingGate) -> StageEstimate | None:
    """Return None without a usable report. Non-finite losses also count outside the sample."""
    device_ids = [key for key, losses in trial.losses.items() if _is_usable(*losses)]
    if not device_ids:
        return None
    device_ids.sort(key=partial(compute_rank, trial))
    test = compare_report_failures(gate, trial.losses.values(), is_stage=True)
    size = trial.required_count or len(device_ids)
    while True:  # Further reports replace those that the estimate discards.
        pairs = [LossPair(1.0, *trial.losses[key]) for key in device_ids[:size]]
        estimate = _estimate_sample(pairs, test, tolerance)
        if size >= len(device_ids) or estimate.report_count >= trial.required_count:
            return replace(estimate, max_rank=compute_rank(trial, device_ids[len(pairs) - 1]))
        size += trial.required_count - estimate.report_count


def _estimate_sample(pairs: list[LossPair], test: FailureTest, tolerance: float) -> StageEstimate:
    report_count = len(pairs)
    is_clear = test.is_worse or test.is_unexplained
    if not is_clear:
        pairs = [pair for pair in pairs if pair.candidate < MAX_LOSS] or pairs
    random_count, is_unclear = report_count - len(pairs), test.is_undecided and not is_clear
    loss = estimate_paired_losses(pairs)
    mean = _divide_change(loss.unlimited, loss.unlimited_served_loss)
    # As in the gate, a few large gains excuse no regression that is clearer than they are.
    limited = _divide_change(loss.limited, loss.estimate.served_loss)
    is_limited = mean.value <= tolerance < limited.value and (
        max(limited.get_lower_bound(CRITICAL_SCORE), mean.get_upper_bound(CRITICAL_SCORE))
        > tolerance
    )
    change = limited if is_limited else mean
    return StageEstimate(
        loss.estimate.report_count + random_count,
        change.value,
        change.standard_error,
        is_limited,
        is_clear or loss.has_failures or (is_unclear and test.ratio > 1),
        is_unclear,
    )


def review_trial(trial: StageTrial, settings: Settings) -> None:
    """Update the verdict and the number of reports to ask for."""
    if trial.is_final:
        return
    least_count = 0 if settings.validation.mode == "off" else settings.rollout.report_count
    max_count, tolerance = MAX_REPORT_RATIO * least_count, settings.validation.max_regression_ratio
    estimate = trial.estimate
    count, asked_count = trial.count_reports(), len(trial.request_times) + len(trial.losses)
    # A third of the devices can be offline, so a small stage needs only half of them.
    usable_count = max(trial.device_count, asked_count) - (len(trial.losses) - count)
    trial.max_report_count = min(max_count, max((usable_count + 1) // 2, min(asked_count, 1)))
    trial.required_count = min(max(trial.required_count, least_count), max_count)
    trial.is_worse = None
    if count < min(trial.required_count, trial.max_report_count):
        return
    if estimate is None:
        trial.is_worse = False
        return
    is_worse = shows_harm(estimate, settings)
    is_decided = (estimate.has_failures and not estimate.are_failures_unclear) or (
        count >= MIN_SCORED_COUNT
        and abs(estimate.change - tolerance) > CRITICAL_SCORE * estimate.standard_error
        and (estimate.change > tolerance or not estimate.are_failures_unclear)
    )
    if not is_decided and count >= trial.required_count:
        trial.required_count = min(2 * trial.required_count, max_count)
    if is_decided or count >= trial.max_report_count:
        trial.is_worse = is_worse
        is_complete = len(trial.losses) == asked_count == trial.device_count
        trial.is_final = is_worse and (is_decided or is_complete)


def shows_harm(estimate: StageEstimate, settings: Settings) -> bool:
    return estimate.has_failures or estimate.change > settings.validation.max_regression_ratio


def _is_usable(served_loss: float, candidate_loss: float) -> bool:
    """Two non-finite losses, zeros or error codes compare nothing, even as a majority."""
    is_code = served_loss == MAX_LOSS or (served_loss <= 0 and served_loss.is_integer())
    return served_loss != candidate_loss or not is_code


def _divide_change(change: Mean, served_loss: float) -> Mean:
    largest = max(abs(change.value), change.standard_error)
    scale = max(abs(served_loss), largest / _MAX_CHANGE_RATIO, math.ulp(0.0))
    return Mean(change.value / scale, change.standard_error / scale, change.sample_size)
