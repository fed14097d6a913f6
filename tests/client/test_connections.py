"""Forward proxies, TLS and forked processes."""

import asyncio
import base64
import contextlib
import datetime
import gc
import multiprocessing
import ssl

import aiohttp
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec

from fedpace.client.connections import create_ssl_context, select_proxy
from fedpace.client.device import AsyncDeviceClient, DeviceClient
from fedpace.client.retry import RetryPolicy, TransientError
from fedpace.client.transport import Exchange, Transport
from fedpace.deployment import certificates
from fedpace.errors import InputError, UnavailableError
from tests.support.protocol_vectors import format_response, format_vector
from tests.support.traffic import open_device

ONE_ATTEMPT = RetryPolicy(deadline_seconds=0)


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in ("http_proxy", "https_proxy", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)


@pytest.mark.parametrize(
    ("variables", "options", "is_proxied"),
    [
        ({"http_proxy": "{}"}, {}, True),
        ({"https_proxy": "{}"}, {}, False),
        ({"http_proxy": "{}", "no_proxy": "127.0.0.1"}, {}, False),
        ({"http_proxy": "{}"}, {"proxy": False}, False),
        ({"no_proxy": "*"}, {"proxy": "{}"}, True),
    ],
)
async def test_forward_proxy(nodes, monkeypatch, variables, options, is_proxied):
    node_url, proxy_url = nodes.urls
    for name, value in variables.items():
        monkeypatch.setenv(name, value.format(proxy_url))
    options = {name: value and proxy_url for name, value in options.items()}
    nodes.responses.append(format_vector("train"))
    async with AsyncDeviceClient(node_url, "model", "meter", "secret", **options) as client:
        await client.check_in()
    assert nodes.requests[0].head.split()[1].startswith(node_url) == is_proxied


async def test_refused_tunnel_names_the_proxy_without_its_password(nodes):
    node_url, proxy_url = nodes.urls[0].replace("http", "https"), nodes.urls[1]
    proxy = proxy_url.replace("http://", "meter:hunter2@")
    nodes.responses.append(format_response(407, ""))
    client = AsyncDeviceClient(node_url, "model", "m", "t", proxy=proxy, retry_policy=ONE_ATTEMPT)
    async with client:
        with pytest.raises(UnavailableError, match=f"proxy {proxy_url}.*status 407") as error:
            await client.check_in()
    assert "hunter2" not in str(error.value)
    assert nodes.requests[0].head.startswith("CONNECT")
    assert base64.b64encode(b"meter:hunter2").decode() in nodes.requests[0].head


@pytest.mark.parametrize("expect_continue", [True, False])
async def test_connection_closed_before_an_upload_logs_no_traceback(
    nodes, monkeypatch, caplog, expect_continue
):
    """A killed node's connection can close after the pool has handed it out."""
    connect = aiohttp.TCPConnector.connect

    async def connect_and_close(*arguments, **options):
        connection = await connect(*arguments, **options)
        asyncio.get_running_loop().call_soon(connection.transport.close)
        return connection

    monkeypatch.setattr(aiohttp.TCPConnector, "connect", connect_and_close)
    nodes.responses.append(b"")  # From Python 3.12 on, a request can leave before the close.
    transport = Transport(nodes.urls, "secret")
    with pytest.raises(TransientError, match=r"Client|Disconnected"):
        await transport.send_request(
            nodes.urls[0], Exchange("PUT", "/update", {}, b"payload", expect_continue)
        )
    await transport.close()
    gc.collect()  # A task logs an unretrieved exception when it is finalized.
    assert not caplog.text


def test_unsupported_proxy_is_refused_without_its_password():
    with pytest.raises(InputError, match="must have the form") as error:
        select_proxy("http://127.0.0.1", "socks5://meter:hunter2@127.0.0.1")
    assert "hunter2" not in str(error.value)


@pytest.mark.parametrize("curve", [ec.SECP256R1(), ec.SECP384R1()], ids=["p256", "p384"])
def test_client_accepts_a_tls_1_2_certificate_on_either_curve(tmp_path, monkeypatch, curve):
    monkeypatch.setattr(ec, "SECP256R1", lambda: curve)
    files = certificates.create_authority().issue_node_files(tmp_path, "node1", ["proxy.example"])
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.maximum_version = ssl.TLSVersion.TLSv1_2
    server_context.load_cert_chain(files.certificate_path, files.key_path)
    requests, responses = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = server_context.wrap_bio(requests, responses, server_side=True)
    client = create_ssl_context(files.authority_path).wrap_bio(
        responses, requests, server_hostname="proxy.example"
    )
    for endpoint in (client, server) * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    certificate = x509.load_der_x509_certificate(client.getpeercert(binary_form=True))
    assert (client.version(), certificate.public_key().curve.name) == ("TLSv1.2", curve.name)


def test_missing_authority_file_is_named(tmp_path):
    with pytest.raises(FileNotFoundError, match=r"ca\.pem"):
        create_ssl_context(tmp_path / "ca.pem")


def test_certificates_are_valid_for_a_device_whose_clock_shows_1970(tmp_path):
    files = certificates.create_authority().issue_node_files(tmp_path, "node1", [])
    for path in (files.authority_path, files.certificate_path):
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        assert certificate.not_valid_before_utc.timestamp() == 0


@pytest.mark.parametrize(("is_early", "expected"), [(True, "clock"), (False, "ssl_context")])
async def test_certificate_error_names_its_cause(tmp_path, monkeypatch, is_early, expected):
    if is_early:
        tomorrow = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
        monkeypatch.setattr(certificates, "_VALIDITY_START", tomorrow)
    files = certificates.create_authority().issue_node_files(tmp_path, "node1", [])
    context = files.create_context(ssl.Purpose.CLIENT_AUTH)
    async with await asyncio.start_server(print, "127.0.0.1", ssl=context) as server:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        ssl_context = create_ssl_context(files.authority_path) if is_early else None
        async with AsyncDeviceClient(url, "model", "m", "t", ssl_context=ssl_context) as client:
            with pytest.raises(InputError, match=f"check .*{expected}"):
                await client.check_in()


def check_in_and_close(client: DeviceClient) -> None:
    with client:
        assert client.check_in().version == 0


def test_parent_and_forked_child_both_use_one_client(start_cluster):
    with open_device(start_cluster(tls="on").connection, "meter") as client:
        client.check_in()
        child = multiprocessing.get_context("fork").Process(
            target=check_in_and_close, args=[client]
        )
        child.start()
        child.join(120)
        child.kill()
        assert child.exitcode == 0
        assert client.check_in().version == 0


async def test_link_that_is_slower_than_the_failover_time_makes_progress(nodes, create_client):
    class DelayedResponse:
        def __await__(self):
            return asyncio.sleep(0.5, format_vector("train")).__await__()

    nodes.readiness_response = DelayedResponse()
    policy = RetryPolicy(deadline_seconds=30, failover_seconds=0.05, maximum_backoff_seconds=0.001)
    client = create_client(*[DelayedResponse()] * 1000, retry_policy=policy)
    assert (await client.check_in()).action == "train"
