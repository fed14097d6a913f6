"""Keys and files for the baselines' results. The default policy's results are never cached."""

import hashlib
import os
from pathlib import Path

import msgspec

from fedpace.policy.interface import PolicySpec
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import Task
from fedpace.simulation.virtual.engine import run_simulation

DEFAULT_CACHE_DIRECTORY = Path(os.environ.get("FEDPACE_BASELINE_CACHE", ".baseline_cache"))
_PROBE_DEVICE_COUNT, _PROBE_SECONDS = 100, 3600.0


def compute_fingerprint(scenario: Scenario, task: Task) -> tuple[str, float]:
    """Return the outcome of a short run, so that a changed task or engine misses the cache."""
    probe = msgspec.structs.replace(
        scenario,
        device_count=_PROBE_DEVICE_COUNT,
        duration_seconds=_PROBE_SECONDS,
        evaluation_interval_seconds=_PROBE_SECONDS,
        coordinator=msgspec.structs.replace(
            scenario.coordinator, policy=PolicySpec("fedbuff", {"learning_rate": 0.1})
        ),
    )
    result = run_simulation(probe, task=task, evaluate_training=False)
    return result.inference_digest, result.samples[-1].inference.loss


def compute_key(*values: object) -> str:
    """Fields at their defaults are left out, so that a new field keeps the cache valid."""
    encoded = msgspec.msgpack.encode(_remove_defaults(values), order="sorted")
    return hashlib.sha256(encoded).hexdigest()[:32]


def write_result(path: Path, result: msgspec.Struct) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_suffix(f".{os.getpid()}")
    temporary_path.write_bytes(msgspec.msgpack.encode(result))
    temporary_path.replace(path)


def _remove_defaults(value: object) -> object:
    if isinstance(value, tuple):
        return [_remove_defaults(item) for item in value]
    if not isinstance(value, msgspec.Struct):
        return value
    return {
        field.name: _remove_defaults(item)
        for field in msgspec.structs.fields(value)
        if (item := getattr(value, field.name)) != field.default
        and (field.default_factory is msgspec.NODEFAULT or item != field.default_factory())
    }
