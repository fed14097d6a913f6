"""The gate and the policy while accepted versions wait for their release."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.ledger import records
from fedpace.server.publication.upgrader import build_upgrade_record
from fedpace.serving import loss_review
from tests.support.core import MemoryCoordinator
from tests.support.evaluations import build_evaluation
from tests.support.operated_fleet import OperatedFleet
from tests.support.rollout import change_channels, change_settings, publish_update, store_labels
from tests.support.stages import STAGE_SECONDS, apply_due_record, collect_reports, create_fleet
from tests.support.validation import GateDriver, create_validators, replay_log

HOOK = "evaluation.hook=tests.support.hooks:measure_distance"
OTHER_HOOK = "evaluation.hook=math:fabs"
GATE_STARTS = [HOOK, "validation.mode=required", "policy.name=fedpace-4"]


@pytest.mark.parametrize("assignment", [*GATE_STARTS, "validation.max_regression_ratio=0"])
def test_waiting_version_is_not_released_under_a_stricter_gate(assignment):
    coordinator = create_fleet()
    change_settings(coordinator, assignment)
    assert coordinator.state.metadata.channels.accepted is None
    assert apply_due_record(coordinator) is None


def test_waiting_version_is_not_released_once_validators_have_appeared():
    coordinator = create_fleet()
    assert coordinator.apply_record(records.ValidationRequestRecord(10.0, "meter", ""))
    assert apply_due_record(coordinator) is None
    publish_update(coordinator)
    assert coordinator.state.metadata.channels.accepted is None


@pytest.mark.parametrize("assignment", GATE_STARTS)
@pytest.mark.parametrize("format_version", [4, records.FORMAT_VERSION])
def test_release_does_not_advance_past_a_gate_that_has_not_seen_it(assignment, format_version):
    coordinator = create_fleet("rollout.report_count=0", format_version=format_version)
    assert apply_due_record(coordinator) == "promote"
    change_settings(coordinator, assignment)
    if format_version == 4:
        assert coordinator.apply_record(build_upgrade_record(coordinator.state.metadata))
    assert apply_due_record(coordinator, STAGE_SECONDS) == "abort"


@pytest.mark.parametrize(("assignment", "is_aborted"), [(HOOK, False), (OTHER_HOOK, True)])
def test_upgrade_credits_a_release_only_to_the_hook_that_accepted_it(assignment, is_aborted):
    coordinator = create_fleet(HOOK, "rollout.report_count=0", format_version=4)
    metadata = coordinator.state.metadata
    evaluation = build_evaluation(metadata, metadata.versions[1])
    assert coordinator.apply_record(replace(evaluation, hook=metadata.settings.evaluation.hook))
    assert apply_due_record(coordinator) == "promote"
    change_settings(coordinator, assignment)
    assert coordinator.apply_record(build_upgrade_record(metadata))
    assert apply_due_record(coordinator, STAGE_SECONDS) == ("abort" if is_aborted else "promote")


def test_release_continues_on_its_stages_reports_or_an_operators_promotion():
    coordinator = create_fleet("rollout.stages=['10%', '20%', '30%']")
    assert apply_due_record(coordinator) == "promote"
    change_settings(coordinator, "validation.mode=required")
    collect_reports(coordinator, lambda _: 0.9)
    assert apply_due_record(coordinator, STAGE_SECONDS) == "promote"
    change_settings(coordinator, HOOK)
    change_channels(coordinator, "promote")
    collect_reports(coordinator, lambda _: 0.9)
    assert apply_due_record(coordinator, 3 * STAGE_SECONDS) == "promote"
    assert coordinator.state.inference_version == 1


def test_scores_of_another_hook_do_not_become_the_reference():
    coordinator = create_fleet(HOOK)
    metadata = coordinator.state.metadata
    assert coordinator.apply_record(build_evaluation(metadata, metadata.versions[1]))
    change_channels(coordinator, "promote")
    change_settings(coordinator, "evaluation.hook=math:fabs")
    change_channels(coordinator, "promote", stage="")
    assert (metadata.inference_version, metadata.inference_scores) == (1, {})


def test_losses_keep_a_removed_hooks_scores_at_format_4():
    """Nodes of release 0.4.0 apply the same records, and must reach the same state."""
    coordinator = create_fleet(HOOK, format_version=4)
    metadata = coordinator.state.metadata
    assert coordinator.apply_record(build_evaluation(metadata, metadata.versions[1]))
    change_settings(coordinator, "evaluation.hook=")
    change_channels(coordinator, "promote", stage="")
    change_settings(coordinator, "rollout.stages=[]", "validation.mode=required")
    publish_update(coordinator)
    loss_review._serve_candidate(metadata, metadata.serving.candidate)
    assert metadata.inference_version == 2
    assert metadata.inference_scores == {"loss": 1.0, "best_loss": 1.0}


def create_cohort_driver(get_rural_loss, get_urban_loss, *assignments):
    validators = create_validators(12, "rural", cohort="rural")
    validators += create_validators(28, "urban", cohort="urban")

    def get_loss(validator, version):
        """An abort's version has the weights of an earlier one."""
        entry = driver.metadata.versions[version]
        step = round(float(driver.coordinator.read_checkpoint(entry).inference[0]))
        return (get_rural_loss if validator.cohort == "rural" else get_urban_loss)(step)

    driver = GateDriver(validators, get_loss, noise=0.001, mode="required")
    change_settings(driver.coordinator, *assignments)
    return driver, lambda: get_loss(validators[0], driver.metadata.inference_version)


