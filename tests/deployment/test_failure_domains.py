"""Real nodes in failure domains: the loss of a site or of a node, and what the commands report."""

import asyncio
import shutil

import pytest

from fedpace.deployment.connection import load_connection
from fedpace.deployment.launcher import LocalCluster
from fedpace.deployment.layout import Layout
from fedpace.deployment.revocation import retire_keys, rotate_key
from fedpace.errors import InputError, UnavailableError
from fedpace.ledger.records import DomainLossRecord
from tests.support.installations import run_fedpace, send_request
from tests.support.processes import list_children
from tests.support.raw_device import (
    RawDevice,
    assert_refusal,
    change_settings,
    commit_control_record,
    create_payload,
)
from tests.support.traffic import FAST_SETTINGS, call_admin, get_status, run_json
from tests.support.waiting import wait_until

SETTINGS = [*FAST_SETTINGS, "repair.rebuild_after_seconds=1"]


@pytest.fixture(autouse=True)
def use_one_worker(monkeypatch):
    monkeypatch.setenv("FEDPACE_WORKER_COUNT", "1")


def list_problem_codes(cluster):
    return {problem.code for problem in get_status(cluster.connection).problems}


def get_metadata(cluster):
    return call_admin(cluster.connection, lambda client: client.get_metadata())


def list_copies(cluster, payload):
    paths = cluster.directory.glob("node*/data/files/payload-*")
    return {path.parents[2].name for path in paths if payload in path.read_bytes()}


def destroy_node(cluster, name):
    cluster.kill_node(name)
    shutil.rmtree(cluster.directory / name / "data")


def upload_until_acknowledged(device, payload, **options):
    base = device.check_in()
    wait_until(lambda: device.upload_payload(base, payload).status == 200, **options)
    return base


@pytest.mark.parametrize(
    ("domains", "expected"), [("aabbcc", [1, 3, 5]), ("aaab", [1, 2, 4]), ("", [1, 2, 3])]
)
def test_voters_are_spread_over_the_domains(domains, expected):
    members = Layout(node_count=len(domains) or 5, failure_domains=list(domains)).plan_members()
    assert [item.name for item in members if item.is_voter] == [f"node{n}" for n in expected]


@pytest.mark.parametrize(("domain", "message"), [("", "needs one too"), ("A", "only in case")])
def test_node_that_may_share_a_site_is_not_taken_for_another_domain(domain, message):
    with pytest.raises(InputError, match=message):
        Layout(node_count=3, failure_domains=["a", "a", domain]).plan_members()


def test_init_says_which_losses_the_layout_survives(tmp_path):
    options = "--nodes=4", "--failure-domains=a,a,b,b", "--parameter-count=4"
    output = run_fedpace("init", tmp_path, *options).stdout
    assert "Losing domain b loses nothing, but uploads are refused" in output
    assert "Losing domain a loses no acknowledged update, but stops service" in output
    assert "refused while node3 is down" in output


def test_lost_site_refuses_uploads_until_it_is_declared_lost_and_then_returns(start_cluster):
    cluster = start_cluster(node_count=3, failure_domains=list("aab"), settings=SETTINGS)
    directory, device = cluster.directory, RawDevice(cluster.connection)
    base = device.submit_update(create_payload(0.25))
    destroy_node(cluster, "node3")
    later_device, payload = RawDevice(cluster.connection), create_payload(0.5)
    assert_refusal(later_device.upload_payload(later_device.check_in(), payload), "unavailable")
    wait_until(lambda: {"domain_unreachable", "under_replicated"} <= list_problem_codes(cluster))
    declare = "domain", "declare-lost", directory, "--yes"
    assert "must be one of" in run_fedpace(*declare, "c", expected_status=1).stderr
    assert "no majority" in run_fedpace(*declare, "a", expected_status=1).stderr

    assert "Losing domain a loses acknowledged updates" in run_fedpace(*declare, "b").stdout
    later_base = upload_until_acknowledged(later_device, payload)
    assert device.wait_for_outcome(base)["status"] == "applied"
    assert later_device.wait_for_outcome(later_base)["status"] == "applied"
    assert list_problem_codes(cluster) & {"domain_lost", "domain_unreachable"} == {"domain_lost"}

    cluster.start_node("node3")
    run_fedpace("node", "wait", directory)
    assert get_metadata(cluster).lost_domains == []
    assert "node3" in list_copies(cluster, payload)
    events = run_fedpace("events", directory).stdout
    assert "b was declared lost" in events
    assert "b is back" in events


