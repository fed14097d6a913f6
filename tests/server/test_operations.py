"""The operator's commands and endpoints, against real nodes."""

import re

import pytest
from prometheus_client.parser import text_string_to_metric_families

from fedpace.ledger.records import CredentialsRecord
from fedpace.monitoring.problems import BLOCKING_CODES
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.protocol.tokens import format_subject, verify_token
from fedpace.server.authentication import read_root_secret
from tests.support.installations import restart_node, run_fedpace, send_request
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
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

HELD_BUFFER = [
    "policy.options.buffer_size=100",
    "minimum_interval_seconds=300",
    "maximum_interval_seconds=300",
]
MARKUP_ID = "[red]<b>a/b?c#d</b> ü"
ADMIN_ENDPOINTS = [
    ("GET", "admin/status"),
    ("GET", "admin/metadata"),
    ("GET", "admin/versions"),
    ("GET", "admin/events"),
    ("GET", "admin/decisions"),
    ("GET", "admin/devices/a"),
    ("GET", "/metrics"),
    ("GET", "/dashboard"),
    ("GET", "admin/history"),
    ("POST", "admin/extents"),
    ("POST", "admin/records"),
    ("POST", "admin/rollback"),
    ("POST", "admin/channels"),
    ("POST", "admin/label-counts"),
]
READ_ONLY_COUNT = 8


def get_problem_codes(connection):
    return {problem.code for problem in get_status(connection).problems}


def upload_update(connection, device_id, check_in=None):
    return upload_constant(connection, device_id, 1.0, check_in)


def corrupt_and_restart(cluster, extent):
    (path,) = cluster.directory.rglob(extent.file_name)
    with path.open("r+b") as file:
        file.seek(extent.offset)
        file.write(b"corrupt!")
    restart_node(cluster, "node1")


def test_rollback_restores_weights_under_a_new_version(start_cluster):
    cluster = start_cluster(settings=[*FAST_SETTINGS, "seal_bytes=1024", "max_staleness=1"])
    connection, directory = cluster.connection, cluster.directory
    for _ in range(5):
        upload_and_resolve(connection, MARKUP_ID)
    run_fedpace("config", "set", directory, *HELD_BUFFER, "--yes")
    with open_device(connection, "late") as device:
        old_check_in = device.check_in()
    assert upload_update(connection, MARKUP_ID).status == "pending"

    run_fedpace("rollback", directory, 1, input_text="n\n", expected_status=1)
    assert "Version 6 has" in run_fedpace("rollback", directory, 1, input_text="y\n").stdout
    assert "not_found" in run_fedpace("rollback", directory, 99, "-y", expected_status=1).stderr
    versions = {item["version"]: item for item in run_json("versions", directory)}
    assert list(versions) == [6, 5, 4, 3, 2, 1, 0]
    assert (versions[6]["digest"], versions[6]["restored_version"]) == (versions[1]["digest"], 1)

    with pytest.raises(RefusedError, match=Reason.TOO_STALE):
        upload_update(connection, "late", old_check_in)
    refusals = run_json("receipt", directory, "late")["refusals"]
    assert [(item["base_version"], item["reason"]) for item in refusals] == [(5, "too_stale")]
    receipts = run_json("receipt", directory, MARKUP_ID)["receipts"]
    assert [item.get("reason") for item in receipts] == ["rolled_back", *[None] * 5]
    assert [item["base_version"] for item in run_json("lineage", directory, 3)["updates"]] == [2]
    assert MARKUP_ID in run_fedpace("lineage", directory, 6).stdout
    assert run_json("verify", directory)["verified_version_count"] == 7


def test_publication_after_rollback_does_not_need_the_old_file(start_cluster):
    """That file may be only in an archive, whose outage must not stop publication."""
    cluster = start_cluster(settings=FAST_SETTINGS)
    connection = cluster.connection
    upload_and_resolve(connection, "a")
    metadata = call_admin(connection, lambda client: client.get_metadata())
    extent = metadata.versions[1].training.extent
    upload_and_resolve(connection, "a")
    run_fedpace("rollback", cluster.directory, 1, "--yes")
    corrupt_and_restart(cluster, extent)
    upload_and_resolve(connection, "a")
    assert get_status(connection).version == 4


