"""Channels in the state machine: who gets which version, and on what evidence."""

import contextlib
import math
import random

import msgspec
import pytest

from fedpace.errors import InputError
from fedpace.ledger.machine import apply_record
from fedpace.ledger.snapshot import are_states_equal, decode_snapshot, encode_snapshot
from fedpace.monitoring.rollout import find_rollout_problems
from fedpace.protocol.messages import FailureCode, Feature
from fedpace.rollout import stage_trials
from fedpace.rollout.failures import FailureTally
from fedpace.serving.check_ins import should_ask_device
from tests.support.core import MemoryCoordinator
from tests.support.rollout import (
    change_channels,
    change_settings,
    check_in,
    prepare_channel_record,
    publish_update,
    store_labels,
)
from tests.support.stages import (
    NORTH,
    SOUTH,
    STAGE_SECONDS,
    apply_due_record,
    collect_reports,
    create_fleet,
    list_canary_devices,
)


@pytest.mark.parametrize("cap_bytes", [0, 20_000])
def test_canary_device_waits_for_its_release_only_under_a_data_cap(cap_bytes):
    """The default interval outlasts a stage, which would end before the canary could fail."""
    coordinator = create_fleet(f"scheduling.monthly_data_cap_bytes={cap_bytes}")
    assert apply_due_record(coordinator) == "promote"
    state = coordinator.state
    canary_ids = list_canary_devices(state)
    canary_seconds, stable_seconds = (
        check_in(state, min(names), {Feature.COMPACT}).inference_interval_seconds
        for names in (canary_ids, set(SOUTH) - canary_ids)
    )
    assert stable_seconds >= state.settings.scheduling.inference_interval_seconds
    assert (canary_seconds > 0) == (cap_bytes > 0)


def test_stages_add_devices_until_the_version_is_stable():
    coordinator = create_fleet("rollout.promotion=manual")
    state = coordinator.state
    assert (apply_due_record(coordinator), list_canary_devices(state)) == (None, set())
    change_channels(coordinator, "promote")
    first_ids = list_canary_devices(state)
    assert len(first_ids) == pytest.approx(200, abs=40)  # Three standard deviations.
    publish_update(coordinator)
    change_channels(coordinator, "promote")
    assert list_canary_devices(state) == first_ids | set(NORTH)
    assert check_in(state, NORTH[0]).inference_digest == state.versions[1].inference.digest.hex()
    change_channels(coordinator, "promote")
    assert {check_in(state, name).inference_version for name in NORTH + SOUTH} == {1}
    # The gate compared version 2 with version 0, which says nothing about version 1.
    with pytest.raises(InputError, match="no version waits"):
        change_channels(coordinator, "promote")


def test_abort_republishes_the_stable_weights_and_leaves_training_as_it_was():
    coordinator = create_fleet()
    state = coordinator.state
    change_channels(coordinator, "promote", stage="region=north")
    coordinator.upload_updates(("slow", 1, 1.0))
    due_seconds = state.get_publication_time()
    change_channels(coordinator, "abort")
    reply = check_in(state, NORTH[0], {Feature.COMPACT})
    assert (reply.version, reply.inference_version, reply.minimum_inference_version) == (3, 2, 2)
    assert reply.inference_digest == state.versions[0].inference.digest.hex()
    assert state.versions[2].inference == state.versions[0].inference
    assert state.get_publication_time() == due_seconds
    assert state.versions[3] == msgspec.structs.replace(
        state.versions[1], version=3, applied_count=0
    )
    coordinator.publish_version()
    assert coordinator.get_outcome("slow", 1).name == "APPLIED"
    # The next version resembles the aborted one, so its release waits for one stage.
    assert apply_due_record(coordinator) is None
    assert apply_due_record(coordinator, STAGE_SECONDS) == "promote"


