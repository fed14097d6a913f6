"""The served model's quality and its trend, from the ledger state, and the problems that follow."""

from collections.abc import Iterator, Mapping, Sequence

from fedpace.ledger.state import LedgerState
from fedpace.ledger.validation.history import list_trial_summaries
from fedpace.ledger.validation.machine import is_gating
from fedpace.ledger.validation.state import TrialSummary
from fedpace.monitoring import gate, losses, refused_groups, suspects
from fedpace.monitoring.hold import find_weights_version
from fedpace.monitoring.progress import (
    Movement,
    Progress,
    apply_cut_losses,
    apply_movement,
    assess_progress,
    compute_window_count,
    take_last_updates,
)
from fedpace.protocol.admin_messages import Problem
from fedpace.protocol.quality_status import LossEstimate, QualityStatus

_DECISION_COUNT = 5
_LAG_RATIO = 0.2


class QualityAssessment:
    """Reads the state only in its constructor and `build_status`, neither of which awaits."""

    def __init__(self, state: LedgerState) -> None:
        self._state, self._timeline = state, losses.get_timeline(state)
        self._periods = losses.list_current_periods(self._timeline)
        self._summaries = list_trial_summaries(state.validation)
        self._weights_version = find_weights_version(state, state.inference_version)
        self._served = self._estimate_served_loss()
        estimate = self._served or losses.estimate_training_loss(self._periods)
        source = estimate.source if estimate else None
        periods = losses.list_hook_periods(self._timeline) if source == "hook" else self._periods
        self.progress = assess_progress(periods, source, len(state.devices))
        if source == "training":
            self.progress = apply_cut_losses(self.progress, periods, len(state.devices))
        has_learned = self.progress.trend in ("improving", "converged")
        if source == "validation" and (
            harm := gate.explain_harm(state, self._summaries, has_learned=has_learned)
        ):
            self.progress = Progress("stalled", harm)

    def build_status(self, movement: Movement, names: Mapping[int, str]) -> QualityStatus:
        state, served, progress = self._state, self._served, self.progress
        if progress.depends_on_movement:
            progress = apply_movement(progress, movement)
        explanation = progress.explanation + self._describe_lag()
        if state.timeline is None:
            explanation = "the ledger keeps losses once every member runs this release"
        elif restart_version := self._timeline.restart_version:
            explanation = f"since the rollback at version {restart_version}, {explanation}"
        return QualityStatus(
            served=served or self._estimate_restored_loss(),
            groups=self._estimate_groups(),
            trend=progress.trend,
            explanation=explanation,
            gate_explanation=gate.explain_gate(state, self._summaries),
            decisions=list(
                map(gate.build_decision_report, self._summaries[::-1][:_DECISION_COUNT])
            ),
            abnormal_share=suspects.compute_abnormal_share(state),
            abnormal_devices=suspects.list_abnormal_devices(state, names),
        )

    def find_problems(self, quality: QualityStatus, now_seconds: float) -> Iterator[Problem]:
        # With a held model, `training_diverges` names the cause.
        is_held = self._state.get_current_entry().pace.is_model_held
        if (
            quality.trend in ("stalled", "rising")
            and not self.progress.is_minor_rise
            and not is_held
        ):
            yield Problem("training_stalled", quality.explanation)
        if self.progress.is_majority_worse and not is_held:
            yield Problem("majority_regressed", quality.explanation)
        yield from gate.find_gate_problems(self._state, self._summaries, now_seconds)
        yield from refused_groups.find_refused_groups(self._state, now_seconds)
        yield from suspects.find_device_problems(quality)

    def _estimate_served_loss(self) -> LossEstimate | None:
        state, estimate = self._state, None
        versions = [state.inference_version, *self._list_restored_versions()]
        for version in versions if is_gating(state.metadata) else []:
            estimate = estimate or losses.estimate_validation_loss(self._summaries, version)
        for version in versions if state.settings.evaluation.hook else []:
            estimate = estimate or losses.find_hook_loss(state, version)
        if estimate is None and self._weights_version < state.version:
            # The latest training losses describe weights that are not served.
            return losses.estimate_weights_loss(state, self._weights_version)
        return estimate or losses.estimate_training_loss(self._periods)

    def _describe_lag(self) -> str:
        """Return a clause if the trend's training losses are far from the served model's."""
        latest, served = losses.estimate_training_loss(self._periods), self._served
        if latest is None or self._weights_version == self._state.version:
            return ""
        if served and (
            served.source != "training"
            or abs(served.loss - latest.loss) <= _LAG_RATIO * abs(served.loss)
        ):
            return ""
        return (
            f"; this is the loss in training, now {latest.loss:.3g}, whereas devices are served "
            f"the weights of version {self._weights_version}"
        )

    def _estimate_restored_loss(self) -> LossEstimate | None:
        versions = self._list_restored_versions()
        return (
            estimate_version_loss(self._state, self._summaries, versions[0]) if versions else None
        )

    def _list_restored_versions(self) -> list[int]:
        """Return the earlier versions that have the served weights, the latest first."""
        versions = [self._state.inference_version]
        for event in reversed(self._timeline.events):
            if event.version == versions[-1] and event.restored_version is not None:
                versions.append(event.restored_version)
        return versions[1:]

    def _estimate_groups(self) -> dict[str, LossEstimate]:
        if self._served is None or self._served.source != "validation":
            # A delay that no update has had lately would show the loss of a much earlier version.
            update_count = sum(period.applied_count for period in self._periods)
            count = max(compute_window_count(len(self._state.devices)), update_count // 4)
            return losses.estimate_training_groups(take_last_updates(self._periods, count))
        first_version = self._timeline.restart_version
        summaries = [
            item for item in self._summaries if item.decision.served_version >= first_version
        ]
        return losses.estimate_validation_groups(summaries)


def estimate_version_loss(
    state: LedgerState, summaries: Sequence[TrialSummary], version: int
) -> LossEstimate | None:
    return (
        losses.estimate_validation_loss(summaries, version)
        or losses.find_hook_loss(state, version)
        or losses.estimate_weights_loss(state, find_weights_version(state, version))
    )
