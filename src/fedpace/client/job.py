"""What a device's training and validation functions receive and return."""

import math
import time
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedpace.errors import InputError
from fedpace.model.encoding import HALF_DTYPES, round_to_half
from fedpace.model.schema import ModelSchema, Vector, join_tensors
from fedpace.protocol.metrics import ModelMetrics, build_metrics

_MIN_EVIDENCE_VALUE_COUNT = 8  # For a half dtype other than the schema's.


@dataclass
class Job:
    """One round of local training. `tensors` are writable copies of the base weights, by name."""

    tensors: dict[str, Vector]
    version: int
    deadline_seconds: float = math.inf
    minimum_sample_count: int = 1
    # How often the device's usual job calls `iterate_batches`, as of its earlier jobs.
    usual_call_count: int = 1
    # The numbers of `fedpace jobs configure`. Give each a default, as in `.get("epoch_count", 1)`.
    configuration: dict[str, int | float] = field(default_factory=dict)
    # `iterate_batches` maintains these two. They are the defaults of a TrainingResult.
    sample_count: int = field(default=0, init=False)
    work_fraction: float = field(default=1.0, init=False)
    # The rows that the finished calls of `iterate_batches` used and planned, as of earlier epochs.
    _finished_counts: tuple[int, int] = field(default=(0, 0), init=False)
    _finished_sample_count: int = field(default=0, init=False)
    _finished_call_count: int = field(default=0, init=False)
    # The part of all epochs that `iterate_epochs` has started. None: the caller has its own loop.
    _started_epoch_share: float | None = field(default=None, init=False)
    _start_seconds: float = field(default_factory=time.monotonic, init=False)

    def should_stop(self, sample_count: int) -> bool:
        """Whether the deadline has passed, and `sample_count` samples are enough to upload."""
        return self._is_late() and sample_count >= max(self.minimum_sample_count, 1)

    def iterate_epochs(self, epoch_count: int) -> Iterator[int]:
        """Yield epoch indexes until `should_stop`, around calls of `iterate_batches`."""
        if epoch_count < 1:
            raise InputError(f"{epoch_count=} must be at least 1")
        for index in range(epoch_count):
            self._started_epoch_share = (index + 1) / epoch_count
            yield index
            if self.should_stop(self.sample_count):
                return

    def compute_usual_call_count(self) -> int:
        """Return the next job's `usual_call_count`. A late job gives only a lower bound."""
        return max(self._finished_call_count, self.usual_call_count if self._is_late() else 1)

    def iterate_batches(
        self, row_count: int, batch_size: int, epoch_count: int = 1
    ) -> Iterator[list[int]]:
        """Yield shuffled row indexes until the epochs end, or until `should_stop`."""
        if min(row_count, batch_size, epoch_count) < 1:
            raise InputError(
                f"{row_count=}, {batch_size=} and {epoch_count=} must all be at least 1"
            )
        earlier_count, planned_count = self._finished_counts
        used_count, planned_count = 0, planned_count + row_count * epoch_count
        for rows in _shuffle_batches(row_count, batch_size, epoch_count):
            used_count += len(rows)
            sample_count = min(used_count, row_count)
            self.sample_count = max(self._finished_sample_count, sample_count)
            fraction = (earlier_count + used_count) / planned_count
            self.work_fraction = fraction * self._compute_started_share()
            yield rows
            # The deadline may have passed during the batch.
            self.work_fraction = fraction * self._compute_started_share()
            if self.should_stop(sample_count):  # An earlier call may only have evaluated.
                break
        self._finished_sample_count = self.sample_count
        self._finished_counts = earlier_count + used_count, planned_count
        self._finished_call_count += 1

    def _is_late(self) -> bool:
        return time.monotonic() - self._start_seconds >= self.deadline_seconds

    def _compute_started_share(self) -> float:
        """Return the part of the whole job that the calls of `iterate_batches` have planned."""
        if self._started_epoch_share is not None:
            return self._started_epoch_share
        # After the deadline, the caller may leave its epoch loop before the usual calls.
        is_partial = self._is_late() and self._finished_call_count < self.usual_call_count
        return (self._finished_call_count + 1) / self.usual_call_count if is_partial else 1.0


