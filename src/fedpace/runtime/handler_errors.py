"""Logs the failure of a request's handler, whose caller only learns that the request failed."""

import asyncio
import functools
import time

import structlog

from fedpace.errors import CorruptionError, FedpaceError, InvariantError

# Retries repeat a corruption's message at the request rate.
_REPEAT_INTERVAL_SECONDS = 60

_logger = structlog.get_logger()


def report_handler_error(handler_name: str, error: Exception) -> None:
    """Log corruption and defects. An InvariantError also goes to the loop's exception handler.

    A node's exception handler stops the node.
    """
    if isinstance(error, CorruptionError):
        _log_corruption(handler_name, str(error), time.monotonic() // _REPEAT_INTERVAL_SECONDS)
    elif not isinstance(error, FedpaceError):
        _logger.error("request failed", handler=handler_name, exc_info=error)
    if isinstance(error, InvariantError):
        context = {"message": f"handler={handler_name} violated an invariant", "exception": error}
        asyncio.get_running_loop().call_exception_handler(context)


@functools.lru_cache(maxsize=256)
def _log_corruption(handler_name: str, cause: str, interval_index: float) -> None:
    _logger.error("request found corrupt data", handler=handler_name, cause=cause)
