"""Compact downloads never give a device another model than the one that is exported."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.aggregation.checkpoint import encode_policy
from fedpace.aggregation.selection import select_updates
from fedpace.aggregation.step import finish_step, plan_step
from fedpace.history.checkpoints import write_weights
from fedpace.ledger.check_in import get_offered_encoding
from fedpace.ledger.settings import Settings
from fedpace.model.encoding import decode_vector, round_vector
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.interface import PolicySpec
from fedpace.protocol.messages import Feature
from tests.support.core import MemoryCoordinator


class CompactCoordinator(MemoryCoordinator):
    async def append(self, kind, parts):
        return self.store_bytes(b"".join(parts))

    def publish_version(self):
        selection = select_updates(self.state, self.get_time())
        plan = plan_step(selection, self.add_served_weights(selection, self.read_checkpoint()))
        publication = finish_step(plan, self.compute_totals(plan))
        checkpoint = publication.checkpoint
        training, inference = (
            asyncio.run(write_weights(self, self.schema, vector, publication.rounding_tolerance))
            for vector in (checkpoint.training, checkpoint.inference)
        )
        record = publication.build_record(
            node="first",
            incarnation=self.state.incarnations["first"],
            training=training,
            inference=inference,
            policy_state=self.store_bytes(encode_policy(checkpoint.policy)),
        )
        assert self.apply_record(record)

    def download_weights(self, stored, features):
        encoding = get_offered_encoding(self.state.metadata, stored, features)
        vector = decode_vector(self.schema, self.contents[stored.extent])
        return round_vector(self.schema, vector, encoding)


@pytest.mark.parametrize(
    "policy", [PolicySpec("fedbuff"), PolicySpec("fedpace-4", {"divergence_guard": False})]
)
@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("has_small_updates", [False, True])
def test_exported_model_is_the_one_that_devices_validate(policy, seed, has_small_updates):
    generator = np.random.default_rng(seed)
    sizes = generator.integers(4, 30, 3).tolist()
    schema = ModelSchema(tuple(TensorSpec(f"tensor{i}", (size,)) for i, size in enumerate(sizes)))
    initial = generator.standard_normal(schema.size).astype(np.float32)
    # Nothing, a tensor or a part of a tensor is frozen.
    is_frozen = np.arange(schema.size) < [0, sizes[0], 2][seed % 3]
    coordinator = CompactCoordinator(Settings(policy), schema, initial)
    state = coordinator.state
    for version in range(5):
        draw = (generator.normal, 0, 0.05) if has_small_updates else (generator.uniform, 0.02, 0.1)
        updates = draw[0](*draw[1:], (4, schema.size)) * ~is_frozen
        coordinator.upload_updates(*((f"meter-{i}", version, row) for i, row in enumerate(updates)))
        coordinator.publish_version()
        exported = coordinator.download_weights(state.inference, set())
        validated = coordinator.download_weights(state.inference, {Feature.COMPACT})
        assert exported.tobytes() == validated.tobytes()
        training = state.get_current_entry().training
        trained = coordinator.download_weights(training, {Feature.COMPACT})
        assert trained[is_frozen].tobytes() == exported[is_frozen].tobytes()
        # A value whose update is below its rounding error is not rounded without evidence.
        if is_frozen.any() or not has_small_updates:
            assert (training.compact is None) == is_frozen.any()
    assert (exported != initial).any()


_EQUAL_NORMS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="updates of equal norms do not show the harm"
)


def publish_unequal_updates(sizes, update_scale, **options):
    """The updates of the first 8 of 24 values have `update_scale`. Return the new entry."""
    generator = np.random.default_rng(0)
    schema = ModelSchema(tuple(TensorSpec(f"tensor{i}", (size,)) for i, size in enumerate(sizes)))
    initial = generator.uniform(0.1, 0.25, schema.size).astype(np.float32)
    coordinator = CompactCoordinator(Settings(PolicySpec("fedbuff", options)), schema, initial)
    updates = generator.uniform(1, 2, (4, schema.size)) * np.repeat([update_scale, 0.01], [8, 16])
    coordinator.upload_updates(*((f"meter-{i}", 0, row) for i, row in enumerate(updates)))
    coordinator.publish_version()
    return coordinator.state.get_current_entry()


@pytest.mark.parametrize(
    ("sizes", "update_scale", "is_compact"),
    [
        ((8, 16), 1e-5, False),
        ((8, 16), 0.01, True),
        ((24,), 1e-5, False),
    ],
)
def test_values_with_updates_below_their_rounding_error_are_exact(sizes, update_scale, is_compact):
    entry = publish_unequal_updates(sizes, update_scale)
    assert (entry.training.compact is not None) == is_compact


def test_devices_report_on_the_served_weights_without_rounding():
    entry = publish_unequal_updates((24,), 0.01, learning_rate=1e-20)  # As in a probe.
    assert entry.training.compact is None


def create_upgraded_coordinator(schema, initial):
    """Version 0 is served in an inexact compact form, as by release 0.2.0."""
    coordinator = CompactCoordinator(Settings().resolve_defaults(), schema, initial)
    state = coordinator.state
    stored = asyncio.run(write_weights(coordinator, schema, initial, 1.0))
    state.versions[0] = replace(state.get_current_entry(), inference=stored)
    state.metadata.inference = stored
    return coordinator, stored


def train_version(coordinator, update, loss=None):
    """Four devices upload `update` with noise."""
    version = coordinator.state.version
    noise = np.random.default_rng(version).normal(1, 0.1, (4, len(update)))
    for index in range(4):
        coordinator.start_job(f"meter-{index}")
    uploads = [(f"meter-{index}", version, update * noise[index]) for index in range(4)]
    segment = coordinator.prepare_segment(uploads)
    headers = [replace(header, training_loss=loss) for header in segment.headers]
    assert coordinator.apply_record(replace(segment, headers=headers))
    coordinator.publish_version()


@pytest.mark.parametrize("is_parent_served", [True, False])
def test_held_weights_keep_the_rounded_form_that_an_earlier_release_served(is_parent_served):
    schema, generator = ModelSchema((TensorSpec("weight", (16,)),)), np.random.default_rng(0)
    initial = generator.standard_normal(16).astype(np.float32)
    coordinator, stored = create_upgraded_coordinator(schema, initial)
    state = coordinator.state
    if not is_parent_served:  # As after a hook withheld the parent.
        state.metadata.inference, parent = stored, state.get_current_entry()
        state.versions[0] = replace(parent, inference=replace(stored, compact=None))
    rounded, is_held = coordinator.download_weights(stored, {Feature.COMPACT}), []
    assert (rounded != initial).any()
    for _ in range(60):
        update = -0.1 * coordinator.read_checkpoint().training
        train_version(coordinator, update)
        exported = coordinator.download_weights(state.inference, set())
        is_held.append(exported.tobytes() == initial.tobytes())
        installed = coordinator.download_weights(state.inference, {Feature.COMPACT})
        assert installed.tobytes() == (rounded if is_held[-1] else exported).tobytes()
    assert is_held[0] and not is_held[-1]


@pytest.mark.parametrize(
    ("has_losses", "is_normalized"),
    [(True, False), (False, False), pytest.param(False, True, marks=_EQUAL_NORMS)],
)
def test_first_weights_after_an_upgrade_are_no_worse_than_the_rounded_ones(
    has_losses, is_normalized
):
    schema = ModelSchema((TensorSpec("frozen", (16,)), TensorSpec("weight", (16,))))
    initial = np.random.default_rng(0).standard_normal(32).astype(np.float32)
    coordinator, stored = create_upgraded_coordinator(schema, initial)
    state, rounded = coordinator.state, coordinator.download_weights(stored, {Feature.COMPACT})

    def compute_errors(weights):
        offsets = coordinator.download_weights(weights, {Feature.COMPACT}) - rounded
        return 1000 * offsets[:16] + offsets[16:]

    for _ in range(60):
        errors = compute_errors(state.get_current_entry().training)
        step = np.copysign(0.01, -errors) if is_normalized else -0.1 * errors
        update = np.concatenate([np.zeros_like(errors), step])
        train_version(coordinator, update, float(errors @ errors) if has_losses else None)
        assert np.linalg.norm(compute_errors(state.inference)) < 0.01
