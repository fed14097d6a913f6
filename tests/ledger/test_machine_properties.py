"""Random interleavings of writers whose records are delayed, repeated, reordered or lost.

A record that stays in `in_flight` is a writer that crashed or timed out before its append.
"""

import asyncio
import dataclasses

import msgspec
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule

from fedpace.aggregation.replay import replay_publication, select_logged_updates
from fedpace.ledger import records
from fedpace.ledger.machine import apply_record
from fedpace.ledger.snapshot import decode_snapshot, encode_snapshot
from fedpace.ledger.updates import Outcome
from fedpace.protocol.reasons import Reason
from tests.support.core import NODE_NAMES, MemoryCoordinator

DEVICE_IDS = ("a", "b", "c")
nodes = st.sampled_from(NODE_NAMES)
uploads = st.tuples(st.sampled_from(DEVICE_IDS), st.integers(-1, 4), st.integers(-2, 2))


class LedgerMachine(RuleBasedStateMachine):
    def __init__(self):
        super().__init__()
        self.coordinator = MemoryCoordinator()
        self.in_flight = []
        self.restarted_state = None
        self.identities, self.refused, self.receipts, self.digests = set(), set(), {}, {}

    @property
    def metadata(self):
        return self.coordinator.state.metadata

    def submit_record(self, record, is_delayed):
        if record is not None:
            self.in_flight.append(record)
            if not is_delayed:
                self.apply_record(record)

    def apply_record(self, record):
        version, bound = self.metadata.version, self.metadata.settings.max_staleness
        is_valid = self.coordinator.apply_record(record)
        assert self.metadata.version in (version, version + 1)
        for row in self.coordinator.state.updates.get_range(0, 10**6):
            if row["version"] == version + 1 and row["outcome"] != Outcome.ROLLED_BACK:
                is_stale = version - row["base_version"] > bound
                assert is_stale == (row["outcome"] == Outcome.TOO_STALE)
        if self.restarted_state is not None:
            assert apply_record(self.restarted_state, self.metadata.sequence, record) == is_valid

    @rule(node=nodes, batch=st.lists(uploads, min_size=1, max_size=3), is_delayed=st.booleans())
    def upload_updates(self, node, batch, is_delayed):
        batch = [(name, max(0, self.metadata.version - age), value) for name, age, value in batch]
        self.identities.update(upload[:2] for upload in batch)
        self.submit_record(self.coordinator.prepare_segment(batch, node), is_delayed)

    @rule(node=nodes, is_delayed=st.booleans(), is_first_unreadable=st.booleans())
    def publish_version(self, node, is_delayed, is_first_unreadable):
        unreadable = list(self.metadata.segments)[:1] if is_first_unreadable else []
        self.submit_record(self.coordinator.prepare_publication(node, unreadable), is_delayed)

    @rule(bound=st.integers(0, 4), deadline=st.floats(1, 9), is_delayed=st.booleans())
    def change_settings(self, bound, deadline, is_delayed):
        changed = msgspec.structs.replace(
            self.metadata.settings, max_staleness=bound, payload_deadline_seconds=deadline
        )
        self.submit_record(records.SettingsRecord(self.metadata.control_epoch, changed), is_delayed)

    @rule(kind=st.sampled_from(["pause", "resume", "rollback", "restart"]), node=nodes)
    def prepare_control_record(self, kind, node):
        record = records.PauseRecord(self.metadata.control_epoch, kind == "pause")
        if kind == "rollback":
            record = self.coordinator.prepare_rollback(self.metadata.versions[0], node)
        elif kind == "restart":
            record = records.StartRecord(node)
        self.submit_record(record, is_delayed=True)

    @precondition(lambda self: self.in_flight)
    @rule(age=st.integers(1, 8))
    def deliver_earlier_record(self, age):
        self.apply_record(self.in_flight[-min(age, len(self.in_flight))])

    @rule()
    def restart_from_snapshot(self):
        self.restarted_state = decode_snapshot(b"".join(encode_snapshot(self.coordinator.state)))

    @invariant()
    def check_outcomes_are_final(self):
        state = self.coordinator.state
        for identity in self.identities:
            row, previous = self.coordinator.get_update(*identity), self.receipts.get(identity)
            if row is None:
                assert previous is None
                reason = state.check_admission(state.find_device(identity[0]), identity[1])
                if reason in (Reason.TOO_STALE, Reason.SUPERSEDED):
                    self.refused.add(identity)
                continue
            assert identity not in self.refused
            if previous is not None:
                assert row["digest"] == previous["digest"]
                assert previous["outcome"] == Outcome.PENDING or row.tobytes() == previous.tobytes()
            self.receipts[identity] = row
        resolved_count = sum(self.metadata.outcome_counts.values())
        assert len(self.receipts) == resolved_count + state.updates.pending_count

    @invariant()
    def check_each_version_has_one_digest(self):
        for version, entry in self.metadata.versions.items():
            assert self.digests.setdefault(version, entry.training.digest) == entry.training.digest

    @invariant()
    def check_restarted_node_agrees(self):
        if self.restarted_state is not None:
            assert encode_snapshot(self.restarted_state) == encode_snapshot(self.coordinator.state)

    def teardown(self):
        asyncio.run(self.replay_log())

    async def replay_log(self):
        coordinator = self.coordinator
        state, checker = coordinator.create_initial_state(), coordinator.create_initial_state()
        checkpoint = coordinator.read_checkpoint(state.get_current_entry())

        async def compute_totals(plan):
            return coordinator.compute_totals(plan)

        for sequence, record in enumerate(coordinator.log, 1):
            is_valid = apply_record(checker, sequence, record)
            if is_valid and isinstance(record, records.PublicationRecord):
                selection = select_logged_updates(state, record)
                checkpoint = coordinator.add_served_weights(selection, checkpoint)
                checkpoint = await replay_publication(selection, record, checkpoint, compute_totals)
            elif is_valid and isinstance(record, records.RollbackRecord):
                restored = coordinator.read_checkpoint(checker.get_current_entry())
                checkpoint = dataclasses.replace(restored, policy=checkpoint.policy)
            apply_record(state, sequence, record)
        assert checkpoint.training.tobytes() == coordinator.read_checkpoint().training.tobytes()


TestLedgerMachine = LedgerMachine.TestCase
TestLedgerMachine.settings = settings(
    max_examples=120, stateful_step_count=60, deadline=None, derandomize=True
)
