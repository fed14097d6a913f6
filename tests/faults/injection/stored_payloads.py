"""Searches the nodes' files and the archive for the payloads that devices have sent."""

import contextlib
import random
import time
from pathlib import Path
from typing import NamedTuple

from tests.faults.checks.evidence import Evidence
from tests.faults.history import PayloadSearch
from tests.faults.recording.payloads import encode_payload

_SAMPLE_COUNT = 500


class StoredBytes(NamedTuple):
    read_time: float
    content: bytes


def read_stored_bytes(directories: list[Path]) -> StoredBytes:
    read_time, contents = time.monotonic(), []
    for path in (path for directory in directories for path in directory.rglob("*")):
        if "etcd" not in path.parts:  # Its files are mostly preallocated space.
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                contents.append(path.read_bytes())
    return StoredBytes(read_time, b"".join(contents))


def search_payloads(evidence: Evidence, stored: StoredBytes) -> list[PayloadSearch]:
    """Search for a sample of the acknowledged payloads. The model must have a single tensor."""
    requests = [item for item in evidence.acknowledgements.values() if item.end < stored.read_time]
    sample = random.Random(0).sample(requests, min(_SAMPLE_COUNT, len(requests)))
    sizes = [evidence.run.parameter_count]
    return [
        PayloadSearch(
            request.end, stored.read_time, encode_payload(request.update, sizes) in stored.content
        )
        for request in sample
        if request.update
    ]
