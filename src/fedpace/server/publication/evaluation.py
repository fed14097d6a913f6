"""Scores versions with the operator's hook, and decides which are offered for inference.

The hook always gets the newest version; those published while it runs are skipped.
"""

import math
from functools import partial

import structlog

from fedpace.ledger.records import (
    LOSS_NAME,
    EvaluationRecord,
    EvaluationStartRecord,
    VersionEntry,
)
from fedpace.server.publication.hook_baseline import (
    BEST_LOSS_NAME,
    NOISE_RATIO_NAME,
    compute_best_loss,
    is_always_better,
    load_hook_noise,
)
from fedpace.server.publication.hook_process import HookError, HookProcess
from fedpace.server.replica.replica import Replica
from fedpace.server.replica.versions import VersionCatalog
from fedpace.serving.hook import is_evaluation_due

_logger = structlog.get_logger()


class Evaluator:
    def __init__(
        self, replica: Replica, versions: VersionCatalog, hook_process: HookProcess
    ) -> None:
        self._replica, self._versions = replica, versions
        self._hook_process = hook_process
        self._control_epoch = replica.state.control_epoch

    async def evaluate_if_due(self) -> None:
        state = self._replica.state
        if self._control_epoch != state.control_epoch:
            # The settings may name a corrected hook, which only a new process imports.
            self._control_epoch = state.control_epoch
            self._hook_process.stop_worker()
        entry, hook = state.get_current_entry(), state.settings.evaluation.hook
        if not is_evaluation_due(state.metadata):
            return
        retention = state.settings.retention
        if retention.prune_after_versions or retention.erase_after_days:
            await self._replica.commit_record(EvaluationStartRecord(entry.version, entry.inference))
        try:
            scores, is_accepted = await self._evaluate_version(entry, hook)
            if not is_accepted:
                _logger.error("version regressed", version=entry.version, scores=scores)
        except HookError as error:
            _logger.error("evaluation failed", version=entry.version, cause=str(error))
            self._hook_process.stop_worker()  # The next process imports a corrected module.
            scores, is_accepted = {}, False
        if self._replica.state.settings.evaluation.hook == hook:
            await self._replica.commit_record(
                EvaluationRecord(entry.version, entry.inference, scores, is_accepted, hook)
            )

    async def _evaluate_version(
        self, entry: VersionEntry, hook: str
    ) -> tuple[dict[str, float], bool]:
        """Return the scores of `entry`, and whether it may be served."""
        score_weights = partial(self._hook_process.score_weights, hook, self._replica.state.schema)
        content = await self._versions.read_weights(entry.version, entry.inference)
        scores = await score_weights(content)
        scores.pop(NOISE_RATIO_NAME, None)
        state, loss = self._replica.state, scores[LOSS_NAME]
        served_scores = state.inference_scores
        candidate_scores = [item.scores for item in state.gate.list_candidates()]
        if entry.version == state.inference_version and not served_scores:
            return scores | {BEST_LOSS_NAME: loss}, True
        served_content = await self._versions.read_weights(state.inference_version, state.inference)
        noise = load_hook_noise(state.evaluations if served_scores else [], hook)
        score_served = partial(score_weights, served_content)
        score_candidate = partial(score_weights, content)
        best_loss = await compute_best_loss(
            score_served, score_candidate, served_scores, candidate_scores, noise
        )
        if noise.ratio:
            scores[NOISE_RATIO_NAME] = noise.ratio
        ratio = self._replica.state.settings.evaluation.max_regression_ratio
        best_loss = min(best_loss, loss)
        is_accepted = loss <= best_loss + ratio * abs(best_loss)
        is_lowest = all(loss < item.get(LOSS_NAME, math.inf) for item in candidate_scores)
        if noise.ratio and is_lowest and not is_accepted:
            # A change of the data that was taken for noise can leave `best_loss` unattainable.
            is_accepted = await is_always_better(score_served, score_candidate, loss)
        return scores | {BEST_LOSS_NAME: best_loss}, is_accepted
