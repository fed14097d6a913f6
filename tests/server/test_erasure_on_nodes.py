"""Erasure on real nodes."""

from fedpace.deployment.launcher import LocalCluster
from tests.server.test_wrong_clock import start_with_clock_ahead
from tests.support.installations import run_fedpace
from tests.support.raw_device import RawDevice, change_settings, create_payload, get_admin_json
from tests.support.traffic import call_admin
from tests.support.waiting import wait_until

_SETTINGS = ["policy.name=fedbuff", "policy.options.buffer_size=1", "retention.erase_after_days=30"]


def test_node_closes_its_rollback_file_by_a_new_incarnation(start_cluster):
    cluster = start_cluster(settings=_SETTINGS, node_assignments=["storage.max_file_age_seconds=1"])

    def get_incarnation():
        metadata = call_admin(cluster.connection, lambda client: client.get_metadata())
        return metadata.incarnations["node1"]

    RawDevice(cluster.connection).publish_update(create_payload())
    first_incarnation = get_incarnation()
    run_fedpace("rollback", cluster.directory, "0", "--yes")
    wait_until(lambda: get_incarnation() > first_incarnation)


def get_problem_text(cluster):
    status = call_admin(cluster.connection, lambda client: client.get_status())
    return "\n".join(problem.message for problem in status.problems)


def test_lost_archive_fails_erasure_only_while_it_is_not_retired(start_cluster, tmp_path):
    (directory := tmp_path / "lost").mkdir()
    cluster = start_cluster(settings=[*_SETTINGS, f"retention.archive_url={directory}"])

    def set_retention(assignment, **options):
        arguments = "config", "set", cluster.directory, f"retention.{assignment}", "--yes"
        return run_fedpace(*arguments, **options)

    RawDevice(cluster.connection).publish_update(create_payload())
    wait_until(lambda: get_admin_json(cluster.connection, "metadata")["archive_urls"])
    retirement = f"retired_archive_urls=['{directory}']"
    assert "contains archive_url" in set_retention(retirement, expected_status=1).stderr
    assert (
        "must be among"
        in set_retention("retired_archive_urls=['/other']", expected_status=1).stderr
    )
    set_retention("archive_url=")
    directory.rename(tmp_path / "elsewhere")
    set_retention("erase_after_days=0.00002")
    wait_until(lambda: "archive_erasure" in get_problem_text(cluster))
    set_retention(retirement)
    wait_until(lambda: str(directory) not in get_problem_text(cluster))
    set_retention("retired_archive_urls=[]")
    wait_until(lambda: "archive_erasure" in get_problem_text(cluster))


def test_version_after_an_outage_does_not_delay_the_erasure_of_earlier_ones(
    start_cluster, tmp_path
):
    intervals = ["maximum_interval_seconds=3600", "policy.options.maximum_interval_seconds=3600"]
    cluster = start_cluster(settings=[*_SETTINGS, *intervals, "policy.options.buffer_size=2"])

    def get_metadata():
        return get_admin_json(cluster.connection, "metadata")

    # A process seals once at its start.
    wait_until(lambda: len(list(cluster.directory.glob("node1/data/files/snapshot-*"))) > 1)
    RawDevice(cluster.connection).submit_update(create_payload())
    RawDevice(cluster.connection).publish_update(create_payload())
    RawDevice(cluster.connection).submit_update(create_payload())
    cluster.stop_nodes()
    start_with_clock_ahead(cluster, tmp_path, is_measured=True)
    wait_until(lambda: get_metadata()["version"] == 2)
    change_settings(cluster.connection, "retention.erase_after_days=30")
    wait_until(lambda: get_metadata()["pruned_version"] == 1)


def test_recovery_seals_the_exported_versions_apart_from_its_own(start_cluster, tmp_path):
    cluster = start_cluster(settings=_SETTINGS)

    def list_sealed_versions(connection):
        source = call_admin(connection, lambda client: client.open_history())
        return [seal.version for seal in source.history.seals]

    RawDevice(cluster.connection).publish_update(create_payload())
    wait_until(lambda: list_sealed_versions(cluster.connection)[1:])  # A process seals at once.
    RawDevice(cluster.connection).publish_update(create_payload())
    run_fedpace("export", cluster.directory, tmp_path / "backup")
    run_fedpace(
        "import", tmp_path / "backup", tmp_path / "new", "--base-port", 0, "--next-version=9"
    )
    with LocalCluster(tmp_path / "new") as restored:
        assert list_sealed_versions(restored.connection)[2:4] == [2, 9]
        RawDevice(restored.connection).publish_update(create_payload())
        assert "versions 0 to 10" in run_fedpace("verify", restored.directory).stdout
