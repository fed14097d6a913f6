"""Running nodes report the expiry of their certificates, and use renewed ones."""

import datetime
import http.client
import ssl
from contextlib import closing

from fedpace.deployment import certificates
from fedpace.deployment.launcher import LocalCluster
from tests.support.certificates import issue_certificate
from tests.support.installations import (
    create_test_installation,
    restart_node,
    run_fedpace,
    send_request,
)
from tests.support.waiting import wait_until

_DAY_SECONDS = 86400


def get_certificate_problems(connection):
    status = send_request(connection, "admin/status", token=connection.monitor_token).decode_json()
    return {item["code"]: item["message"] for item in status["problems"] if "cert" in item["code"]}


def get_unverified_statuses(connection):
    """Return the statuses of /ready and /health, as a balancer that verifies nothing sees them."""
    context, statuses = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), []
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    for path in ("/ready", "/health"):
        address = connection.list_addresses()[0]
        with closing(http.client.HTTPSConnection(*address, context=context)) as client:
            client.request("GET", path)
            statuses.append(client.getresponse().status)
    return statuses


def test_node_certificate_is_reported_until_its_renewal(start_cluster):
    cluster = start_cluster(tls="on")
    connection, node_directory = cluster.connection, cluster.directory / "node1"
    assert not get_certificate_problems(connection)

    issue_certificate(node_directory, 29 * _DAY_SECONDS)
    problems = wait_until(lambda: get_certificate_problems(connection))
    assert "node certificate" in problems["certificate_expiring"]
    metrics = send_request(connection, "/metrics", token=connection.monitor_token).body
    assert b'fedpace_certificate_remaining_seconds{certificate="node"} 2.505' in metrics
    assert get_unverified_statuses(connection) == [200, 200]

    issue_certificate(node_directory, -1)
    wait_until(lambda: get_unverified_statuses(connection) == [503, 503])

    run_fedpace("node", "certify", cluster.directory, "node1")
    cluster.wait_until_ready()
    assert not get_certificate_problems(connection)


def test_damaged_key_is_reported_and_leaves_the_node_serving(start_cluster):
    cluster = start_cluster(tls="on")
    (cluster.directory / "node1/credentials/node.key").write_text("damaged")
    wait_until(lambda: "certificate_invalid" in get_certificate_problems(cluster.connection))
    run_fedpace("node", "certify", cluster.directory, "node1")
    wait_until(lambda: not get_certificate_problems(cluster.connection))


def test_authority_is_reported_until_a_restart_with_its_renewal(start_cluster, monkeypatch):
    monkeypatch.setattr(certificates, "AUTHORITY_LIFETIME", datetime.timedelta(days=29))
    cluster = start_cluster(tls="on")
    old_connection = cluster.connection  # It keeps trusting the first copy of the authority.
    assert "authority" in get_certificate_problems(old_connection)["certificate_expiring"]
    proxy_authority = certificates.create_authority().issue_node_files(
        cluster.directory / "proxy", "proxy", []
    )
    with old_connection.authority_path.open("a") as file:
        file.write(proxy_text := proxy_authority.authority_path.read_text())

    run_fedpace("node", "certify", cluster.directory, "node1", "--renew-authority")
    assert old_connection.authority_path.read_text().endswith(proxy_text)
    assert get_certificate_problems(old_connection)
    restart_node(cluster, "node1")
    assert not get_certificate_problems(old_connection)


def test_cluster_with_expired_certificates_forms_after_a_renewal_without_a_restart(tmp_path):
    """Every peer and etcd connection then needs the new certificates at both ends."""
    names = create_test_installation(tmp_path, node_count=3, tls="on").node_urls
    for name in names:
        issue_certificate(tmp_path / name, -1)
    cluster = LocalCluster(tmp_path)
    try:
        cluster.start_nodes()
        for name in names:
            wait_until(lambda name=name: "waiting" in cluster.get_log_path(name).read_text())
        for name in names:
            issue_certificate(tmp_path / name, 365 * _DAY_SECONDS)
        cluster.wait_until_ready(60)
    finally:
        cluster.stop_nodes(timeout_seconds=0)