@pytest.mark.parametrize("seed", range(12))
def test_no_device_gets_a_lower_version_and_each_version_has_one_digest(seed):
    generator, coordinator = random.Random(seed), MemoryCoordinator()
    change_settings(
        coordinator, "max_staleness=1000", "rollout.stages=['region=a']", "rollout.report_count=0"
    )
    state, device_ids, delayed_records = coordinator.state, NORTH[:30], []
    selectors = ["30%", "region=a", "region=b", "50%,region=c", "100%"]

    def change_labels():
        labels = ("region=", "region=a", "region=b", "region=c")
        names = generator.sample(device_ids, 10)
        store_labels(coordinator, {name: (generator.choice(labels),) for name in names})

    def send_command():
        action = generator.choice(["pin", "unpin", "abort", *["promote"] * 4])
        version = generator.choice([None, None, generator.randint(0, state.version)])
        stage = generator.choice([None, "", *selectors]) if action == "promote" else None
        with contextlib.suppress(InputError):
            record = prepare_channel_record(coordinator, action, version, stage, action == "pin")
            delayed_records.append(record)
            coordinator.apply_record(generator.choice([record, *delayed_records[-2:]]))

    def change_plan():
        change_settings(
            coordinator, f"rollout.stages={generator.sample(selectors, generator.randint(0, 3))}"
        )

    weights = {
        lambda: publish_update(coordinator): 6,
        lambda: apply_due_record(coordinator, generator.choice([0, 1e6])): 3,
        lambda: coordinator.apply_record(coordinator.prepare_rollback(state.versions[0])): 0.3,
        change_labels: 5,
        send_command: 5,
        change_plan: 1,
    }
    versions, digests, mixed_count = dict.fromkeys(device_ids, 0), {}, 0
    for step in generator.choices(list(weights), list(weights.values()), k=150):
        step()
        for name in device_ids:
            reply = check_in(state, name)
            assert versions[name] <= reply.inference_version <= reply.version
            versions[name] = version = reply.inference_version
            assert digests.setdefault(version, reply.inference_digest) == reply.inference_digest
            assert reply.inference_digest == state.versions[version].inference.digest.hex()
        mixed_count += len(set(versions.values())) > 1
    assert mixed_count
    replayed = coordinator.create_initial_state()
    for sequence, record in enumerate(coordinator.log, 1):
        apply_record(replayed, sequence, record)
        if sequence % 20 == 0:
            replayed = decode_snapshot(b"".join(encode_snapshot(replayed)))
    assert are_states_equal(replayed, state)


def test_relabelled_device_stays_only_for_the_current_release():
    coordinator = create_fleet()
    change_channels(coordinator, "promote", stage="region=north")
    store_labels(coordinator, {NORTH[0]: ("region=",), SOUTH[0]: ("region=north",)})
    assert list_canary_devices(coordinator.state) == {*NORTH, SOUTH[0]}
    change_channels(coordinator, "promote", stage="")
    publish_update(coordinator)
    change_channels(coordinator, "promote", stage="region=north")
    assert list_canary_devices(coordinator.state) == {*NORTH[1:], SOUTH[0]}


@pytest.mark.parametrize(
    ("get_loss", "expected_count", "expected_action"),
    [
        (lambda index: 0.9, 32, "promote"),
        (lambda index: 1.1, 32, "abort"),
        # An absurd gain is replaced by another report, and a loss that overflows is harm.
        (lambda index: 1.15 if index else -1e30, 33, "abort"),
        (lambda index: 0.9 if index else 1e30, 32, "abort"),
        (lambda index: 0.5 if index % 2 else 1.5, 256, "promote"),  # Undecided, so the mean counts.
        (lambda index: 0.5 if index % 2 else 1.6, 256, "abort"),
    ],
)
def test_next_stage_decides_from_its_own_devices(get_loss, expected_count, expected_action):
    coordinator = create_fleet()
    assert apply_due_record(coordinator) == "promote"
    assert apply_due_record(coordinator, 1e9) is None
    coordinator.get_time = lambda: 100.0  # At a second per record, the stage would end first.
    canary_ids, asked_ids = (
        list_canary_devices(coordinator.state),
        collect_reports(coordinator, get_loss),
    )
    assert set(asked_ids) <= set(NORTH) - canary_ids
    is_early = expected_action == "abort" and expected_count < 256
    if is_early:
        assert len(asked_ids) == expected_count
    else:
        assert coordinator.state.metadata.channels.release.trial.count_reports() == expected_count
        assert len(asked_ids) < expected_count * (1 + math.log(len(NORTH) / expected_count))
        # Only significant harm may cut the stage short.
        assert apply_due_record(coordinator) is None
    delay_seconds = 0.0 if is_early else STAGE_SECONDS
    assert apply_due_record(coordinator, delay_seconds) == expected_action


