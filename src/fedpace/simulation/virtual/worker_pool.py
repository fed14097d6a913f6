"""Spreads training and summation over processes, without changing any result.

A device always goes to the same worker, which caches its data and keeps its update until the
sum. Jobs stream to the workers while the main process handles further events. Base weights and
partial sums pass through memory-mapped files, and only headers and weights through pipes.
"""

import multiprocessing
import pickle
import signal
import tempfile
import weakref
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray
from threadpoolctl import threadpool_limits

from fedpace.aggregation.sums import FixedPointWeights, IntegerArray
from fedpace.errors import FedpaceError
from fedpace.model.arithmetic import Float64Array
from fedpace.model.schema import Vector
from fedpace.simulation.tasks.interface import Task, TrainingJob
from fedpace.simulation.virtual.trainer import LocalTrainer

# Longer messages cost less to send, but leave more training for the wait before each version.
_JOBS_PER_MESSAGE = 8
_MODELS_PER_FILE = 64
# In smaller simulations, messages to workers cost more than the training that they take over.
_VALUES_PER_WORKER = 150_000_000
# About 12 workers keep up with the event loop, and the main process adds up the sums of each.
_MAX_DEFAULT_WORKER_COUNT = 16


class WorkerError(FedpaceError):
    """A worker process ended unexpectedly."""


class _SharedArrays:
    """Arrays that every process maps from the same directory. Their first user creates them."""

    def __init__(self, directory: Path, model_size: int) -> None:
        self._directory, self._model_size = directory, model_size
        self._arrays: dict[str, NDArray[Any]] = {}

    def get_model(self, slot: int) -> Vector:
        file_index, row = divmod(slot, _MODELS_PER_FILE)
        model: Vector = self._map_file(f"models-{file_index}", _MODELS_PER_FILE, np.float32)[row]
        return model

    def get_totals(self, worker_index: int, sum_count: int) -> IntegerArray:
        return self._map_file(f"totals-{worker_index}-{sum_count}", sum_count, np.int64)

    def _map_file(self, name: str, row_count: int, dtype: DTypeLike) -> NDArray[Any]:
        if name not in self._arrays:
            path, shape = self._directory / name, (row_count, self._model_size)
            mapped = np.memmap(path, dtype, "r+" if path.exists() else "w+", shape=shape)
            self._arrays[name] = np.asarray(mapped)
        return self._arrays[name]


