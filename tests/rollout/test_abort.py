"""An abort's two versions change neither an update's outcome nor any later weights."""

import msgspec
import numpy as np
import pytest

from fedpace.deployment.overrides import override_settings
from fedpace.ledger import step_numbers
from fedpace.ledger.settings import Settings
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.server.replica.receipts import build_receipt
from tests.support.core import MemoryCoordinator
from tests.support.rollout import change_channels
from tests.support.validation import replay_log

SCHEMA = ModelSchema((TensorSpec("weights", (2, 2)), TensorSpec("mean", (2,), "statistic")))
MAX_STALENESS = 4


def train_model(policy_name, abort_steps):
    """Return each update's receipt without version numbers, and each step's digests.

    One update per step has each staleness up to one beyond the bound. Half of them are pending
    during an abort, and the others arrive after it.
    """
    assignments = [f"policy.name={policy_name}", f"max_staleness={MAX_STALENESS}"]
    assignments += ["rollout.promotion=manual", "validation.probes=off"]
    settings = override_settings(Settings(), assignments).resolve_defaults()
    coordinator = MemoryCoordinator(settings, SCHEMA, np.ones(SCHEMA.size, np.float32))
    state, generator = coordinator.state, np.random.default_rng(0)
    base_versions, receipts, digests = [0], [], []
    for step in range(12):
        coordinator.get_time = lambda step=step: 60.0 * (step + 1)
        uploads = [
            (f"meter-{step}-{copy}-{index}", version, generator.normal(0.01, 0.01, SCHEMA.size))
            for copy in range(2)
            for index, version in enumerate(base_versions[-MAX_STALENESS - 2 :])
        ]
        coordinator.upload_updates(*uploads[: len(uploads) // 2])
        for _ in range(abort_steps.count(step)):
            change_channels(coordinator, "promote", version=state.version, stage="10%")
            change_channels(coordinator, "abort")
        coordinator.upload_updates(*uploads[len(uploads) // 2 :])
        coordinator.publish_version()
        base_versions.append(state.version)
        entry = state.get_current_entry()
        digests.append((entry.training.digest, entry.inference.digest, entry.pace))
        for device_id, version, _ in uploads:
            row = coordinator.get_update(device_id, version)
            numbers = {"base_version": 0, "current_version": 0, "version": 0}
            receipt = None if row is None else build_receipt(row, state)
            receipts.append(receipt and msgspec.structs.replace(receipt, **numbers))
    replay_log(coordinator, coordinator.log)
    return receipts, digests


@pytest.mark.parametrize("policy_name", ["fedpace", "fedbuff", "fedasync"])
def test_aborts_change_no_receipt_and_no_later_weights(policy_name):
    receipts, digests = train_model(policy_name, [])
    assert {item and item.staleness for item in receipts} == {None, *range(MAX_STALENESS + 1)}
    assert len({item[0] for item in digests}) > 8
    assert train_model(policy_name, [2, 5, 5, 6]) == (receipts, digests)


@pytest.mark.parametrize("max_staleness", range(6))
def test_oldest_base_is_the_first_within_the_bound(max_staleness):
    copied_versions = [3, 4, 5, 6, 8, 9]
    for version in range(14):
        expected = next(
            base
            for base in range(-6, 14)
            if step_numbers.get_staleness(copied_versions, version, base) <= max_staleness
        )
        assert step_numbers.find_oldest_base(copied_versions, version, max_staleness) == expected
