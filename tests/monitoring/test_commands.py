"""Quality, events and lookups through the commands and /metrics, against real nodes."""

import re
import time

import numpy as np
import pytest

from fedpace.protocol.reasons import RefusedError
from tests.support.installations import restart_node, run_fedpace, send_request
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.traffic import (
    FAST_SETTINGS,
    call_admin,
    get_status,
    open_device,
    run_json,
    upload_and_resolve,
)
from tests.support.waiting import wait_until

SEALING_SETTINGS = [*FAST_SETTINGS, "seal_bytes=1024"]


def read_page(connection, path, node_name="node1"):
    response = send_request(connection, path, token=connection.monitor_token, node_name=node_name)
    assert response.status == 200
    return response.body.decode()


def get_problems(connection):
    return {problem.code: problem.message for problem in get_status(connection).problems}


def wait_for_seal(connection, version):
    wait_until(
        lambda: (
            call_admin(connection, lambda client: client.open_history()).history.seals[-1].version
            >= version
        )
    )


def test_node_links_do_not_inherit_the_scheme_of_a_proxy(start_cluster):
    connection = start_cluster(node_count=3, tls="proxy").connection
    links = re.findall(r'href="([^"]*/dashboard)"', read_page(connection, "/dashboard"))
    assert {link.partition("//")[0] for link in links} == {"http:"}


def test_every_node_shows_the_same_history_after_seals_and_restarts(start_cluster):
    cluster = start_cluster(node_count=3, settings=[*SEALING_SETTINGS, "max_staleness=2"])
    connection = cluster.connection
    with open_device(connection, "late", [connection.node_urls["node2"]]) as device:
        old_check_in = device.check_in()
        for index in range(12):
            upload_and_resolve(connection, "meter", training_loss=1 / (1 + index))
        with pytest.raises(RefusedError, match="too_stale"):
            device.upload_update(old_check_in, np.ones(64, np.float32), sample_count=1)
    wait_until(lambda: get_status(connection).refusal_counts.get("too_stale") == 1)
    wait_for_seal(connection, 6)
    restart_node(cluster, "node2")

    def read_sections(name):
        page = read_page(connection, "/dashboard", name)
        sections = re.findall(r'<section id="(\w+)"(.*?)</section>', page, re.DOTALL)
        return {key: text for key, text in sections if key != "nodes"}

    def read_history(name):  # The restart itself can add refusals at any moment.
        sections = read_sections(name)
        return [sections[key].partition("All refused")[0] for key in sorted(sections)]

    wait_until(lambda: read_history("node1") == read_history("node2") == read_history("node3"))
    sections = read_sections("node2")
    assert sum(map(int, re.findall(r'"applied">(\d+)<', sections["speeds"]))) == 12
    assert sum(map(int, re.findall(r'"refused">(\d+)<', sections["speeds"]))) == 1
    assert sections["events"].count("node2 started<") == 2
    assert get_status(connection).refusal_counts["too_stale"] == 1
    run_fedpace("verify", cluster.directory)


def test_rollback_after_the_hook_is_removed_shows_the_current_loss(start_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY), prepend=":")
    hook = "evaluation.hook=tests.support.hooks:measure_distance"
    cluster = start_cluster(settings=[*FAST_SETTINGS, hook])
    connection, directory, start_seconds = cluster.connection, cluster.directory, time.time()
    for _ in range(4):  # The hook's loss falls from 1.75 to 1.
        version = upload_and_resolve(connection, "meter", 0.25).version
        wait_until(lambda expected=version: get_status(connection).inference_version == expected)
    assert 'fedpace_served_loss{source="hook"} 1.0' in read_page(connection, "/metrics")
    run_fedpace("config", "set", directory, "evaluation.hook=", "--yes")
    run_fedpace("rollback", directory, 1, "--yes", "--no-pin")
    assert (
        "1.75, the evaluation hook's score of version 1" in run_fedpace("status", directory).stdout
    )
    for _ in range(3):
        upload_and_resolve(connection, "meter", training_loss=1.5)
    assert 'fedpace_served_loss{source="training"} 1.5' in read_page(connection, "/metrics")

    rollback, settings, *_ = run_json("events", directory)
    assert (rollback["kind"], rollback["restored_version"]) == ("rollback", 1)
    assert settings["description"].endswith('measure_distance" to ""')
    assert start_seconds < settings["time_seconds"] < rollback["time_seconds"] < time.time()
    assert "Showing 2 of 4 events" in run_fedpace("events", directory, "--count=2").stdout
    assert "No decisions" in run_fedpace("decisions", directory).stdout
    undone = {item["version"] for item in run_json("versions", directory) if item["rolled_back_by"]}
    assert undone == {2, 3, 4}
    receipts = run_json("receipt", directory, "meter")["receipts"]
    assert {item["version"] for item in receipts if item.get("rolled_back_by") == 5} == undone
    assert all(item["base_time_seconds"] < item["resolution_time_seconds"] for item in receipts)
    assert "Showing the latest 6" in run_fedpace("receipt", directory, "meter", "--count=6").stdout
    assert "Showing" not in run_fedpace("receipt", directory, "meter", "--count=7").stdout


