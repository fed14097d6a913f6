"""The gate of format 3 keeps its decisions, and hands over to that of format 4."""

import hashlib

import msgspec
import pytest

from fedpace.ledger import records
from fedpace.ledger.snapshot import encode_snapshot
from fedpace.released.gate.state import Gate
from fedpace.serving import requests
from tests.support.validation import GateDriver, create_validators, replay_log

FLEET = create_validators(200, cohort="urban") + create_validators(40, "slow", latency_seconds=400)


def run_format_3():
    """The slow devices' loss falls until version 30, and then rises."""

    def get_loss(validator, version):
        return 0.97 ** (version if validator.cohort or version < 30 else 60 - version)

    driver = GateDriver(FLEET, get_loss, format_version=3)
    driver.run_fleet(7200, version_seconds=120)
    return driver


def upgrade_format(driver, format_version=4):
    metadata = driver.metadata
    record = records.UpgradeRecord(
        metadata.control_epoch, metadata.settings, format_version=format_version
    )
    assert driver.apply_record(record)


def test_decisions_are_those_of_release_0_3_0():
    decisions = [msgspec.structs.astuple(item)[:10] for item in run_format_3().gate.decisions]
    assert hashlib.sha256(msgspec.json.encode(decisions)).hexdigest()[:16] == "67985ba2d69bb5a0"


def test_upgrade_keeps_the_hold_its_history_and_the_replay():
    driver = run_format_3()
    served_version, decisions = driver.metadata.inference_version, [*driver.gate.decisions]
    assert decisions[-1].group == "speed:slow"
    upgrade_format(driver)
    assert driver.metadata.validation == Gate()
    assert decisions[-1] in driver.gate.decisions
    driver.run_fleet(3600, version_seconds=120)
    assert driver.metadata.inference_version == served_version
    assert driver.gate.decisions[-1].trial > decisions[-1].trial + 1
    assert driver.gate.decisions[-1].group == "speed:slow"
    state, _ = replay_log(driver.coordinator, driver.coordinator.log)
    assert encode_snapshot(state)[0] == encode_snapshot(driver.coordinator.state)[0]


def test_candidate_of_an_open_trial_gets_another_after_the_upgrade():
    driver = GateDriver(FLEET[:200], lambda _, version: 0.5**version, format_version=3)
    driver.check_in(FLEET[0])
    driver.publish_version()
    assert driver.check_in(FLEET[1])
    upgrade_format(driver)
    driver.run_fleet(1800)
    assert [item.reason for item in driver.gate.decisions] == ["cancelled", "accepted"]
    assert driver.served_versions == [0, 1]


@pytest.mark.parametrize("formats", [(3, 5), (3, 4, 5), (4, 5)])
@pytest.mark.parametrize("loss_ratio", [1.2, 0.8])
@pytest.mark.parametrize("has_probe_result", [False, True])
def test_upgrade_keeps_the_refusal_of_validators_that_then_fall_silent(
    formats, loss_ratio, has_probe_result
):
    driver = GateDriver(
        FLEET[:200], lambda _, version: loss_ratio**version, format_version=formats[0]
    )
    driver.run_fleet(3600, version_seconds=120)
    for format_version in formats[1:-1]:
        upgrade_format(driver, format_version)
    if has_probe_result and driver.metadata.format_version == 4:
        gate = driver.metadata.serving
        reason, evidence = records.DecisionReason.NOT_BETTER, records.Evidence.PROBES
        gate.decisions.append(
            msgspec.structs.replace(gate.decisions[-1], reason=reason, evidence=evidence)
        )
        gate.has_found_harm = False
    upgrade_format(driver, 5)
    # The first trial of probes clears `has_found_harm`.
    gate = driver.metadata.serving
    gate.has_found_harm, gate.silence_seconds = False, 1e9
    assert requests.has_validators(driver.metadata) == (loss_ratio > 1)
