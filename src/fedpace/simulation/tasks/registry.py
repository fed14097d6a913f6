"""Builds a task from a scenario's specification."""

import pkgutil
from pathlib import Path

import numpy as np

from fedpace.errors import InputError
from fedpace.files.toml_files import convert_value
from fedpace.model.files import load_model
from fedpace.model.schema import Vector
from fedpace.simulation.scenario import TaskSpec
from fedpace.simulation.tasks.fashion import FashionOptions
from fedpace.simulation.tasks.interface import Task
from fedpace.simulation.tasks.load_tasks import AutoencoderOptions, ForecasterOptions
from fedpace.simulation.tasks.supervised import TaskOptions
from fedpace.simulation.tasks.user_task import UserTask

BUILT_IN_TASKS: dict[str, type[TaskOptions]] = {
    "autoencoder": AutoencoderOptions,
    "fashion_mnist": FashionOptions,
    "forecaster": ForecasterOptions,
}


def create_task(spec: TaskSpec, seed: int = 0) -> Task:
    """Return the task. A user's factory is called as `factory(seed=seed, **options)`."""
    if spec.name in BUILT_IN_TASKS:
        source = f"options of task {spec.name!r}"
        options = convert_value(spec.options, BUILT_IN_TASKS[spec.name], source=source)
        return options.create_task(seed)
    if ":" not in spec.name:
        raise InputError(
            f"task must be one of {sorted(BUILT_IN_TASKS)} or 'module:attribute', got {spec.name!r}"
        )
    try:
        task: Task = pkgutil.resolve_name(spec.name)(seed=seed, **spec.options)
    except (ImportError, AttributeError, TypeError, ValueError) as error:
        is_missing = isinstance(error, ModuleNotFoundError)
        advice = "; install it, or put its directory on PYTHONPATH" if is_missing else ""
        raise InputError(f"cannot create task {spec.name!r}: {error}{advice}") from error
    return UserTask(spec.name, task)


def load_task_weights(task: Task, path: Path) -> Vector:
    """Return the weights in the model file at `path`, which must have the tensors of `task`."""
    schema, weights = load_model(path, {"*": "parameter"})  # The task has the roles.
    shapes = {tensor.name: tensor.shape for tensor in task.schema.tensors}
    expected = {(tensor.name, tensor.shape, tensor.dtype) for tensor in task.schema.tensors}
    if {(tensor.name, tensor.shape, tensor.dtype) for tensor in schema.tensors} != expected:
        raise InputError(f"{path} must have the task's float32 tensors: {shapes}")
    arrays = schema.split_vector(weights)  # A safetensors file has no order.
    return np.concatenate([arrays[name].ravel() for name in shapes])
