"""Searches the nodes' files and the archive for the payloads that devices have sent."""

import contextlib
import random
import time
from pathlib import Path

from tests.faults.checks.evidence import Evidence
from tests.faults.history import PayloadSearch
from tests.faults.recording.payloads import encode_payload

_SAMPLE_COUNT = 500


def search_payloads(evidence: Evidence, directories: list[Path]) -> list[PayloadSearch]:
    """Search for a sample of the acknowledged payloads. The model must have a single tensor."""
    requests = list(evidence.acknowledgements.values())
    sample = random.Random(0).sample(requests, min(_SAMPLE_COUNT, len(requests)))
    search_time, contents = time.monotonic(), []
    for path in (path for directory in directories for path in directory.rglob("*")):
        if "etcd" not in path.parts:  # Its files are mostly preallocated space.
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                contents.append(path.read_bytes())
    content, sizes = b"".join(contents), [evidence.run.parameter_count]
    return [
        PayloadSearch(request.end, search_time, encode_payload(request.update, sizes) in content)
        for request in sample
        if request.update
    ]
