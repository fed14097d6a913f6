"""Logs the errors that reach an event loop's exception handler."""

import asyncio
from typing import Any


def log_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Log the error, unless it only repeats the failure of a request on a lost connection.

    uvloop reports data that arrives on a closed TLS connection as fatal, and a reset during an
    abandoned handshake as never retrieved. aiohttp 3.14 abandons its writer task if a connection
    closes just before the headers of an `Expect: 100-continue` request.
    """
    error = context.get("exception")
    if not isinstance(error, ConnectionResetError) and "the handler is closed" not in str(error):
        loop.default_exception_handler(context)