def test_burst_is_not_asked_beyond_the_missing_reports_until_they_are_late():
    coordinator = create_fleet()
    change_channels(coordinator, "promote")
    for now_seconds, expected_count in [(100.0, 32), (999.0, 0), (1000.0, 32)]:
        requests = (
            stage_trials.build_request(coordinator.state, name, set(), now_seconds)
            for name in NORTH
        )
        assert sum(coordinator.apply_record(item) for item in requests if item) == expected_count


def test_stage_without_further_devices_needs_no_report():
    coordinator = create_fleet("rollout.stages=['region=north', 'region=south']")
    store_labels(coordinator, {"trainer": ("region=south",)})
    for _ in range(2):
        change_channels(coordinator, "promote")
    assert apply_due_record(coordinator, STAGE_SECONDS) == "promote"
    assert coordinator.state.inference_version == 1


def test_stage_needs_more_reports_as_a_young_fleet_becomes_known():
    coordinator = MemoryCoordinator()
    change_settings(coordinator, "rollout.stages=['1%', '10%']")
    publish_update(coordinator)
    assert apply_due_record(coordinator) == "promote"
    coordinator.upload_updates(*((name, 1, 1.0) for name in SOUTH))
    coordinator.publish_version()
    assert apply_due_record(coordinator, 1e6) is None
    request_count = len(collect_reports(coordinator, lambda _: 0.9))
    trial = coordinator.state.metadata.channels.release.trial
    assert trial.count_reports() == 32
    # The stage has about 180 devices, and the count's standard deviation is under 6.
    assert request_count < 32 * (1 + math.log(180 / 32)) + 2 * 6


def test_pin_stops_every_automatic_step_and_status_names_the_harm():
    coordinator = create_fleet()
    change_channels(coordinator, "promote")
    assert [item.code for item in find_rollout_problems(coordinator.state, 1e6)] == [
        "release_stalled"
    ]
    change_channels(coordinator, "pin", is_pinned=True)
    collect_reports(coordinator, lambda _: 2.0)
    assert apply_due_record(coordinator, 1e9) is None
    assert [item.code for item in find_rollout_problems(coordinator.state, 1e6)] == [
        "release_harmful"
    ]
    change_channels(coordinator, "unpin")
    assert apply_due_record(coordinator) == "abort"


def test_canary_devices_that_cannot_run_the_model_abort_it():
    coordinator, tally = create_fleet(), FailureTally()
    state = coordinator.state
    change_channels(coordinator, "promote", stage="region=north")

    def report_failures(device_ids, code=FailureCode.INFERENCE):
        for name in device_ids:
            tally.add_failure(state, name, code)
        assert coordinator.apply_record(
            tally.take_record("first", state.incarnations["first"], 1.0)
        )
        return apply_due_record(coordinator)

    assert report_failures(SOUTH + 2 * NORTH[:30]) is None  # Exactly 5% of the canary.
    assert report_failures(NORTH, FailureCode.NO_DATA) is None
    assert report_failures(NORTH[30:31]) == "abort"


def test_gate_asks_no_device_that_lacks_the_stable_version_or_is_excluded():
    coordinator = create_fleet("validation.mode=required")
    change_channels(coordinator, "promote", version=1, stage="region=north")

    def is_asked(name):
        return should_ask_device(coordinator.state, name, "", {Feature.VALIDATION}, 100.0)

    assert (is_asked(NORTH[0]), is_asked(SOUTH[0])) == (False, True)
    change_settings(coordinator, "jobs.excluded=['region=south']")
    assert not is_asked(SOUTH[0])