def test_abnormal_devices_are_named_from_sealed_records_after_a_restart(start_cluster):
    cluster = start_cluster(settings=SEALING_SETTINGS)
    connection, names = cluster.connection, ["faulty-1", "faulty-2", "faulty 3"]
    for index in range(8):
        upload_and_resolve(connection, f"healthy-{index}")
    for name in names:
        version = upload_and_resolve(connection, name, 5.0).version
    for _ in range(6):
        upload_and_resolve(connection, "healthy-0")
    wait_for_seal(connection, version)
    restart_node(cluster, "node1")
    expected = "faulty-1, faulty-2, 'faulty 3'"
    wait_until(lambda: get_problems(connection)["abnormal_updates"].endswith(expected))
    assert 'fedpace_problem{code="abnormal_updates"} 1.0' in read_page(connection, "/metrics")
    upload_and_resolve(connection, names[0])
    assert get_problems(connection) == {}


@pytest.mark.parametrize(("optimum", "expected_trend"), [(1000.0, "stalled"), (0.0, "flat")])
def test_flat_loss_is_a_stall_only_far_from_the_optimum(start_cluster, optimum, expected_trend):
    """Devices pull towards `optimum` with noise, and the server's steps are 0.3 of the updates."""
    settings = [*FAST_SETTINGS, "policy.options.learning_rate=0.3"]
    connection, generator = start_cluster(settings=settings).connection, np.random.default_rng(0)
    rate = 1e-6 if optimum else 1.0
    with open_device(connection, "meter") as device:
        for _ in range(200):
            check_in = wait_until(lambda: (item := device.check_in()).action == "train" and item)
            error = optimum - device.download_model(check_in).weights
            delta = rate * error + generator.normal(0, 1e-4, 64)
            loss = 1 + float(np.mean(error**2))
            device.upload_update(
                check_in, delta.astype(np.float32), sample_count=1, training_loss=loss
            )
    wait_until(lambda: ";" in get_status(connection).quality.explanation)
    assert get_status(connection).quality.trend == expected_trend
    assert list(get_problems(connection)) == ["training_stalled"] * (expected_trend == "stalled")


def test_metrics_name_the_cause_of_a_hold(start_cluster):
    metrics = read_page(start_cluster().connection, "/metrics")
    assert 'fedpace_gate_hold{cause="no_candidate",group=""} 1' in metrics


def test_lookup_takes_values_as_they_are_copied_from_the_page(start_cluster):
    connection = start_cluster().connection
    path = "/dashboard?device=+meter+&version=1,000"
    page = send_request(connection, path, token=connection.monitor_token).body.decode()
    assert "Device meter " in page
    assert "version=1000 was not published" in page


def test_dashboard_advises_only_nodes_that_answer(start_cluster):
    cluster = start_cluster(node_count=3)
    cluster.kill_node("node3")

    def list_advised_nodes():
        advice = re.search(
            r'<div id="stale".*?</div>', read_page(cluster.connection, "/dashboard"), re.S
        )
        return re.findall(r">(node\d)</a>", advice[0])

    wait_until(lambda: list_advised_nodes() == ["node2"])
