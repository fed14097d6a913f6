"""Revocation and key rotation on a running node, over TLS."""

import asyncio
import http.client
import re
import shutil
from contextlib import closing

import msgspec
import pytest

from fedpace.deployment.connection import load_connection
from fedpace.deployment.later_revocations import read_later_revocations
from fedpace.deployment.launcher import LocalCluster
from fedpace.deployment.revocation import revoke_tokens
from fedpace.extents.names import parse_file_name
from fedpace.history.export import open_export
from fedpace.history.export_contents import read_importable_state
from fedpace.ledger.records import CredentialsRecord
from fedpace.protocol.tokens import Role
from tests.support.installations import copy_admin_directory, run_fedpace, send_request
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    assert_refusal,
    build_upload_headers,
    create_payload,
)
from tests.support.traffic import call_admin, upload_constant
from tests.support.waiting import wait_until


def get_status(cluster, token, path="check-in/a"):
    return send_request(cluster.connection, path, token=token).status


def issue_token(cluster, *arguments):
    return run_fedpace("token", cluster.directory, *arguments).stdout.strip()


def test_revoked_token_stays_refused_after_a_crash_and_a_new_one_works(start_cluster):
    cluster = start_cluster(tls="on")
    old_token, other_token = issue_token(cluster, "a"), cluster.connection.get_device_token("b")
    run_fedpace("revoke", cluster.directory, "a", input_text="n\n", expected_status=1)
    assert get_status(cluster, old_token) == 200
    run_fedpace("revoke", cluster.directory, "a", input_text="y\n")
    cluster.kill_node("node1")
    cluster.start_node("node1")
    cluster.wait_until_ready()
    assert get_status(cluster, old_token) == 401
    assert get_status(cluster, other_token, "check-in/b") == 200
    assert get_status(cluster, issue_token(cluster, "a")) == 200
    log = cluster.get_log_path("node1").read_text()
    assert not any(token[-32:] in log for token in (old_token, cluster.connection.admin_token))


def test_revoking_a_mistyped_device_warns(start_cluster):
    cluster = start_cluster()
    upload_constant(cluster.connection, "meter-17")
    result = run_fedpace("revoke", cluster.directory, "meter-17", "Meter-17", "--yes")
    assert "acknowledged from 'Meter-17';" in result.stderr


def test_both_keys_work_until_the_old_one_is_retired(start_cluster):
    cluster = start_cluster()
    old_tokens = [cluster.connection.get_device_token("a"), cluster.connection.gateway_token]
    run_fedpace("rotate-key", cluster.directory)
    new_tokens = [issue_token(cluster, "a"), cluster.connection.gateway_token]
    assert [get_status(cluster, token) for token in old_tokens + new_tokens] == [200] * 4
    run_fedpace("rotate-key", cluster.directory, "--retire", "--yes")
    assert [get_status(cluster, token) for token in old_tokens + new_tokens] == [401, 401, 200, 200]


def test_administrator_can_revoke_its_own_token(start_cluster):
    cluster = start_cluster()
    old_token = cluster.connection.admin_token
    asyncio.run(revoke_tokens(cluster.connection, Role.ADMINISTRATOR, ["default"]))
    assert get_status(cluster, old_token, "admin/status") == 401
    assert get_status(cluster, cluster.connection.admin_token, "admin/status") == 200


def test_bulk_revocation_of_long_names_spans_records(start_cluster):
    connection = start_cluster().connection
    names = [f"{index:0128}" for index in range(12_000)]  # More than one record may hold.
    asyncio.run(revoke_tokens(connection, Role.DEVICE, names))
    metadata = call_admin(connection, lambda client: client.get_metadata())
    prefix = max(metadata.minimum_generations).partition("device:")[0]
    assert prefix.startswith("revocation:")
    expected = {f"{start}device:{name}": 1 for name in names for start in ("", prefix)}
    assert metadata.minimum_generations == expected


