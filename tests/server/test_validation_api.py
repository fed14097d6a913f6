"""The validation gate on real nodes. A device's loss is its distance from a target value."""

import time

import msgspec
import numpy as np
import pytest

from fedpace.serving.state import ServingGate
from tests.support.installations import run_fedpace
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    assert_refusal,
    change_settings,
    create_payload,
    get_admin_json,
)
from tests.support.waiting import wait_until


class ValidatingDevice(RawDevice):
    def check_in_to_validate(self, cohort=None):
        headers = {"fedpace-features": "validation", "fedpace-cohort": cohort}
        return self.send_request(f"check-in/{self.path_segment}", headers)

    def send_report(self, trial, served_loss, candidate_loss, sample_count=16):
        headers = {
            "fedpace-served-loss": str(served_loss),
            "fedpace-candidate-loss": str(candidate_loss),
            "fedpace-sample-count": str(sample_count),
        }
        return self.send_request(f"validations/{trial}/{self.path_segment}", headers, "PUT", b"")

    def validate_candidate(self, target):
        reply = self.check_in_to_validate().decode_json()
        if "validation_trial" in reply:
            losses = [
                np.abs(self.download_inference(reply[name]) - target).mean()
                for name in ("inference_version", "candidate_version")
            ]
            response = self.send_report(reply["validation_trial"], *losses)
            assert response.decode_json() == {"status": "recorded"}

    def download_inference(self, version):
        response = self.send_request(f"versions/{version}/inference")
        assert response.status == 200, response.body
        return np.frombuffer(response.body, "<f4")


def get_gate(connection):
    return get_admin_json(connection, "metadata")["serving"]


def list_versions(connection):
    return get_admin_json(connection, "versions")


def run_trial(connection, target):
    """Return the reason of the next decision. Devices take turns among the nodes."""
    count, names = get_gate(connection)["decision_count"], list(connection.node_urls)
    for index in range(200):
        device = ValidatingDevice(connection, f"validator-{index}", names[index % len(names)])
        device.validate_candidate(target + index / 100)
        if (gate := get_gate(connection))["decision_count"] > count:
            return gate["decisions"][-1]["reason"]
    raise AssertionError("200 validators did not decide the trial")


@pytest.fixture
def connection(start_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY), prepend=":")
    connection = start_cluster(settings=IMMEDIATE_PUBLICATION).connection
    assert (
        "validation_trial" not in ValidatingDevice(connection).check_in_to_validate().decode_json()
    )
    return connection


@pytest.mark.parametrize("node_count", [1, 3])
def test_only_a_better_candidate_is_served(start_cluster, node_count):
    connection = start_cluster(node_count=node_count, settings=IMMEDIATE_PUBLICATION).connection
    device = ValidatingDevice(connection)
    device.check_in_to_validate()

    device.publish_update(create_payload(-5))
    assert run_trial(connection, target=10) == "worse"
    assert device.check_in()["inference_version"] == 0

    device.publish_update(create_payload(9))
    assert run_trial(connection, target=10) == "accepted"
    assert device.check_in()["inference_version"] == 2


def test_device_without_the_feature_is_never_asked(connection):
    device = RawDevice(connection)
    device.publish_update(create_payload())
    assert not {"validation_trial", "candidate_version"} & device.check_in().keys()
    assert get_gate(connection)["trial_count"] == 0


def test_only_the_first_report_of_an_asked_device_counts(connection):
    device = ValidatingDevice(connection)
    device.publish_update(create_payload())
    trial = device.check_in_to_validate("tariff-a").decode_json()["validation_trial"]

    for losses in [(2.0, "nan"), (2.0, "nan"), (2.0, 1.0)]:
        assert device.send_report(trial, *losses).decode_json() == {"status": "recorded"}
    assert device.send_report(trial + 1, 2, 1).decode_json() == {"status": "ignored"}
    stranger = ValidatingDevice(connection)
    assert stranger.send_report(trial, 2, 1).decode_json() == {"status": "ignored"}

    (request,) = msgspec.convert(get_gate(connection), ServingGate).trial.invitations.values()
    losses = request.observation.served_loss, request.observation.candidate_loss
    assert (request.cohort_group, losses) == ("cohort:tariff-a", (2.0, 1e30))


def test_malformed_requests_are_refused(connection):
    device = ValidatingDevice(connection)
    assert_refusal(device.check_in_to_validate("<b>"), "invalid_request")
    assert_refusal(device.send_report("first", 1, 1), "invalid_request")
    assert_refusal(device.send_report(0, "low", 1), "invalid_request")
    assert_refusal(device.send_report(0, 1, 1, sample_count=0), "zero_samples")
    device.token = connection.get_device_token("another-meter")
    assert_refusal(device.send_report(0, 1, 1), "forbidden")


def test_hook_compares_with_a_version_that_awaits_the_devices(connection):
    change_settings(connection, "evaluation.hook=tests.support.hooks:measure_distance")
    device = RawDevice(connection)
    start = float(device.download_weights()[0])
    # The losses are 1, 1.04 and 1.08, of which the last exceeds the best by over 5%.
    for step in (1 - start, 0.04, 0.04):
        device.publish_update(create_payload(step))
        wait_until(
            lambda: all(item["scores"] for item in list_versions(connection) if item["version"])
        )
    assert get_gate(connection)["candidate"]["version"] == 2


