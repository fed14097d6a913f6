"""The sequential test on probes.

Slopes are precise but can be biased, and losses are unbiased but noisy. The losses therefore
decide until they have confirmed the slopes, and can refute them afterwards.
"""

import math
from functools import cached_property

from fedpace.ledger.records import DecisionReason
from fedpace.serving import groups
from fedpace.serving.arms import (
    count_probe_failures,
    estimate_arm_slopes,
    estimate_rescaled_slopes,
    estimate_unlimited_slopes,
    have_norms_fallen,
    list_losses,
    list_square_norms,
)
from fedpace.serving.broken_devices import is_failure_expected, needs_served_probes
from fedpace.serving.budget import are_probes_cheap, compute_round_trip_count
from fedpace.serving.estimates import (
    ARM_WEIGHTS,
    EQUAL_ARM_WEIGHTS,
    LossChange,
    Mean,
    SlopeChange,
    compute_plausible_concentration,
    compute_quantile,
    compute_tail_ratio,
    estimate_arm_losses,
    limit_loss,
    pool_changes,
)
from fedpace.serving.failures import FailureTest, compare_failures
from fedpace.serving.loss_level import (
    compute_fleet_loss,
    has_data_changed,
    has_heavy_tail,
    has_level_risen,
)
from fedpace.serving.review import (
    ABSENCE_RATIO,
    LARGE_GAIN_RATIO,
    MAX_GROWTH_RATIO,
    MAX_LOSS_EXCESS,
    PROMISING_NORMAL_VALUE,
    WORSE_NORMAL_VALUE,
    Review,
    Reviewer,
    compute_change_ratio,
    shows_gain,
)
from fedpace.serving.sample import (
    Coverage,
    Response,
    are_slow_devices_known,
    find_first_pending_seconds,
    list_arms_without_slow_devices,
    select_sample,
    split_arms,
)
from fedpace.serving.state import (
    CANDIDATE_ARM,
    SERVED_ARM,
    FailureKind,
)
from fedpace.serving.strata import center_strata, is_cost_acceptable

# Unpaired losses are noisy, so a false gain among them can hide a large regression. The second
# value applies to the losses without a limit on large ones.
_MIN_UNPAIRED_NORMAL_VALUE, _UNLIMITED_NORMAL_VALUE = 2.8, 2.0
_DOUBT_NORMAL_VALUE, _TRUSTED_DOUBT_NORMAL_VALUE = 1.0, 2.0
_REFUTING_REPORT_COUNT = 48
_RESCALED_NORMAL_VALUE = 1.0  # Of the bound on the harm that `estimate_rescaled_slopes` shows.
# Slopes decide only if the probes are expected to have this many of the devices that hold the loss.
# Beyond the usual number of probes, the least count applies.
_HOLDER_COUNT, _MIN_HOLDER_COUNT, _USUAL_TAIL_COUNT, _MAX_TAIL_COUNT = 32, 16, 256, 768
# Above this concentration, a sample's mean is skewed, so its bound needs the second value.
_SKEWED_CONCENTRATION, _SKEWED_NORMAL_VALUE = 2.5, 2.8
_MAX_FAILURE_REQUEST_COUNT, _FAILURE_GROWTH_RATIO = 768, 1.5  # While failures are undecided.
_MIN_TAIL_SHARE = 0.5  # Of the fleet's `compute_tail_ratio`.
_MAX_PLAUSIBLE_TAIL = 2.0  # Exponentially distributed losses have a tail ratio of 1.4.
_MAX_RECENT_LOSS_SHARE, _COLLAPSED_LOSS_SHARE = 0.5, 0.25  # Of the served loss.
# If fewer devices report losses, those can refute slopes but need not confirm them. The second
# share is the least whose rising level makes them necessary.
_MIN_LOSS_SHARE, _MIN_WARNING_SHARE = 0.5, 0.1
# Where slopes show a gain, the losses of consecutive trials must rule out this much harm.
_MAX_POOLED_HARM, _POOLED_NORMAL_VALUE = 0.08, 1.5
# Of the mean slope's gain. Following faulty updates costs the typical device about all of it.
_MAX_TYPICAL_COST_SHARE = 0.1
# The same where only a suspect minority gains. The others then have to be indifferent.
_MAX_CONTESTED_COST_SHARE, _CONTESTED_NORMAL_VALUE = 0.01, 3.0
_MIN_NORM_GAIN_RATIO = 0.2  # A smaller gain does not show whether the norms fall with the loss.
# Without losses, this multiple of a job's squared norm stands for the loss in the slopes' units.
_SQUARE_NORM_RATIO = 2.0
# Of the updates since the last restart to those at the start of the trial.
_OUTDATED_UPDATE_RATIO, _AGREED_OUTDATED_RATIO = 4.0, 1.5
_MIN_TRIP_SHARE, _MAX_TRIP_SHARE = 0.5, 1.5  # Of the slow devices' round trip.


