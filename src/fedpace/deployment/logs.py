"""Configures a node's logs: JSON lines, or coloured text on a terminal."""

import io
import logging
import os
import select
import sys
import threading
from contextlib import suppress
from typing import Any

import structlog
from structlog.typing import Processor

_WRITE_TIMEOUT_MILLISECONDS = 200


class _LossyFile(io.FileIO):
    """Drops what it cannot write, as to a full disk or pipe, instead of raising or blocking."""

    _is_line_open = _has_dropped_bytes = False

    def write(self, buffer: Any, /) -> int:
        data = remainder = bytes(buffer)
        if self._has_dropped_bytes and self._is_line_open:
            remainder = b"\n" + data  # A truncated line must not corrupt the next one.
        with suppress(OSError):
            while remainder and (byte_count := self._write_part(remainder)):
                self._is_line_open = not remainder.endswith(b"\n", 0, byte_count)
                remainder = remainder[byte_count:]
        self._has_dropped_bytes = bool(remainder)
        return len(data)

    def _write_part(self, data: bytes) -> int:
        """Return 0 if the reader of a pipe, socket or terminal has stalled."""
        if self.seekable():
            return super().write(data)
        poller = select.poll()
        poller.register(self, select.POLLOUT)
        if not poller.poll(0 if self._has_dropped_bytes else _WRITE_TIMEOUT_MILLISECONDS):
            return 0
        return self._write_chunk(data[: select.PIPE_BUF])

    def _write_chunk(self, data: bytes) -> int:
        return super().write(data)


class _BlockingTerminal(_LossyFile):
    """A terminal that cannot be opened again, as after `su`. Only a thread may wait for it."""

    _thread: threading.Thread | None = None

    def _write_chunk(self, data: bytes) -> int:
        if self._thread is not None and self._thread.is_alive():
            return 0
        descriptor, byte_counts = self.fileno(), list[int]()

        def write_data() -> None:
            with suppress(OSError):
                byte_counts.append(os.write(descriptor, data))

        # No thread outlives a successful write, so a forked child needs no new state.
        thread = self._thread = threading.Thread(target=write_data, daemon=True)
        with suppress(RuntimeError):  # No thread can start at the interpreter's exit.
            thread.start()
            thread.join(_WRITE_TIMEOUT_MILLISECONDS / 1000)
        return sum(byte_counts)


def ignore_standard_error_failures() -> None:
    """Replace `sys.stderr` with a stream whose writes never raise."""
    descriptor = sys.stderr.fileno()
    with suppress(OSError):  # A terminal that polls as writable may have room for only one byte.
        descriptor = os.open(os.ttyname(descriptor), os.O_WRONLY | os.O_NONBLOCK | os.O_NOCTTY)
    is_blocking_terminal = os.isatty(descriptor) and os.get_blocking(descriptor)
    sys.stderr = io.TextIOWrapper(
        (_BlockingTerminal if is_blocking_terminal else _LossyFile)(descriptor, "w", closefd=False),
        sys.stderr.encoding,
        "backslashreplace",
        write_through=True,
    )


def configure_logging(node_name: str, level: str) -> None:
    """Send structlog's events and the libraries' `logging` records to standard error."""

    def add_node_name(
        _logger: object, _method: str, event: structlog.typing.EventDict
    ) -> structlog.typing.EventDict:
        event.setdefault("node", node_name)
        return event

    renderer = (
        structlog.dev.ConsoleRenderer(exception_formatter=structlog.dev.plain_traceback)
        if sys.stderr.isatty()
        else structlog.processors.JSONRenderer()
    )
    processors: list[Processor] = [
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso"),
        add_node_name,
        # Plain tracebacks only: local variables can hold tokens.
        structlog.processors.format_exc_info,
    ]
    structlog.configure(
        processors=[*processors, renderer],
        wrapper_class=structlog.make_filtering_bound_logger(level),
        logger_factory=structlog.WriteLoggerFactory(sys.stderr),
        cache_logger_on_first_use=True,
    )
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(
        structlog.stdlib.ProcessorFormatter(processor=renderer, foreign_pre_chain=processors)
    )
    logging.basicConfig(handlers=[handler], level=level.upper(), force=True)