def test_command_is_not_confirmed_while_only_one_of_two_sites_has_it(start_cluster, monkeypatch):
    cluster = start_cluster(node_count=3, failure_domains=list("aab"), settings=SETTINGS)
    RawDevice(cluster.connection).submit_update(create_payload())
    cluster.kill_node("node3")
    assert not get_metadata(cluster).is_paused  # It waits for any election.
    monkeypatch.setattr("fedpace.client.admin._DEADLINE_SECONDS", 5.0)
    for _ in range(2):  # The second command changes nothing.
        with pytest.raises(UnavailableError, match="would be lost with one failure domain"):
            call_admin(cluster.connection, lambda client: client.set_paused(True))
        assert get_metadata(cluster).is_paused
    for change_keys in (rotate_key, retire_keys, retire_keys):  # The last one changes nothing.
        with pytest.raises(UnavailableError, match="would be lost with one failure domain"):
            asyncio.run(change_keys(cluster.connection))
    state = load_connection(cluster.directory).issuer.state
    assert (state.current_key_id, state.minimum_key_id) == (1, 1)
    run_fedpace("node", "replace", cluster.directory, "node3", "--yes")
    run_fedpace("domain", "declare-lost", cluster.directory, "b", "--yes")
    run_fedpace("resume", cluster.directory)


def test_commands_report_what_they_cannot_do_while_one_of_two_sites_is_down(
    start_cluster, monkeypatch
):
    cluster = start_cluster(node_count=3, failure_domains=list("aab"), settings=SETTINGS)
    RawDevice(cluster.connection).publish_update(create_payload())
    cluster.kill_node("node3")
    version = get_metadata(cluster).version  # It waits for any election.
    assert "may not list" in run_fedpace("token", cluster.directory, "meter").stderr
    with monkeypatch.context() as patch:
        patch.setattr("fedpace.client.admin._DEADLINE_SECONDS", 5.0)
        with pytest.raises(UnavailableError, match=r"^no attempt succ.*declare-lost.*may still"):
            call_admin(cluster.connection, lambda client: client.roll_back(0))
    wait_until(lambda: "a rollback fails" in str(get_status(cluster.connection).problems))
    run_fedpace("domain", "declare-lost", cluster.directory, "b", "--yes")
    assert call_admin(cluster.connection, lambda client: client.roll_back(0)) == version + 1


def test_acknowledged_updates_survive_the_site_with_two_voters(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4, failure_domains=list("aabb"), settings=SETTINGS)
    directory, device = cluster.directory, RawDevice(cluster.connection)
    base = device.submit_update(create_payload(0.25))
    # Site b still stores payloads, but its copy of the ledger falls behind.
    (etcd,) = list_children(cluster, "etcd", "node3")
    etcd.suspend()
    late_device = RawDevice(cluster.connection)
    late_base = late_device.check_in()
    for _ in range(2):  # The retry finds the update in site a's ledger.
        assert_refusal(late_device.upload_payload(late_base, create_payload()), "unavailable")
    assert_refusal(late_device.get_receipt(late_base), "unavailable")
    for name in ("node1", "node2"):
        destroy_node(cluster, name)
    cluster.stop_nodes(timeout_seconds=0)

    export, recovered = tmp_path / "export", tmp_path / "recovered"
    files_option = "--files-from", directory / "node4"
    run_fedpace("export", "--offline", directory / "node3", export, *files_option)
    options = "--nodes=1", "--next-version=100", "--credentials-from", directory, "--base-port", 0
    run_fedpace("import", export, recovered, *options)
    with LocalCluster(recovered) as recovered_cluster:
        receipt = RawDevice(recovered_cluster.connection, device.device_id).wait_for_outcome(base)
        assert receipt["status"] == "applied" or receipt["reason"] == "rolled_back"
        run_fedpace("verify", recovered)


