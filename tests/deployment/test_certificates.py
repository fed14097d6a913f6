"""Node certificates, in handshakes between in-memory TLS endpoints."""

import contextlib
import ssl

import pytest

from fedpace.deployment.certificates import create_authority, load_authority, read_aliases
from fedpace.deployment.node_files import load_node_config, write_node_files
from fedpace.server.directory import NodeDirectory
from tests.support.installations import create_test_installation, run_fedpace


def complete_handshake(client_files, server_files, host):
    forward, backward = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_files.create_context(ssl.Purpose.SERVER_AUTH)
    server = server_files.create_context(ssl.Purpose.CLIENT_AUTH)
    for context in (client, server):
        context.verify_flags |= ssl.VERIFY_X509_STRICT
    endpoints = [
        client.wrap_bio(backward, forward, server_hostname=host),
        server.wrap_bio(forward, backward, server_side=True),
    ]
    for endpoint in endpoints * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    assert all(endpoint.getpeercert() for endpoint in endpoints)


@pytest.mark.parametrize("host", ["one.example", "192.0.2.1", "127.0.0.1", "localhost", "::1"])
def test_node_certificate_passes_strict_verification_as_client_and_server(tmp_path, host):
    create_authority().save_files(tmp_path)
    files = load_authority(tmp_path).issue_node_files(
        tmp_path / "node", "node1", ["one.example", "192.0.2.1"]
    )
    complete_handshake(files, files, host)


def test_certificate_is_refused_for_another_host(tmp_path):
    files = create_authority().issue_node_files(tmp_path, "node1", ["one.example"])
    with pytest.raises(ssl.SSLCertVerificationError):
        complete_handshake(files, files, "two.example")


def test_node_of_another_installation_is_refused(tmp_path):
    own, other = (create_authority().issue_node_files(tmp_path / name, name, []) for name in "ab")
    other.authority_path.write_bytes(own.authority_path.read_bytes())
    with pytest.raises(ssl.SSLCertVerificationError):
        complete_handshake(other, own, "localhost")


def test_renewal_and_replacement_keep_the_aliases(tmp_path):
    connection, node = create_test_installation(tmp_path), NodeDirectory(tmp_path / "node1")
    run_fedpace("node", "certify", tmp_path, "node1", "--aliases", "127.0.0.9")
    run_fedpace("node", "certify", tmp_path, "node1")
    write_node_files(node, load_node_config(node), connection.admin_directory)
    assert read_aliases(node.credentials_directory) == ["127.0.0.9"]
    run_fedpace("node", "certify", tmp_path, "node1", "--aliases", "")
    assert read_aliases(node.credentials_directory) == []
