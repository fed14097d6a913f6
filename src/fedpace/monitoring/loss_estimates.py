"""Descriptive figures: means of reported losses, with their counts. They decide nothing."""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from fedpace.ledger.records import LOSS_NAME, Evidence
from fedpace.ledger.state import LedgerState
from fedpace.ledger.timeline.loss_panel import get_rows
from fedpace.ledger.timeline.outliers import get_lower_median
from fedpace.ledger.timeline.state import LossPanel, LossSum, Period, Timeline
from fedpace.ledger.timeline.updates import FORMAT_3_ABSURD_LOSS_RATIO
from fedpace.monitoring.history import get_timeline, get_training_loss
from fedpace.monitoring.policy_hold import find_weights_version
from fedpace.protocol.admin_messages import DELAY_BUCKETS
from fedpace.protocol.quality_status import LossEstimate, LossSource
from fedpace.serving.state import Estimate, TrialSummary

# A training loss averages a tenth of the reports since the start, up to this many.
_MAX_TRAINING_COUNT = 200
# The latest trials are pooled until they have this many reports on the version, or of the group.
_VERSION_REPORT_COUNT, _GROUP_REPORT_COUNT = 50, 5
_GROUP_TRIAL_COUNT = 32  # A group that is in none of the latest trials is left out.
_HIGH_LOSS_RATIO = 3
_HIGH_LOSS_GROUP = f"loss:over {_HIGH_LOSS_RATIO}x median"
_RECENT_SNAPSHOT_COUNT = (
    6  # In about three rounds of the fleet, nearly every active device reports.
)


def estimate_version_loss(
    state: LedgerState, summaries: Sequence[TrialSummary], *versions: int
) -> LossEstimate | None:
    """`versions` have the same inference weights. Devices have trained only the last one."""
    for version in versions:
        if estimate := estimate_trial_loss(summaries, version) or find_hook_loss(state, version):
            return estimate
    trained_version = find_weights_version(state, versions[-1])
    return estimate_past_training_loss(get_timeline(state), trained_version)


def compute_smoothing_count(periods: Sequence[Period]) -> int:
    count = sum(loss.count for loss in map(get_training_loss, periods) if loss)
    return min(max(count // 10, 1), _MAX_TRAINING_COUNT)


def estimate_training_loss(periods: Sequence[Period]) -> LossEstimate | None:
    """Return the mean of the last reports in `periods`."""
    total, count, version = LossSum(), compute_smoothing_count(periods), 0
    for period in reversed(periods):
        if (loss := get_training_loss(period)) is not None:
            total, version = total + loss, max(version, period.last_version)
            if total.count >= count:
                error = total.standard_error if total.count > 1 else None
                return LossEstimate("training", total.mean, total.count, version, error)
    return None


def estimate_past_training_loss(timeline: Timeline, version: int) -> LossEstimate | None:
    """Return the mean up to the first reports that followed `version`, if any did."""
    restart_version = max(
        (item.restart_version for item in timeline.periods if item.restart_version <= version),
        default=0,
    )
    periods = []
    for period in timeline.periods:
        if period.restart_version == restart_version and get_training_loss(period):
            periods.append(period)
            if period.last_version > version:
                break
    if not periods or timeline.periods[0].first_version > version + 1:
        return None  # The version precedes the timeline.
    return estimate_training_loss(periods)


def estimate_training_groups(panel: LossPanel) -> dict[str, LossEstimate]:
    """Return the means of the recently active devices' latest losses."""
    rows, snapshots = get_rows(panel), panel.snapshots
    start_index = min(len(snapshots) - _RECENT_SNAPSHOT_COUNT, 3 * len(snapshots) // 4)
    rows = rows[rows["version"] > (snapshots[start_index].version if start_index > 0 else 0)]
    losses = rows["loss"].astype(np.float64)
    median = get_lower_median(np.abs(losses))
    is_plausible = np.abs(losses) <= (FORMAT_3_ABSURD_LOSS_RATIO * median or np.inf)
    masks = {
        f"delay:{name}": is_plausible & (rows["delay_bucket"] == bucket)
        for bucket, name in enumerate(DELAY_BUCKETS)
    }
    masks[_HIGH_LOSS_GROUP] = losses > (_HIGH_LOSS_RATIO * median or np.inf)
    return {
        name: LossEstimate(
            "training",
            float(losses[mask].mean()),
            int(mask.sum()),
            int(rows["version"][mask].max()),
        )
        for name, mask in masks.items()
        if mask.any()
    }


def find_hook_loss(state: LedgerState, version: int) -> LossEstimate | None:
    for evaluation in reversed(state.evaluations):
        if evaluation.version == version and LOSS_NAME in evaluation.scores:
            return LossEstimate("hook", evaluation.scores[LOSS_NAME], 1, version)
    # The state keeps only the latest evaluations, and all of them may have been withheld.
    if version == state.inference_version and LOSS_NAME in state.inference_scores:
        return LossEstimate("hook", state.inference_scores[LOSS_NAME], 1, version)
    return None


def estimate_trial_loss(summaries: Sequence[TrialSummary], version: int) -> LossEstimate | None:
    """Return the loss of `version` in its latest trials, as the served model or the candidate."""
    estimates = [
        _build_estimate(summary.overall, version, summary)
        for summary in reversed(summaries)
        if summary.overall
        and version in (summary.decision.served_version, summary.decision.candidate_version)
    ]
    return _pool_estimates(estimates, _VERSION_REPORT_COUNT) if estimates else None


def estimate_trial_groups(
    summaries: Sequence[TrialSummary], is_served: Callable[[TrialSummary], bool]
) -> dict[str, LossEstimate]:
    """A group with few reports on its latest served version also gets those on earlier ones."""
    groups: dict[str, list[LossEstimate]] = {}
    for summary in reversed(summaries[-_GROUP_TRIAL_COUNT:]):
        decision = summary.decision
        version = decision.candidate_version if is_served(summary) else decision.served_version
        for name, estimate in summary.groups.items():
            groups.setdefault(name, []).append(_build_estimate(estimate, version, summary))
    names = sorted(groups, key=lambda name: (not name.startswith("speed:"), name))
    return {name: _pool_estimates(groups[name], _GROUP_REPORT_COUNT) for name in names}


def _build_estimate(estimate: Estimate, version: int, summary: TrialSummary) -> LossEstimate:
    is_served = version == summary.decision.served_version
    loss = estimate.served_loss if is_served else estimate.candidate_loss
    is_probed = summary.decision.evidence == Evidence.PROBES
    source: LossSource = "training" if is_probed else "validation"
    return LossEstimate(source, loss, estimate.report_count, version, is_from_trials=True)


def _pool_estimates(estimates: Sequence[LossEstimate], report_count: int) -> LossEstimate:
    """Average the first of `estimates` that have `report_count` reports together, or all.

    A faulty device can be the only one of its group in a trial, which then cannot discard it.
    """
    latest = estimates[0]
    counts = np.array([item.report_count * (item.source == latest.source) for item in estimates])
    losses = np.array([item.loss for item in estimates])
    limit = FORMAT_3_ABSURD_LOSS_RATIO * get_lower_median(np.abs(losses[counts > 0]))
    counts *= np.abs(losses) <= limit
    counts *= np.cumsum(counts) - counts < report_count
    loss = float(np.average(losses, weights=counts))
    return msgspec.structs.replace(latest, loss=loss, report_count=int(counts.sum()))