def test_refresh_merges_the_ledger_and_the_admin_directory(start_cluster):
    cluster = start_cluster()
    connection = cluster.connection
    token_of_b = connection.get_device_token("b")
    logged = CredentialsRecord(minimum_generations={"device:a": 1})
    call_admin(connection, lambda client: client.commit_record(logged))
    connection.issuer.save_state(CredentialsRecord(minimum_generations={"device:b": 1}))
    assert get_status(cluster, issue_token(cluster, "a", "--refresh")) == 200
    assert get_status(cluster, token_of_b, "check-in/b") == 401
    assert len(load_connection(cluster.directory).issuer.state.minimum_generations) == 2


def test_command_that_finishes_last_keeps_an_overlapping_revocation(start_cluster):
    cluster = start_cluster()
    slow_issuer = load_connection(cluster.directory).issuer
    run_fedpace("revoke", cluster.directory, "a", "--yes")
    run_fedpace("revoke", cluster.directory, "default", "--role=administrator", "--yes")
    slow_issuer.save_state(CredentialsRecord(minimum_generations={"device:b": 1}))
    assert get_status(cluster, issue_token(cluster, "a")) == 200
    assert get_status(cluster, cluster.connection.admin_token, "admin/status") == 200
    assert load_connection(cluster.directory).issuer.get_generation(Role.DEVICE, "b") == 1


def test_import_with_an_older_admin_directory_writes_valid_tokens(start_cluster, tmp_path):
    cluster = start_cluster()
    old_token = issue_token(cluster, "a")
    copy_admin_directory(cluster, tmp_path / "backup")
    run_fedpace("revoke", cluster.directory, "a", "--yes")
    run_fedpace("revoke", cluster.directory, "default", "--role=administrator", "--yes")
    run_fedpace("export", cluster.directory, tmp_path / "export")
    options = "--base-port=0", "--next-version=9", "--credentials-from", tmp_path / "backup"
    run_fedpace("import", tmp_path / "export", tmp_path / "new", *options)
    with LocalCluster(tmp_path / "new") as imported:
        assert get_status(imported, imported.connection.admin_token, "admin/status") == 200
        assert get_status(imported, issue_token(imported, "a")) == 200
        assert get_status(imported, old_token) == 401


def test_import_applies_only_the_revocations_of_its_own_root_secret(start_cluster, tmp_path):
    first = start_cluster()
    run_fedpace("rotate-key", first.directory)
    run_fedpace("rotate-key", first.directory, "--retire", "--yes")
    run_fedpace("revoke", first.directory, "a", "--yes")
    run_fedpace("pause", first.directory, "--yes")
    run_fedpace("export", first.directory, tmp_path / "earlier")
    run_fedpace("import", tmp_path / "earlier", tmp_path / "new", "--base-port=0", "--keep-version")
    with LocalCluster(tmp_path / "new") as second:
        tokens = [issue_token(second, name) for name in "ab"]
        assert get_status(second, second.connection.gateway_token, "check-in/a") == 403
        assert get_status(second, second.connection.gateway_token, "check-in/b") == 200
        admin_directory = copy_admin_directory(second, tmp_path / "admin")
        run_fedpace("revoke", second.directory, "b", "--yes")
        run_fedpace("export", second.directory, tmp_path / "later")
    options = "--base-port=0", "--next-version=9", "--credentials-from", admin_directory
    for name, expected in (("earlier", [200, 200]), ("later", [200, 401])):
        result = run_fedpace("import", tmp_path / name, tmp_path / f"from_{name}", *options)
        assert ("has revocations or key rotations" in result.stdout) == (name == "later")
        with LocalCluster(tmp_path / f"from_{name}") as imported:
            assert [get_status(imported, token, "schema") for token in tokens] == expected
            run_fedpace("verify", imported.directory)


