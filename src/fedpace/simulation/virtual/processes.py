"""The simulator's child processes, each with one pipe to the main process."""

import pickle
from collections.abc import Callable, Generator, Iterable
from contextlib import closing
from multiprocessing.connection import Connection
from typing import TypeVar

from threadpoolctl import threadpool_limits

from fedpace.errors import FedpaceError
from fedpace.runtime.allocator import configure_allocator
from fedpace.runtime.child_process import ChildProcess, start_process

_Item = TypeVar("_Item")


def start_worker(name: str, function: Callable[..., None], *arguments: object) -> ChildProcess:
    """Run `function(connection, *arguments)` with one BLAS thread."""
    return start_process(f"simulation {name}", _run_function, function, *arguments)


def iterate_in_process(
    name: str, function: Callable[..., Iterable[_Item]], *arguments: object
) -> Generator[_Item, None, None]:
    """Yield the items of `function(*arguments)`, which another process computes ahead."""
    with closing(start_worker(name, _send_items, function)) as process:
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


def _run_function(
    connection: Connection, function: Callable[..., None], *arguments: object
) -> None:
    configure_allocator()
    with threadpool_limits(1):
        function(connection, *arguments)
