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
# A power loss or a full disk can leave an unacknowledged write torn, without a hole.
_DAMAGING_FAULTS = ("corrupt_file", "power_loss", "disk_full")


def find_log_errors(paths: Sequence[Path], events: Iterable[Event]) -> list[str]:
    """Return each distinct traceback, and each log with a secret or a false corruption report.

    `paths` are in the order of the node indexes. A report is false if no fault damaged that node.
    """
    errors = {}
    damaged_indexes = {
        index
        for event in events
        if event.kind.startswith(_DAMAGING_FAULTS)
        for index in event.node_indexes
    }
    for index, path in enumerate(paths):
        log = path.read_text(errors="replace")
        for text in _TRACEBACK_PATTERN.findall(log):
            errors[re.sub(r"0x\w+|\d+", "", text)] = f"{path}: {text[-900:]}"
        if match := _SECRET_PATTERN.search(log):
            errors[str(path)] = f"{path} has a secret at offset={match.start()}"
        if index not in damaged_indexes and (lines := _CORRUPTION_PATTERN.findall(log)):
            errors[lines[0]] = f"{path} reports {len(lines)} intact copies as corrupt: {lines[0]}"
    return list(errors.values())
