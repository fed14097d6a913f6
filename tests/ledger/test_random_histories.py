"""Whole histories of a random fleet and operator raise nothing, resolve every update, and replay.

FEDPACE_HISTORY_SEEDS=100:200 runs other seeds.
"""

import os

import numpy as np
import pytest

from fedpace.aggregation.checkpoint import encode_policy
from fedpace.aggregation.replay import replay_publication, select_logged_updates
from fedpace.ledger import records
from fedpace.ledger.machine import apply_record, discard_history
from fedpace.ledger.snapshot import are_states_equal, decode_snapshot, encode_snapshot
from fedpace.server.publication.upgrader import build_upgrade_record
from tests.support.random_history import RandomHistory

SEEDS = range(*map(int, os.environ.get("FEDPACE_HISTORY_SEEDS", "0:16").split(":")))


class InvariantChecker:
    def __init__(self):
        self.versions, self.valid_records = (0, 0), []

    def check_record(self, history, record, is_valid):
        metadata = history.state.metadata
        if is_valid:
            self.valid_records.append((len(history.log), record))
        versions = metadata.version, metadata.inference_version
        assert np.all(np.greater_equal(versions, self.versions))
        assert metadata.inference_version <= metadata.version
        self.versions = versions
        if entry := metadata.versions.get(metadata.inference_version):
            assert entry.inference.digest == metadata.inference.digest
        if release := metadata.channels.release:
            assert release.offer.version > metadata.inference_version
        if metadata.format_version >= 5:
            gate = metadata.serving
            assert not gate.candidate or gate.candidate.version > metadata.inference_version
            if trial := gate.trial:
                # Probes also verify weights that the reported losses have served or superseded.
                baseline = gate.baseline if trial.evidence == "probes" else None
                served_version = baseline.version if baseline else metadata.inference_version
                assert trial.candidate.version > trial.served_version == served_version
        if isinstance(record, records.PublicationRecord):
            assert "step_failed" not in metadata.outcome_counts


def discard_old_versions(state):
    """Each node does so when it applies a seal, so no decision may depend on those versions."""
    if state.minimum_base_version > min(state.versions):
        discard_history(state, update_count=0, version=state.version)


async def replay_history(history, valid_records):
    """Skip the invalid records and restart from snapshots, as a node does after seals."""

    async def compute_totals(plan):
        return history.compute_totals(plan)

    state = history.create_initial_state()
    for sequence, record in valid_records:
        if isinstance(record, records.PublicationRecord):
            selection = select_logged_updates(state, record)
            parent = history.read_checkpoint(state.get_current_entry())
            parent = history.add_served_weights(selection, parent)
            checkpoint = await replay_publication(selection, record, parent, compute_totals)
            policy_state = checkpoint.policy and encode_policy(checkpoint.policy)
            assert policy_state == history.contents.get(record.entry.policy_state)
        assert apply_record(state, sequence, record)
        discard_old_versions(state)
        if sequence % 100 == 0:
            state = decode_snapshot(b"".join(encode_snapshot(state)))
    state.metadata.sequence = len(history.log)
    return state


@pytest.mark.parametrize("seed", SEEDS)
async def test_random_history_keeps_the_invariants_and_replays(seed):
    checker, is_upgraded = InvariantChecker(), seed % 4 == 0
    format_version = records.FORMAT_VERSION - is_upgraded
    history = RandomHistory(seed, format_version, checker.check_record)
    record_count = 1000 + 5 * min(history.device_count, 300)
    if is_upgraded:
        history.run_history(record_count // 2)
        assert history.apply_record(build_upgrade_record(history.state.metadata))
    history.run_history(record_count)
    state = history.state
    assert sum(state.outcome_counts.values()) == state.updates.next_number > 0
    discard_old_versions(state)
    assert are_states_equal(await replay_history(history, checker.valid_records), state)
