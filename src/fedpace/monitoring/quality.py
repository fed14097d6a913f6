"""The served model's quality and its trend, from the ledger state, and the problems that follow."""

from collections.abc import Iterator, Mapping

from fedpace.ledger.state import LedgerState
from fedpace.ledger.timeline.state import EventKind
from fedpace.monitoring import gate, history, hold, loss_estimates, refusals, suspects
from fedpace.monitoring.movement import Movement
from fedpace.monitoring.policy_hold import find_weights_version
from fedpace.monitoring.trend import Progress, apply_movement, assess_progress
from fedpace.protocol.admin_messages import Problem
from fedpace.protocol.quality_status import LossEstimate, QualityStatus
from fedpace.serving.history import list_trial_summaries

_DECISION_COUNT = 5


class QualityAssessment:
    """The state must not change between the constructor and `build_report`."""

    def __init__(self, state: LedgerState, now_seconds: float) -> None:
        self._state, self._now_seconds = state, now_seconds
        self._timeline = history.get_timeline(state)
        self._summaries = list_trial_summaries(state.gate)
        self._trials = gate.select_results(self._summaries, self._timeline.restart_version)
        self._weights_version = find_weights_version(state, state.inference_version)
        self._refusals = refusals.list_dominant_refusals(state, now_seconds)
        self.progress = assess_progress(state, self._trials if gate.is_gating(state) else [])

    def build_report(
        self, movement: Movement, names: Mapping[int, str]
    ) -> tuple[QualityStatus, list[Problem]]:
        """`names` are the identifiers of the abnormal devices, by device index."""
        state, progress = self._state, apply_movement(self.progress, movement)
        progress = progress._replace(explanation=self._describe_restart() + progress.explanation)
        trend, explanation = progress.trend, progress.explanation
        if trend != "rising" and (total := self._find_total_refusal()):
            trend, explanation = "stalled", total.describe()
        latest_summaries = self._summaries[::-1][:_DECISION_COUNT]
        quality = QualityStatus(
            served=self._estimate_served_loss(),
            groups=self._estimate_groups(),
            trend=trend,
            explanation=explanation,
            gate_explanation=hold.explain_gate(state, self._summaries),
            decisions=list(map(gate.build_decision_report, latest_summaries)),
            abnormal_share=suspects.compute_abnormal_share(state),
            abnormal_devices=suspects.list_abnormal_devices(state, names),
            hold=hold.get_hold_status(state),
            weights_version=self._weights_version,
            training=loss_estimates.estimate_training_loss(
                history.list_current_periods(self._timeline)
            ),
        )
        return quality, list(self._find_problems(quality, progress))

    def _find_problems(self, quality: QualityStatus, progress: Progress) -> Iterator[Problem]:
        state = self._state
        yield from (Problem("requests_refused", item.describe()) for item in self._refusals)
        # With a held model, `training_diverges` names the cause.
        if progress.problem_code and not state.get_current_entry().pace.is_model_held:
            yield Problem(progress.problem_code, progress.explanation)
        if gate.is_gating(state):
            yield from gate.find_withheld_gains(state, self._trials)
        yield from hold.find_hold_problems(state, self._trials, self._now_seconds)
        yield from refusals.find_refused_groups(state, self._now_seconds)
        yield from suspects.find_device_problems(quality)

    def _find_total_refusal(self) -> refusals.Refusals | None:
        return next((item for item in self._refusals if not item.accepted_count), None)

    def _describe_restart(self) -> str:
        if not (version := self._timeline.restart_version):
            return ""
        events = self._timeline.events
        is_import = any(
            item.kind is EventKind.IMPORT and item.version == version for item in events
        )
        return f"since the {'import' if is_import else 'rollback'} at version {version}, "

    def _estimate_served_loss(self) -> LossEstimate | None:
        """After a rollback, and until new reports arrive, it is that of the restored version."""
        state, summaries, estimate = self._state, self._summaries, None
        versions = [state.inference_version]
        weights_version = self._weights_version
        if (abort := state.metadata.channels.last_abort) and abort.version == versions[0]:
            versions.append(abort.source_version)
            # No device trains an abort's version.
            weights_version = find_weights_version(state, abort.source_version)
        for event in reversed(self._timeline.events):
            if event.version == versions[-1] and event.restored_version is not None:
                versions.append(event.restored_version)
        for version in versions if gate.is_gating(state) else []:
            estimate = estimate or loss_estimates.estimate_trial_loss(summaries, version)
        for version in versions if state.settings.evaluation.hook else []:
            estimate = estimate or loss_estimates.find_hook_loss(state, version)
        timeline = self._timeline
        estimate = estimate or loss_estimates.estimate_past_training_loss(timeline, weights_version)
        for version in versions[1:]:
            estimate = estimate or loss_estimates.estimate_version_loss(state, summaries, version)
        return estimate

    def _estimate_groups(self) -> dict[str, LossEstimate]:
        panel, is_served = self._timeline.loss_panel, gate.build_served_test(self._state)
        groups = loss_estimates.estimate_trial_groups(self._trials, is_served)
        groups = groups if gate.is_gating(self._state) else {}
        return groups | (loss_estimates.estimate_training_groups(panel) if panel else {})
