"""The I/O-free core wired to in-memory storage, for tests that need no process or socket."""

from contextlib import suppress

import numpy as np

from fedpace.aggregation.checkpoint import Checkpoint, decode_policy, encode_policy
from fedpace.aggregation.minimum_devices import enforce_minimum_devices
from fedpace.aggregation.segments import build_segment_tasks, sum_segments
from fedpace.aggregation.selection import exclude_segments, select_updates
from fedpace.aggregation.step import StepFailedError, finish_step, plan_step, skip_step
from fedpace.history.checkpoints import add_served_weights
from fedpace.ledger import records
from fedpace.ledger.machine import apply_record
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import create_state
from fedpace.ledger.updates import Outcome
from fedpace.model.encoding import (
    compute_digest,
    compute_payload_norm,
    compute_role_norms,
    decode_vector,
    encode_vector,
)
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.interface import Pace, PolicySpec, StepResult
from fedpace.serving.check_ins import build_job_record

SCHEMA = ModelSchema((TensorSpec("weights", (2, 2)),))
NODE_NAMES = ("first", "second")


class MeanPolicy:
    """Adds the mean of update / (1 + staleness), times `gain`."""

    def __init__(self, gain=1.0):
        self.gain = gain

    def initialize_state(self, context):
        return {"step_count": np.array(0)}

    def get_initial_pace(self):
        return Pace(2, 0.0, 0.5)

    def compute_weights(self, state, context, batch):
        return 1 / ((1 + batch.staleness[None]) * len(batch.staleness))

    def apply_step(self, state, context, batch, weights, sums):
        parameters = context.parameters + np.float32(self.gain) * sums[0]
        return StepResult(
            {"step_count": state["step_count"] + 1}, parameters, self.get_initial_pace()
        )


MEAN_POLICY = PolicySpec("tests.support.core:MeanPolicy")


class MemoryCoordinator:
    """`prepare_*` methods return a record without applying it, as a delayed writer would."""

    allows_defects = False  # The ledger would otherwise hide an exception from the test.

    def __init__(
        self, settings=None, schema=SCHEMA, weights=None, format_version=records.FORMAT_VERSION
    ):
        self.schema, self.contents, self.log = schema, {}, []
        weights = np.zeros(schema.size, np.float32) if weights is None else weights
        stored = self.store_weights(weights)
        self._initial = {
            "installation_id": "test",
            "model_name": "test",
            "format_version": format_version,
            "schema": schema,
            "settings": settings or Settings(policy=MEAN_POLICY, max_staleness=3),
            "members": [records.Member(name, "localhost", 1, 2) for name in NODE_NAMES],
            "entry": records.VersionEntry(0, 0.0, stored, stored, None, Pace(2, 0.0, 0.5)),
        }
        self.state = self.create_initial_state()
        for name in NODE_NAMES:
            self.apply_record(records.StartRecord(name))

    def create_initial_state(self):
        return create_state(**self._initial)

    def get_time(self):
        return float(len(self.log))

    def apply_record(self, record):
        record = records.decode_record(
            records.encode_record(record, self.state.metadata.format_version)
        )
        self.log.append(record)
        is_valid = apply_record(self.state, len(self.log), record)
        assert self.allows_defects or self.state.metadata.last_defect is None
        return is_valid

    def store_bytes(self, data):
        extent = records.Extent(f"payload-test-1-0-{len(self.contents)}", 0, len(data), 0, ())
        self.contents[extent] = data
        return extent

    def store_weights(self, vector, rounding_tolerance=0.0):
        """Only subclasses with compact forms use `rounding_tolerance`."""
        data = encode_vector(self.schema, vector)
        return records.StoredWeights(compute_digest(data), self.store_bytes(data))

    def read_checkpoint(self, entry=None):
        entry = entry or self.state.get_current_entry()
        training, inference = (
            decode_vector(self.schema, self.contents[weights.extent])
            for weights in (entry.training, entry.inference)
        )
        policy = entry.policy_state and decode_policy(self.contents[entry.policy_state])
        return Checkpoint(training, inference, policy)

    def read_served_weights(self):
        return decode_vector(self.schema, self.contents[self.state.inference.extent])

    def add_served_weights(self, selection, parent):
        async def read_extent(extent):
            return self.contents[extent]

        # Nothing suspends, and a caller may already run in an event loop.
        try:
            add_served_weights(read_extent, selection, parent).send(None)
        except StopIteration as stop:
            return stop.value
        raise AssertionError("add_served_weights was suspended")

    def start_job(self, device_id):
        """Log what a node logs when it tells the device to train."""
        if record := build_job_record(self.state, device_id, "", set(), self.get_time()):
            assert self.apply_record(record)

    def prepare_segment(self, uploads, node="first"):
        """`uploads` holds (device_id, base_version, values)."""
        headers, data = [], b""
        for device_id, base_version, values in uploads:
            vector = np.broadcast_to(np.float32(values), self.schema.size)
            payload = encode_vector(self.schema, vector)
            digest, norm = compute_digest(payload), compute_payload_norm(vector)
            fields = device_id, base_version, digest, 1, None, norm, 0, len(data)
            has_role_norms = self.state.metadata.format_version >= 3
            role_norms = compute_role_norms(self.schema, vector) if has_role_norms else None
            headers.append(records.UpdateHeader(*fields, role_norms=role_norms))
            data += payload
        incarnation = self.state.metadata.incarnations[node]
        now = self.get_time()
        return records.SegmentRecord(node, incarnation, now, self.store_bytes(data), headers)

    def compute_totals(self, plan):
        return sum_segments(self.schema, build_segment_tasks(plan), self.contents.get)[0]

    def prepare_publication(self, node="first", unreadable_sequences=()):
        selection = select_updates(self.state, self.get_time())
        selection = exclude_segments(selection, unreadable_sequences, unreadable_sequences)
        selection = enforce_minimum_devices(selection, is_paused=self.state.is_paused)
        if len(selection.numbers) == 0:
            return None
        parent = self.add_served_weights(selection, self.read_checkpoint())
        publication = skip_step(selection, parent)
        if np.any(selection.outcomes == Outcome.APPLIED):
            with suppress(StepFailedError):
                plan = plan_step(selection, parent)
                publication = finish_step(plan, self.compute_totals(plan))
        checkpoint, tolerance = publication.checkpoint, publication.rounding_tolerance
        return publication.build_record(
            node=node,
            incarnation=self.state.metadata.incarnations[node],
            training=self.store_weights(checkpoint.training, tolerance),
            inference=self.store_weights(checkpoint.inference, tolerance),
            policy_state=checkpoint.policy and self.store_bytes(encode_policy(checkpoint.policy)),
        )

    def prepare_rollback(self, entry, node="first"):
        metadata = self.state.metadata
        return records.RollbackRecord(
            node,
            metadata.incarnations[node],
            self.get_time(),
            entry.version,
            entry.training,
            entry.inference,
            metadata.control_epoch,
        )

    def upload_updates(self, *uploads):
        assert self.apply_record(self.prepare_segment(uploads))

    def publish_version(self, **options):
        assert self.apply_record(self.prepare_publication(**options))

    def get_update(self, device_id, base_version):
        device = self.state.find_device(device_id)
        chain = self.state.updates.get_chain(device.last_update, base_version) if device else []
        if chain and chain[-1]["base_version"] == base_version:
            return chain[-1]
        return device and self.state.updates.find_retained_row(device.device_index, base_version)

    def get_outcome(self, device_id, base_version):
        row = self.get_update(device_id, base_version)
        return None if row is None else Outcome(row["outcome"])