def test_pause_drains_the_buffer_and_resume_accepts_again(start_cluster):
    cluster = start_cluster(settings=["policy.name=fedbuff", *HELD_BUFFER])
    connection = cluster.connection
    assert upload_update(connection, "a").status == "pending"
    assert "version 1, with 0" in run_fedpace("pause", cluster.directory, "--yes").stdout
    with open_device(connection, "b") as device:
        assert device.check_in().action == "wait"
    assert "paused" in get_problem_codes(connection)
    run_fedpace("resume", cluster.directory)
    assert upload_update(connection, "b").status == "pending"


def test_smaller_buffer_takes_effect_before_the_next_version(start_cluster):
    settings = [
        "policy.name=fedbuff",
        "policy.options.buffer_size=100",
        "minimum_interval_seconds=0",
    ]
    cluster = start_cluster(settings=settings)
    upload_update(cluster.connection, "a")
    run_fedpace("config", "set", cluster.directory, "policy.options.buffer_size=1", "--yes")
    assert get_status(cluster.connection).buffer_size == 1
    wait_until(lambda: get_status(cluster.connection).version == 1)
    assert run_json("verify", cluster.directory)["update_count"] == 1


def test_invalid_setting_is_refused_and_destructive_one_is_confirmed(start_cluster):
    directory = start_cluster().directory
    before = run_json("config", "show", directory)
    # A later release with other defaults must replay this ledger with these.
    assert "learning_rate" in before["policy"]["options"]
    for assignment, expected in [
        ("max_stalenes=3", "max_stalenes"),
        ("evaluation.hook=absent:score", "absent:score"),
        ("retention.prune_after_versions=5", "will be deleted"),
    ]:
        result = run_fedpace("config", "set", directory, assignment, expected_status=1)
        assert expected in result.stderr
    assert run_json("config", "show", directory) == before


def test_regressed_version_is_not_offered_for_inference(start_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY), prepend=":")
    hook = "evaluation.hook=tests.support.hooks:measure_distance"
    connection = start_cluster(settings=[*FAST_SETTINGS, hook]).connection
    # The first weight becomes 1, 1.04, 1.08, 100, 1000 and 1. Two small regressions add up.
    for delta, expected in [(1, 1), (0.04, 2), (0.04, 2), (98.92, 2), (900, 2), (-999, 6)]:
        version = upload_and_resolve(connection, "a", delta).version

        def is_evaluated():
            report = call_admin(connection, lambda client: client.list_versions(1, None))[0]
            return report.is_accepted is not None

        wait_until(is_evaluated)
        with open_device(connection, "a") as device:
            assert device.check_in().inference_version == expected
        assert ("model_regressed" in get_problem_codes(connection)) == (expected != version)


def test_served_weights_that_are_lost_at_a_hook_removal_need_a_rollback(start_cluster, monkeypatch):
    """Publishing without them would serve the weights that the hook has rejected."""
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY), prepend=":")
    hook = "evaluation.hook=tests.support.hooks:measure_distance"
    cluster = start_cluster(settings=[*FAST_SETTINGS, hook])
    connection = cluster.connection
    upload_and_resolve(connection, "a", 1)
    wait_until(lambda: get_status(connection).inference_version == 1)
    upload_and_resolve(connection, "a", 10)
    extent = call_admin(connection, lambda client: client.get_metadata()).inference.extent
    corrupt_and_restart(cluster, extent)
    run_fedpace("config", "set", cluster.directory, "evaluation.hook=", "--yes")
    upload_update(connection, "a")

    def get_failure_message():
        problems = get_status(connection).problems
        return next((item.message for item in problems if item.code == "publication_failing"), "")

    assert "the served weights are lost" in wait_until(get_failure_message)
    assert get_status(connection).inference_version == 1
    run_fedpace("rollback", cluster.directory, 0, "--yes")
    assert upload_and_resolve(connection, "a").status == "applied"


