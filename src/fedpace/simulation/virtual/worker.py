"""A worker process: it trains its devices' jobs, and sums its columns of all updates."""

from multiprocessing.connection import Connection
from typing import Any, NamedTuple

import numpy as np

from fedpace.aggregation.sums import BLOCK_SIZE, BufferScaling, IntegerArray, sum_updates
from fedpace.simulation.tasks.interface import Task, TrainingJob
from fedpace.simulation.virtual.shared_matrix import SharedMatrix
from fedpace.simulation.virtual.trainer import HEADER_COLUMN_COUNT, train_jobs

# The job's row in `updates` and `headers`, its row in `models`, and TrainingJob's other fields.
EncodedJob = tuple[Any, ...]

# The updates of one call to the task are copied to shared memory while they are in the cache.
_VALUES_PER_CALL = 200_000


class SharedMatrices(NamedTuple):
    models: SharedMatrix  # The jobs' base weights.
    updates: SharedMatrix
    headers: SharedMatrix
    totals: SharedMatrix

    @classmethod
    def create_matrices(cls, model_size: int) -> "SharedMatrices":
        return cls(
            SharedMatrix(model_size, np.float32),
            SharedMatrix(model_size, np.float32),
            SharedMatrix(HEADER_COLUMN_COUNT, np.float64),
            SharedMatrix(model_size, np.int64),
        )

    def close(self) -> None:
        for matrix in self:
            matrix.close()


def run_worker(connection: Connection, shared: SharedMatrices, columns: slice) -> None:
    """Receive the task, then requests. "finish" is "train" with a reply, and "sum" has one too."""
    task: Task = connection.recv()
    while True:
        operation, argument = connection.recv()
        if operation != "sum":
            _train_encoded_jobs(task, shared, argument)
        elif columns.stop > columns.start:
            _sum_columns(shared, columns, *argument)
        if operation != "train":
            connection.send(None)


def _train_encoded_jobs(task: Task, shared: SharedMatrices, encoded_jobs: list[EncodedJob]) -> None:
    job_count = max(1, _VALUES_PER_CALL // task.schema.size)
    for start in range(0, len(encoded_jobs), job_count):
        rows, jobs = [], []
        for row, model_row, *fields in encoded_jobs[start : start + job_count]:
            rows.append(row)
            jobs.append(TrainingJob(shared.models.map_rows(model_row + 1)[model_row], *fields))
        for row, delta, header in zip(rows, *train_jobs(task, jobs), strict=True):
            shared.updates.map_rows(row + 1)[row] = delta
            shared.headers.map_rows(row + 1)[row] = header


def _sum_columns(
    shared: SharedMatrices,
    columns: slice,
    rows: IntegerArray,
    update_shifts: IntegerArray,
    integers: IntegerArray,
    buffers: BufferScaling | None,
) -> None:
    updates = shared.updates.map_rows(int(rows.max()) + 1)[:, columns]
    blocks = (
        updates[rows[start : start + BLOCK_SIZE]] for start in range(0, len(rows), BLOCK_SIZE)
    )
    buffers = buffers.select_columns(columns) if buffers else None
    totals = sum_updates(blocks, update_shifts, integers, updates.shape[1], buffers)
    shared.totals.map_rows(len(totals))[: len(totals), columns] = totals