def test_import_identifies_the_root_secret_of_an_export_after_the_replacement(
    start_cluster, tmp_path
):
    old, new, second = start_cluster().directory, tmp_path / "new", tmp_path / "second"
    options = "--base-port=0", "--next-version=10"
    run_fedpace("export", old, tmp_path / "export")
    run_fedpace("import", tmp_path / "export", new, "--base-port=0", "--next-version=9")
    shutil.copytree(new / "admin", admin_directory := tmp_path / "admin")
    token = run_fedpace("token", new, "a").stdout.strip()

    def check_import(source, name, expected_status):
        run_fedpace("rotate-key", source)
        run_fedpace("rotate-key", source, "--retire", "--yes")
        run_fedpace("revoke", source, "b", "--yes")
        run_fedpace("export", source, export := tmp_path / f"{name}_export")
        run_fedpace(
            "import", export, tmp_path / name, *options, "--credentials-from", admin_directory
        )
        with LocalCluster(tmp_path / name) as cluster:
            assert get_status(cluster, token) == expected_status
            assert get_status(cluster, cluster.connection.gateway_token, "check-in/b") == 403

    check_import(old, "other_secret", 200)
    init_options = "--parameter-count=4", "--name=second", "--base-port=0"
    run_fedpace("init", second, *init_options, "--credentials-from", new)
    with LocalCluster(new), LocalCluster(second):
        check_import(second, "same_secret", 401)


def test_export_of_another_root_secret_readmits_no_device(start_cluster, tmp_path):
    old, new, final = start_cluster().directory, tmp_path / "new", tmp_path / "final"
    run_fedpace("export", old, tmp_path / "first")
    run_fedpace("import", tmp_path / "first", new, "--base-port=0", "--next-version=9")
    with LocalCluster(new):
        run_fedpace("revoke", new, "a", "c", "d", "--yes")
        run_fedpace("readmit", new, "c", "d")
    run_fedpace("revoke", old, "a", "b", "c", "d", "--yes")
    run_fedpace("revoke", old, "d", "--yes")
    run_fedpace("readmit", old, "a", "b", "d")
    run_fedpace("export", old, tmp_path / "second")
    options = "--base-port=0", "--next-version=10", "--credentials-from", new
    run_fedpace("import", tmp_path / "second", final, *options)
    with LocalCluster(final) as cluster:
        token = cluster.connection.gateway_token
        statuses = [get_status(cluster, token, f"check-in/{name}") for name in "abcd"]
        assert statuses == [403, 200, 403, 200]


def test_second_import_repeats_no_revocation_of_the_old_root_secret(start_cluster, tmp_path):
    old, new = start_cluster().directory, tmp_path / "new"
    run_fedpace("revoke", old, "a", "b", "--yes")
    run_fedpace("export", old, tmp_path / "first")
    run_fedpace("import", tmp_path / "first", new, "--base-port=0", "--next-version=9")
    with LocalCluster(new) as cluster:
        run_fedpace("readmit", new, "a", "b")
        tokens = {name: issue_token(cluster, name) for name in "ab"}
    run_fedpace("revoke", old, "b", "--yes")
    run_fedpace("export", old, tmp_path / "second")
    for version, name in ((10, "first"), (11, "second")):
        options = "--base-port=0", f"--next-version={version}", "--credentials-from", new
        run_fedpace("import", tmp_path / name, new := tmp_path / str(version), *options)
    with LocalCluster(new) as cluster:
        assert [get_status(cluster, tokens[name], f"check-in/{name}") for name in "ab"] == [
            200,
            401,
        ]


def test_second_operator_needs_only_an_administrator_token(start_cluster, tmp_path):
    cluster = start_cluster()
    token = issue_token(cluster, "a")
    for name in ("connection.toml", "ca.pem", "admin.token"):
        shutil.copy(cluster.directory / "admin" / name, tmp_path)
    run_fedpace("status", tmp_path)
    run_fedpace("model", "export", tmp_path, tmp_path / "model.npz")
    assert "names no linked model" in run_fedpace("revoke", tmp_path, "a", "--yes").stderr
    assert get_status(cluster, token) == 401
    run_fedpace("revoke", tmp_path, "default", "--role=administrator", "--yes")
    run_fedpace("token", cluster.directory, "b", "--refresh")
    run_fedpace("pause", cluster.directory, "--yes")
    assert "revoked" in run_fedpace("resume", tmp_path, expected_status=1).stderr


