"""Runs the independent parts of a large model's step in threads; see journal/step-time.md.

NumPy releases the GIL in each large operation. The results keep their order and their bits.
"""

import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextvars import copy_context
from typing import TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
# A smaller model's operations are so short that the threads would mostly wait for the GIL.
MIN_MODEL_SIZE = 1_000_000
_THREAD_COUNT = min(os.cpu_count() or 1, 4)


def map_parts(
    function: Callable[[_Item], _Result], items: Iterable[_Item], model_size: int
) -> list[_Result]:
    """Return `function` of each of `items`. No call may write what another reads or writes."""
    if model_size < MIN_MODEL_SIZE:
        return [function(item) for item in items]
    with ThreadPoolExecutor(_THREAD_COUNT, "step") as executor:
        # The context holds the caller's `np.errstate`.
        futures = [executor.submit(copy_context().run, function, item) for item in items]
    return [future.result() for future in futures]
