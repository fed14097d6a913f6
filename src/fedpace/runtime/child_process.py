"""Child processes with one connection to their parent. They end when the parent does."""

import asyncio
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from multiprocessing import resource_tracker
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Literal

import psutil

from fedpace.errors import FedpaceError
from fedpace.runtime.pickled_values import receive_value, send_value


class ChildExitedError(FedpaceError):
    """A child process ended before it answered."""


class ChildProcess:
    """The parent's handle. Messages are pickled."""

    def __init__(
        self,
        name: str,
        connection: Connection,
        process_id: int,
        wait_for_exit: Callable[[], int | None] = lambda: None,
    ) -> None:
        self.name, self.connection, self.process_id = name, connection, process_id
        self.wait_for_exit = wait_for_exit  # Returns the exit status, where it is known.
        self._process: psutil.Process | None = None
        with suppress(psutil.NoSuchProcess):
            self._process = psutil.Process(process_id)  # It never signals a reused identifier.
        self._thread: ThreadPoolExecutor | None = None

    def send_message(self, pickled_message: bytes) -> None:
        # If the process has ended, the next `receive_message` reports it.
        with suppress(ConnectionError):
            self.connection.send_bytes(pickled_message)

    def receive_message(self) -> Any:
        return self._receive_with(Connection.recv)

    async def call(self, *arguments: object) -> Any:
        """Return the result of a child that runs `serve_calls`. Calls run one at a time."""
        self._thread = self._thread or ThreadPoolExecutor(1, self.name)
        result = await asyncio.wrap_future(self._thread.submit(self._exchange_messages, arguments))
        if isinstance(result, FedpaceError):
            raise result
        return result

    def read_cpu_seconds(self) -> float:
        with suppress(psutil.NoSuchProcess):
            return float(sum(self._process.cpu_times()[:2])) if self._process else 0.0
        return 0.0

    def kill(self) -> None:
        if self._process is not None:
            with suppress(psutil.NoSuchProcess):
                self._process.kill()

    def kill_group(self) -> None:
        """Kill the processes of a child that has called `lead_process_group`."""
        # Until the child is collected, even as a zombie, no other group can have its identifier.
        if self._process is not None and self._process.is_running():
            _kill_process_group(self.process_id)

    def close(self) -> None:
        """Kill the process. After a `call` this does not block, even if a disk has hung it."""
        self.kill()
        if self._thread is None:
            self._release_resources()
        else:
            self._thread.submit(self._release_resources)
            self._thread.shutdown(wait=False)

    def _exchange_messages(self, arguments: tuple[object, ...]) -> Any:
        with suppress(ConnectionError):
            send_value(self.connection, arguments)
        return self._receive_with(receive_value)

    def _receive_with(self, receive: Callable[[Connection], Any]) -> Any:
        try:
            return receive(self.connection)
        except (EOFError, OSError) as error:
            raise ChildExitedError(f"{self.name} ended unexpectedly") from error

    def _release_resources(self) -> None:
        self.wait_for_exit()
        self.connection.close()


def start_process(
    name: str,
    function: Callable[..., None],
    *arguments: object,
    start_method: Literal["spawn", "forkserver"] = "spawn",
) -> ChildProcess:
    """Run `function(connection, *arguments)` in a new interpreter.

    Large arguments belong in a message: this call would wait for the process to read them.
    """
    context: Any = multiprocessing.get_context(start_method)
    connection, child_connection = context.Pipe()
    process = context.Process(
        target=_run_with_parent, args=(name, function, child_connection, *arguments), daemon=True
    )
    with child_connection, defer_interrupts():
        process.start()

    def wait_for_exit() -> int | None:
        process.join()
        status: int | None = process.exitcode
        return status

    return ChildProcess(name, connection, process.pid, wait_for_exit)


@contextmanager
def defer_interrupts() -> Iterator[None]:
    """Block SIGINT in this thread, and until `ignore_interrupts` in the processes that it starts.

    Otherwise Ctrl-C makes each one that is still importing modules print a traceback.
    """
    resource_tracker.ensure_running()  # Its start unblocks the signal.
    previous_signals = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_signals)


def ignore_interrupts() -> None:
    """For a child process, since Ctrl-C reaches its parent too."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGINT])


def lead_process_group(connection: Connection) -> None:
    """Prepare a child whose code may start processes, so that they end with it."""
    os.setpgid(0, 0)
    # A forked copy of `connection` would hide this process's exit from its parent.
    os.register_at_fork(after_in_child=connection.close)


def _kill_process_group(leader_id: int) -> None:
    """Do nothing unless that process has called `lead_process_group`."""
    with suppress(ProcessLookupError, PermissionError):
        os.killpg(leader_id, signal.SIGKILL)


def serve_calls(connection: Connection, function: Callable[..., object]) -> None:
    """The child's end of `ChildProcess.call`. A FedpaceError goes to the caller."""
    while True:
        arguments = receive_value(connection)
        try:
            send_value(connection, function(*arguments))
        except FedpaceError as error:
            send_value(connection, error)


def run_child(name: str, function: Callable[..., None], *arguments: object) -> None:
    """Run `function` until it returns or its parent closes the connection."""
    ignore_interrupts()
    with suppress(OSError):
        Path("/proc/self/comm").write_text(name)  # For `ps` and `top`.
    with suppress(EOFError, ConnectionError):
        function(*arguments)


def exit_with_parent() -> None:
    """End this `multiprocessing` child as soon as its parent has ended, even by SIGKILL."""

    def wait_for_parent() -> None:
        if (parent := multiprocessing.parent_process()) is not None:
            parent.join()
            _kill_process_group(os.getpid())
            os._exit(1)

    threading.Thread(target=wait_for_parent, daemon=True).start()


def _run_with_parent(name: str, function: Callable[..., None], *arguments: object) -> None:
    exit_with_parent()
    multiprocessing.current_process().daemon = False  # A user's code may start processes.
    run_child(name, function, *arguments)