@pytest.mark.parametrize("root_secret", ["new", "kept", "replaced"])
def test_import_with_a_revoked_device_is_one_event(start_cluster, tmp_path, root_secret):
    directory = start_cluster().directory
    run_fedpace("revoke", directory, "a", "--yes")
    run_fedpace("export", directory, tmp_path / "export")
    run_fedpace("revoke", directory, "b", "c", "--yes")
    options = ["--base-port=0", "--next-version=1000"]
    if root_secret == "replaced":
        run_fedpace(
            "import", tmp_path / "export", directory := tmp_path / "first", "--next-version=9"
        )
    if root_secret != "new":
        options += ["--credentials-from", directory]
    run_fedpace("import", tmp_path / "export", tmp_path / "new", *options)
    with LocalCluster(tmp_path / "new") as cluster:
        assert get_status(cluster, cluster.connection.gateway_token, "check-in/a") == 403
        events = run_fedpace("events", cluster.directory, "--json").stdout
    assert len(re.findall(r'"kind": ?"import"', events)) == 1
    expected = ["1", "2"] if root_secret == "kept" else ["1"]
    assert sorted(re.findall(r"Tokens were revoked: (\d+)", events)) == expected
    assert events.count("The keys of the tokens changed") == (root_secret != "kept")


def test_gateway_cannot_upload_for_a_revoked_device_until_it_is_readmitted(start_cluster):
    cluster = start_cluster(settings=IMMEDIATE_PUBLICATION)
    device, old_token = RawDevice(cluster.connection, "a"), issue_token(cluster, "a")
    device.token = cluster.connection.gateway_token
    device.publish_update(create_payload(), first_base := device.check_in())
    for _ in range(2):
        base = device.check_in()
        run_fedpace("revoke", cluster.directory, "a", "--yes")
        assert_refusal(device.upload_payload(base, create_payload()), "forbidden")
        assert device.get_receipt(first_base).status == 200
        run_fedpace("readmit", cluster.directory, "a")
        assert device.upload_payload(base, create_payload()).status == 200
        assert get_status(cluster, old_token) == 401
        assert device.wait_for_outcome(base)["status"] == "applied"


def test_body_that_follows_a_revocation_is_refused(start_cluster):
    cluster = start_cluster()
    device, payload = RawDevice(cluster.connection, "a"), create_payload()
    base, address = device.check_in(), cluster.connection.urls[0].removeprefix("http://")
    headers = {name.lower(): value for name, value in build_upload_headers(base, payload).items()}
    headers |= {"authorization": f"Bearer {device.token}", "content-length": str(len(payload))}

    def generate_body():
        yield payload[:4]
        run_fedpace("revoke", cluster.directory, "a", "--yes")
        yield payload[4:]

    with closing(http.client.HTTPConnection(address, timeout=60)) as client:
        client.request("PUT", "/v1/models/default/updates/0/a", generate_body(), headers)
        assert client.getresponse().status == 401


def test_events_name_a_readmission_and_omit_an_unchanged_pause(start_cluster):
    directory = start_cluster().directory
    run_fedpace("config", "set", directory, "max_staleness=5000")
    run_fedpace("revoke", directory, "a", "--yes")
    run_fedpace("readmit", directory, "a")
    output = run_fedpace("events", directory, "--json").stdout
    assert (output.count("were revoked: 1"), output.count("were readmitted: 1")) == (1, 1)
    assert "resumed" not in output


def test_node_without_a_quorum_does_not_confirm_that_a_device_is_revoked(start_cluster):
    """It cannot know whether the other nodes have readmitted the device."""
    cluster = start_cluster(node_count=3)
    device = RawDevice(cluster.connection, "a")
    device.token = cluster.connection.gateway_token
    base = device.check_in()
    run_fedpace("revoke", cluster.directory, "a", "--yes")
    requests = [
        lambda: device.send_request("check-in/a"),
        lambda: device.upload_payload(base, create_payload()),
        lambda: device.send_request("validations/1/a", {}, "PUT", b""),
    ]
    assert [send_request().status for send_request in requests] == [403] * 3
    for name in ("node2", "node3"):
        cluster.kill_node(name)
    assert [send_request().status for send_request in requests] == [503] * 3


class RevocationLostError(Exception):
    """Distinguishes the expected failure from a failed assertion in the setup."""


_NO_EVIDENCE = pytest.mark.xfail(
    strict=True, raises=RevocationLostError, reason="only the lost ledger has the revocation"
)


def start_archived_cluster(start_cluster, tmp_path):
    (archive := tmp_path / "archive").mkdir()
    settings = [*IMMEDIATE_PUBLICATION, "seal_bytes=1024", f"retention.archive_url={archive}"]
    return start_cluster(settings=settings)


