"""Records random histories with a release's source, for `test_recorded_histories.py`.

    PYTHONPATH=RELEASE/src python -m tests.compatibility.record_histories NAME SEED...

A released recording is never rebuilt. That of 0.4.0 has the seeds, of the first 80, that together
reach most branches of the gate, the roll-out and the policy.
"""

import hashlib
import lzma
import sys
from pathlib import Path

import msgspec

from fedpace.ledger import records
from fedpace.ledger.snapshot import encode_snapshot
from tests.support.random_history import RandomHistory

RECORDINGS_DIRECTORY = Path(__file__).parent / "recordings"
DIGEST_INTERVAL = 25  # Records.


class Recording(msgspec.Struct):
    initial_snapshot: bytes
    records: list[bytes]
    invalid_sequences: list[int]
    state_digests: dict[int, bytes]  # By sequence.
    contents: dict[str, bytes]  # By file name. Replay recomputes the policy's states.


def compute_state_digest(state):
    return hashlib.sha256(b"".join(encode_snapshot(state))).digest()[:8]


def record_history(seed):
    invalid_sequences, state_digests = [], {}

    def observe_record(history, _, is_valid):
        if not is_valid:
            invalid_sequences.append(len(history.log))
        if len(history.log) % DIGEST_INTERVAL == 0:
            state_digests[len(history.log)] = compute_state_digest(history.state)

    history = RandomHistory(seed, observe_record=observe_record)
    history.run_history({1200: 12_000, 300: 6000, 100: 3000}.get(history.device_count, 1500))
    publications = (item for item in history.log if isinstance(item, records.PublicationRecord))
    policy_states = {item.entry.policy_state for item in publications}
    return Recording(
        b"".join(encode_snapshot(history.create_initial_state())),
        [records.encode_record(item, history.state.format_version) for item in history.log],
        invalid_sequences,
        state_digests,
        {key.file_name: data for key, data in history.contents.items() if key not in policy_states},
    )


if __name__ == "__main__":
    for seed in sys.argv[2:]:
        data = lzma.compress(msgspec.msgpack.encode(record_history(int(seed))), preset=9)
        (RECORDINGS_DIRECTORY / f"{sys.argv[1]}-{seed}.msgpack.xz").write_bytes(data)
