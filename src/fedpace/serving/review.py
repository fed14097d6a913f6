"""The sequential test: what a trial's evidence allows now. docs/validation.md has the rules.

A candidate is accepted once a representative sample puts an upper confidence bound on its change
below 0. The change is that of the loss or, while losses have confirmed them, that of the slopes.
The confidence and the least sample follow `ServingGate.strictness`, so a series of gains is served
quickly, and a series of harmful candidates gets no more chances than a single one.

Changing a rule or constant changes the replay of logged reports, and so needs a new format.
"""

import math
from dataclasses import dataclass, field
from functools import partial

from fedpace.ledger.records import DecisionReason, Evidence
from fedpace.ledger.settings import ValidationSettings
from fedpace.serving import groups
from fedpace.serving.estimates import (
    ArmValue,
    LossChange,
    Mean,
    SlopeChange,
    compute_quantile,
    compute_tail_ratio,
    estimate_arm_losses,
    estimate_paired_losses,
    estimate_slopes,
    limit_loss,
    pool_changes,
)
from fedpace.serving.fleet import FleetView
from fedpace.serving.history import REASONS_WITHOUT_RESULT
from fedpace.serving.sample import (
    Response,
    are_slow_devices_known,
    do_slow_devices_agree,
    select_sample,
    split_arms,
)
from fedpace.serving.state import (
    CANDIDATE_ARM,
    SERVED_ARM,
    Comparison,
    Estimate,
    HoldCause,
    ServingGate,
)

# By strictness: the bound's distance in standard errors, and the least number of reports. The
# first follows overwhelming gains, and takes its few reports only if they show another.
_NORMAL_VALUES = (3.0, 1.6, 2.0, 2.5, 3.0, 3.3)
_REPORT_COUNTS = {
    Evidence.VALIDATION: (12, 16, 24, 32, 48, 64),
    Evidence.PROBES: (15, 24, 30, 42, 60, 90),
}
# Unpaired losses are noisy, so a false gain among them can hide a large regression.
_MIN_UNPAIRED_NORMAL_VALUE = 2.8
_LAST_NORMAL_VALUE = 2.0  # For the only look at all of a small fleet's validators.
_WORSE_NORMAL_VALUE, _DOUBT_NORMAL_VALUE = 2.2, 1.0
_PROMISING_NORMAL_VALUE = 1.5
_REFUTING_REPORT_COUNT = 48
_MAX_REPLACED_COUNT = 160  # Of validation requests: beyond it, unanswered ones are awaited.
_MIN_TAIL_SHARE = 0.5
_MIN_LOSS_SHARE = (
    0.5  # If fewer devices report losses, those can refute slopes but need not confirm.
)
_LONG_GAP_SHARE = 1 / 8  # Of the least number of reports.
_QUORUM_COUNT = 3  # Or every validator, if there are fewer.
_ASKED_SHARE = 0.9  # Of a small fleet's validators.
_CLEAR_GAIN_RATIO, _CLEAR_GAIN_TRIAL_COUNT = 0.1, 3
# Candidates that are probably better, but not significantly, may together raise the loss by at most
# this share. A gain for a few devices, or a small one, would otherwise never be served.
_MAX_LOSS_EXCESS = 0.03
# Where slopes show a gain, the losses of consecutive trials must rule out this much harm.
_MAX_POOLED_HARM, _POOLED_NORMAL_VALUE = 0.08, 1.5
# Of the mean slope's gain. Following faulty updates costs the typical device about all of it.
_MAX_TYPICAL_COST_SHARE = 0.1
_SELECTION_BIAS = 0.5  # In standard errors: by how much an accepted estimate is too low.
# Without losses, this multiple of a job's squared norm stands for the loss in the slopes' units.
_SQUARE_NORM_RATIO = 2.0
# Shares of the gate's age. Waiting for the first costs little; after the second, a newer
# candidate is more promising than further reports.
_FREE_WAIT_RATIO, _DURATION_RATIO = 0.03, 0.1
_ABSENCE_RATIO = 4  # Of `report_timeout_seconds`: for how long a silent group counts as present.
# Of the updates since the last restart to those at the start of the trial.
_OUTDATED_UPDATE_RATIO, _AGREED_OUTDATED_RATIO = 4.0, 1.5
_REQUEST_MARGIN, _MAX_GROWTH_RATIO = 1.25, 2.0