class WorkerPool:
    def __init__(self, connections: list[Connection], arrays: _SharedArrays) -> None:
        self._connections, self._arrays = connections, arrays
        self._queues: list[list[tuple[Any, ...]]] = [[] for _ in connections]
        self._job_workers: list[int] = []
        self._finished_job_workers = np.empty(0, np.int64)
        # By the identity of an array of base weights. A slot is free once its array is collected.
        self._slots: dict[int, int] = {}
        self._free_slots: list[int] = []
        self._weights_in_use: dict[int, Vector] = {}

    def add_job(self, job: TrainingJob) -> None:
        slot = self._slots.get(id(job.weights))
        if slot is None:
            slot = self._share_weights(job.weights)
        self._weights_in_use[slot] = job.weights
        worker_index = job.device_index % len(self._connections)
        self._job_workers.append(worker_index)
        queue = self._queues[worker_index]
        queue.append((slot, *job[1:]))
        if len(queue) == _JOBS_PER_MESSAGE:
            self._send_queue(worker_index, "train")

    def finish_jobs(self) -> Float64Array:
        workers = self._finished_job_workers = np.array(self._job_workers, np.int64)
        worker_indexes, headers = np.unique(workers).tolist(), np.empty((len(workers), 3))
        for index in worker_indexes:
            self._send_queue(index, "finish")
        for index in worker_indexes:
            headers[workers == index] = self._receive_reply(index)
        self._job_workers, self._weights_in_use = [], {}
        return headers

    def sum_updates(
        self, is_applied: NDArray[np.bool_], weights: FixedPointWeights
    ) -> IntegerArray:
        workers = self._finished_job_workers
        applied_workers = workers[is_applied]
        worker_indexes = np.unique(applied_workers).tolist()
        for index in worker_indexes:
            columns = applied_workers == index
            share = replace(
                weights,
                update_shifts=weights.update_shifts[columns],
                integers=weights.integers[:, columns],
            )
            self._send_request(index, "sum", (is_applied[workers == index], share))
        totals = None
        for index in worker_indexes:
            self._receive_reply(index)
            partial = self._arrays.get_totals(index, len(weights.integers))
            totals = partial.copy() if totals is None else np.add(totals, partial, out=totals)
        if totals is None:
            raise ValueError("is_applied must select at least one job")
        return totals

    def _share_weights(self, weights: Vector) -> int:
        slot = self._free_slots.pop() if self._free_slots else len(self._slots)
        self._arrays.get_model(slot)[:] = weights
        self._slots[id(weights)] = slot
        weakref.finalize(weights, _release_slot, self._slots, self._free_slots, id(weights))
        return slot

    def _send_queue(self, worker_index: int, operation: str) -> None:
        self._send_request(worker_index, operation, self._queues[worker_index])
        self._queues[worker_index].clear()

    def _send_request(self, worker_index: int, operation: str, argument: object) -> None:
        # If the worker has ended, the next `_receive_reply` reports it.
        with suppress(ConnectionError):
            self._connections[worker_index].send_bytes(pickle.dumps((operation, argument)))

    def _receive_reply(self, worker_index: int) -> Any:
        try:
            return self._connections[worker_index].recv()
        except (EOFError, ConnectionError) as error:
            raise WorkerError(f"simulation worker {worker_index} ended unexpectedly") from error


def _release_slot(slots: dict[int, int], free_slots: list[int], identity: int) -> None:
    free_slots.append(slots.pop(identity))


def choose_worker_count(device_count: int, model_size: int, core_count: int) -> int:
    useful_count = device_count * model_size // _VALUES_PER_WORKER
    return min(useful_count, core_count - 1, _MAX_DEFAULT_WORKER_COUNT)


@contextmanager
def start_worker_pool(task: Task, worker_count: int) -> Iterator[WorkerPool]:
    """Start `worker_count` processes, each with a pickled copy of `task`."""
    context = multiprocessing.get_context("spawn")
    connections, processes = [], []
    with tempfile.TemporaryDirectory(prefix="fedpace-simulation-") as name:
        directory = Path(name)
        (directory / "task").write_bytes(pickle.dumps(task))
        try:
            for index in range(worker_count):
                connection, worker_connection = context.Pipe()
                connections.append(connection)
                arguments = (worker_connection, directory, index)
                process = context.Process(target=_run_worker, args=arguments, daemon=True)
                process.start()
                processes.append(process)
                worker_connection.close()
            yield WorkerPool(connections, _SharedArrays(directory, task.schema.size))
        finally:
            for process in processes:
                process.terminate()
            for process in processes:
                process.join()
            for connection in connections:
                connection.close()


def _run_worker(connection: Connection, directory: Path, worker_index: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The main process handles Ctrl-C.
    task: Task = pickle.loads((directory / "task").read_bytes())
    trainer, arrays = LocalTrainer(task), _SharedArrays(directory, task.schema.size)
    with threadpool_limits(1), suppress(EOFError, ConnectionError):
        while True:
            operation, argument = connection.recv()
            if operation == "sum":
                totals = trainer.sum_updates(*argument)
                arrays.get_totals(worker_index, len(totals))[:] = totals
                connection.send(None)
                continue
            for slot, *fields in argument:
                trainer.add_job(TrainingJob(arrays.get_model(slot), *fields))
            if operation == "finish":
                connection.send(trainer.finish_jobs())
            else:
                trainer.train_added_jobs()