def promote_to_stable(coordinator):
    change_channels(coordinator, "promote", stage="")


def pin_and_unpin(coordinator):
    change_channels(coordinator, "pin", is_pinned=True)
    change_channels(coordinator, "unpin")


@pytest.mark.parametrize(
    ("assignment", "run_command"),
    [("rollout.promotion=manual", promote_to_stable), ("rollout.stages=[]", pin_and_unpin)],
)
def test_tolerated_regressions_of_a_cohort_do_not_add_up_over_commands(assignment, run_command):
    driver, get_served_loss = create_cohort_driver(
        lambda step: 1.012**step, lambda step: 0.97**step, assignment
    )
    for _ in range(8):
        if driver.run_trial(1200).reason == "accepted":
            run_command(driver.coordinator)
    assert 1 < get_served_loss() < 1.04
    assert driver.gate.decisions[-1].group == "cohort:rural"


def test_regressions_add_up_over_promotions_of_versions_that_a_later_one_replaced():
    driver, get_served_loss = create_cohort_driver(
        lambda step: 1.006**step, lambda step: 0.97**step, "rollout.promotion=manual"
    )
    for _ in range(8):
        first, second = driver.run_trial(1200), driver.run_trial(1200)
        if first.reason == "accepted":
            change_channels(driver.coordinator, "promote", version=first.candidate_version)
    assert 1 < get_served_loss() < 1.04
    assert second.group == "cohort:rural"


def test_gains_that_were_never_served_excuse_no_regression():
    driver, _ = create_cohort_driver(
        lambda step: (1.0, 0.7, 0.7, 0.7, 0.7, 0.7, 0.7, 1.3)[step],
        lambda step: (10.0, 7.0, 7.0, 7.0, 7.0, 7.0, 7.0, 4.0)[step],
        "rollout.promotion=manual",
    )
    assert [driver.run_trial(1200).reason for _ in range(7)] == [*6 * ["accepted"], "group_worse"]


def test_allowance_for_probable_gains_is_not_renewed_by_a_promotion_or_an_abort():
    driver, _ = create_cohort_driver(*2 * [lambda step: 0.9**step], "rollout.promotion=manual")
    coordinator, driver.gate.loss_excess = driver.coordinator, 0.2
    assert driver.run_trial(1200).reason == "accepted"
    assert driver.gate.loss_excess == 0.2
    promote_to_stable(coordinator)
    assert (loss_excess := driver.gate.loss_excess) == pytest.approx(0.1, abs=0.01)
    assert driver.run_trial(1200).reason == "accepted"
    change_channels(coordinator, "promote", stage="1%")
    change_channels(coordinator, "abort")
    assert driver.gate.loss_excess == loss_excess


def test_pin_does_not_erase_the_harm_that_keeps_silent_validators_in_force():
    driver = GateDriver(create_validators(50), lambda _, version: 2.0**version)
    assert driver.run_trial().reason == "worse"
    pin_and_unpin(driver.coordinator)
    assert driver.gate.has_found_harm


def test_report_during_a_pause_is_recorded_and_decides_afterwards():
    driver = GateDriver(create_validators(50, latency_seconds=600), lambda _, version: 0.5**version)
    driver.announce_validators()
    driver.publish_version()
    driver.run_fleet(500)
    metadata, request_count = driver.metadata, driver.request_count
    assert driver.apply_record(records.PauseRecord(metadata.control_epoch, True))
    driver.run_fleet(700)
    assert (driver.gate.trial.report_count, metadata.inference_version) == (request_count, 0)
    assert driver.apply_record(records.PauseRecord(metadata.control_epoch, False))
    driver.run_fleet(1)
    assert (metadata.inference_version, driver.request_count) == (1, request_count)


def reject_update(fleet):
    """Publish a version whose only update is from an excluded device."""
    store_labels(fleet, {"faulty": ("firmware=2",)})
    fleet.upload_updates(("faulty", fleet.state.version, 1.0))
    fleet.change_settings("jobs.excluded=['firmware=2']")
    fleet.publish_version()


