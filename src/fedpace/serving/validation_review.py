"""The sequential test on validation reports, which compare both models on the same rows."""

import math

from msgspec.structs import replace

from fedpace.ledger.records import DecisionReason, Evidence
from fedpace.serving import groups
from fedpace.serving.constant_reports import has_claimed_gain, remove_constants
from fedpace.serving.estimates import (
    MAX_LOSS,
    LossChange,
    Mean,
    estimate_paired_losses,
    pool_changes,
)
from fedpace.serving.failures import FailureTest, compare_report_failures
from fedpace.serving.history import REASONS_WITHOUT_RESULT
from fedpace.serving.review import (
    ABSENCE_RATIO,
    LARGE_GAIN_RATIO,
    REQUEST_MARGIN,
    WORSE_NORMAL_VALUE,
    Reviewer,
    compute_change_ratio,
    follow_tail,
    is_promising,
)
from fedpace.serving.state import (
    HEAVY_CONCENTRATION,
    INITIAL_STRICTNESS,
    Estimate,
    FailureKind,
    HoldCause,
    Invitation,
)
from fedpace.serving.strata import center_losses

_LAST_NORMAL_VALUE = 2.0  # For the only look at all of a small fleet's validators.
# With a heavy tail, a trial continues until its standard error is below the first share of the loss
# or the second share of the change.
_MAX_ERROR_RATIO, _MAX_CHANGE_SHARE = 0.05, 0.25
# The limits on such a trial's requests: a count, and a share of the fleet's validators.
_MAX_REQUEST_COUNT, _MAX_FLEET_SHARE = 2048, 0.5
_TAIL_SEARCH_SHARE = 1 / 4  # Of that limit. Trials with fewer reports in all can lack the tail.
_MIN_EFFECTIVE_COUNT = 16  # Of its reports, if each counts with its share of the loss.
_MIN_HOLDER_COUNT = 4  # Of the degrees of freedom of such a sample.
_MATERIAL_RATIO = 0.05
_CLEAR_GAIN_RATIO, _CLEAR_GAIN_TRIAL_COUNT = 0.1, 3
# Shares of the gate's age. Waiting for the first costs little; after the second, a newer
# candidate is more promising than further reports.
_FREE_WAIT_RATIO, _DURATION_RATIO = 0.01, 0.1


