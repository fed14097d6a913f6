"""Spreads training and summation over processes, without changing any result.

A device always goes to the same worker, which caches its data. Workers write the updates to shared
memory, and each sums one range of columns over all of them, so the main process adds nothing up.
Most jobs of the next version are already running when a step starts; workers train them during it.

A shared row is reused only after `finish_jobs`, when no worker has a request left.
"""

import pickle
import weakref
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager

import numpy as np
from numpy.typing import NDArray

from fedpace.aggregation.sums import FixedPointWeights, IntegerArray
from fedpace.model.arithmetic import Float64Array
from fedpace.model.schema import Vector
from fedpace.runtime.child_process import ChildProcess
from fedpace.simulation.tasks.interface import Task, TrainingJob
from fedpace.simulation.virtual.processes import start_worker
from fedpace.simulation.virtual.shared_matrix import SharedMatrix
from fedpace.simulation.virtual.worker import EncodedJob, SharedMatrices, run_worker

# Longer messages cost less to send, but leave more training for the wait before each version.
_JOBS_PER_MESSAGE = 4
# In smaller simulations, messages to workers cost more than the training that they take over.
_VALUES_PER_WORKER = 150_000_000
# More workers would only wait for the main process, which sends each three messages per version.
_MAX_DEFAULT_WORKER_COUNT = 16


class _RowAllocator:
    def __init__(self, *matrices: SharedMatrix) -> None:
        self._matrices = matrices
        self.row_count = 0
        self.free_rows: list[int] = []

    def allocate_row(self) -> int:
        if self.free_rows:
            return self.free_rows.pop()
        self.row_count += 1
        for matrix in self._matrices:
            matrix.map_rows(self.row_count)
        return self.row_count - 1


class WorkerPool:
    def __init__(self, workers: list[ChildProcess], shared: SharedMatrices) -> None:
        self._workers, self._shared = workers, shared
        self._queues: list[list[EncodedJob]] = [[] for _ in workers]
        self._busy_worker_indexes: set[int] = set()
        self._update_allocator = _RowAllocator(shared.updates, shared.headers)
        self._upcoming_rows: dict[int, int] = {}  # By device index.
        self._added_rows: list[int] = []
        self._finished_rows: list[int] = []
        self._discarded_rows: list[int] = []
        self._model_allocator = _RowAllocator(shared.models)
        # By the identity of an array of base weights. A row is free once its array is collected.
        self._model_rows: dict[int, int] = {}
        self._models_in_use: dict[int, Vector] = {}

    def add_job(self, job: TrainingJob) -> None:
        row = self._upcoming_rows.pop(job.device_index, None)
        if row is None:
            row, worker_index = self._enqueue_job(job)
            if len(self._queues[worker_index]) == _JOBS_PER_MESSAGE:
                self._send_queue(worker_index, "train")
        self._added_rows.append(row)

    def discard_job(self, job: TrainingJob) -> None:
        if job.device_index in self._upcoming_rows:
            self._discarded_rows.append(self._upcoming_rows.pop(job.device_index))

    def finish_jobs(self) -> Float64Array:
        for index in self._busy_worker_indexes:
            self._send_queue(index, "finish")
        for index in self._busy_worker_indexes:
            self._workers[index].receive_message()
        self._busy_worker_indexes, self._models_in_use = set(), {}
        self._update_allocator.free_rows += self._finished_rows + self._discarded_rows
        self._finished_rows, self._added_rows, self._discarded_rows = self._added_rows, [], []
        return self._shared.headers.map_rows(self._update_allocator.row_count)[self._finished_rows]

    def get_update(self, index: int) -> Vector:
        row = self._finished_rows[index]
        update: Vector = self._shared.updates.map_rows(row + 1)[row]
        return update

    def sum_updates(
        self,
        is_applied: NDArray[np.bool_],
        weights: FixedPointWeights,
        upcoming_jobs: Iterable[TrainingJob],
    ) -> IntegerArray:
        """The result is a view that the next call overwrites."""
        totals = self._shared.totals.map_rows(len(weights.integers))[: len(weights.integers)]
        rows = np.array(self._finished_rows)[is_applied]
        arguments = rows, weights.update_shifts, weights.integers, weights.buffers
        message = pickle.dumps(("sum", arguments))
        for worker in self._workers:
            worker.send_message(message)
        for job in upcoming_jobs:
            if job.device_index not in self._upcoming_rows:
                self._upcoming_rows[job.device_index], _ = self._enqueue_job(job)
        for index in self._busy_worker_indexes:
            self._send_queue(index, "train")
        for worker in self._workers:
            worker.receive_message()
        return totals

    def _enqueue_job(self, job: TrainingJob) -> tuple[int, int]:
        """Return the row of the job's update, and the index of its worker."""
        model_row = self._model_rows.get(id(job.weights))
        if model_row is None:
            model_row = self._share_model(job.weights)
        self._models_in_use[model_row] = job.weights
        row = self._update_allocator.allocate_row()
        worker_index = job.device_index % len(self._workers)
        self._queues[worker_index].append((row, model_row, *job[1:]))
        self._busy_worker_indexes.add(worker_index)
        return row, worker_index

    def _share_model(self, weights: Vector) -> int:
        row = self._model_rows[id(weights)] = self._model_allocator.allocate_row()
        self._shared.models.map_rows(row + 1)[row] = weights
        free_rows = self._model_allocator.free_rows
        weakref.finalize(weights, _release_model, self._model_rows, free_rows, id(weights))
        return row

    def _send_queue(self, worker_index: int, operation: str) -> None:
        queue = self._queues[worker_index]
        self._workers[worker_index].send_message(pickle.dumps((operation, queue)))
        queue.clear()


def _release_model(model_rows: dict[int, int], free_rows: list[int], identity: int) -> None:
    free_rows.append(model_rows.pop(identity))


def choose_worker_count(device_count: int, model_size: int, core_count: int) -> int:
    useful_count = device_count * model_size // _VALUES_PER_WORKER
    return min(useful_count, core_count - 1, _MAX_DEFAULT_WORKER_COUNT)


@contextmanager
def start_worker_pool(task: Task, worker_count: int) -> Iterator[WorkerPool]:
    """Start `worker_count` processes, each with a pickled copy of `task`."""
    size, pickled_task, workers = task.schema.size, pickle.dumps(task), []
    with ExitStack() as stack:
        shared = stack.enter_context(closing(SharedMatrices.create_matrices(size)))
        for index in range(worker_count):
            columns = slice(size * index // worker_count, size * (index + 1) // worker_count)
            worker = start_worker(f"worker {index}", run_worker, shared, columns)
            workers.append(stack.enter_context(closing(worker)))
        for worker in workers:
            worker.send_message(pickled_task)
        yield WorkerPool(workers, shared)