@pytest.mark.parametrize(
    "interrupt_training",
    [lambda fleet: fleet.change_settings("policy.options.exponent=0.6"), reject_update],
    ids=["option", "rejection"],
)
@pytest.mark.parametrize("command", ["none", "release", "abort", "unpin", "upgrade"])
def test_training_continues_from_its_newest_weights_while_they_wait(command, interrupt_training):
    format_version = records.FORMAT_VERSION - (command == "upgrade")
    fleet = OperatedFleet(["policy.name=fedbuff"], format_version, has_validators=False)
    fleet.change_channels("pin", is_pinned=True)
    fleet.run_until(lambda: False, 30)
    loss = fleet.compute_loss(fleet.state.get_current_entry().inference)
    assert loss < 0.1 * fleet.compute_loss(fleet.state.inference)
    if command in ("release", "abort"):
        change_channels(fleet, "promote", version=2, stage="10%", is_pinned=True)
    if command in ("abort", "unpin"):
        change_channels(fleet, command)
    fleet.upgrade_format()
    interrupt_training(fleet)
    assert fleet.compute_loss(fleet.state.get_current_entry().inference) == loss
    fleet.run_round()
    assert fleet.compute_loss(fleet.state.get_current_entry().inference) < loss
    replay_log(fleet, fleet.log)


def test_new_policy_starts_from_the_last_version_that_a_removed_hook_accepted():
    coordinator = MemoryCoordinator()
    metadata = coordinator.state.metadata
    change_settings(coordinator, HOOK, "rollout.promotion=manual")
    publish_update(coordinator)
    assert coordinator.apply_record(build_evaluation(metadata, metadata.versions[1]))
    publish_update(coordinator)  # The hook does not accept version 2.
    change_settings(coordinator, "evaluation.hook=", "policy.options.gain=0.5")
    publish_update(coordinator)
    np.testing.assert_array_equal(coordinator.read_checkpoint().training, 1.5)


def publish_loss(coordinator, loss):
    """Return the new version, which the hook has accepted with `loss`."""
    publish_update(coordinator)
    metadata = coordinator.state.metadata
    evaluation = build_evaluation(metadata, metadata.versions[metadata.version], loss)
    assert evaluation.is_accepted and coordinator.apply_record(evaluation)
    return metadata.version


def create_scored_fleet(*assignments):
    """The stable version has the hook loss 1."""
    coordinator = create_fleet(HOOK, "rollout.report_count=0", *assignments)
    coordinator.state.metadata.inference_scores = {"loss": 1.0, "best_loss": 1.0}
    return coordinator


@pytest.mark.parametrize("action", ["promote", "pin"])
@pytest.mark.parametrize("assignment", [HOOK, "validation.mode=required"])
def test_release_does_not_replace_a_stable_version_that_it_was_not_compared_with(
    assignment, action
):
    coordinator = create_fleet(assignment, "rollout.report_count=0")
    publish_update(coordinator)
    change_channels(coordinator, "promote", version=2, stage="10%")
    options = {"stage": ""} if action == "promote" else {"is_pinned": True}
    change_channels(coordinator, action, version=1, **options)
    if action == "pin":
        change_channels(coordinator, "unpin")
    assert apply_due_record(coordinator, STAGE_SECONDS) == "abort"


@pytest.mark.parametrize(("loss", "expected"), [(1.4, "abort"), (1.04, "promote")])
def test_release_must_meet_a_lowered_limit_of_the_hook(loss, expected):
    coordinator = create_scored_fleet("evaluation.max_regression_ratio=0.5")
    publish_loss(coordinator, loss)
    assert apply_due_record(coordinator) == "promote"
    change_settings(coordinator, "evaluation.max_regression_ratio=0.05")
    assert apply_due_record(coordinator, STAGE_SECONDS) == expected


@pytest.mark.parametrize(("loss", "is_kept"), [(1.4, False), (1.04, True)])
def test_candidate_must_meet_a_lowered_limit_of_the_hook(loss, is_kept):
    coordinator = create_scored_fleet(
        "evaluation.max_regression_ratio=0.5", "validation.mode=required"
    )
    publish_loss(coordinator, loss)
    change_settings(coordinator, "evaluation.max_regression_ratio=0.05")
    assert bool(coordinator.state.gate.list_candidates()) == is_kept


def test_promotion_of_a_replaced_version_keeps_the_best_loss_of_the_hook():
    coordinator = create_scored_fleet("rollout.promotion=manual")
    version = publish_loss(coordinator, 1.04)
    publish_loss(coordinator, 1.039)
    change_channels(coordinator, "promote", version=version, stage="")
    assert coordinator.state.metadata.inference_scores == {"loss": 1.04, "best_loss": 1.0}
