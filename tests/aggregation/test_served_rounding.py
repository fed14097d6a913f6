"""With `inference_encoding="float16"`, the served model itself is rounded."""

import numpy as np
import pytest

from fedpace.aggregation.checkpoint import Checkpoint, SavedPolicy
from fedpace.aggregation.selection import select_updates
from fedpace.aggregation.served_rounding import restore_inference, round_inference
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.ledger.settings import Settings
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.interface import PolicySpec
from fedpace.protocol.messages import Feature
from tests.aggregation.test_compact_weights import CompactCoordinator, train_version
from tests.aggregation.test_rounding_trial import SharedTensorTask
from tests.policy.properties.fleets import simulate_fleet
from tests.support.installations import run_fedpace
from tests.support.traffic import FAST_SETTINGS, open_device, upload_and_resolve

SCHEMA = ModelSchema((TensorSpec("weight", (16,)), TensorSpec("bias", (4,))))
INITIAL = np.random.default_rng(0).standard_normal(SCHEMA.size).astype(np.float32)
UNGATED_POLICY = PolicySpec("fedpace-4", {"divergence_guard": False})


def create_coordinator(policy, encoding="float16", initial=INITIAL):
    settings = Settings(policy, scheduling=SchedulingSettings(inference_encoding=encoding))
    return CompactCoordinator(settings, SCHEMA, initial)


@pytest.mark.parametrize("policy", [PolicySpec("fedbuff"), UNGATED_POLICY])
def test_devices_and_exports_get_the_rounded_form_of_the_unchanged_training(policy):
    rounded, exact = (create_coordinator(policy, name) for name in ("float16", "float32"))
    for _ in range(30):
        for coordinator in (rounded, exact):  # An update is below the spacing of float16.
            train_version(coordinator, -1e-4 * INITIAL)
        checkpoint, expected = rounded.read_checkpoint(), exact.read_checkpoint()
        assert checkpoint.training.tobytes() == expected.training.tobytes()
        assert checkpoint.inference.tolist() == np.float16(expected.inference).tolist()
        stored = rounded.state.get_current_entry().inference
        assert stored.compact is not None
        downloaded = rounded.download_weights(stored, {Feature.COMPACT})
        assert downloaded.tobytes() == checkpoint.inference.tobytes()
    assert (checkpoint.inference != np.float16(INITIAL)).any()


@pytest.mark.parametrize("factor", [1e6, 1e-7])
def test_model_outside_the_range_of_float16_is_served_unrounded(factor):
    initial = INITIAL * np.repeat(np.float32([1, factor]), [16, 4])
    coordinator = create_coordinator(PolicySpec("fedbuff"), initial=initial)
    train_version(coordinator, np.repeat([0.01, 0], [16, 4]))
    assert coordinator.state.inference.compact is None
    assert coordinator.read_served_weights()[16:].tobytes() == initial[16:].tobytes()


def test_held_weights_are_not_rounded_and_restored_weights_are_not_replaced():
    coordinator = create_coordinator(UNGATED_POLICY)
    coordinator.upload_updates(("meter", 0, INITIAL))
    selection = select_updates(coordinator.state, coordinator.get_time())
    parent = Checkpoint(INITIAL, INITIAL, SavedPolicy(UNGATED_POLICY, {}))
    assert round_inference(selection, parent, parent).inference is INITIAL
    published = round_inference(selection, parent, Checkpoint(INITIAL, 2 * INITIAL, parent.policy))
    assert restore_inference(selection, published).inference.tolist() == (2 * INITIAL).tolist()
    restored = restore_inference(selection, Checkpoint(INITIAL, INITIAL, published.policy))
    assert restored.inference is INITIAL and not restored.policy.state


@pytest.mark.parametrize("reporting", ["validation", "loss", "nothing"])
def test_gate_serves_no_model_that_rounding_has_damaged(reporting):
    task = SharedTensorTask(0, reporting, 30_000, is_frozen=True)
    settings = Settings(scheduling=SchedulingSettings(inference_encoding="float16"))
    losses = simulate_fleet(task, 0, 2, device_count=100, coordinator=settings).get_losses()
    assert losses.max() <= 1.05 * losses[0]


def test_node_serves_the_compact_form_and_its_history_replays(start_cluster):
    settings = [*FAST_SETTINGS, "scheduling.inference_encoding=float16"]
    connection = start_cluster(model=(SCHEMA, INITIAL), settings=settings).connection
    for index in range(3):
        upload_and_resolve(connection, f"meter-{index}", 1e-5)
    with open_device(connection, "meter") as device:
        reply = device.check_in([Feature.COMPACT])
        assert reply.inference_compact_length == 2 * SCHEMA.size
        weights = device.download_inference_model(reply).weights
        assert weights.tobytes() == device.download_version(3).weights.tobytes()
        assert weights.tolist() == np.float16(device.download_model(reply).weights).tolist()
    run_fedpace("verify", connection.installation_directory)
