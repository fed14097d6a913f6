"""Searches the nodes' files and the archive for the payloads that devices have sent."""

import contextlib
import random
import time
from pathlib import Path
from typing import NamedTuple

from tests.faults.checks.evidence import Evidence
from tests.faults.history import CopySearch, PayloadSearch
from tests.faults.recording.payloads import encode_payload

_SAMPLE_COUNT = 500
# A third copy may follow its acknowledgement by this long.
_THIRD_COPY_SECONDS = 5.0


class StoredBytes(NamedTuple):
    read_time: float
    content: bytes


def read_stored_bytes(directories: list[Path], pattern: str = "*") -> StoredBytes:
    read_time, contents = time.monotonic(), []
    for path in (path for directory in directories for path in directory.rglob(pattern)):
        if "etcd" not in path.parts:  # Its files are mostly preallocated space.
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                contents.append(path.read_bytes())
    return StoredBytes(read_time, b"".join(contents))


def search_payloads(evidence: Evidence, stored: StoredBytes) -> list[PayloadSearch]:
    return [
        PayloadSearch(time, stored.read_time, payload in stored.content)
        for time, payload in _sample_payloads(evidence, stored.read_time)
    ]


def search_copies(evidence: Evidence, disks: dict[int, StoredBytes]) -> list[CopySearch]:
    """`disks` has the files of each running node, by its index."""
    end_time = min(stored.read_time for stored in disks.values()) - _THIRD_COPY_SECONDS
    return [
        CopySearch(time, list(disks), [key for key in disks if payload in disks[key].content])
        for time, payload in _sample_payloads(evidence, end_time)
    ]


def _sample_payloads(evidence: Evidence, end_time: float) -> list[tuple[float, bytes]]:
    """Return acknowledgement times with their payloads. The model must have a single tensor."""
    requests = [item for item in evidence.acknowledgements.values() if item.end < end_time]
    sample = random.Random(0).sample(requests, min(_SAMPLE_COUNT, len(requests)))
    sizes = [evidence.run.parameter_count]
    return [(item.end, encode_payload(item.update, sizes)) for item in sample if item.update]