def test_status_and_health_report_a_lost_node_and_a_lost_quorum(start_cluster):
    cluster = start_cluster(node_count=3, settings=FAST_SETTINGS)
    connection = cluster.connection
    upload_and_resolve(connection, "a")
    assert "median 0" in run_fedpace("status", cluster.directory).stdout
    cluster.kill_node("node3")
    upload_and_resolve(connection, "a")
    status = get_status(connection)
    assert (status.has_quorum, status.version, status.nodes["node3"]) == (True, 2, None)
    assert send_request(connection, "/health", token=None).status == 200
    cluster.kill_node("node2")
    assert not run_json("status", cluster.directory)["has_quorum"]
    response = send_request(connection, "/health", token=None)
    assert response.status == 503
    assert "no_quorum" in response.decode_json()["problems"]


def test_alert_rules_use_only_exported_metrics(start_cluster):
    connection = start_cluster(settings=FAST_SETTINGS).connection
    upload_and_resolve(connection, "a")
    text = send_request(connection, "/metrics", token=connection.monitor_token).body.decode()
    families = list(text_string_to_metric_families(text))
    samples = {
        (sample.name, *sample.labels.values()): sample.value
        for family in families
        for sample in family.samples
    }
    assert samples["fedpace_version",] == samples["fedpace_updates_total", "applied"] == 1
    names = {key[0] for key in samples} | {family.name for family in families}
    used_names = set(
        re.findall(r"fedpace_\w+", (REPOSITORY_DIRECTORY / "deploy/alerts.yml").read_text())
    )
    assert used_names
    assert used_names <= names
    assert ("fedpace_version_age_seconds", connection.model_name) in samples


def test_alert_rules_page_for_every_blocking_problem_and_separate_the_models():
    text = (REPOSITORY_DIRECTORY / "deploy/alerts.yml").read_text()
    paged, not_ticketed = re.findall(r'code[=!]~"([^"]+)"', text)
    assert paged == not_ticketed
    assert set(paged.split("|")) >= BLOCKING_CODES
    assert "min by (job, model) (fedpace_version_age_seconds)" in text


def test_every_problem_code_has_a_runbook():
    paths = (REPOSITORY_DIRECTORY / "src/fedpace").rglob("*.py")
    source = "".join(path.read_text() for path in paths)
    codes = set(re.findall(r'Problem\(\s*"(\w+)"', source))
    # The trend passes its problem codes on, and has no other strings of several words.
    trend_source = (REPOSITORY_DIRECTORY / "src/fedpace/monitoring/trend.py").read_text()
    codes |= set(re.findall(r'"([a-z]+_[a-z_]+)"', trend_source))
    headings = re.findall(
        r"^## `(\w+)`", (REPOSITORY_DIRECTORY / "docs/guides/runbooks.md").read_text(), re.M
    )
    assert codes == set(headings)


def test_admin_endpoints_refuse_missing_wrong_and_revoked_credentials(start_cluster):
    cluster = start_cluster()
    connection = cluster.connection

    def get_statuses(token):
        return [
            send_request(connection, path, token=token, method=method).status
            for method, path in ADMIN_ENDPOINTS
        ]

    count, admin_token = len(ADMIN_ENDPOINTS), connection.admin_token
    assert get_statuses(admin_token) == [200] * 9 + [400] * 5
    assert get_statuses(None) == get_statuses(admin_token[:-4] + "0000") == [401] * count
    assert get_statuses(connection.get_device_token("a")) == [403] * count
    assert get_statuses(connection.gateway_token) == [403] * count
    assert get_statuses(connection.monitor_token) == [200] * READ_ONLY_COUNT + [403] * 6
    claims = verify_token(read_root_secret(cluster.directory / "node1/credentials"), admin_token)
    record = CredentialsRecord(minimum_generations={format_subject(claims.role, claims.name): 1})
    call_admin(connection, lambda client: client.commit_record(record))
    assert get_statuses(admin_token) == [401] * count
