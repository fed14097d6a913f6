"""Compiles `kernel.c` with GCC and calls it. A job takes 30 to 400 microseconds."""

import ctypes
import subprocess
from functools import cache
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from benchmarks.policy.scale.data import Array
from benchmarks.policy.scale.graph import Graph
from benchmarks.policy.scale.problem import Problem
from benchmarks.policy.scale.storage import get_cached_path
from fedpace.model.schema import Vector

_LANE_COUNT = 16
_FLAGS = "-O3 -march=native -mprefer-vector-width=512 -fno-math-errno -Wno-psabi -shared -fPIC"


@cache
def _load_kernel() -> ctypes.CDLL:
    source = Path(__file__).with_name("kernel.c")
    command = ["gcc", *_FLAGS.split(), str(source), "-lm", "-o"]
    path = get_cached_path(
        "kernel.so", source.read_bytes(), lambda path: subprocess.run([*command, path], check=True)
    )
    kernel = ctypes.CDLL(str(path))
    kernel.compute_loss.restype = ctypes.c_float
    return kernel


class Trainer:
    def __init__(self, problem: Problem, graph: Graph) -> None:
        self._size = sum(tensor.size for tensor in graph.tensors)
        self._instructions = graph.encode_instructions()
        self._indexes = np.array(graph.indexes, np.int32)
        addresses = self._instructions.ctypes.data, self._indexes.ctypes.data
        counts = len(self._instructions), graph.slot_count, len(graph.row), self._size
        self._program = np.array((*addresses, *counts), "u8,u8,i4,i4,i4,i4")
        optimizer = ("sgd", "momentum", "adam").index(problem.optimizer)
        settings = optimizer, problem.batch_size, problem.row_count, problem.local_rate
        self._training = np.array((*settings, problem.max_gradient_norm), "i4,i4,i4,f4,f4")

    def compute_loss(self, weights: Vector, rows: Array) -> float:
        return self._call_loss(weights, rows, None)

    def compute_gradient(self, weights: Vector, rows: Array) -> Vector:
        gradient = np.zeros(self._size + _LANE_COUNT, np.float32)
        self._call_loss(weights, rows, gradient.ctypes)
        return gradient[: self._size]

    def train_jobs(self, jobs: NDArray[np.int64]) -> tuple[Vector, Vector]:
        """Return the updates and the base models' losses.

        A job is the address of its weights, that of its household's rows, its first row and its
        step count.
        """
        updates, losses = np.empty((len(jobs), self._size), "f"), np.empty(len(jobs), "f")
        arrays = self._program.ctypes, self._training.ctypes, jobs.ctypes
        _load_kernel().train_jobs(*arrays, len(jobs), updates.ctypes, losses.ctypes)
        return updates, losses

    def _call_loss(self, weights: Vector, rows: Array, gradient: object) -> float:
        weights, rows = np.ascontiguousarray(weights, "f"), np.ascontiguousarray(rows, np.float16)
        arrays = self._program.ctypes, weights.ctypes, rows.ctypes
        return float(_load_kernel().compute_loss(*arrays, len(rows), gradient))
