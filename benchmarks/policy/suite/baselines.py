"""The baseline settings that `tuning` found on seed 0, one file per case directory."""

import fcntl
from collections.abc import Sequence
from pathlib import Path

import msgspec

from benchmarks.policy.suite.case import Case
from fedpace.errors import InputError

# A family further than this from the best on seed 0 cannot plausibly set a target.
_MAX_LOSS_RATIO = 1.1
_MAX_FAMILY_COUNT = 2


class Baseline(msgspec.Struct, frozen=True):
    case: str
    family: str
    horizon: str
    point: dict[str, int | float]
    held_loss: float


def read_baselines(case: Case) -> list[Baseline]:
    """Return the case's baselines, the lowest loss first."""
    baselines = [item for item in _read_file(_get_path(case)) if item.case == case.name]
    return sorted(baselines, key=lambda item: item.held_loss)


def list_contenders(case: Case) -> list[Baseline]:
    """Return the baselines that compete for the targets on other seeds, without duplicates."""
    if not (baselines := read_baselines(case)):
        raise InputError(f"{case.name} has no baselines; run benchmarks.policy.suite.tuning")
    contenders = {}
    for horizon in ("early", "final"):
        ranked = [item for item in baselines if item.horizon == horizon][:_MAX_FAMILY_COUNT]
        for item in ranked:
            if item.held_loss <= _MAX_LOSS_RATIO * ranked[0].held_loss:
                contenders[item.family, frozenset(item.point.items())] = item
    return list(contenders.values())


def write_baselines(case: Case, baselines: Sequence[Baseline]) -> None:
    """Replace the entries with the same case, family and horizon."""
    path = _get_path(case)
    with path.open("ab") as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # Several searches may run at once.
        entries = {(item.case, item.family, item.horizon): item for item in _read_file(path)}
        entries |= {(item.case, item.family, item.horizon): item for item in baselines}
        rows = [msgspec.json.encode(entries[key]) for key in sorted(entries)]
        path.write_bytes(b"[\n" + b",\n".join(rows) + b"\n]\n")


def _get_path(case: Case) -> Path:
    return case.directory / "baselines.json"


def _read_file(path: Path) -> list[Baseline]:
    content = path.read_bytes() if path.exists() else b""
    return msgspec.json.decode(content or b"[]", type=list[Baseline])
