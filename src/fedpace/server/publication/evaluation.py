"""Scores versions with the operator's hook. `fedpace.serving.hook_review` decides on them.

The hook always gets the newest version; those published while it runs are skipped.
"""

from functools import partial

import structlog
from msgspec.structs import replace

from fedpace.ledger.machine import get_rules
from fedpace.ledger.records import (
    LOSS_NAME,
    EvaluationRecord,
    EvaluationStartRecord,
    HookLosses,
    VersionEntry,
)
from fedpace.server.publication.hook_process import HookError, HookProcess, HookResultError
from fedpace.server.replica.replica import Replica
from fedpace.server.replica.versions import VersionCatalog
from fedpace.serving.hook import is_evaluation_due
from fedpace.serving.hook_review import MissingLossError, review_version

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
            record = await self._evaluate_version(entry, hook)
        except HookError as error:
            _logger.error("evaluation failed", version=entry.version, cause=str(error))
            self._hook_process.stop_worker()  # The next process imports a corrected module.
            record = EvaluationRecord(entry.version, entry.inference, {}, False, hook)
        if record.scores and not record.is_accepted:
            _logger.error("version regressed", version=entry.version, scores=record.scores)
        metadata = self._replica.state.metadata
        if not get_rules(metadata).logs_hook_losses:
            record = replace(record, losses=None)
        if metadata.settings.evaluation.hook == hook:
            await self._replica.commit_record(record)

    async def _evaluate_version(self, entry: VersionEntry, hook: str) -> EvaluationRecord:
        """Call the hook until the gate's review has the losses that it needs."""
        score_weights = partial(self._hook_process.score_weights, hook, self._replica.state.schema)
        content = await self._versions.read_weights(entry.version, entry.inference)
        scores = await score_weights(content)
        losses, served_content, served_error = None, None, None
        while True:
            metadata = self._replica.state.metadata
            if losses is None or losses.served_version != metadata.inference_version:
                losses, served_content = HookLosses(metadata.inference_version), None
            try:
                verdict = review_version(metadata, entry.version, scores, losses)
                break
            except MissingLossError as missing:
                is_served = missing.is_served
            if not is_served:
                loss = (await score_weights(content))[LOSS_NAME]
                losses = replace(losses, repeated=(*losses.repeated, loss))
                continue
            served_content = served_content or await self._versions.read_weights(
                metadata.inference_version, metadata.inference
            )
            try:
                served_loss: float | None = (await score_weights(served_content))[LOSS_NAME]
            except HookResultError as error:
                served_loss, served_error = None, error
            losses = replace(losses, served=(*losses.served, served_loss))
        if served_error is not None and not verdict.scores:
            raise served_error
        return EvaluationRecord(entry.version, entry.inference, *verdict, hook, losses)
