"""A release and job control through the commands, as devices and operators see them."""

from prometheus_client.parser import text_string_to_metric_families

from fedpace.client.device import DeviceClient
from fedpace.protocol.messages import FAILURE_HEADER
from tests.support.installations import run_fedpace, send_request
from tests.support.traffic import (
    FAST_SETTINGS,
    call_admin,
    get_status,
    open_device,
    run_json,
    upload_and_resolve,
    upload_constant,
)
from tests.support.waiting import wait_until


def check_in(connection, device_id, features=()):
    """Each call is a device that has lost its state."""
    with open_device(connection, device_id) as device:
        return device.check_in(features)


def list_versions(connection):
    return [check_in(connection, name).inference_version for name in ("north", "south")]


def test_release_is_staged_and_aborted_on_three_nodes_with_one_killed(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=[*FAST_SETTINGS, "seal_bytes=1024"])
    connection, directory = cluster.connection, cluster.directory
    assert (
        "no version waits" in run_fedpace("rollout", "promote", directory, expected_status=1).stderr
    )
    run_fedpace("label", "set", directory, "north", "region=north")
    result = run_fedpace(
        "rollout", "plan", directory, "region=North", "region=nroth", "--promotion", "manual"
    )
    assert "no device has the label region=nroth" in result.stderr
    upload_and_resolve(connection, "south")
    assert "version 1 on region=north" in run_fedpace("rollout", "promote", directory).stdout
    cluster.kill_node(get_status(connection).publisher)
    upload_and_resolve(connection, "south")
    run_fedpace("label", "clear", directory, "north")
    assert list_versions(connection) == [1, 0]
    assert "canary (region=north) keeps version 1" in run_fedpace("pin", directory).stdout
    assert "would be served" not in run_fedpace("rollout", "status", directory).stdout

    model_key = run_fedpace("model", "key", directory).stdout.strip()
    for name, version in [("north", 1), ("south", 0)]:  # Each channel has its own signature.
        token = connection.get_device_token(name)
        with DeviceClient(
            connection.urls, connection.model_name, name, token, model_key=model_key
        ) as device:
            assert device.check_in(["compact"]).inference_version == version
    stable_digest, slow_base = (
        check_in(connection, "south").inference_digest,
        check_in(connection, "slow"),
    )
    assert (
        "version 3 has the weights of version 0"
        in run_fedpace("rollout", "abort", directory).stdout
    )
    assert upload_and_resolve(connection, "slow", base=slow_base).status == "applied"
    assert list_versions(connection) == [3, 3]
    with open_device(connection, "north") as device:
        assert device.download_inference_model(device.check_in(["compact"])).digest == stable_digest
        assert device.download_version(3).digest == stable_digest
    assert "no release" in run_fedpace("rollout", "abort", directory, expected_status=1).stderr
    run_fedpace("rollout", "promote", directory, 5, "--to", "100%", "--yes")
    assert "version 3" in run_fedpace("model", "export", directory, tmp_path / "a.npz").stdout
    run_fedpace("rollout", "promote", directory, "--to", "stable")
    assert list_versions(connection) == [5, 5]
    assert run_json("verify", directory)["verified_version_count"] == 6
    assert run_json("lineage", directory, 3)["version"]["restored_version"] == 0
    assert "Version 1 was aborted" in run_fedpace("audit", directory).stdout


def test_publisher_promotes_and_aborts_on_the_reports_of_devices(start_cluster, tmp_path):
    settings = ["rollout.stages=['region=north']", "rollout.stage_seconds=0"]
    cluster = start_cluster(settings=[*FAST_SETTINGS, *settings, "seal_bytes=1024"])
    connection, directory = cluster.connection, cluster.directory
    for name in ("north", "south"):
        run_fedpace("label", "set", directory, name, f"region={name}")

    def release_version(candidate_loss, expected_versions):
        upload_and_resolve(connection, "south")
        wait_until(lambda: get_status(connection).rollout.release)
        with open_device(connection, "south") as device:
            request = device.check_in(["validation"])
            assert device.download_candidate_model(request).version == list_versions(connection)[0]
            assert device.report_validation(request, 1.0, candidate_loss, sample_count=16)
        wait_until(lambda: list_versions(connection) == expected_versions)

    release_version(0.5, [1, 1])
    release_version(1.5, [3, 3])
    assert "the loss changed by +50.0%" in run_fedpace("status", directory).stdout

    def prune_versions():
        upload_and_resolve(connection, "south")
        return (
            call_admin(connection, lambda client: client.get_metadata()).pruned_version
            > release.version
        )

    upload_and_resolve(connection, "south")
    release = wait_until(lambda: get_status(connection).rollout.release)
    # This announces a validator, so the gate accepts no further version.
    assert check_in(connection, "north", ["validation"]).validation_trial is None
    run_fedpace("config", "set", directory, "retention.prune_after_versions=2", "--yes")
    wait_until(prune_versions)
    for name in ("north", "south"):
        with open_device(connection, name) as device:
            device.download_inference_model(device.check_in())
    run_fedpace("pause", directory, "--yes")
    run_fedpace("export", directory, tmp_path / "export")
    arguments = tmp_path / "export", tmp_path / "new", "--base-port", 0, "--keep-version"
    assert "during the release" in run_fedpace("import", *arguments, expected_status=1).stderr
    run_fedpace("rollout", "abort", directory)
    run_fedpace("verify", directory)


def test_jobs_are_configured_and_excluded_and_their_failures_counted(start_cluster):
    cluster = start_cluster(settings=FAST_SETTINGS)
    connection, directory, label = cluster.connection, cluster.directory, 'firmware=2"\\{'
    run_fedpace("label", "set", directory, "faulty", label)
    run_fedpace("jobs", "configure", directory, "rate=0.05", "steps=20", "other=1")
    run_fedpace("jobs", "configure", directory, "other=")
    assert (
        repr(check_in(connection, "good", ["configuration"]).configuration)
        == "{'rate': 0.05, 'steps': 20}"
    )
    assert (
        "NAME=NUMBER"
        in run_fedpace("jobs", "configure", directory, "rate=0,5", expected_status=1).stderr
    )

    base = check_in(connection, "faulty")
    run_fedpace("jobs", "exclude", directory, label)
    assert upload_and_resolve(connection, "faulty", base=base).reason == "forbidden"
    upload_and_resolve(connection, "good")
    reply = check_in(connection, "faulty")
    assert (reply.action, reply.inference_version) == ("wait", 2)
    token = connection.get_device_token("faulty")
    for code, expected_status in [("storage", 200), ("later_code", 200), ("Not a code", 400)]:
        response = send_request(
            connection, "check-in/faulty", token=token, headers={FAILURE_HEADER: code}
        )
        assert response.status == expected_status
    cluster.stop_nodes(["node1"])  # A clean stop logs the counts.
    cluster.start_node("node1")
    cluster.wait_until_ready()
    assert f"{label}: other 1, storage 1" in run_fedpace("status", directory).stdout
    text = send_request(connection, "/metrics", token=connection.monitor_token).body.decode()
    samples = [item for family in text_string_to_metric_families(text) for item in family.samples]
    assert [
        item.value for item in samples if item.labels == {"label": label, "code": "storage"}
    ] == [1]

    run_fedpace("jobs", "include", directory, label)
    assert check_in(connection, "faulty").action == "train"
    upload_constant(connection, "faulty")
    run_fedpace("verify", directory)
