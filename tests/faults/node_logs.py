"""Finds what a node's log must never contain: a traceback or a secret."""

import re
from collections.abc import Iterable
from pathlib import Path

# A traceback on its own lines, or inside one JSON log line.
_TRACEBACK_PATTERN = re.compile(r"Traceback .*:\n(?:[ |+].*\n)*.*|Traceback .*")
_SECRET_PATTERN = re.compile(
    r"(?:device|gateway|monitor|administrator)\.\d+\.\d+\.[\w-]+\.[0-9a-f]{32}|PRIVATE KEY"
)


def find_log_errors(paths: Iterable[Path]) -> list[str]:
    """Return each distinct traceback, and each log that has a token or a private key."""
    errors = {}
    for path in paths:
        log = path.read_text(errors="replace")
        for text in _TRACEBACK_PATTERN.findall(log):
            errors[re.sub(r"0x\w+|\d+", "", text)] = f"{path}: {text[-900:]}"
        if match := _SECRET_PATTERN.search(log):
            errors[str(path)] = f"{path} has a secret at offset={match.start()}"
    return list(errors.values())