def _shuffle_batches(row_count: int, batch_size: int, epoch_count: int) -> Iterator[list[int]]:
    generator = np.random.default_rng()
    # Equal batches, because BatchNorm cannot train on a remainder of one row.
    batch_count = max(row_count // batch_size, 1)
    for _ in range(epoch_count):
        for rows in np.array_split(generator.permutation(row_count), batch_count):
            yield rows.tolist()


@dataclass(frozen=True)
class TrainingResult:
    """`tensors` are the trained weights by name, such as a PyTorch `state_dict()` on the CPU.

    `training_loss` is the loss of the base weights in evaluation mode; one minibatch is enough.
    `work_fraction` is the part of its usual job that the device did before the deadline.
    """

    tensors: Mapping[str, ArrayLike]
    training_loss: float | None = None
    sample_count: int | None = None
    work_fraction: float | None = None

    def __post_init__(self) -> None:
        """Copy the tensors: a `state_dict()` holds views, which the next job may overwrite."""
        if not isinstance(self.tensors, Mapping):
            raise InputError(
                f"tensors must be a mapping by name, got {type(self.tensors).__name__}"
            )
        tensors = dict(self.tensors)
        for name, tensor in tensors.items():
            if _is_pytorch_bfloat16(tensor):
                tensors[name] = cast(Any, tensor).detach().clone()
                continue
            with suppress(InputError):  # `compute_delta` raises it for a tensor of the schema.
                tensors[name] = _convert_tensor(name, tensor).copy()
        object.__setattr__(self, "tensors", tensors)

    def compute_delta(self, schema: ModelSchema, base_weights: Vector) -> Vector:
        """Return the trained minus the base weights. Tensors outside the schema are ignored."""
        pairs, base_tensors = [], schema.split_vector(base_weights)
        for tensor in schema.tensors:
            if tensor.name not in self.tensors:
                raise InputError(
                    f"the trained tensors lack {tensor.name!r}; got {list(self.tensors)[:10]}"
                )
            result: Any = self.tensors[tensor.name]
            base = base_tensors[tensor.name]
            if _is_pytorch_bfloat16(result):  # NumPy lacks the dtype, so PyTorch rounds the base.
                result, base = result.float(), result.new_tensor(base).float().cpu().numpy()
            trained = _convert_tensor(tensor.name, result)
            if trained.shape != tensor.shape:
                raise InputError(
                    f"trained tensor {tensor.name!r} has shape={trained.shape}, "
                    f"expected {tensor.shape}"
                )
            pairs.append((trained, base))
        network_dtype = _infer_network_dtype(pairs)
        arrays = [
            _subtract_base(trained, base, tensor.dtype, network_dtype)
            for tensor, (trained, base) in zip(schema.tensors, pairs, strict=True)
        ]
        with np.errstate(over="ignore"):
            delta = join_tensors(arrays)
        # The coordinator ignores these values, but a step counter would dominate the update's norm.
        delta[schema.get_mask("constant")] = 0
        return delta


@dataclass(frozen=True)
class ValidationResult:
    """A model's mean `loss` on `sample_count` rows that the device never trains on.

    A higher score is more anomalous, and the scores may be of further such rows. Each of up to 8
    `counters` counts some of the `sample_count` rows.
    """

    loss: float
    sample_count: int
    normal_scores: ArrayLike = ()
    anomaly_scores: ArrayLike = ()
    counters: Mapping[str, int] = field(default_factory=dict)

    def build_metrics(self) -> ModelMetrics:
        scores = self.normal_scores, self.anomaly_scores
        return build_metrics(*scores, self.counters, self.sample_count)


def _is_pytorch_bfloat16(tensor: object) -> bool:
    return str(getattr(tensor, "dtype", "")) == "torch.bfloat16"


def _convert_tensor(name: str, tensor: ArrayLike) -> NDArray[Any]:
    try:
        array = np.asarray(tensor)
    except (TypeError, ValueError, RuntimeError) as error:
        raise InputError(
            f"trained tensor {name!r} has no NumPy form ({error}); "
            "train in float32, and return detached tensors on the CPU"
        ) from error
    if not np.can_cast(array.dtype, np.float32, "same_kind"):
        raise InputError(f"trained tensor {name!r} must hold real numbers, got dtype={array.dtype}")
    return array


def _subtract_base(
    trained: NDArray[Any], base: Vector, schema_dtype: str, network_dtype: str | None
) -> NDArray[Any]:
    """A half-precision network started from the rounded base. That error is not its change."""
    with np.errstate(over="ignore", invalid="ignore"):
        if trained.dtype.kind in "biu":
            return np.asarray(trained - base)
        if trained.dtype.itemsize < base.itemsize:
            return np.asarray(trained - base.astype(trained.dtype).astype(np.float32))
        widened_base = _infer_base(trained.ravel(), base.ravel(), schema_dtype, network_dtype)
        return np.asarray(trained - widened_base.reshape(base.shape))


def _infer_network_dtype(pairs: list[tuple[NDArray[Any], Vector]]) -> str | None:
    """Return the half dtype from which most of the trained values were widened, if any.

    bfloat16 is tried first, since most of its values also fit float16.
    """
    floats = [
        (trained.ravel(), base.ravel()) for trained, base in pairs if trained.dtype.kind == "f"
    ]
    value_count = sum(trained.size for trained, _ in floats)
    for dtype in HALF_DTYPES:
        fitting = [(trained, base) for trained, base in floats if _fits_dtype(trained, dtype)]
        if 2 * sum(trained.size for trained, _ in fitting) > value_count and any(
            _has_rounded_value(trained, base, dtype) for trained, base in fitting
        ):
            return dtype
    return None


def _infer_base(
    trained: NDArray[Any], base: Vector, schema_dtype: str, network_dtype: str | None
) -> Vector:
    """Return `base`, rounded if `trained` is a half-precision result that was widened.

    All values of such a result fit the half dtype, whereas float32 arithmetic gives one in 8,192
    that does. Round numbers fit too, so a dtype that the schema does not name also needs a value
    that differs from its base by exactly the rounding, in this tensor or in the network.
    """
    if network_dtype is not None and _fits_dtype(trained, network_dtype):
        return round_to_half(base, network_dtype)
    # A few float16 values can fit bfloat16 by chance, each with a probability of 1/8.
    is_named = schema_dtype in HALF_DTYPES and trained.size < _MIN_EVIDENCE_VALUE_COUNT
    for dtype in [schema_dtype] if is_named else HALF_DTYPES:
        if _fits_dtype(trained, dtype) and (
            dtype == schema_dtype or _has_rounded_value(trained, base, dtype)
        ):
            return round_to_half(base, dtype)
    return base


def _fits_dtype(values: NDArray[Any], dtype: str) -> bool:
    with np.errstate(over="ignore", invalid="ignore"):
        return np.array_equal(round_to_half(values.astype(np.float32), dtype), values)


def _has_rounded_value(trained: NDArray[Any], base: Vector, dtype: str) -> bool:
    with np.errstate(over="ignore", invalid="ignore"):
        rounded = round_to_half(base, dtype)
    return bool(np.any((trained == rounded) & (rounded != base)))
