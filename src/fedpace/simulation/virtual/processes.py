"""The simulator's child processes, each with one pipe to the main process."""

import multiprocessing
import pickle
import signal
from collections.abc import Callable, Generator, Iterable
from contextlib import closing, suppress
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from threadpoolctl import threadpool_limits

from fedpace.errors import FedpaceError
from fedpace.runtime.allocator import configure_allocator

_Item = TypeVar("_Item")


class WorkerError(FedpaceError):
    """A worker process ended unexpectedly."""


class WorkerProcess:
    """Runs `function(connection, *arguments)` until it returns or `close` is called.

    Large arguments belong in a message: the constructor would wait for the process to read them.
    """

    def __init__(self, name: str, function: Callable[..., None], *arguments: object) -> None:
        context = multiprocessing.get_context("spawn")
        self._name = name
        self._connection, worker_connection = context.Pipe()
        self._process = context.Process(
            target=_run_function, args=(function, worker_connection, *arguments), daemon=True
        )
        self._process.start()
        worker_connection.close()

    def send_message(self, pickled_message: bytes) -> None:
        # If the process has ended, the next `receive_message` reports it.
        with suppress(ConnectionError):
            self._connection.send_bytes(pickled_message)

    def receive_message(self) -> Any:
        try:
            return self._connection.recv()
        except (EOFError, OSError) as error:
            raise WorkerError(f"simulation {self._name} ended unexpectedly") from error

    def close(self) -> None:
        self._process.terminate()
        self._process.join()
        self._connection.close()


def iterate_in_process(
    name: str, function: Callable[..., Iterable[_Item]], *arguments: object
) -> Generator[_Item, None, None]:
    """Yield the items of `function(*arguments)`, which another process computes ahead."""
    with closing(WorkerProcess(name, _send_items, function)) as process:
        process.send_message(pickle.dumps(arguments))
        while not isinstance(item := process.receive_message(), StopIteration):
            if isinstance(item, FedpaceError):
                raise item
            yield item


def _send_items(connection: Connection, function: Callable[..., Iterable[object]]) -> None:
    try:
        for item in function(*connection.recv()):
            connection.send(item)
    except FedpaceError as error:
        connection.send(error)
    connection.send(StopIteration())


def _run_function(function: Callable[..., None], *arguments: object) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The main process handles Ctrl-C.
    configure_allocator()
    with threadpool_limits(1), suppress(EOFError, ConnectionError):
        function(*arguments)
