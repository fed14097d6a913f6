"""Sums local segments in a child process. Run as a module, this is that child.

In a thread, each read and each NumPy call would take the GIL from the event loop; see
journal/ingest-performance.md. The child only reads, and ends when its standard input is closed.
"""

import asyncio
import pickle
import signal
import subprocess
import sys
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import IO, cast

import structlog
from threadpoolctl import threadpool_limits

from fedpace.aggregation.segments import SegmentTask, SumResult, sum_segments
from fedpace.extents.local import LocalFiles
from fedpace.model.schema import ModelSchema
from fedpace.runtime.allocator import configure_allocator

# Values per model. Smaller updates need few calls each, and larger ones few calls per byte.
_MODEL_SIZES = range(10_000, 1_000_000)
_BASE_TIMEOUT_SECONDS = 2.0
_MINIMUM_BYTES_PER_SECOND = 50e6

_logger = structlog.get_logger()


class SumProcess:
    """The child starts on first use, and again after it has died."""

    def __init__(self, directory: Path, schema: ModelSchema) -> None:
        self._directory, self._schema = directory, schema
        self._thread = ThreadPoolExecutor(1, "sum-process")
        self._process: subprocess.Popen[bytes] | None = None
        self._call: Future[SumResult] | None = None

    async def sum_segments(self, tasks: list[SegmentTask]) -> SumResult | None:
        """As `sum_segments`. None: the child is busy, late, dead, or of no use for this model."""
        if self._schema.size not in _MODEL_SIZES or (self._call and not self._call.done()):
            return None
        byte_count = sum(task.extent.length for task in tasks)
        try:
            if self._process is None or self._process.poll() is not None:
                self._stop_process()
                command = [sys.executable, "-P", "-m", __name__, str(self._directory)]
                self._process = subprocess.Popen(
                    command, stdin=subprocess.PIPE, stdout=subprocess.PIPE
                )
            self._call = self._thread.submit(_call_process, self._process, self._schema, tasks)
            async with asyncio.timeout(
                _BASE_TIMEOUT_SECONDS + byte_count / _MINIMUM_BYTES_PER_SECOND
            ):
                return await asyncio.wrap_future(self._call)
        except (OSError, EOFError, pickle.UnpicklingError) as error:
            _logger.warning("summing in a thread instead of the child process", cause=repr(error))
            if not isinstance(error, TimeoutError):
                self._stop_process()
            return None

    def close(self) -> None:
        self._stop_process()
        self._thread.shutdown(wait=False)

    def _stop_process(self) -> None:
        if (process := self._process) is not None:
            self._process = None
            process.kill()
            self._thread.submit(_close_process, process)  # After the call in progress has failed.


def _call_process(
    process: subprocess.Popen[bytes], schema: ModelSchema, tasks: list[SegmentTask]
) -> SumResult:
    requests, results = cast(IO[bytes], process.stdin), cast(IO[bytes], process.stdout)
    pickle.dump((schema, tasks), requests)
    requests.flush()
    return cast(SumResult, pickle.load(results))


def _close_process(process: subprocess.Popen[bytes]) -> None:
    with suppress(OSError), process:
        pass  # Leaving the context closes the pipes, and collects the exit status.


def _serve_calls(directory: Path) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the node too, which drains first.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    configure_allocator()
    files = LocalFiles(directory)
    with threadpool_limits(1), suppress(EOFError, pickle.UnpicklingError):
        while True:
            schema, tasks = pickle.load(sys.stdin.buffer)
            pickle.dump(sum_segments(schema, tasks, files.read_extent), sys.stdout.buffer)
            sys.stdout.buffer.flush()


if __name__ == "__main__":
    _serve_calls(Path(sys.argv[1]))
