"""Costly key exchanges are limited, and no client is refused for that."""

import asyncio
import contextlib
import ssl
from types import SimpleNamespace

import pytest
from hypothesis import given, strategies

from fedpace.client.connections import create_ssl_context
from fedpace.deployment.certificates import create_authority
from fedpace.transport.http import device_tls, ticket_keys
from fedpace.transport.openssl import prefer_aes_128

_GROUP_IDS = {"prime256v1": b"\x00\x17", "secp384r1": b"\x00\x18", "X25519": b"\x00\x1d"}


def create_client_hello(curve_name):
    """Return a real ClientHello, in which `curve_name` is the only group."""
    context, output = ssl.create_default_context(), ssl.MemoryBIO()
    context.set_ecdh_curve(curve_name)
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="node").do_handshake()
    return output.read()


def add_p256_support(hello, curve_name):
    """Python sets only one group. This extends that list, and the three lengths around it."""
    group = _GROUP_IDS[curve_name]
    extension = b"\x00\x0a\x00\x04\x00\x02" + group
    assert hello.count(extension) == 1
    result = bytearray(hello.replace(extension, b"\x00\x0a\x00\x06\x00\x04" + group + b"\x00\x17"))
    suites_offset = 44 + hello[43]
    extensions_offset = suites_offset + 4 + int.from_bytes(hello[suites_offset:][:2])
    for offset in (3, 7, extensions_offset):
        result[offset : offset + 2] = (int.from_bytes(hello[offset:][:2]) + 2).to_bytes(2)
    return bytes(result)


def is_retry_requested(context, hello):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    incoming.write(hello)
    with pytest.raises(ssl.SSLWantReadError):  # A refusal would be another SSLError.
        context.wrap_bio(incoming, outgoing, server_side=True).do_handshake()
    # The random value of a HelloRetryRequest is fixed; see RFC 8446, section 4.1.3.
    return outgoing.read()[11:15] == bytes.fromhex("cf21ad74")


@pytest.mark.parametrize(
    ("curve_name", "supports_p256", "is_limited"),
    [("secp384r1", True, True), ("secp384r1", False, False), ("X25519", True, False)],
)
def test_only_frequent_costly_handshakes_get_a_retry_request(
    tmp_path, monkeypatch, curve_name, supports_p256, is_limited
):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(device_tls, "time", clock)
    files = create_authority().issue_node_files(tmp_path, "node", [])
    contexts = device_tls.DeviceContexts(files)
    hello = create_client_hello(curve_name)
    hello = add_p256_support(hello, curve_name) if supports_p256 else hello
    stream = SimpleNamespace(peek_bytes=lambda: hello)
    first, *others = (contexts.select_context(stream) for _ in range(3))
    assert [is_retry_requested(context, hello) for context in others] == [is_limited] * 2
    assert (first not in others) == is_limited
    # From release 3.5 on, OpenSSL's own order of the groups can request a retry too.
    plain_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    plain_context.load_cert_chain(files.certificate_path, files.key_path)
    assert is_retry_requested(first, hello) == is_retry_requested(plain_context, hello)
    clock.seconds += 1
    assert contexts.select_context(stream) is first


def perform_handshake(contexts, client_context, session=None):
    """Return the client's end of a completed handshake."""
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, session=session)
    with contextlib.suppress(ssl.SSLWantReadError):
        client.do_handshake()
    to_server.write(hello := to_server.read())
    context = contexts.select_context(SimpleNamespace(peek_bytes=lambda: hello))
    server = context.wrap_bio(to_server, to_client, server_side=True)
    for end in [client, server] * 2:
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    client.do_handshake()
    return client


async def test_ticket_resumes_only_under_its_key_until_the_rotation(tmp_path, monkeypatch):
    files = create_authority().issue_node_files(tmp_path, "node", [])
    client_context = ssl.create_default_context(cafile=files.authority_path)
    client_context.check_hostname, client_context.maximum_version = False, ssl.TLSVersion.TLSv1_2

    def is_resumed(issuer, contexts):
        session = perform_handshake(issuer, client_context).session
        return perform_handshake(contexts, client_context, session).session_reused

    key = ticket_keys.TicketKey()
    first, second = (device_tls.DeviceContexts(files, key) for _ in range(2))
    assert not is_resumed(first, second)  # A key of zeros is never used.
    key.randomize_bytes()
    assert is_resumed(first, second)
    old_session, old_key = perform_handshake(first, client_context).session, bytes(key)
    monkeypatch.setattr(ticket_keys, "ROTATION_SECONDS", 0)
    rotation = asyncio.create_task(ticket_keys.rotate_ticket_key(key))
    while bytes(key) == old_key:
        await asyncio.sleep(0)
    rotation.cancel()
    assert not perform_handshake(first, client_context, old_session).session_reused
    assert is_resumed(second, first)


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_aes_128_is_preferred_and_the_whole_chain_is_sent(tmp_path, version):
    files = create_authority().issue_node_files(tmp_path, "node", [])
    client_context = ssl.create_default_context(cafile=files.authority_path)
    client_context.check_hostname, client_context.maximum_version = False, version
    with files.certificate_path.open("a") as file:
        file.write(files.authority_path.read_text())
    client = perform_handshake(device_tls.DeviceContexts(files), client_context)
    assert client.cipher()[0] in ("TLS_AES_128_GCM_SHA256", "ECDHE-ECDSA-AES128-GCM-SHA256")
    assert len(client._sslobj.get_unverified_chain()) == 2


@pytest.mark.parametrize("create_context", [ssl.create_default_context, create_ssl_context])
def test_only_the_python_client_gets_no_tls_1_3_ticket(tmp_path, create_context):
    files = create_authority().issue_node_files(tmp_path, "node", [])
    client_context = create_context(cafile=files.authority_path)
    client_context.check_hostname = False
    client_context.set_ecdh_curve("prime256v1")
    client = perform_handshake(device_tls.DeviceContexts(files), client_context)
    with pytest.raises(ssl.SSLWantReadError):
        client.read()
    assert client.session.has_ticket == (create_context is ssl.create_default_context)


@pytest.mark.parametrize("cipher_list", ["DEFAULT:@SECLEVEL=3", "ECDHE+AES256", "ECDHE+AESGCM"])
def test_preference_keeps_the_enabled_suites_and_the_security_level(cipher_list):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.set_ciphers(cipher_list)

    def get_policy():
        return {suite["name"] for suite in context.get_ciphers()}, context.security_level

    expected = get_policy()
    prefer_aes_128(context)
    assert get_policy() == expected


@given(strategies.binary(max_size=300))
def test_arbitrary_bytes_are_left_to_openssl(data):
    assert not device_tls.has_avoidable_costly_share(data.replace(b"\x33", b""))


def test_ticket_key_rotates_without_access_to_openssl(tmp_path, monkeypatch):
    monkeypatch.setattr("fedpace.transport.openssl._library", None)
    files = create_authority().issue_node_files(tmp_path, "node", [])
    client_context = ssl.create_default_context(cafile=files.authority_path)
    client_context.check_hostname, client_context.maximum_version = False, ssl.TLSVersion.TLSv1_2
    contexts = device_tls.DeviceContexts(files, key := ticket_keys.TicketKey())
    session = perform_handshake(contexts, client_context).session
    assert perform_handshake(contexts, client_context, session).session_reused
    key.randomize_bytes()
    assert not perform_handshake(contexts, client_context, session).session_reused
