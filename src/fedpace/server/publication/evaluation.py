"""Scores versions with the operator's hook, and decides which are offered for inference.

The hook always gets the newest version; those published while it runs are skipped.
"""

import math

import structlog

from fedpace.ledger.records import LOSS_NAME, EvaluationRecord, StoredWeights
from fedpace.ledger.validation.state import Candidate
from fedpace.server.publication.hook_process import HookError, HookProcess
from fedpace.server.replica.replica import Replica
from fedpace.server.replica.versions import VersionCatalog

_BEST_LOSS_NAME = "best_loss"

_logger = structlog.get_logger()


class Evaluator:
    def __init__(
        self, replica: Replica, versions: VersionCatalog, hook_process: HookProcess
    ) -> None:
        self._replica, self._versions = replica, versions
        self._hook_process = hook_process

    async def evaluate_if_due(self) -> None:
        state = self._replica.state
        entry = state.get_current_entry()
        last_version = state.evaluations[-1].version if state.evaluations else -1
        if not state.settings.evaluation.hook or last_version >= entry.version:
            return
        try:
            scores = await self._score_weights(entry.version, entry.inference)
            best_loss = await self._get_best_loss(scores[LOSS_NAME])
            is_accepted = self._is_acceptable(scores[LOSS_NAME], best_loss)
            scores[_BEST_LOSS_NAME] = min(best_loss, scores[LOSS_NAME])
            if not is_accepted:
                _logger.error("version regressed", version=entry.version, scores=scores)
        except HookError as error:
            _logger.error("evaluation failed", version=entry.version, cause=str(error))
            scores, is_accepted = {}, False
        await self._replica.commit_record(
            EvaluationRecord(entry.version, entry.inference, scores, is_accepted)
        )

    async def _get_best_loss(self, loss: float) -> float:
        """Return the lowest loss of any offered version on the hook's current data.

        Comparing with the offered version alone would let many small regressions add up.
        """
        state = self._replica.state
        # A version that awaits the validation gate may be served before this one.
        served = Candidate(state.inference_version, state.inference, dict(state.inference_scores))
        latest = [served, *state.validation.list_candidates()][-1]
        logged = latest.scores
        if logged and self._is_acceptable(loss, logged[_BEST_LOSS_NAME]):
            return logged[_BEST_LOSS_NAME]
        try:
            offered = await self._score_weights(latest.version, latest.weights)
        except HookError:
            # The hook has just scored the candidate, which beats weights that it cannot score.
            return logged.get(_BEST_LOSS_NAME, loss)
        # Another score for the same weights means that the operator changed the hook or its data.
        if logged and math.isclose(offered[LOSS_NAME], logged[LOSS_NAME], rel_tol=1e-4):
            return logged[_BEST_LOSS_NAME]
        return offered[LOSS_NAME]

    def _is_acceptable(self, loss: float, best_loss: float) -> bool:
        ratio = self._replica.state.settings.evaluation.max_regression_ratio
        return loss <= best_loss + ratio * abs(best_loss)

    async def _score_weights(self, version: int, weights: StoredWeights) -> dict[str, float]:
        state = self._replica.state
        content = await self._versions.read_weights(version, weights)
        hook = state.settings.evaluation.hook
        return await self._hook_process.score_weights(hook, state.schema, content)