@dataclass
class Review:
    """`reason` is None while the trial stays open. `group` is the one that withholds it."""

    reason: DecisionReason | None = None
    group: str | None = None
    loss: LossChange | None = None
    groups: dict[str, Estimate] = field(default_factory=dict)
    slope: Mean | None = None
    slope_scale: float | None = None
    is_promising: bool = False  # Every estimate shows a gain, if not a significant one.
    pooled_loss: Mean | None = None
    change_ratio: float = 0.0  # Of an acceptance: its change of `ServingGate.loss_excess`.
    # What an open trial needs.
    wait_cause: HoldCause = HoldCause.AWAITING_REPORTS
    request_limit: int = 0
    awaited_gap_seconds: float | None = None
    awaited_cohorts: list[str] = field(default_factory=list)


def get_request_limits(gate: ServingGate, evidence: Evidence, max_count: int) -> tuple[int, int]:
    """Return a new trial's first and last limit, given the most requests that it is worth."""
    limit = math.ceil(_REQUEST_MARGIN * _REPORT_COUNTS[evidence][gate.strictness])
    max_count = max(max_count, 2 * limit)
    # If only the losses were too few last time, asking for more at once saves a round trip.
    has_slope_gain = any(item.slope_score < -_WORSE_NORMAL_VALUE for item in gate.decisions[-1:])
    needs_losses = has_slope_gain and gate.pooled_loss is not None and gate.slope_scale is None
    return max_count if needs_losses else limit, max_count


def review_trial(
    gate: ServingGate,
    trial: Comparison,
    fleet: FleetView,
    settings: ValidationSettings,
    now_seconds: float,
    *,
    has_statistics: bool,
) -> Review:
    """`has_statistics` says that the model has running statistics, which slopes do not cover."""
    create_reviewer = partial(_Reviewer, gate, trial, fleet, settings, now_seconds, has_statistics)
    if do_slow_devices_agree(gate, trial, fleet):
        review = create_reviewer(is_agreed=True).review_evidence()
        # The gain may lie with the slow devices, so the fast ones alone can only reject for harm.
        is_harm_measured = trial.evidence == Evidence.VALIDATION and review.group is not None
        is_final = is_harm_measured or fleet.are_slow_devices_alike
        if review.reason in (None, DecisionReason.ACCEPTED) or is_final:
            return review
    return create_reviewer(is_agreed=False).review_evidence()