def test_copies_are_rebuilt_after_a_crash_but_not_after_a_clean_stop(start_cluster):
    cluster = start_cluster(node_count=5, settings=SETTINGS)
    directory, payload = cluster.directory, create_payload(0.25)
    RawDevice(cluster.connection, node_name="node3").publish_update(payload)
    run_fedpace("node", "wait", directory)
    assert list_copies(cluster, payload) == {"node3", "node4", "node5"}

    cluster.stop_nodes(["node4"])
    # The count takes longer than `rebuild_after_seconds`.
    wait_until(lambda: "under_replicated" in list_problem_codes(cluster))
    status = get_status(cluster.connection)
    assert status.redundancy.copy_counts.bytes_by_copy_count[:3] == [0, 0, len(payload)]
    token = cluster.connection.monitor_token
    metrics = send_request(cluster.connection, "/metrics", token=token, node_name=status.publisher)
    assert b'fedpace_stored_bytes{copies="2"} 256' in metrics.body
    assert get_metadata(cluster).absences == {"node4": "stopped"}

    destroy_node(cluster, "node5")
    wait_until(lambda: len(list_copies(cluster, payload)) == 3)
    change_settings(cluster.connection, "repair.rebuild_after_stop_seconds=1")
    wait_until(lambda: list_copies(cluster, payload) >= {"node1", "node2", "node3"})
    wait_until(lambda: list_problem_codes(cluster) == {"node_down"})
    assert get_status(cluster.connection).redundancy.absent_nodes == ["node4", "node5"]

    for name in ("node4", "node5"):
        cluster.start_node(name)
    wait_until(lambda: not any(directory.glob("node[12]/data/files/payload-*")))
    assert list_copies(cluster, payload) == {"node3", "node4", "node5"}


def test_second_domain_is_added_and_thinned_without_a_refusal_or_a_loss(start_cluster):
    cluster = start_cluster(node_count=3, failure_domains=list("aaa"), settings=SETTINGS)
    directory, payload = cluster.directory, create_payload(0.25)
    for name in ("node4", "node5"):
        run_fedpace("node", "add", directory, name, "--failure-domain=b", "--base-port", 0)
    RawDevice(cluster.connection).publish_update(payload)
    for name in ("node4", "node5"):
        cluster.start_node(name)
    run_fedpace("node", "wait", directory)
    # The first node to start can stand in for the other, and deletes that copy later.
    wait_until(lambda: len(list_copies(cluster, payload) & {"node4", "node5"}) == 1)
    (name,) = list_copies(cluster, payload) & {"node4", "node5"}
    (other_name,) = {"node4", "node5"} - {name}
    run_fedpace("node", "remove", directory, name, "--yes")

    assert other_name in list_copies(cluster, payload)
    assert f"{name} is leaving" in run_fedpace("events", directory).stdout
    error = run_fedpace("node", "remove", directory, other_name, "--yes", expected_status=1).stderr
    assert "all copies would be in the failure domain 'a'" in error
    assert run_json("verify", directory)["verified_version_count"] > 1


def test_uploads_continue_without_the_only_voter_of_a_running_site(start_cluster):
    cluster = start_cluster(node_count=4, failure_domains=list("aabb"), settings=SETTINGS)
    cluster.kill_node("node3")
    upload_until_acknowledged(RawDevice(cluster.connection), create_payload(), timeout_seconds=10)


def test_domain_whose_nodes_have_never_run_stops_no_upload(start_cluster):
    cluster = start_cluster(node_count=4, failure_domains=list("aaba"), settings=SETTINGS)
    directory, device = cluster.directory, RawDevice(cluster.connection)
    cluster.kill_node("node4")
    run_fedpace("node", "replace", directory, "node4", "--failure-domain=c", "--yes")
    assert get_metadata(cluster).lost_domains == []
    cluster.kill_node("node3")
    run_fedpace("domain", "declare-lost", directory, "b", "--yes")
    assert get_metadata(cluster).lost_domains == ["b", "c"]
    run_fedpace("node", "add", directory, "node5", "--failure-domain=d", "--base-port", 0)
    run_fedpace("node", "replace", directory, "node3", "--failure-domain=e", "--yes")
    assert get_metadata(cluster).lost_domains == ["c", "d", "e"]
    upload_until_acknowledged(device, create_payload())

    # As after a command that was interrupted before it added the domain's node.
    record = DomainLossRecord(get_metadata(cluster).control_epoch, "f", is_lost=True)
    commit_control_record(cluster.connection, record)
    wait_until(lambda: "f" not in get_metadata(cluster).lost_domains)
