"""Runs the evaluation hook in its own process, where it can neither block nor crash the node."""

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

from fedpace.errors import FedpaceError
from fedpace.model.encoding import decode_vector
from fedpace.model.schema import ModelSchema, TensorSpec

LOSS_NAME = "loss"
_MAX_SCORE_COUNT = 32
_MAX_NAME_LENGTH = 64
_TIMEOUT_SECONDS = 600.0


class HookError(FedpaceError):
    """The hook raised an exception, returned an invalid result, died or timed out."""


class HookProcess:
    """The worker starts on first use, and again after it has died or timed out."""

    def __init__(self) -> None:
        self._worker: tuple[ProcessPoolExecutor, psutil.Process] | None = None

    async def score_weights(
        self, hook: str, schema: ModelSchema, content: bytes
    ) -> dict[str, float]:
        """Return the hook's finite scores, which include LOSS_NAME, or raise HookError."""
        loop = asyncio.get_running_loop()
        try:
            if self._worker is None:
                executor = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
                process_id = await loop.run_in_executor(executor, _start_worker)
                self._worker = executor, psutil.Process(process_id)
            call = loop.run_in_executor(self._worker[0], _call_hook, hook, schema.tensors, content)
            return await asyncio.wait_for(call, _TIMEOUT_SECONDS)
        except HookError:
            raise
        except Exception as error:
            self.stop_worker()
            raise HookError(f"the hook's process died or timed out: {error!r}") from error

    def stop_worker(self) -> None:
        if self._worker is not None:
            executor, process = self._worker
            with suppress(psutil.NoSuchProcess):
                process.kill()
            executor.shutdown(wait=False)
            self._worker = None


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
        raise HookError(f"hook={hook} raised {error!r}") from None
    if not math.isfinite(scores.get(LOSS_NAME, math.nan)) or len(scores) > _MAX_SCORE_COUNT:
        raise HookError(
            f"hook={hook} must return a finite loss, or at most {_MAX_SCORE_COUNT} scores with a "
            f"finite {LOSS_NAME!r}, got {str(scores)[:200]}"
        )
    return {name: value for name, value in scores.items() if math.isfinite(value)}