class ProbeReviewer(Reviewer):
    _has_risen = False  # The result of `_has_training_loss_risen`.

    def review_evidence(self) -> Review:
        review = super().review_evidence()
        if review.reason is None and self._sample.long_gap_count is not None:
            self._request_slow_devices()
        return review

    def _request_slow_devices(self) -> None:
        """Ask for them within one round trip, since a second one can take another hour."""
        gate, trial, fleet, review = self._gate, self._trial, self._fleet, self._review
        count = compute_round_trip_count(gate, trial, self._get_round_trip_seconds())
        review.request_limit = max(review.request_limit, min(count, trial.max_request_count))
        if are_slow_devices_known(gate, fleet):
            arms = list_arms_without_slow_devices(trial, fleet, self._now_seconds)
            review.awaited_arms = sorted({*review.awaited_arms, *arms})

    def _get_round_trip_seconds(self) -> float:
        """While first jobs are still running, the fleet's age is a lower bound."""
        if are_slow_devices_known(self._gate, self._fleet):
            return self._fleet.max_delay_seconds
        age_seconds = self._now_seconds - (self._gate.first_device_seconds or 0.0)
        return max(self._fleet.max_delay_seconds, age_seconds)

    def _is_outdated(self) -> bool:
        """A newer candidate may not have to wait, once updates from the slow devices arrive."""
        gate, trial = self._gate, self._trial
        is_agreed = self._sample.long_gap_count is None
        is_cheap = is_agreed and are_probes_cheap(gate)
        ratio = _AGREED_OUTDATED_RATIO if is_cheap else _OUTDATED_UPDATE_RATIO
        return (
            (is_agreed or not (self._sample.is_settled and self._sample.has_long_delays))
            and gate.update_count > ratio * max(trial.start_update_count, trial.max_request_count)
            and are_slow_devices_known(gate, self._fleet)
            # If even the fast devices are slow, the next trial would wait as long.
            and self._duration_seconds > 2 * self._fleet.slow_classes.medium_delay_seconds
            and (is_agreed or not self._is_acceptance_near())
        )

    def _is_acceptance_near(self) -> bool:
        """The next trial could need a whole round trip, and this one needs only the rest."""
        share = self._duration_seconds / (self._fleet.max_delay_seconds or math.inf)
        if self._review.slope is not None or not _MIN_TRIP_SHARE < share < _MAX_TRIP_SHARE:
            return False
        sample = select_sample(
            self._gate, self._trial, self._fleet, self._now_seconds, Coverage.NONE
        )
        slopes = estimate_arm_slopes(split_arms(sample.responses), is_format_4=self._is_format_4)
        return slopes is not None and slopes.mean.get_upper_bound(PROMISING_NORMAL_VALUE) < 0

    def _judge_sample(self) -> DecisionReason | None:
        """The estimates omit failed probes, which are harm if the candidate has more of them."""
        self._center_strata()
        reason, review = self._judge_estimates(), self._review
        if self._is_format_4:
            return reason
        review.failures = self._compare_failures()
        if reason != DecisionReason.ACCEPTED:
            return reason
        review.typical_scale = _estimate_loss_scale(self._sample.responses)
        tests = review.failures.values()
        if any(test.is_worse for test in tests):
            return DecisionReason.WORSE
        if any(test.is_undecided for test in tests):
            self._max_request_count = max(self._max_request_count, _MAX_FAILURE_REQUEST_COUNT)
        elif not any(test.is_unexplained for test in tests):
            return reason
        review.is_held_by_failures = True
        is_unexplained = any(test.is_unexplained for test in tests)
        if needs_served_probes(self._gate, self._trial, is_unexplained=is_unexplained):
            review.awaited_arms = [SERVED_ARM]
            return None
        # The requests that are still open may suffice.
        if not self._sample.is_settled and not self._are_requests_overdue():
            return None
        return None if self._request_more(_FAILURE_GROWTH_RATIO) else DecisionReason.NOT_BETTER

    def _center_strata(self) -> None:
        """Only the losses can tell a slow class from a steady error of the slow devices."""
        has_losses = self._fleet.has_losses and self._fleet.loss_share >= _MIN_LOSS_SHARE
        if self._is_format_4 or self._sample.long_gap_count is None or not has_losses:
            return
        strata = center_strata(split_arms(self._sample.responses))
        if strata is not None and is_cost_acceptable(self._gate, strata):
            self._sample = self._sample._replace(responses=strata.responses)
            self._review.fast_cost = strata.cost

    def _compare_failures(self) -> dict[FailureKind, FailureTest]:
        items = self._trial.invitations.values()
        invitations = [item for item in items if not is_failure_expected(self._gate, item)]
        end_seconds = find_first_pending_seconds(self._trial, self._fleet, self._now_seconds)
        served, candidate = (
            count_probe_failures([item for item in invitations if item.arm == arm], end_seconds)
            for arm in (SERVED_ARM, CANDIDATE_ARM)
        )
        shares = {FailureKind.MISSING_LOSS: max(0.0, 1 - self._fleet.loss_share)}
        return {
            kind: compare_failures(
                self._gate, kind, served[kind], candidate[kind], shares.get(kind, 0.0)
            )
            for kind in served
        }

    def _judge_estimates(self) -> DecisionReason | None:
        review, arms = self._review, split_arms(self._sample.responses)
        self._has_risen = self._has_training_loss_risen(arms[SERVED_ARM])
        # Losses that may not represent the fleet still count if they contradict the slopes.
        is_warned = self._has_risen and self._fleet.loss_share >= _MIN_WARNING_SHARE
        if self._fleet.has_losses or (is_warned and _may_slopes_hide_rise(arms)):
            review.loss = estimate_arm_losses(
                list_losses(arms[SERVED_ARM]), list_losses(arms[CANDIDATE_ARM])
            )
            needs_losses = self._fleet.loss_share >= _MIN_LOSS_SHARE or is_warned
        else:
            needs_losses = False
        loss, slopes = review.loss, estimate_arm_slopes(arms, is_format_4=self._is_format_4)
        if slopes is None or (needs_losses and loss is None):
            return None if self._request_more(MAX_GROWTH_RATIO) else DecisionReason.TOO_FEW_REPORTS
        review.slope, review.has_slope_gain = slopes.mean, self._has_slope_gain(slopes)
        review.is_promising = self._has_slope_gain(slopes, PROMISING_NORMAL_VALUE) and not (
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
        # Release 0.2.0 served frozen values rounded, and the candidate has the exact ones. No slope
        # shows that change, but the updates are larger until training has adapted to it.
        if loss is None and self._trial.is_served_rounded and have_norms_fallen(arms[::-1]):
            return DecisionReason.NOT_BETTER
        if loss is None and self._do_slopes_suffice(
            slopes, _estimate_loss_scale(self._sample.responses)
        ):
            return DecisionReason.ACCEPTED
        has_mean_gain = slopes.mean.get_upper_bound(self._normal_value) < 0
        changes = (loss.limited, loss.unlimited) if loss else ()
        if loss is not None and (
            has_mean_gain or any(item.get_upper_bound(1.0) < 0 for item in changes)
        ):
            # Most devices or the losses doubt the mean slope, so the losses must decide.
            is_doubted = loss.limited.get_lower_bound(WORSE_NORMAL_VALUE) > 0
            may_gain = any(item.value < 0 for item in changes) or review.slope_scale is not None
            if may_gain and self._request_more(MAX_GROWTH_RATIO):
                return None
            review.slope_scale = None if is_doubted else review.slope_scale
            return DecisionReason.NOT_BETTER
        if slopes.mean.get_lower_bound(WORSE_NORMAL_VALUE) > 0:
            # Slopes also resolve a rise that is far too small to matter.
            is_material = loss is None or _is_doubted(loss)
            return DecisionReason.WORSE if is_material else DecisionReason.NOT_BETTER
        if has_mean_gain and slopes.typical.get_lower_bound(WORSE_NORMAL_VALUE) > 0:
            review.group = groups.MAJORITY_GROUP
            return DecisionReason.GROUP_WORSE
        if has_mean_gain and slopes.is_contested and self._is_skewed and self._lacks_holders():
            # A few probes cannot show that the holders of the loss gain the same share as the rest.
            return None if self._request_more(MAX_GROWTH_RATIO) else DecisionReason.NOT_BETTER
        return self._await_gain(
            slopes.typical if has_mean_gain else slopes.mean, self._normal_value
        )

    def _has_training_loss_risen(self, served_arm: list[Response]) -> bool:
        level, losses = self._gate.loss_level, [item.value for item in list_losses(served_arm)]
        if not has_level_risen(level):
            return False
        self._review.is_level_outdated = has_data_changed(level, losses)
        return not self._review.is_level_outdated

    def _has_usable_losses(self, served_loss: float) -> bool:
        """Without the few devices that hold most of the loss, any candidate would look better."""
        arms = split_arms(self._sample.responses)
        is_agreed = self._sample.long_gap_count is None
        max_seconds = self._fleet.slow_classes.medium_delay_seconds if is_agreed else math.inf
        recent = [loss for seconds, loss in self._gate.recent_losses if seconds <= max_seconds]
        # `recent` includes those devices, so their loss is too small to offset the gain.
        if math.fsum(map(abs, recent)) < _MAX_RECENT_LOSS_SHARE * served_loss * len(recent):
            return True
        sampled = [item.value for item in list_losses(arms[CANDIDATE_ARM])]
        return compute_tail_ratio(sampled) >= _MIN_TAIL_SHARE * compute_tail_ratio(recent)

    def _has_slope_gain(self, slopes: SlopeChange, normal_value: float | None = None) -> bool:
        normal_value, share = normal_value or self._normal_value, _MAX_TYPICAL_COST_SHARE
        if slopes.is_contested:
            normal_value, share = _CONTESTED_NORMAL_VALUE, _MAX_CONTESTED_COST_SHARE
        mean, typical = (
            item.get_upper_bound(normal_value) for item in (slopes.mean, slopes.typical)
        )
        return mean < 0 and typical < -share * slopes.mean.value

    def _do_slopes_suffice(self, slopes: SlopeChange, scale: float) -> bool:
        """`scale` is the served loss in the units of the slopes."""
        changes = slopes.mean, slopes.typical
        self._review.change_ratio = max(compute_change_ratio(item, scale) for item in changes)
        margin = (MAX_LOSS_EXCESS - self._gate.loss_excess) * scale
        is_sufficient = self._has_slope_gain(slopes) or (
            not slopes.is_contested
            and self._is_harmless(slopes.mean, slopes.pessimistic, scale)
            and slopes.typical.get_upper_bound(WORSE_NORMAL_VALUE) < margin
        )
        return is_sufficient and not self._may_large_slopes_harm(scale)

    def _may_large_slopes_harm(self, scale: float) -> bool:
        """The limit on large updates hides the harm to a minority that holds most of the loss."""
        if self._is_format_4:
            return False
        normal_value = _SKEWED_NORMAL_VALUE if self._is_skewed else _UNLIMITED_NORMAL_VALUE
        return self._lacks_holders() or any(
            change.get_upper_bound(normal_value) > MAX_LOSS_EXCESS * scale
            for change in self._estimate_large_slopes()
        )

    def _may_holders_fake_gain(self) -> bool:
        """By chance, the served arm can have more of the few devices that hold the loss."""
        return self._is_skewed and (
            self._lacks_holders() or all(item.value > 0 for item in self._estimate_large_slopes())
        )

    def _estimate_large_slopes(self) -> list[Mean]:
        arms = split_arms(self._sample.responses)
        changes = (
            estimate_rescaled_slopes(arms, weights) or estimate_unlimited_slopes(arms, weights)
            for weights in (ARM_WEIGHTS, EQUAL_ARM_WEIGHTS)
        )
        return [change for change in changes if change is not None]

    @property
    def _is_skewed(self) -> bool:
        return (
            not self._is_format_4
            and self._concentration > _SKEWED_CONCENTRATION
            and not self._has_large_gain()
        )

    @cached_property
    def _concentration(self) -> float:
        return compute_plausible_concentration(self._list_recent_magnitudes())

    def _list_recent_magnitudes(self) -> list[float]:
        """Without losses, the squared norms of the ordinary updates stand for them."""
        if self._fleet.loss_share < _MIN_LOSS_SHARE:
            return self._gate.recent_square_norms
        return [abs(loss) for _, loss in self._gate.recent_losses]

    def _has_large_gain(self) -> bool:
        """Late updates of much worse weights look like a tail, but that gain outweighs one."""
        arms, values = split_arms(self._sample.responses), self._list_recent_magnitudes()
        list_values = list_square_norms if self._fleet.loss_share < _MIN_LOSS_SHARE else list_losses
        change = estimate_arm_losses(*(list_values(arms[i]) for i in (SERVED_ARM, CANDIDATE_ARM)))
        gain = -change.limited.get_upper_bound(_UNLIMITED_NORMAL_VALUE) if change else 0.0
        return gain * len(values) > LARGE_GAIN_RATIO * math.fsum(values)

    def _lacks_holders(self) -> bool:
        """Return whether the probes are too few for the loss's tail, and then allow more."""
        if self._fleet.loss_share < _MIN_LOSS_SHARE and not self._is_skewed:
            return False  # Norms also vary for other reasons than the loss.
        max_count = max(_MIN_HOLDER_COUNT * self._concentration, _USUAL_TAIL_COUNT)
        required_count = min(_HOLDER_COUNT * (self._concentration - 1), max_count, _MAX_TAIL_COUNT)
        if len(self._sample.responses) >= required_count:
            return False
        self._max_request_count = max(self._max_request_count, math.ceil(2 * required_count))
        return True

    def _are_slopes_plausible(self) -> bool:
        """Return whether unconfirmed slopes may decide, because the loss level would refute them.

        It cannot if a minority holds the loss, if running statistics change the predictions, or
        before the devices that check in rarely have appeared.
        """
        gate = self._gate
        age_seconds = self._now_seconds - (gate.first_device_seconds or 0.0)
        return (
            gate.loss_level.lowest is not None
            and age_seconds > ABSENCE_RATIO * self._settings.report_timeout_seconds
            and not (self._has_risen or self._has_statistics or gate.has_found_harm)
            and compute_tail_ratio([loss for _, loss in gate.recent_losses]) < _MAX_PLAUSIBLE_TAIL
        )

    def _do_trusted_slopes_suffice(
        self, loss: LossChange, slopes: SlopeChange, slope_scale: float
    ) -> bool:
        scale = abs(loss.estimate.served_loss)
        if self._sample.long_gap_count is None:  # The fast devices' cost is a share of all losses.
            scale = max(scale, compute_fleet_loss(self._gate))
        normal_value = _DOUBT_NORMAL_VALUE if self._has_risen else _TRUSTED_DOUBT_NORMAL_VALUE
        rescaled = estimate_rescaled_slopes(split_arms(self._sample.responses))
        margin = MAX_LOSS_EXCESS * slope_scale * scale
        if rescaled is not None and rescaled.get_upper_bound(_RESCALED_NORMAL_VALUE) > margin:
            return False
        return not _is_doubted(loss, normal_value) and (
            self._do_slopes_suffice(slopes, slope_scale * scale)
        )

    def _do_losses_bound_harm(self, loss: LossChange, slopes: SlopeChange) -> bool:
        """A gain can be too small for losses to show. They then only have to rule out harm."""
        review, scale = self._review, abs(loss.estimate.served_loss)
        if (pooled := review.pooled_loss) is None or slopes.mean.value > 0:
            return False
        if self._is_skewed and self._may_large_slopes_harm(
            _estimate_loss_scale(self._sample.responses)
        ):
            return False
        if not self._has_slope_gain(slopes):
            review.change_ratio = compute_change_ratio(loss.unlimited, scale)
            return self._is_harmless(loss.unlimited, loss.pessimistic, scale)
        if has_heavy_tail(self._gate):  # The slopes limit those devices' influence.
            return False
        review.change_ratio = compute_change_ratio(pooled, 1.0)
        if pooled.get_upper_bound(WORSE_NORMAL_VALUE) < 0:
            self._confirm_slopes(slopes, -pooled.value * scale)
        max_harm, normal_value = _MAX_POOLED_HARM, _POOLED_NORMAL_VALUE
        if self._has_risen:
            max_harm, normal_value = MAX_LOSS_EXCESS, WORSE_NORMAL_VALUE
        return (
            pooled.get_upper_bound(normal_value) < max_harm - self._gate.loss_excess
            and loss.unlimited.get_lower_bound(_DOUBT_NORMAL_VALUE) <= 0
        )

    def _confirm_slopes(self, slopes: SlopeChange, gain: float) -> None:
        self._review.is_level_outdated = True
        if self._has_slope_gain(slopes) and not self._has_statistics:
            self._review.slope_scale = limit_loss(-slopes.mean.value / gain)

    def _has_collapsed(self, loss: LossChange) -> bool:
        """If a minority holds the served loss, even its collapse is insignificant in a small arm.

        The ordinary updates' losses then support the candidate's arm. A minority below a fifth is
        limited in the estimate and in the slopes, so only the unlimited losses show its gain.
        """
        estimate = loss.estimate
        if loss.unlimited.get_upper_bound(_UNLIMITED_NORMAL_VALUE) < 0:
            served_loss = loss.unlimited_served_loss
        elif self._review.has_slope_gain and loss.unlimited.value < 0:
            served_loss = estimate.served_loss
        else:
            return False
        new_loss = max(compute_fleet_loss(self._gate), estimate.candidate_loss)
        return estimate.candidate_loss > 0 and new_loss < _COLLAPSED_LOSS_SHARE * abs(served_loss)

    def _judge_losses(self, loss: LossChange, slopes: SlopeChange) -> DecisionReason | None:
        """Faulty firmware or long local jobs can make slopes show a gain that losses refute."""
        review, scale = self._review, abs(loss.estimate.served_loss)
        # The slopes of gradients are nearly exact, so a drift is the likelier cause of a rise.
        is_suspended = self._has_risen and not review.has_gradients
        slope_scale = None if is_suspended else review.slope_scale
        if slope_scale is None and self._are_slopes_plausible() and scale:
            slope_scale = _estimate_loss_scale(self._sample.responses) / scale
        is_trusted = slope_scale is not None and slopes.mean.value < 0
        if is_trusted and loss.estimate.report_count < _REFUTING_REPORT_COUNT:
            pass  # Confirming the slopes again would take many more reports.
        elif loss.limited.get_lower_bound(_MIN_UNPAIRED_NORMAL_VALUE) > 0 < loss.unlimited.value:
            review.slope_scale = None if is_trusted else review.slope_scale
            return DecisionReason.WORSE
        if slope_scale is None and not self._has_usable_losses(scale):
            return None
        review.change_ratio = compute_change_ratio(loss.unlimited, scale)
        review.pooled_loss = pool_changes(self._gate.pooled_loss, loss.unlimited, scale)
        normal_value = max(self._normal_value, _MIN_UNPAIRED_NORMAL_VALUE)
        if self._has_collapsed(loss) or shows_gain(loss, normal_value, _UNLIMITED_NORMAL_VALUE):
            gain = -min(loss.limited.value, loss.unlimited.value)
            # The initial weights' losses look like a tail, and with statistics only losses decide.
            least_gain = -loss.limited.get_upper_bound(_UNLIMITED_NORMAL_VALUE)
            is_large = self._has_collapsed(loss) or (
                self._has_statistics and least_gain > LARGE_GAIN_RATIO * scale
            )
            if not is_large and self._may_holders_fake_gain():
                return None
            self._confirm_slopes(slopes, gain)
            if gain > _MIN_NORM_GAIN_RATIO * scale > 0:
                arms, share = split_arms(self._sample.responses), min(gain / scale, 1.0) / 2
                review.has_gradients = have_norms_fallen(arms, share)
        elif not (
            (slope_scale is not None and self._do_trusted_slopes_suffice(loss, slopes, slope_scale))
            or (self._has_usable_losses(scale) and self._do_losses_bound_harm(loss, slopes))
        ):
            return None
        if groups.is_majority_harmed(self._gate, loss):
            review.group = groups.MAJORITY_GROUP
            return DecisionReason.GROUP_WORSE
        return DecisionReason.ACCEPTED


def _is_doubted(loss: LossChange, normal_value: float = _DOUBT_NORMAL_VALUE) -> bool:
    changes = loss.limited, loss.unlimited
    return any(item.get_lower_bound(normal_value) > 0 for item in changes)


def _may_slopes_hide_rise(arms: list[list[Response]]) -> bool:
    """If the reporters' own slopes show their rise, they only have other data than the rest."""
    items = [response.observation for arm in arms for response in arm]
    slopes = [item.slope or 0.0 for item in items if item.training_loss is not None]
    return math.fsum(slopes) <= 0 and not have_norms_fallen(arms)


def _estimate_loss_scale(responses: list[Response]) -> float:
    """A stable job's squared norm is at most twice its loss, in the units of the slopes."""
    items = [response.observation for response in responses]
    squares = [item.norm * item.norm * item.work_fraction for item in items]
    return _SQUARE_NORM_RATIO * compute_quantile(squares, 0.5)
