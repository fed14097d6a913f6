"""Runs the evaluation hook in its own process, where it can neither block nor crash the node."""

import asyncio
import math
import pkgutil
from collections.abc import Mapping
from multiprocessing.connection import Connection

from fedpace.errors import FedpaceError
from fedpace.ledger.records import LOSS_NAME
from fedpace.model.encoding import decode_vector
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.runtime.child_process import (
    ChildExitedError,
    ChildProcess,
    lead_process_group,
    serve_calls,
    start_process,
)

_MAX_SCORE_COUNT = 32
_MAX_NAME_LENGTH = 64
_TIMEOUT_SECONDS = 600.0


class HookError(FedpaceError):
    """The hook raised an exception, returned an invalid result, died or timed out."""


class HookResultError(HookError):
    """The hook raised an exception or returned an invalid result."""


class HookProcess:
    """The worker starts on first use, and again after it has died or timed out."""

    def __init__(self) -> None:
        self._worker: ChildProcess | None = None

    async def score_weights(
        self, hook: str, schema: ModelSchema, content: bytes
    ) -> dict[str, float]:
        """Return the hook's finite scores, which include LOSS_NAME, or raise HookError."""
        try:
            self._worker = self._worker or start_process("fedpace-hook", _serve_hook_calls)
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                scores: dict[str, float] = await self._worker.call(hook, schema.tensors, content)
        except (ChildExitedError, OSError) as error:
            self.stop_worker()
            raise HookError(f"the hook's process died or timed out: {error!r}") from error
        return scores

    def stop_worker(self) -> None:
        if self._worker is not None:
            self._worker.kill_group()
            self._worker.close()
            self._worker = None


def _serve_hook_calls(connection: Connection) -> None:
    lead_process_group(connection)
    serve_calls(connection, _call_hook)


def _call_hook(hook: str, tensors: tuple[TensorSpec, ...], content: bytes) -> dict[str, float]:
    schema = ModelSchema(tensors)
    try:
        result = pkgutil.resolve_name(hook)(
            schema.split_vector(decode_vector(schema, content).copy())
        )
        items = result.items() if isinstance(result, Mapping) else [(LOSS_NAME, result)]
        scores = {str(name)[:_MAX_NAME_LENGTH]: float(value) for name, value in items}
    except (Exception, SystemExit) as error:
        raise HookResultError(f"hook={hook} raised {error!r}") from None
    if not math.isfinite(scores.get(LOSS_NAME, math.nan)) or len(scores) > _MAX_SCORE_COUNT:
        raise HookResultError(
            f"hook={hook} must return a finite loss, or at most {_MAX_SCORE_COUNT} scores with a "
            f"finite {LOSS_NAME!r}, got {str(scores)[:200]}"
        )
    return {name: value for name, value in scores.items() if math.isfinite(value)}
