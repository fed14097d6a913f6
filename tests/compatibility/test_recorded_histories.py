"""Histories of a release give the same versions and the same state, byte for byte, in this one.

They reach probes, validators, hooks, outages, float16, thresholds and staged releases.
"""

import lzma

import msgspec
import pytest

from fedpace.aggregation.checkpoint import encode_policy
from fedpace.aggregation.replay import replay_publication, select_logged_updates
from fedpace.ledger import records
from fedpace.ledger.machine import apply_record
from fedpace.ledger.snapshot import decode_snapshot
from tests.compatibility.record_histories import (
    RECORDINGS_DIRECTORY,
    Recording,
    compute_state_digest,
)
from tests.support.core import MemoryCoordinator


@pytest.mark.parametrize("name", sorted(path.name for path in RECORDINGS_DIRECTORY.iterdir()))
async def test_recorded_history_replays(name):
    data = lzma.decompress((RECORDINGS_DIRECTORY / name).read_bytes())
    recording, coordinator = msgspec.msgpack.decode(data, type=Recording), MemoryCoordinator()
    state = coordinator.state = decode_snapshot(recording.initial_snapshot)
    coordinator.contents = {
        records.Extent(file_name, 0, len(content), 0, ()): content
        for file_name, content in recording.contents.items()
    }

    async def compute_totals(plan):
        return coordinator.compute_totals(plan)

    for sequence, data in enumerate(recording.records, 1):
        record = records.decode_record(data)
        assert records.encode_record(record, state.format_version) == data
        if isinstance(record, records.PublicationRecord):
            selection = select_logged_updates(state, record)
            parent = coordinator.add_served_weights(selection, coordinator.read_checkpoint())
            checkpoint = await replay_publication(selection, record, parent, compute_totals)
            if checkpoint.policy:
                coordinator.contents[record.entry.policy_state] = encode_policy(checkpoint.policy)
        is_valid = apply_record(state, sequence, record)
        assert is_valid == (sequence not in recording.invalid_sequences), (sequence, record)
        if expected_digest := recording.state_digests.get(sequence):
            assert compute_state_digest(state) == expected_digest, f"{sequence=}"