def test_trial_outlasts_pruning_and_a_restart_and_then_verifies(start_cluster):
    settings = ["seal_bytes=1024", "max_staleness=1", "retention.prune_after_versions=2"]
    cluster = start_cluster(
        settings=[*IMMEDIATE_PUBLICATION, *settings], node_assignments=["storage.max_file_bytes=1"]
    )
    device = ValidatingDevice(connection := cluster.connection)
    for _ in range(2):
        device.publish_update(create_payload())
    device.check_in_to_validate()
    for _ in range(2):  # Version 3 is on trial, and version 4 is the control.
        device.publish_update(create_payload())
        device.check_in_to_validate()

    def is_control_deleted():
        for _ in range(4):
            device.publish_update(create_payload())
        cluster.kill_node("node1")  # Empties the download cache.
        cluster.start_node("node1")
        cluster.wait_until_ready()
        time.sleep(1)
        return device.send_request("versions/4/inference").status == 410

    wait_until(is_control_deleted)
    assert run_trial(connection, target=10) == "accepted"
    assert device.check_in()["inference_version"] == 3
    device.publish_update(create_payload())
    run_fedpace("verify", cluster.directory)


def test_turning_the_gate_off_serves_the_next_version(connection):
    device = RawDevice(connection)
    device.publish_update(create_payload())
    assert device.check_in()["inference_version"] == 0
    change_settings(connection, "validation.mode=off")
    assert device.check_in()["inference_version"] == 0
    device.publish_update(create_payload())
    assert device.check_in()["inference_version"] == 2


@pytest.mark.parametrize(
    ("protection", "removal"),
    [
        ("evaluation.hook=tests.support.hooks:measure_distance", "evaluation.hook="),
        ("validation.mode=required", "validation.mode=off"),
    ],
)
def test_removal_of_a_protection_keeps_the_served_weights_and_verifies(
    start_cluster, protection, removal
):
    cluster = start_cluster(settings=[*IMMEDIATE_PUBLICATION, "seal_bytes=1024"])
    device = RawDevice(connection := cluster.connection)
    device.publish_update(create_payload())
    change_settings(connection, protection)
    served = device.check_in()
    device.publish_update(create_payload(10))
    change_settings(connection, "policy.name=fedpace")

    def publish_version():
        """The default policy's buffer needs four updates."""
        base = device.check_in()
        for index in range(4):
            RawDevice(connection, f"meter-{index}").submit_update(create_payload(0.1))
        wait_until(lambda: device.check_in()["version"] > base["version"])

    publish_version()
    assert device.check_in()["inference_version"] == served["inference_version"]
    change_settings(connection, removal)
    publish_version()
    current = device.check_in()
    assert current["inference_version"] == served["inference_version"]
    assert current["inference_digest"] == served["inference_digest"]
    run_fedpace("verify", cluster.directory)


def test_small_trial_is_decided_when_the_device_of_a_killed_node_returns(start_cluster):
    cluster = start_cluster(
        node_count=3, settings=[*IMMEDIATE_PUBLICATION, "validation.mode=required"]
    )
    device = ValidatingDevice(cluster.connection)
    device.publish_update(create_payload(5))
    assert "validation_trial" in device.check_in_to_validate().decode_json()
    cluster.kill_node("node1")
    device.node_name = "node2"
    wait_until(lambda: device.send_request(f"check-in/{device.path_segment}").status == 200)
    for index in 3 * list(range(7)):
        ValidatingDevice(cluster.connection, f"v-{index}", "node2").validate_candidate(6 + index)
    assert device.check_in()["inference_version"] == 0
    # The trial also waits as long again as new validators have kept appearing.
    wait_until(lambda: device.check_in_to_validate().decode_json()["inference_version"] == 1)


@pytest.mark.parametrize("node_count", [1, 3])
def test_probes_of_released_firmware_outlast_pruning_and_a_kill_and_verify(
    start_cluster, node_count
):
    settings = ["validation.probes=on", "validation.report_timeout_seconds=2", "max_staleness=8"]
    settings += ["seal_bytes=4096", "retention.prune_after_versions=10"]
    cluster = start_cluster(node_count=node_count, settings=[*IMMEDIATE_PUBLICATION, *settings])
    devices = [RawDevice(cluster.connection, f"meter-{index}") for index in range(4)]

    def train_until(is_done):
        for index in range(600):
            device = devices[index % len(devices)]
            # The optimum of every value is 100.
            device.publish_update(create_payload(0.01 * (100 - device.download_weights()[0])))
            if is_done(get_gate(cluster.connection)):
                return
        raise AssertionError("600 updates did not end the phase")

    train_until(lambda gate: gate["trial"] and gate["trial"]["report_count"] >= 12)
    cluster.kill_node("node1")
    cluster.start_node("node1")
    cluster.wait_until_ready()
    train_until(lambda gate: gate["logged_decision_count"])
    (decision,) = get_gate(cluster.connection)["decisions"]
    assert (decision["evidence"], decision["reason"]) == ("probes", "accepted")
    assert devices[0].check_in()["inference_version"] == decision["candidate_version"]
    run_fedpace("verify", cluster.directory)