class _Reviewer:
    def __init__(
        self,
        gate: ServingGate,
        trial: Comparison,
        fleet: FleetView,
        settings: ValidationSettings,
        now_seconds: float,
        has_statistics: bool,
        *,
        is_agreed: bool,
    ) -> None:
        self._gate, self._trial, self._fleet, self._settings = gate, trial, fleet, settings
        self._now_seconds, self._has_statistics = now_seconds, has_statistics
        self._duration_seconds = now_seconds - trial.start_time_seconds
        self._is_validation = trial.evidence == Evidence.VALIDATION
        self._sample = select_sample(gate, trial, fleet, now_seconds, is_agreed=is_agreed)
        self._required_count = _REPORT_COUNTS[trial.evidence][gate.strictness]
        self._normal_value = _NORMAL_VALUES[gate.strictness]
        self._is_expired = self._duration_seconds >= settings.maximum_interval_seconds
        invitations = reversed(trial.invitations.values())
        last_seconds = next((item.time_seconds for item in invitations), now_seconds)
        self._last_request_seconds = last_seconds
        # While unknown devices keep appearing, the known ones are not all.
        is_known = (
            2 * (gate.new_device_seconds - trial.start_time_seconds) <= self._duration_seconds
        )
        least_count = max(_QUORUM_COUNT, _ASKED_SHARE * fleet.validator_count)
        self._has_asked_all = self._is_validation and (
            (is_known and len(trial.invitations) >= least_count)
            or self._is_expired
            or now_seconds - last_seconds > _ABSENCE_RATIO * settings.report_timeout_seconds
        )
        self._review = Review(slope_scale=gate.slope_scale, request_limit=trial.request_limit)

    def review_evidence(self) -> Review:
        review = self._review
        if self._is_sample_sufficient():
            review.reason = (
                self._judge_validation() if self._is_validation else self._judge_probes()
            )
        if review.reason is None and self._is_outdated():
            review.reason = DecisionReason.CANCELLED
        if review.reason is None and self._is_expired:
            has_estimate = review.loss is not None or review.slope is not None
            review.reason = (
                DecisionReason.NOT_BETTER if has_estimate else DecisionReason.TOO_FEW_REPORTS
            )
        return review

    def _is_outdated(self) -> bool:
        """A newer candidate may not have to wait, once updates from the slow devices arrive."""
        gate, trial = self._gate, self._trial
        is_agreed = self._sample.long_gap_count is None
        ratio = _AGREED_OUTDATED_RATIO if is_agreed else _OUTDATED_UPDATE_RATIO
        return (
            not self._is_validation
            and (is_agreed or not self._sample.is_settled)
            and gate.update_count > ratio * max(trial.start_update_count, trial.max_request_count)
            and are_slow_devices_known(gate, self._fleet)
        )

    def _is_sample_sufficient(self) -> bool:
        """If it is not, say in the review what it lacks."""
        review, sample, fleet, trial = self._review, self._sample, self._fleet, self._trial
        count = len(sample.responses)
        if self._has_asked_all and sample.is_settled:
            if count >= max(1, min(_QUORUM_COUNT, fleet.known_validator_count)):
                return True
            review.reason = DecisionReason.TOO_FEW_REPORTS
        elif count < self._required_count:
            if trial.report_count >= self._required_count:
                review.wait_cause = HoldCause.SLOW_DEVICES
            if self._are_requests_overdue() and not self._request_more(1 + 1 / 3):
                review.reason = DecisionReason.TOO_FEW_REPORTS if sample.is_settled else None
        elif sample.long_gap_count is None or (
            sample.long_gap_count >= _LONG_GAP_SHARE * self._required_count
        ):
            return True
        else:
            review.wait_cause = HoldCause.SLOW_DEVICES
            if sample.is_settled or self._are_requests_overdue():
                review.awaited_gap_seconds = fleet.slow_classes.long_gap_seconds
        return False

    def _are_requests_overdue(self) -> bool:
        """Return whether the unanswered requests are likelier lost than late.

        Further requests then replace them, but never dilute the share of the slow devices.
        """
        items = self._trial.invitations.values()
        latencies = [item.observation.latency_seconds for item in items if item.observation]
        return self._sample.is_settled or (
            self._now_seconds - self._last_request_seconds > max(latencies, default=math.inf)
            and len(items)
            < (_MAX_REPLACED_COUNT if self._is_validation else 2 * self._required_count)
        )

    def _request_more(self, ratio: float) -> bool:
        """Return whether more reports can be expected. `ratio` is to the requests so far."""
        trial = self._trial
        if (count := len(trial.invitations)) < trial.request_limit:
            return not self._has_asked_all or not self._sample.is_settled
        if count >= trial.max_request_count or self._has_asked_all:
            return not self._sample.is_settled
        self._review.request_limit = min(math.ceil(ratio * count), trial.max_request_count)
        return True

    def _await_gain(self, change: Mean, normal_value: float) -> DecisionReason | None:
        """Continue while the largest sample would make the present estimate significant."""
        margin = change.get_upper_bound(normal_value) - change.value
        count = len(self._sample.responses)
        max_ratio = self._trial.max_request_count / count
        if change.value >= 0 or margin * margin > max_ratio * change.value * change.value:
            return DecisionReason.NOT_BETTER
        # The reports that are still to come may already suffice.
        ratio = _REQUEST_MARGIN * (margin / change.value) * (margin / change.value)
        ratio = min(max(ratio, _REQUEST_MARGIN), _MAX_GROWTH_RATIO)
        if ratio * count <= len(self._trial.invitations) and not self._are_requests_overdue():
            return None
        ratio = max(ratio * count / len(self._trial.invitations), _REQUEST_MARGIN)
        return None if self._request_more(ratio) else DecisionReason.NOT_BETTER

    def _judge_validation(self) -> DecisionReason | None:
        review, gate, tolerance = self._review, self._gate, self._settings.max_regression_ratio
        pairs = [
            groups.get_loss_pair(item.weight, item.observation) for item in self._sample.responses
        ]
        loss = review.loss = estimate_paired_losses(pairs)
        review.groups = groups.estimate_groups(self._trial.invitations.values(), self._settings)
        if len(pairs) < self._required_count and self._lacks_main_losses(loss.estimate):
            return DecisionReason.TOO_FEW_REPORTS
        if groups.is_significantly_worse(loss.estimate, tolerance):
            return DecisionReason.WORSE
        review.group = groups.find_harmed_group(gate, review.groups, tolerance)
        if review.group is not None:
            return DecisionReason.GROUP_WORSE
        is_last = self._has_asked_all and self._sample.is_settled
        normal_value = (
            min(self._normal_value, _LAST_NORMAL_VALUE) if is_last else self._normal_value
        )
        age_seconds = gate.get_age_seconds(self._now_seconds)
        review.is_promising = _is_promising(loss.limited, loss.unlimited)
        is_better = _shows_gain(loss, normal_value) or (is_last and self._has_clear_gain(loss))
        scale = abs(loss.estimate.served_loss)
        review.change_ratio = _compute_change_ratio(loss.limited, scale)
        if not (is_better or self._is_harmless(loss.unlimited, loss.pessimistic, scale)):
            if is_last or (
                self._sample.is_settled
                and self._duration_seconds >= _DURATION_RATIO * age_seconds
                and len(pairs) >= 2 * self._required_count
            ):
                return DecisionReason.NOT_BETTER
            return self._await_gain(loss.limited, normal_value)
        # A minority that reports false gains must not outweigh a regression on most devices.
        estimate = loss.estimate
        if estimate.median_difference > tolerance * abs(estimate.served_loss) or (
            groups.is_majority_harmed(gate, loss)
        ):
            review.group = groups.MAJORITY_GROUP
            return DecisionReason.GROUP_WORSE
        return self._judge_rare_groups(self._duration_seconds < _FREE_WAIT_RATIO * age_seconds)

    def _lacks_main_losses(self, estimate: Estimate) -> bool:
        """Return whether the few devices that hold most of the served loss have not reported."""
        version = self._trial.served_version
        losses = [
            item.served_loss if item.served_version == version else item.candidate_loss
            for item in self._gate.decisions
            if version in (item.served_version, item.candidate_version)
            and item.evidence == Evidence.VALIDATION
            and item.reason not in REASONS_WITHOUT_RESULT
        ]
        return 2 * abs(estimate.served_loss) * len(losses) < abs(math.fsum(losses))

    def _is_harmless(self, change: Mean, pessimistic: Mean, scale: float) -> bool:
        """Return whether a gain is likelier than not, and a material regression is ruled out."""
        normal_value = max(self._normal_value, _WORSE_NORMAL_VALUE)
        bound = min(item.get_upper_bound(normal_value) for item in (change, pessimistic))
        is_likely = change.value < 0 or (
            not self._is_validation and self._sample.long_gap_count is None
        )
        return is_likely and bound < (_MAX_LOSS_EXCESS - self._gate.loss_excess) * scale

    def _has_clear_gain(self, loss: LossChange) -> bool:
        """A sample of a whole small fleet has less error than the spread between its devices."""
        estimate, served_version = loss.estimate, self._trial.served_version
        if estimate.difference >= -_CLEAR_GAIN_RATIO * abs(estimate.served_loss):
            return False
        earlier = self._gate.decisions[1 - _CLEAR_GAIN_TRIAL_COUNT :]
        return (
            estimate.worse_count == 0
            or 1
            + sum(
                item.served_version == served_version
                and item.candidate_loss - item.served_loss
                < -_CLEAR_GAIN_RATIO * abs(item.served_loss)
                for item in earlier
            )
            == _CLEAR_GAIN_TRIAL_COUNT
        )

    def _judge_rare_groups(self, is_waiting_free: bool) -> DecisionReason | None:
        """Accept a candidate that is better overall, or say whose reports it still needs."""
        review, gate, settings = self._review, self._gate, self._settings
        tolerance, timeout_seconds = settings.max_regression_ratio, settings.report_timeout_seconds
        names = groups.list_unclear_cohorts(
            gate, review.groups, tolerance, is_waiting_free=is_waiting_free
        )
        outstanding = [
            item
            for item in self._trial.invitations.values()
            if item.observation is None and not item.is_lost
        ]
        can_ask = self._duration_seconds < timeout_seconds and not self._has_asked_all
        if names and (can_ask or any(item.cohort_group in names for item in outstanding)):
            review.wait_cause, review.group = HoldCause.RARE_COHORT, names[0]
            review.awaited_cohorts = names if can_ask else []
            return None
        since_seconds = self._now_seconds - _ABSENCE_RATIO * timeout_seconds
        review.group = groups.find_silent_regressing_group(
            gate, review.groups, tolerance, since_seconds
        )
        oldest_seconds = self._now_seconds - groups.get_max_latency(gate, settings)
        is_expected = any(item.time_seconds > oldest_seconds for item in outstanding)
        if is_expected and (review.group or is_waiting_free):
            review.wait_cause = HoldCause.SLOW_DEVICES
            return None
        return DecisionReason.GROUP_WORSE if review.group else DecisionReason.ACCEPTED

    def _judge_probes(self) -> DecisionReason | None:
        review, arms = self._review, split_arms(self._sample.responses)
        if self._fleet.has_losses:
            review.loss = estimate_arm_losses(
                _list_losses(arms[SERVED_ARM]), _list_losses(arms[CANDIDATE_ARM])
            )
        loss, slopes = review.loss, estimate_slopes([_list_slopes(arm) for arm in arms])
        needs_losses = self._fleet.has_losses and self._fleet.loss_share >= _MIN_LOSS_SHARE
        if slopes is None or (needs_losses and not self._has_usable_losses(arms)):
            return None if self._request_more(_MAX_GROWTH_RATIO) else DecisionReason.TOO_FEW_REPORTS
        review.slope = slopes.mean
        review.is_promising = _is_promising(slopes.mean, slopes.typical) and not (
            loss and _is_doubted(loss)
        )
        if loss is not None and not needs_losses and not _is_doubted(loss):
            loss = None
        if loss is not None and (reason := self._judge_losses(loss, slopes)):
            return reason
        # With frozen parameters, only the statistics differ. They are averages of the devices' own.
        is_frozen = self._has_statistics and not (slopes.mean.value or slopes.mean.standard_error)
        if loss is None and is_frozen:
            return DecisionReason.ACCEPTED
        if loss is None and self._do_slopes_suffice(
            slopes, _estimate_loss_scale(self._sample.responses)
        ):
            return DecisionReason.ACCEPTED
        has_mean_gain = slopes.mean.get_upper_bound(self._normal_value) < 0
        if loss is not None and (has_mean_gain or loss.limited.get_upper_bound(1.0) < 0):
            # Most devices or the losses doubt the mean slope, so the losses must decide.
            is_doubted = loss.limited.get_lower_bound(_WORSE_NORMAL_VALUE) > 0
            is_promising = loss.limited.value < 0 or review.slope_scale is not None
            if is_promising and self._request_more(_MAX_GROWTH_RATIO):
                return None
            review.slope_scale = None if is_doubted else review.slope_scale
            return DecisionReason.NOT_BETTER
        if slopes.mean.get_lower_bound(_WORSE_NORMAL_VALUE) > 0:
            return DecisionReason.WORSE
        if has_mean_gain and slopes.typical.get_lower_bound(_WORSE_NORMAL_VALUE) > 0:
            review.group = groups.MAJORITY_GROUP
            return DecisionReason.GROUP_WORSE
        return self._await_gain(
            slopes.typical if has_mean_gain else slopes.mean, self._normal_value
        )

    def _has_usable_losses(self, arms: list[list[Response]]) -> bool:
        """Without the few devices that hold most of the loss, any candidate would look better."""
        if self._review.loss is None or self._review.slope_scale is not None:
            return self._review.loss is not None
        is_agreed = self._sample.long_gap_count is None
        max_seconds = self._fleet.slow_classes.medium_delay_seconds if is_agreed else math.inf
        recent = [loss for seconds, loss in self._gate.recent_losses if seconds <= max_seconds]
        sampled = [item.value for item in _list_losses(arms[CANDIDATE_ARM])]
        return compute_tail_ratio(sampled) >= _MIN_TAIL_SHARE * compute_tail_ratio(recent)

    def _has_slope_gain(self, slopes: SlopeChange) -> bool:
        mean, typical = (
            item.get_upper_bound(self._normal_value) for item in (slopes.mean, slopes.typical)
        )
        return mean < 0 and typical < -_MAX_TYPICAL_COST_SHARE * slopes.mean.value

    def _do_slopes_suffice(self, slopes: SlopeChange, scale: float) -> bool:
        """`scale` is the served loss in the units of the slopes."""
        changes = slopes.mean, slopes.typical
        self._review.change_ratio = max(_compute_change_ratio(item, scale) for item in changes)
        margin = (_MAX_LOSS_EXCESS - self._gate.loss_excess) * scale
        return self._has_slope_gain(slopes) or (
            self._is_harmless(slopes.mean, slopes.pessimistic, scale)
            and slopes.typical.get_upper_bound(_WORSE_NORMAL_VALUE) < margin
        )

    def _do_losses_bound_harm(self, loss: LossChange, slopes: SlopeChange) -> bool:
        """A gain can be too small for losses to show. They then only have to rule out harm."""
        review, scale = self._review, abs(loss.estimate.served_loss)
        if (pooled := review.pooled_loss) is None or slopes.mean.value > 0:
            return False
        if not self._has_slope_gain(slopes):
            return self._is_harmless(loss.unlimited, loss.pessimistic, scale)
        review.change_ratio = _compute_change_ratio(pooled, 1.0)
        if pooled.get_upper_bound(_WORSE_NORMAL_VALUE) < 0:
            self._confirm_slopes(slopes, -pooled.value * scale)
        return (
            pooled.get_upper_bound(_POOLED_NORMAL_VALUE) < _MAX_POOLED_HARM - self._gate.loss_excess
            and loss.unlimited.get_lower_bound(_DOUBT_NORMAL_VALUE) <= 0
        )

    def _confirm_slopes(self, slopes: SlopeChange, gain: float) -> None:
        if self._has_slope_gain(slopes) and not self._has_statistics:
            self._review.slope_scale = limit_loss(-slopes.mean.value / gain)

    def _judge_losses(self, loss: LossChange, slopes: SlopeChange) -> DecisionReason | None:
        """Faulty firmware or long local jobs can make slopes show a gain that losses refute."""
        review, scale = self._review, abs(loss.estimate.served_loss)
        is_trusted = review.slope_scale is not None and slopes.mean.value < 0
        if is_trusted and loss.estimate.report_count < _REFUTING_REPORT_COUNT:
            pass  # Confirming the slopes again would take many more reports.
        elif loss.limited.get_lower_bound(_MIN_UNPAIRED_NORMAL_VALUE) > 0:
            review.slope_scale = None if is_trusted else review.slope_scale
            return DecisionReason.WORSE
        review.change_ratio = _compute_change_ratio(loss.unlimited, scale)
        review.pooled_loss = pool_changes(self._gate.pooled_loss, loss.unlimited, scale)
        if _shows_gain(
            loss, max(self._normal_value, _MIN_UNPAIRED_NORMAL_VALUE), _LAST_NORMAL_VALUE
        ):
            gain = -min(loss.limited.value, loss.unlimited.value)
            self._confirm_slopes(slopes, gain)
        elif review.slope_scale is not None:
            if _is_doubted(loss) or (
                not self._do_slopes_suffice(slopes, review.slope_scale * scale)
            ):
                return None
        elif not self._do_losses_bound_harm(loss, slopes):
            return None
        if groups.is_majority_harmed(self._gate, loss):
            review.group = groups.MAJORITY_GROUP
            return DecisionReason.GROUP_WORSE
        return DecisionReason.ACCEPTED


