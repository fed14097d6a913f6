"""Scores versions with the operator's hook, and decides which are offered for inference.

The hook runs in its own process, so that it can neither block nor crash the node. It always gets
the newest version; those published while it runs are skipped.
"""

import asyncio
import math
import multiprocessing
import os
import pkgutil
import threading
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress

import psutil
import structlog

from fedpace.errors import FedpaceError
from fedpace.ledger.records import EvaluationRecord, StoredWeights
from fedpace.model.encoding import decode_vector
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.server.replication.replica import Replica
from fedpace.server.replication.versions import VersionCatalog

LOSS_NAME = "loss"
_BEST_LOSS_NAME = "best_loss"
_MAX_SCORE_COUNT = 32
_MAX_NAME_LENGTH = 64
_TIMEOUT_SECONDS = 600.0

_logger = structlog.get_logger()


class _HookError(FedpaceError):
    pass


class Evaluator:
    def __init__(self, replica: Replica, versions: VersionCatalog) -> None:
        self._replica, self._versions = replica, versions
        self._worker: tuple[ProcessPoolExecutor, psutil.Process] | None = None

    async def evaluate_if_due(self) -> None:
        state = self._replica.state
        metadata, entry = state.metadata, state.get_current_entry()
        last_version = metadata.evaluations[-1].version if metadata.evaluations else -1
        if not metadata.settings.evaluation.hook or last_version >= entry.version:
            return
        try:
            scores = await self._score_weights(entry.version, entry.inference)
            best_loss = await self._get_best_loss(scores[LOSS_NAME])
            is_accepted = self._is_acceptable(scores[LOSS_NAME], best_loss)
            scores[_BEST_LOSS_NAME] = min(best_loss, scores[LOSS_NAME])
            if not is_accepted:
                _logger.error("version regressed", version=entry.version, scores=scores)
        except _HookError as error:
            _logger.error("evaluation failed", version=entry.version, cause=str(error))
            scores, is_accepted = {}, False
        await self._replica.commit(
            EvaluationRecord(entry.version, entry.inference, scores, is_accepted)
        )

    def stop_worker(self) -> None:
        if self._worker is not None:
            executor, process = self._worker
            with suppress(psutil.NoSuchProcess):
                process.kill()
            executor.shutdown(wait=False)
            self._worker = None

    async def _get_best_loss(self, loss: float) -> float:
        """Return the lowest loss of any offered version on the hook's current data.

        Comparing with the offered version alone would let many small regressions add up.
        """
        metadata = self._replica.state.metadata
        logged = metadata.inference_scores
        if logged and self._is_acceptable(loss, logged[_BEST_LOSS_NAME]):
            return logged[_BEST_LOSS_NAME]
        try:
            offered = await self._score_weights(metadata.inference_version, metadata.inference)
        except _HookError:
            # The hook has just scored the candidate, which beats weights that it cannot score.
            return logged.get(_BEST_LOSS_NAME, loss)
        # Another score for the same weights means that the operator changed the hook or its data.
        if logged and math.isclose(offered[LOSS_NAME], logged[LOSS_NAME], rel_tol=1e-4):
            return logged[_BEST_LOSS_NAME]
        return offered[LOSS_NAME]

    def _is_acceptable(self, loss: float, best_loss: float) -> bool:
        ratio = self._replica.state.metadata.settings.evaluation.max_regression_ratio
        return loss <= best_loss + ratio * abs(best_loss)

    async def _score_weights(self, version: int, weights: StoredWeights) -> dict[str, float]:
        metadata, loop = self._replica.state.metadata, asyncio.get_running_loop()
        content = await self._versions.read_weights(version, weights)
        try:
            if self._worker is None:
                executor = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
                process_id = await loop.run_in_executor(executor, _start_worker)
                self._worker = executor, psutil.Process(process_id)
            arguments = metadata.settings.evaluation.hook, metadata.schema.tensors, content
            call = loop.run_in_executor(self._worker[0], _call_hook, *arguments)
            return await asyncio.wait_for(call, _TIMEOUT_SECONDS)
        except _HookError:
            raise
        except Exception as error:
            self.stop_worker()
            raise _HookError(f"the hook's process died or timed out: {error!r}") from error


def _start_worker() -> int:
    """Make this process end with the node, also when that is killed, and return its id."""

    def exit_with_parent() -> None:
        if (parent := multiprocessing.parent_process()) is not None:
            parent.join()
            os._exit(1)

    threading.Thread(target=exit_with_parent, daemon=True).start()
    return os.getpid()


def _call_hook(hook: str, tensors: tuple[TensorSpec, ...], content: bytes) -> dict[str, float]:
    schema = ModelSchema(tensors)
    try:
        result = pkgutil.resolve_name(hook)(
            schema.split_vector(decode_vector(schema, content).copy())
        )
        items = result.items() if isinstance(result, Mapping) else [(LOSS_NAME, result)]
        scores = {str(name)[:_MAX_NAME_LENGTH]: float(value) for name, value in items}
    except (Exception, SystemExit) as error:
        raise _HookError(f"hook={hook} raised {error!r}") from None
    if not math.isfinite(scores.get(LOSS_NAME, math.nan)) or len(scores) > _MAX_SCORE_COUNT:
        raise _HookError(
            f"hook={hook} must return a finite loss, or at most {_MAX_SCORE_COUNT} scores with a "
            f"finite {LOSS_NAME!r}, got {str(scores)[:200]}"
        )
    return {name: value for name, value in scores.items() if math.isfinite(value)}
