"""After a rollback, an import, a change of policy or a lost state, the served model continues."""

import dataclasses

import msgspec
import numpy as np
import pytest

from fedpace.ledger import records
from fedpace.ledger.settings import Settings
from fedpace.policy.interface import PolicySpec
from tests.support.core import MeanPolicy, MemoryCoordinator


class HalvingPolicy(MeanPolicy):
    """Serves the previous parameters plus half of the step."""

    def apply_step(self, state, context, batch, weights, sums):
        result = super().apply_step(state, context, batch, weights, sums)
        inference = (context.parameters + result.parameters) / 2
        return dataclasses.replace(
            result, state={**state, **result.state}, inference_parameters=inference
        )


class ResumableHalvingPolicy(HalvingPolicy):
    def resume_state(self, state, context):
        return {**state, "resumed_from": context.parameters.copy()}


def build_spec(policy_type, **options):
    return PolicySpec(f"{__name__}:{policy_type.__name__}", options)


def create_trained_coordinator(policy_type, format_version=2, **settings):
    """Version 1 trains 8 and serves 4. Version 2 trains 16 and serves 12."""
    coordinator = MemoryCoordinator(
        Settings(policy=build_spec(policy_type), **settings), format_version=format_version
    )
    for _ in range(2):
        run_step(coordinator, 8.0)
    return coordinator


def run_step(coordinator, value):
    coordinator.upload_updates(("device", coordinator.state.metadata.version, value))
    coordinator.publish_version()
    return coordinator.read_checkpoint()


def change_settings(coordinator, **changes):
    metadata = coordinator.state.metadata
    settings = msgspec.structs.replace(metadata.settings, **changes)
    assert coordinator.apply_record(records.SettingsRecord(metadata.control_epoch, settings))


def roll_back(coordinator):
    entry = coordinator.state.metadata.versions[1]
    assert coordinator.apply_record(coordinator.prepare_rollback(entry))


def change_option(coordinator):
    name = coordinator.state.metadata.settings.policy.name
    change_settings(coordinator, policy=PolicySpec(name, {"gain": 2.0}))


def change_policy(coordinator):
    change_settings(coordinator, policy=build_spec(ResumableHalvingPolicy))


def lose_state(coordinator):
    metadata = coordinator.state.metadata
    metadata.versions[2] = msgspec.structs.replace(metadata.versions[2], policy_state=None)


def restore_export(coordinator):
    metadata = coordinator.state.metadata
    members, keeps_state = list(metadata.members.values()), metadata.format_version >= 2
    record = records.RestoreRecord(50.0, members, 100, keeps_policy_state=keeps_state)
    assert coordinator.apply_record(record)
    assert coordinator.apply_record(records.StartRecord("first"))


@pytest.mark.parametrize(
    ("interrupt", "served_value", "training_value"),
    [
        (roll_back, 4, 8),
        (change_option, 12, 16),
        (change_policy, 12, 16),
        (lose_state, 12, 16),
        (restore_export, 12, 16),
    ],
)
@pytest.mark.parametrize("format_version", [1, 2])
def test_new_state_starts_from_the_served_weights_except_in_format_1(
    interrupt, served_value, training_value, format_version
):
    coordinator = create_trained_coordinator(HalvingPolicy, format_version)
    interrupt(coordinator)
    checkpoint = run_step(coordinator, 0.0)
    expected = [served_value if format_version == 2 else training_value] * 4
    assert checkpoint.training.tolist() == checkpoint.inference.tolist() == expected
    assert checkpoint.policy.state["step_count"] == 1


def test_resumable_policy_keeps_its_state_and_weights_when_an_option_changes():
    coordinator = create_trained_coordinator(ResumableHalvingPolicy)
    change_option(coordinator)
    checkpoint = run_step(coordinator, 1.0)
    assert checkpoint.training.tolist() == [18] * 4
    assert checkpoint.policy.state == {"step_count": 3}
    assert checkpoint.policy.spec.options == {"gain": 2.0}


@pytest.mark.parametrize(("interrupt", "served_value"), [(roll_back, 4), (restore_export, 12)])
@pytest.mark.parametrize("has_skipped_step", [False, True])
def test_resumable_policy_resumes_once_from_the_restored_weights(
    interrupt, served_value, has_skipped_step
):
    coordinator = create_trained_coordinator(ResumableHalvingPolicy, payload_deadline_seconds=0.5)
    interrupt(coordinator)
    if has_skipped_step:
        coordinator.upload_updates(("unreadable", coordinator.state.metadata.version, 1.0))
        coordinator.log += [records.PauseRecord(-1, True)] * 100  # The clock is the log's length.
        coordinator.publish_version(unreadable_sequences=list(coordinator.state.metadata.segments))
    for step_count in (3, 4):
        state = run_step(coordinator, 1.0).policy.state
        assert state["step_count"] == step_count
        assert np.all(state["resumed_from"] == served_value)


def test_import_does_not_serve_a_version_that_the_hook_withheld():
    coordinator = create_trained_coordinator(HalvingPolicy)
    evaluation = msgspec.structs.replace(Settings().evaluation, hook="module:function")
    change_settings(coordinator, evaluation=evaluation)
    run_step(coordinator, 1000.0)
    restore_export(coordinator)
    checkpoint = coordinator.read_checkpoint()
    assert checkpoint.training.tolist() == checkpoint.inference.tolist() == [12] * 4
    assert coordinator.state.get_current_entry().restored_version == 2


@pytest.mark.parametrize(
    ("policy_type", "format_version", "expected_count"),
    [(ResumableHalvingPolicy, 2, 0), (ResumableHalvingPolicy, 1, 1), (HalvingPolicy, 2, 1)],
)
def test_change_of_an_option_warns_only_if_it_discards_the_state(
    policy_type, format_version, expected_count
):
    previous, changed = (Settings(build_spec(policy_type, gain=gain)) for gain in (1.0, 2.0))
    assert len(previous.list_irreversible_effects(changed, format_version)) == expected_count