def revoke_as_another_operator(cluster, subjects=("device:a",), *, waits_for_archive=False):
    """Change only the ledger, and not the cluster's `admin/`."""
    record = CredentialsRecord(minimum_generations=dict.fromkeys(subjects, 1))
    call_admin(cluster.connection, lambda client: client.commit_record(record))
    if not waits_for_archive:
        return
    sequence = call_admin(cluster.connection, lambda client: client.get_metadata()).sequence

    def upload_and_check_archive():
        RawDevice(cluster.connection).publish_update(create_payload())
        metadata = call_admin(cluster.connection, lambda client: client.get_metadata())
        return metadata.archived_sequences.get("*", 0) >= sequence

    wait_until(upload_and_check_archive)


def check_recovered_revocation(cluster, tmp_path, token, *options):
    options += "--base-port", 0, "--next-version=100000", "--credentials-from", cluster.directory
    run_fedpace("import", tmp_path / "backup", tmp_path / "new", *options)
    with LocalCluster(tmp_path / "new") as restored:
        if (status := get_status(restored, token)) != 401:
            raise RevocationLostError(f"status={status}, expected 401")
        assert get_status(restored, restored.connection.get_device_token("a")) == 200


@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    "evidence",
    ["running nodes", "refusing nodes", "archive", pytest.param("none", marks=_NO_EVIDENCE)],
)
def test_recovery_keeps_another_operators_revocation(start_cluster, tmp_path, evidence):
    cluster = start_archived_cluster(start_cluster, tmp_path)
    token = cluster.connection.get_device_token("a")
    run_fedpace("export", cluster.directory, tmp_path / "backup")
    subjects = ["device:a", *["administrator:default"] * (evidence == "refusing nodes")]
    revoke_as_another_operator(cluster, subjects, waits_for_archive=evidence == "archive")
    if evidence in ("archive", "none"):
        cluster.stop_nodes()
    check_recovered_revocation(
        cluster, tmp_path, token, *["--keep-archive"] * (evidence == "archive")
    )


@pytest.mark.timeout(300)
@pytest.mark.parametrize("keeps_root_secret", [True, False])
def test_recovery_from_the_export_of_a_move_keeps_later_revocations(
    start_cluster, tmp_path, keeps_root_secret
):
    cluster = start_archived_cluster(start_cluster, tmp_path)
    run_fedpace("pause", cluster.directory, "--yes")
    run_fedpace("export", cluster.directory, tmp_path / "backup")
    cluster.stop_nodes()
    options = ["--base-port", 0, "--keep-version"]
    options += ["--credentials-from", cluster.directory] * keeps_root_secret
    run_fedpace("import", tmp_path / "backup", tmp_path / "moved", *options, "--keep-archive")
    with LocalCluster(tmp_path / "moved") as moved:
        token = moved.connection.get_device_token("a")
        run_fedpace("resume", moved.directory)
        revoke_as_another_operator(moved, waits_for_archive=True)
    check_recovered_revocation(moved, tmp_path, token, "--keep-archive")


@pytest.mark.timeout(300)
async def test_seal_of_a_node_that_started_earlier_has_later_revocations(start_cluster, tmp_path):
    """After a failover, the publisher can have a lower incarnation than the export's writer."""
    cluster = await asyncio.to_thread(start_archived_cluster, start_cluster, tmp_path)
    await asyncio.to_thread(run_fedpace, "export", cluster.directory, tmp_path / "backup")
    await asyncio.to_thread(revoke_as_another_operator, cluster, waits_for_archive=True)
    metadata = (await read_importable_state(open_export(tmp_path / "backup"))).metadata
    snapshot = (seal := metadata.get_last_seal()).snapshot
    name = parse_file_name(snapshot.file_name)._replace(writer="node2", incarnation=10**6)
    snapshot = msgspec.structs.replace(snapshot, file_name=str(name))
    metadata.seals[-1] = msgspec.structs.replace(seal, snapshot=snapshot)
    revocations = await read_later_revocations(metadata, None, pytest.fail, reads_archive=True)
    assert revocations.minimum_generations["device:a"] == 1