class ValidationReviewer(Reviewer):
    def _judge_sample(self) -> DecisionReason | None:
        """The estimates omit non-finite losses, which are harm if the candidate has more."""
        review = self._review
        if self._is_format_4:
            return self._judge_estimates()
        test = review.failures[FailureKind.NON_FINITE_REPORT] = self._compare_failures()
        has_failures = test.is_worse or test.is_unexplained
        reason = self._judge_estimates(has_failures=has_failures)
        if reason != DecisionReason.ACCEPTED or not test.is_undecided:
            return reason
        review.is_held_by_failures = True
        if self._has_asked_all and self._sample.is_settled:
            return DecisionReason.NOT_BETTER
        count = REQUEST_MARGIN * len(self._sample.responses)
        if self._request_reports(count) or self._request_more(REQUEST_MARGIN):
            return None
        return DecisionReason.NOT_BETTER

    def _compare_failures(self) -> FailureTest:
        """Reports beyond the sample count too, as one non-finite loss makes the mean non-finite."""
        reports = [item.observation for item in self._trial.invitations.values()]
        losses = [(item.served_loss, item.candidate_loss) for item in reports if item is not None]
        test = compare_report_failures(self._gate, losses)
        is_complete = self._fleet.sampling_ratio == 1 and len(losses) >= self._fleet.validator_count
        is_refuted = is_complete and not any(loss == MAX_LOSS for _, loss in losses)
        return FailureTest(test.served, test.candidate) if is_refuted else test

    def _judge_estimates(self, *, has_failures: bool = False) -> DecisionReason | None:
        review, gate, tolerance = self._review, self._gate, self._settings.max_regression_ratio
        pairs = [
            groups.get_loss_pair(item.weight, item.observation) for item in self._sample.responses
        ]
        invitations, is_format_4 = self._trial.invitations.values(), self._is_format_4
        kept = remove_constants(gate, pairs)
        # A repeated gain can be true, so it suffices if the other reports rule out a material harm.
        is_gain_claimed = len(kept) < len(pairs) and (
            estimate_paired_losses(pairs, gate.mean_loss).unlimited.value < 0
        )
        if not (is_format_4 or has_failures):
            kept = [pair for pair in kept if pair.candidate < MAX_LOSS] or kept
        loss = review.loss = estimate_paired_losses(kept, gate.mean_loss, is_format_4=is_format_4)
        review.groups = groups.estimate_groups(invitations, self._settings, is_format_4=is_format_4)
        if has_failures or loss.has_failures:
            return DecisionReason.WORSE
        if self._trial.is_confirmation:
            return self._judge_confirmation(loss)
        if len(pairs) < self._required_count and self._lacks_main_losses(loss.estimate):
            return DecisionReason.TOO_FEW_REPORTS
        is_heavy = max(gate.loss_concentration, loss.concentration) > HEAVY_CONCENTRATION
        if loss.estimate.report_count == len(pairs) and not is_heavy:
            loss = review.loss = self._center_losses() or loss
        if groups.is_significantly_worse(loss.estimate, tolerance):
            return DecisionReason.WORSE
        repaying = groups.find_repaying_groups(
            gate, review.groups, loss.estimate, is_format_4=is_format_4
        )
        others = {name: item for name, item in review.groups.items() if name not in repaying}
        review.group = groups.find_harmed_group(gate, others, tolerance)
        if review.group is not None:
            return DecisionReason.GROUP_WORSE
        is_last = self._has_asked_all and self._sample.is_settled
        normal_value = (
            min(self._normal_value, _LAST_NORMAL_VALUE) if is_last else self._normal_value
        )
        age_seconds = gate.get_age_seconds(self._now_seconds)
        if not (is_last or is_format_4):
            required_count = self._compute_precise_count(loss, is_heavy=is_heavy)
            if len(pairs) < required_count and self._request_reports(required_count):
                return None
            if is_heavy and len(pairs) >= required_count:
                # The strictness compensates for many small trials, not for a few precise ones.
                normal_value = self._normal_value = WORSE_NORMAL_VALUE
        if not is_last and is_heavy:
            if not is_format_4:
                loss = loss._replace(unlimited=self._widen_error(loss))
            # The largest gains are then the few reports that matter, so they must not be cut off.
            loss = loss._replace(pessimistic=loss.unlimited)
            mean_loss = gate.mean_loss or abs(loss.unlimited_served_loss)
            review.pooled_loss = pool_changes(gate.pooled_loss, loss.unlimited, mean_loss)
        review.is_promising = is_promising(loss.limited, loss.unlimited)
        is_better = self._shows_gain(loss, normal_value) or (is_last and self._has_clear_gain(loss))
        scale = abs(loss.estimate.served_loss)
        review.change_ratio = compute_change_ratio(loss.limited, scale)
        if is_gain_claimed:  # The unlimited change may then be a harm in every trial.
            ratio = compute_change_ratio(loss.unlimited, abs(loss.unlimited_served_loss))
            review.change_ratio = max(review.change_ratio, ratio)
        if has_claimed_gain(gate, kept):  # It may be false, so it offsets no earlier harm.
            review.change_ratio = max(review.change_ratio, 0.0)
        is_harmless = self._is_harmless(
            loss.unlimited, loss.pessimistic, scale, is_gain_claimed=is_gain_claimed
        )
        if not (is_better or is_harmless):
            if is_last or (
                self._sample.is_settled
                and self._duration_seconds >= _DURATION_RATIO * age_seconds
                and len(pairs) >= 2 * self._required_count
            ):
                return DecisionReason.NOT_BETTER
            has_limited_gain = loss.limited.get_upper_bound(normal_value) < 0
            return self._await_gain(
                loss.unlimited if has_limited_gain else loss.limited, normal_value
            )
        # A minority that reports false gains must not outweigh a regression on most devices.
        # A repaying group shows that the gain lies with another speed class or cohort.
        is_costly = loss.typical_difference > tolerance * scale and (is_format_4 or not repaying)
        if (is_costly and not groups.is_cost_justified(loss)) or (
            groups.is_majority_harmed(gate, loss)
        ):
            review.group = groups.MAJORITY_GROUP
            return DecisionReason.GROUP_WORSE
        is_waiting_free = self._duration_seconds < _FREE_WAIT_RATIO * age_seconds
        return self._judge_rare_groups(repaying, is_waiting_free)

    def _center_losses(self) -> LossChange | None:
        """That hides the fast devices' cost from the median, so they must be repaying."""
        if self._is_format_4 or self._sample.long_gap_count is None:
            return None
        if (pairs := center_losses(self._sample.responses, self._fleet)) is None:
            return None
        loss = estimate_paired_losses(pairs, self._gate.mean_loss)
        repaying = groups.find_repaying_groups(self._gate, self._review.groups, loss.estimate)
        return loss if repaying else None

    def _compute_precise_count(self, loss: LossChange, *, is_heavy: bool) -> float:
        """Return the report count that the changes' variance requires, and note that variance.

        A sample without the large changes has a low variance, so earlier trials set a lower bound.
        """
        change, earlier = loss.unlimited, self._gate.change_variance
        if not (scale := abs(loss.unlimited_served_loss)):
            return 0.0
        count, error = len(self._sample.responses), min(change.standard_error / scale, 1.0)
        variance = follow_tail(earlier or 0.0, error * error * count, count)
        self._review.change_variance, first_count = variance, 0.0
        if is_heavy or -LARGE_GAIN_RATIO * scale < change.value < 0:
            first_count = _TAIL_SEARCH_SHARE * self._get_max_precise_count()
            first_count -= self._gate.tail_report_count
        # After a trial without a gain, a gain is likelier to come from a sample without the tail.
        is_repeated = self._has_last_trial_refused() and change.value < 0
        if not (is_heavy or is_repeated):
            return first_count
        max_error = max(_MAX_ERROR_RATIO, _MAX_CHANGE_SHARE * abs(change.value) / scale)
        effective_count = _MIN_EFFECTIVE_COUNT * loss.concentration
        return max(first_count, variance / (max_error * max_error), effective_count)

    def _widen_error(self, loss: LossChange) -> Mean:
        """A sample that lacks the large rises has both too low a mean and too low an error."""
        change, gate = loss.unlimited, self._gate
        holder_count = max(change.sample_size / loss.concentration, _MIN_HOLDER_COUNT)
        change = change._replace(sample_size=min(change.sample_size, holder_count))
        lacks_tail = 2 * loss.concentration < gate.loss_concentration
        if gate.change_variance is None or not (lacks_tail or self._has_last_trial_refused()):
            return change
        scale = abs(loss.unlimited_served_loss)
        error = scale * math.sqrt(gate.change_variance / len(self._sample.responses))
        return change._replace(standard_error=max(change.standard_error, error))

    def _has_last_trial_refused(self) -> bool:
        reasons = [item.reason for item in self._gate.decisions[-1:]]
        return self._gate.strictness > INITIAL_STRICTNESS or any(
            reason != DecisionReason.ACCEPTED and reason not in REASONS_WITHOUT_RESULT
            for reason in reasons
        )

    def _get_max_precise_count(self) -> float:
        validator_count = self._fleet.sampling_ratio * self._fleet.known_validator_count
        hourly_count = self._settings.max_reports_per_hour
        return min(_MAX_REQUEST_COUNT, _MAX_FLEET_SHARE * validator_count, hourly_count)

    def _request_reports(self, required_count: float) -> bool:
        """Return whether more reports can be expected, also beyond the trial's usual limit."""
        request_count, max_count = len(self._trial.invitations), self._get_max_precise_count()
        if request_count >= max_count:
            return not self._sample.is_settled
        if request_count < REQUEST_MARGIN * required_count or self._are_requests_overdue():
            limit = min(REQUEST_MARGIN * max(required_count, request_count), max_count)
            self._review.request_limit = max(self._review.request_limit, math.ceil(limit))
        return True

    def _judge_confirmation(self, loss: LossChange) -> DecisionReason | None:
        """The validators are one group of the fleet, which need not gain but must not be harmed."""
        review, gate, tolerance = self._review, self._gate, self._settings.max_regression_ratio
        served_loss, change = loss.unlimited_served_loss, loss.unlimited
        if served_loss > MAX_LOSS / 2 and not change.value:  # No report is usable.
            return DecisionReason.TOO_FEW_REPORTS
        review.groups[groups.VALIDATOR_GROUP] = replace(
            loss.estimate,
            served_loss=served_loss,
            candidate_loss=served_loss + change.value,
            standard_error=change.standard_error,
        )
        # Only validators with other data than the rest can lose what the fleet gains.
        others = {
            name: item
            for name, item in review.groups.items()
            if not (self._fleet.are_validators_biased and groups.keeps_gains(gate, name, item))
        }
        estimate = others.pop(groups.VALIDATOR_GROUP, None)
        if estimate and groups.exceeds_lowest_loss(
            gate, groups.VALIDATOR_GROUP, estimate, tolerance
        ):
            # The reports of one or two devices are never significant.
            is_material = change.value > _MATERIAL_RATIO * abs(served_loss)
            is_worse = is_material or groups.is_significantly_worse(estimate, tolerance)
            return DecisionReason.WORSE if is_worse else DecisionReason.NOT_BETTER
        review.group = groups.find_harmed_group(gate, others, tolerance)
        if review.group is None:
            names = groups.list_unconfirmed_cohorts(gate, review.groups, tolerance)
            names = [name for name in names if name in others or name not in review.groups]
            if self._await_cohorts(names):
                return None
            review.group = groups.find_large_rise(review.groups, names)
        return DecisionReason.GROUP_WORSE if review.group else DecisionReason.ACCEPTED

    def _shows_gain(self, loss: LossChange, normal_value: float) -> bool:
        """The limit on large reports must neither hide a rare group's regression nor its gain.

        If those hold most of the loss, the others can gain significantly while the mean rises.
        """
        # With a heavy tail, only consecutive trials of similar candidates have enough reports.
        pooled = self._review.pooled_loss
        if pooled and pooled.get_upper_bound(WORSE_NORMAL_VALUE) < 0 and loss.unlimited.value < 0:
            return True
        return loss.unlimited.get_upper_bound(normal_value) < 0 or (
            loss.limited.get_upper_bound(normal_value) < 0
            and self._is_harmless(loss.unlimited, loss.pessimistic, abs(loss.unlimited_served_loss))
        )

    def _lacks_main_losses(self, estimate: Estimate) -> bool:
        """Return whether the few devices that hold most of the served loss have not reported."""
        version, count = self._trial.served_version, self._fleet.known_validator_count
        # By Cauchy-Schwarz, m of n devices hold at most sqrt(m * concentration / n) of the loss.
        missing_count = count - len(self._sample.responses)
        if not self._is_format_4 and 4 * missing_count * self._gate.loss_concentration < count:
            return False
        losses = [
            item.served_loss if item.served_version == version else item.candidate_loss
            for item in self._gate.decisions
            if version in (item.served_version, item.candidate_version)
            and item.evidence == Evidence.VALIDATION
            and item.reason not in REASONS_WITHOUT_RESULT
        ]
        return 2 * abs(estimate.served_loss) * len(losses) < abs(math.fsum(losses))

    def _has_clear_gain(self, loss: LossChange) -> bool:
        """A sample of a whole small fleet has less error than the spread between its devices."""
        estimate, served_version = loss.estimate, self._trial.served_version
        if estimate.difference >= -_CLEAR_GAIN_RATIO * abs(estimate.served_loss):
            return False
        earlier = self._gate.decisions[1 - _CLEAR_GAIN_TRIAL_COUNT :]
        gain_count = 1 + sum(
            item.served_version == served_version
            and item.candidate_loss - item.served_loss < -_CLEAR_GAIN_RATIO * abs(item.served_loss)
            for item in earlier
        )
        return estimate.worse_count == 0 or gain_count == _CLEAR_GAIN_TRIAL_COUNT

    def _list_outstanding(self) -> list[Invitation]:
        items = self._trial.invitations.values()
        return [item for item in items if item.observation is None and not item.is_lost]

    def _await_cohorts(self, names: list[str]) -> bool:
        """Return whether a report from one of the cohorts in `names` can still be expected."""
        review, askable_names = self._review, names
        if self._duration_seconds >= self._settings.report_timeout_seconds or (
            self._has_asked_all and (self._is_format_4 or self._is_expired)
        ):
            askable_names = []
        elif self._has_asked_all:  # That tolerates a tenth of the validators without a request.
            asked_names = {item.cohort_group for item in self._trial.invitations.values()}
            askable_names = [name for name in names if name not in asked_names]
        if not askable_names and all(
            item.cohort_group not in names for item in self._list_outstanding()
        ):
            return False
        review.wait_cause, review.group = HoldCause.RARE_COHORT, names[0]
        review.awaited_cohorts = askable_names
        return True

    def _judge_rare_groups(
        self, repaying: set[str], is_waiting_free: bool
    ) -> DecisionReason | None:
        """Accept a candidate that is better overall, or say whose reports it still needs."""
        review, gate, settings = self._review, self._gate, self._settings
        tolerance, timeout_seconds = settings.max_regression_ratio, settings.report_timeout_seconds
        names = groups.list_unclear_cohorts(
            gate,
            review.groups,
            tolerance,
            is_waiting_free=is_waiting_free,
            is_format_4=self._is_format_4,
        )
        names = [name for name in names if name not in repaying]
        if self._await_cohorts(names):
            return None
        if not self._is_format_4 and (name := groups.find_large_rise(review.groups, names)):
            review.group = name
            return DecisionReason.GROUP_WORSE
        since_seconds = self._now_seconds - ABSENCE_RATIO * timeout_seconds
        review.group = groups.find_silent_regressing_group(
            gate, review.groups, tolerance, since_seconds
        )
        oldest_seconds = self._now_seconds - groups.get_max_latency(gate, settings)
        is_expected = any(item.time_seconds > oldest_seconds for item in self._list_outstanding())
        if is_expected and (review.group or is_waiting_free):
            review.wait_cause = HoldCause.SLOW_DEVICES
            return None
        return DecisionReason.GROUP_WORSE if review.group else DecisionReason.ACCEPTED
