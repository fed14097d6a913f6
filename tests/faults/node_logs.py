"""Finds what no node's log may contain: a traceback, a secret or a false corruption report."""

import re
from collections.abc import Iterable, Sequence
from pathlib import Path

from tests.faults.history import Event

# A traceback on its own lines, or inside one JSON log line.
_TRACEBACK_PATTERN = re.compile(r"Traceback .*:\n(?:[ |+].*\n)*.*|Traceback .*")
_SECRET_PATTERN = re.compile(
    r"(?:device|gateway|monitor|administrator)\.\d+\.\d+\.[\w-]+\.[0-9a-f]{32}|PRIVATE KEY"
)
_CORRUPTION_PATTERN = re.compile(r".*local copy is corrupt.*")


def find_log_errors(paths: Sequence[Path], events: Iterable[Event]) -> list[str]:
    """Return each distinct traceback, and each log with a secret or a false corruption report.

    `paths` are in the order of the node indexes. A report is false unless its file is among the
    `damaged_files` of a fault.
    """
    errors = {}
    damaged_files = [item for event in events for item in event.damaged_files]
    for index, path in enumerate(paths):
        log = path.read_text(errors="replace")
        for text in _TRACEBACK_PATTERN.findall(log):
            errors[re.sub(r"0x\w+|\d+", "", text)] = f"{path}: {text[-900:]}"
        if match := _SECRET_PATTERN.search(log):
            errors[str(path)] = f"{path} has a secret at offset={match.start()}"
        names = [f"file={name} " for node_index, name in damaged_files if node_index == index]
        lines = _CORRUPTION_PATTERN.findall(log)
        if lines := [line for line in lines if not any(name in line for name in names)]:
            errors[lines[0]] = f"{path} reports {len(lines)} intact copies as corrupt: {lines[0]}"
    return list(errors.values())
