"""Metrics and thresholds as devices and operators see them, on real nodes and in the simulator."""

import pytest
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.thresholds import measure_thresholds
from fedpace.simulation.scenario import load_scenario
from tests.support.detection import DETECTOR_SETTINGS, validate_until_decided
from tests.support.installations import run_fedpace, send_request
from tests.support.traffic import (
    FAST_SETTINGS,
    get_status,
    open_device,
    run_json,
    upload_and_resolve,
)


def get_threshold(connection):
    with open_device(connection, "observer") as device:
        return device.check_in().inference_threshold


def test_thresholds_survive_a_killed_node_and_a_rollback(start_cluster):
    settings = [*FAST_SETTINGS, *DETECTOR_SETTINGS, "seal_bytes=1024"]
    cluster = start_cluster(node_count=3, settings=settings)
    connection, directory, label = cluster.connection, cluster.directory, 'region=[red]"\\}'
    run_fedpace("label", "set", directory, "meter-0", label)
    assert "no threshold yet" in run_fedpace("detection", directory).stdout
    upload_and_resolve(connection, "meter-0")
    assert validate_until_decided(connection) == "accepted"
    assert (threshold := get_threshold(connection)) == pytest.approx(9, rel=0.02)
    cluster.kill_node(get_status(connection).publisher)
    upload_and_resolve(connection, "meter-0")
    assert validate_until_decided(connection) == "accepted"
    assert get_threshold(connection) == pytest.approx(90, rel=0.02)

    upload_and_resolve(connection, "meter-0")
    promotion = "rollout", "promote", directory, 3, "--to", "1%", "--yes"
    assert "has no threshold" in run_fedpace(*promotion, expected_status=1).stderr
    run_fedpace("rollback", directory, 1, "--yes")
    assert get_threshold(connection) == threshold
    output = run_fedpace("detection", directory).stdout
    assert f"stable version 4: threshold {threshold:.6g} for 10%" in output and label in output
    assert run_json("detection", directory, 2)["labels"][0]["values"]["recall"] == 1
    assert "has no metrics" in run_fedpace("detection", directory, 3, expected_status=1).stderr
    options = {"token": connection.monitor_token, "node_name": get_status(connection).node}
    text = send_request(connection, "/metrics", **options).body.decode()
    shares = {
        (sample.labels["channel"], sample.labels["label"], sample.labels["metric"]): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
        if sample.name == "fedpace_detection_share"
    }
    assert shares["stable", label, "recall"] == pytest.approx(0.5)
    assert shares["stable", "all", "missed"] == 0.5
    assert run_json("verify", directory)["verified_version_count"] == 5


def test_simulated_detector_holds_its_rate_on_held_out_meters():
    assignments = [
        "device_count=300",
        "duration_seconds=10800",
        "evaluation_interval_seconds=600",
        "task.options={hidden_size=8,code_size=4,reports_scores=true}",
        "coordinator.policy={name='fedbuff',options={buffer_size=30}}",
        "coordinator.validation.mode=required",
        "coordinator.detection.false_alarm_rate=0.1",
    ]
    versions = measure_thresholds(load_scenario("independent", assignments), 1000)["versions"]
    assert len(versions) >= 2
    assert all(7 <= item["false_alarms"] <= 14 for item in versions), versions