def _is_promising(*changes: Mean) -> bool:
    return all(item.get_upper_bound(_PROMISING_NORMAL_VALUE) < 0 for item in changes)


def _is_doubted(loss: LossChange) -> bool:
    changes = loss.limited, loss.unlimited
    return any(item.get_lower_bound(_DOUBT_NORMAL_VALUE) > 0 for item in changes)


def _compute_change_ratio(change: Mean, scale: float) -> float:
    value = change.value + _SELECTION_BIAS * change.standard_error
    return value / max(scale, abs(value)) if value else 0.0


def _shows_gain(loss: LossChange, normal_value: float, unlimited_normal_value: float = 0.0) -> bool:
    """The limit on large reports must neither hide a rare group's regression nor its gain."""
    return loss.unlimited.get_upper_bound(normal_value) < 0 or (
        loss.limited.get_upper_bound(normal_value) < 0
        and loss.unlimited.get_upper_bound(unlimited_normal_value) < 0
    )


def _estimate_loss_scale(responses: list[Response]) -> float:
    """A stable job's squared norm is at most twice its loss, in the units of the slopes."""
    items = [response.observation for response in responses]
    squares = [item.norm * item.norm * item.work_fraction for item in items]
    return _SQUARE_NORM_RATIO * compute_quantile(squares, 0.5)


def _list_losses(responses: list[Response]) -> list[ArmValue]:
    return [
        ArmValue(weight, loss, invitation.usual_loss)
        for weight, invitation, observation in responses
        for loss in (observation.served_loss, observation.candidate_loss)
        if loss is not None
    ]


def _list_slopes(responses: list[Response]) -> list[ArmValue]:
    return [
        ArmValue(weight, observation.slope, observation.norm)
        for weight, _, observation in responses
        if observation.slope is not None
    ]
