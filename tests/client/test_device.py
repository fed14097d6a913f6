"""The Python clients against scripted responses."""

import asyncio
import time
from email.utils import formatdate

import msgspec
import numpy as np
import pytest

from fedpace.client import admin
from fedpace.client.device import DeviceClient, OutdatedVersionError
from fedpace.client.retry import RetryPolicy
from fedpace.client.transport import ProtocolError, Transport
from fedpace.errors import InputError, UnavailableError
from fedpace.model.encoding import Encoding
from fedpace.protocol.messages import CheckIn
from fedpace.protocol.reasons import RefusedError
from tests.support.protocol_vectors import (
    BASE_VERSION,
    DIGEST,
    PAYLOAD,
    RESPONSES,
    VECTORS,
    format_progress,
    format_range,
    format_response,
    format_vector,
)
from tests.support.waiting import wait_until_async

OFFER = CheckIn("train", 0, BASE_VERSION, DIGEST, len(PAYLOAD), BASE_VERSION, DIGEST)
DISCONNECT = b""


@pytest.mark.parametrize("name", RESPONSES)
async def test_response_vector(create_client, name):
    vector = RESPONSES[name]
    client = create_client(format_vector(name), retry_policy=RetryPolicy(deadline_seconds=0))
    try:
        call = client.check_in() if vector["call"] == "check-in" else client.get_receipt(7)
        result, value = "ok", await call
    except RefusedError as error:
        result, value = "refused", error
    except UnavailableError as error:
        result, value = "unavailable", error.__cause__
    assert result == vector["result"]
    assert {field: getattr(value, field) for field in vector["fields"]} == vector["fields"]


@pytest.mark.parametrize("vector", VECTORS["device_ids"])
async def test_device_id_vector(nodes, create_client, vector):
    await create_client(format_vector("train"), device_id=vector["device_id"]).check_in()
    assert nodes.requests[0].head.split()[1].endswith(f"/check-in/{vector['path_segment']}")


@pytest.mark.parametrize("vector", VECTORS["payloads"])
@pytest.mark.parametrize("is_named", [False, True], ids=["enumeration", "string"])
async def test_payload_vector(nodes, create_client, vector, is_named):
    encoding, tensors = Encoding[vector["encoding"].upper()], VECTORS["tensors"]
    if encoding == Encoding.INT8:
        specifications = [{"name": tensor["name"], "shape": tensor["shape"]} for tensor in tensors]
        nodes.responses.append(
            format_response(200, msgspec.json.encode({"tensors": specifications}))
        )
    client = create_client(format_vector("pending", digest=vector["digest"]))
    delta = np.concatenate([tensor["values"] for tensor in tensors], dtype=np.float32)
    argument = vector["encoding"] if is_named else encoding
    await client.upload_update(OFFER, delta, sample_count=1, encoding=argument)
    assert nodes.get_headers("fedpace-encoding")[-1] == vector["encoding"]
    assert nodes.requests[-1].body.hex() == vector["hex"]
    assert nodes.get_headers("fedpace-digest")[-1] == vector["digest"]


async def test_failures_are_retried_on_alternating_nodes(nodes, create_client):
    refusal, errors = format_vector("temporary_refusal", retry_after_seconds=0.001), []
    client = create_client(
        refusal, format_vector("proxy_error"), format_vector("train"), on_retry=errors.append
    )
    assert (await client.check_in()).version == 7
    first, second, third = nodes.get_headers("host")
    assert first == third != second
    assert [error.reason for error in errors] == ["unavailable", None]


@pytest.mark.parametrize("status", [200, 302, 400, 401, 403, 404, 413, 499])
async def test_answer_without_a_reason_code_moves_the_client_to_another_node(
    nodes, create_client, status
):
    client = create_client(format_response(status, "proxy text"), *[format_vector("train")] * 2)
    assert [(await client.check_in()).version for _ in range(2)] == [7, 7]
    first, second, third = nodes.get_headers("host")
    assert first != second == third


@pytest.mark.parametrize("status", [404, 499])
async def test_upload_outlasts_proxy_errors_from_every_node(nodes, create_client, status):
    failures = [format_response(status, "Client Closed Request")] * 3
    client = create_client(*failures, format_progress(10), format_vector("pending"))
    assert (await client.upload_payload(OFFER, PAYLOAD, sample_count=1)).status == "pending"
    assert nodes.requests[-1].body == PAYLOAD[10:]


async def test_check_in_sends_the_highest_version(nodes, create_client):
    await create_client(format_vector("train")).check_in()
    client = create_client(*[format_vector("train")] * 2, training_version=3, inference_version=5)
    await client.check_in()
    await client.check_in()
    assert nodes.get_headers("fedpace-highest-version") == [None, "5", "7"]


async def test_requests_return_the_last_position(nodes, create_client):
    answers = [format_vector("train", position="b"), format_vector("pending", position="c")]
    client = create_client(*answers, format_vector("train"), position="a")
    await client.check_in()
    await client.upload_payload(OFFER, PAYLOAD, sample_count=1)
    await client.check_in()
    assert [*nodes.get_headers("fedpace-position"), client.position] == list("abcc")


async def test_only_the_last_range_has_the_position(nodes, create_client):
    client = create_client(format_progress(20), format_vector("pending"), chunk_bytes=20)
    await client.upload_payload(OFFER, PAYLOAD, sample_count=1)
    assert nodes.get_headers("fedpace-position") == [None, "0"]


@pytest.mark.parametrize("method", ["upload_update", "upload_payload"])
async def test_unknown_encoding_is_refused(nodes, create_client, method):
    upload = getattr(create_client(), method)
    with pytest.raises(InputError, match=r"float32, float16, int8, .*got 'int4'"):
        await upload(OFFER, np.ones(7, np.float32), sample_count=1, encoding="int4")
    assert not nodes.requests


async def test_retry_after_beyond_the_deadline_ends_the_call(nodes, create_client):
    client = create_client(*[format_response(503, "proxy", "Retry-After: 3600")] * 2)
    with pytest.raises(UnavailableError, match="deadline_seconds=30"):
        await client.check_in()
    assert len(nodes.requests) == 2


@pytest.mark.parametrize(
    ("retry_after", "expected_seconds"),
    [
        ("Sun, 06 Nov 1994 08:49:37 GMT", 7),
        ("Sunday, 06-Nov-94 08:49:37 GMT", 7),
        ("Sun Nov  6 08:49:37 1994", 7),
        ("Sun, 06 Nov 1994 08:49:00 GMT", 0),
        ("Sun, 99999999999 Nov 1994 08:49:37 GMT", 0),
        ("soon", 0),
    ],
)
async def test_retry_after_date_counts_from_the_date_of_the_response(
    create_client, retry_after, expected_seconds
):
    header_lines, errors = (
        ["Date: Sun, 06 Nov 1994 08:49:30 GMT", f"Retry-After: {retry_after}"],
        [],
    )
    client = create_client(
        format_response(503, "proxy", *header_lines), format_vector("train"), on_retry=errors.append
    )
    await client.check_in()
    assert [error.retry_after_seconds for error in errors] == [expected_seconds]


async def test_retry_after_date_without_a_date_field_uses_the_local_clock(create_client):
    header_line, errors = f"Retry-After: {formatdate(time.time() + 3600, usegmt=True)}", []
    client = create_client(
        format_response(503, "proxy", header_line), format_vector("train"), on_retry=errors.append
    )
    await client.check_in()
    assert errors[0].retry_after_seconds == pytest.approx(3600, abs=60)


@pytest.mark.parametrize("is_paused", [True, False], ids=["paused", "without_quorum"])
async def test_silent_unready_node_is_abandoned(nodes, create_client, is_paused):
    nodes.readiness_response = asyncio.Future() if is_paused else format_vector("temporary_refusal")
    answer = asyncio.Future()
    policy = RetryPolicy(failover_seconds=0.2, idle_timeout_seconds=3600)
    client = create_client(answer, *[format_vector("train")] * 10, retry_policy=policy)
    assert (await client.check_in()).version == 7
    assert len(set(nodes.get_headers("host"))) == 2


async def test_silent_ready_node_keeps_the_request(nodes, create_client):
    answer = asyncio.Future()
    client = create_client(answer, retry_policy=RetryPolicy(failover_seconds=1))
    task = asyncio.create_task(client.check_in())
    await wait_until_async(lambda: nodes.probe_count == 2)
    answer.set_result(format_vector("train"))
    assert (await task).version == 7
    assert len(nodes.requests) == 1


async def test_close_ends_a_probe_that_outlasted_its_request(nodes, create_client):
    answer, nodes.readiness_response = asyncio.Future(), asyncio.Future()
    client = create_client(answer, retry_policy=RetryPolicy(failover_seconds=1))
    task = asyncio.create_task(client.check_in())
    await wait_until_async(lambda: nodes.probe_count == 1)
    [probe] = [item for item in asyncio.all_tasks() if "_probe_node" in repr(item.get_coro())]
    answer.set_result(format_vector("train"))
    await task
    await client.close()
    assert probe.cancelled()


async def test_idle_timeout_ends_a_request_to_a_ready_node(nodes, create_client):
    policy = RetryPolicy(failover_seconds=3600, idle_timeout_seconds=0.05, deadline_seconds=0)
    with pytest.raises(UnavailableError, match="no data for"):
        await create_client(asyncio.Future(), retry_policy=policy).check_in()


@pytest.mark.parametrize("lowered_field", ["version", "inference_version"])
async def test_delayed_check_in_is_discarded(nodes, create_client, lowered_field):
    delayed = asyncio.Future()
    client = create_client(delayed, format_vector("train"), format_vector("train", version=8))
    first_call = asyncio.create_task(client.check_in())
    await wait_until_async(lambda: nodes.requests)
    assert (await client.check_in()).version == 7
    delayed.set_result(format_vector("train", **{lowered_field: 5}))
    assert (await first_call).version == 8


@pytest.mark.parametrize("method", ["download_model", "download_inference_model"])
async def test_delayed_download_of_an_older_version_is_not_returned(nodes, create_client, method):
    delayed = asyncio.Future()
    download = getattr(create_client(delayed, format_response(200, PAYLOAD)), method)
    older_call = asyncio.create_task(download(OFFER))
    await wait_until_async(lambda: nodes.requests)
    await download(msgspec.structs.replace(OFFER, version=8, inference_version=8))
    delayed.set_result(format_response(200, PAYLOAD))
    with pytest.raises(OutdatedVersionError, match="version 7 is older than installed version 8"):
        await older_call


async def test_version_installed_before_a_restart_is_a_lower_bound(nodes, create_client):
    with pytest.raises(OutdatedVersionError):
        await create_client(training_version=8).download_model(OFFER)
    assert not nodes.requests


@pytest.mark.parametrize(
    ("responses", "chunk_bytes", "expected_ranges"),
    [
        ([format_range(0, 20), format_range(20)], 20, ["bytes=0-19", "bytes=20-27"]),
        ([format_response(200, bytes(28)), format_response(200, PAYLOAD)], None, [None, None]),
        ([format_range(0, 20), format_response(200, PAYLOAD)], 20, ["bytes=0-19", "bytes=20-27"]),
        ([format_range(4), format_range(0)], None, [None, None]),
    ],
    ids=["chunks", "wrong_digest", "range_ignored", "wrong_range"],
)
async def test_download_returns_verified_bytes(
    nodes, create_client, responses, chunk_bytes, expected_ranges
):
    model = await create_client(*responses, chunk_bytes=chunk_bytes).download_model(OFFER)
    assert model.weights.tobytes() == PAYLOAD
    assert not model.weights.flags.writeable
    assert nodes.get_headers("range") == expected_ranges


async def test_interrupted_download_resumes_at_its_offset(nodes, create_client):
    client = create_client(format_response(200, PAYLOAD)[:-18], format_range(10))
    assert (await client.download_model(OFFER)).weights.tobytes() == PAYLOAD
    assert nodes.get_headers("range") == [None, "bytes=10-27"]


async def test_backoff_does_not_grow_while_a_transfer_makes_progress(create_client):
    # Without the reset, the 27 delays would reach 0.001 * 2**13 seconds.
    responses = [format_range(first)[: first - 27 or None] for first in range(28)]
    policy = RetryPolicy(initial_backoff_seconds=0.001, deadline_seconds=2)
    model = await create_client(*responses, retry_policy=policy).download_model(OFFER)
    assert model.weights.tobytes() == PAYLOAD


async def test_interrupted_upload_asks_for_the_offset_and_resumes(nodes, create_client):
    unavailable = format_vector("temporary_refusal", retry_after_seconds=0.001)
    client = create_client(unavailable, format_progress(10), format_vector("pending"))
    assert (await client.upload_payload(OFFER, PAYLOAD, sample_count=1)).status == "pending"
    assert nodes.get_headers("content-range") == [None, "bytes */28", "bytes 10-27/28"]
    assert nodes.get_headers("expect") == ["100-continue", None, None]
    assert nodes.requests[-1].body == PAYLOAD[10:]


async def test_lost_response_is_recovered_without_sending_the_body_again(nodes, create_client):
    client = create_client(DISCONNECT, format_vector("applied"))
    assert (await client.upload_payload(OFFER, PAYLOAD, sample_count=1)).status == "applied"
    assert [request.body for request in nodes.requests] == [PAYLOAD, b""]


@pytest.mark.parametrize("expect_response", [b"", format_response(417, "Expectation Failed")])
async def test_upload_passes_a_proxy_without_100_continue(nodes, create_client, expect_response):
    nodes.expect_response = expect_response
    policy = RetryPolicy(deadline_seconds=10, idle_timeout_seconds=1, initial_backoff_seconds=0.001)
    client = create_client(format_vector("pending"), retry_policy=policy)
    await client.upload_payload(OFFER, PAYLOAD, sample_count=1)
    assert (nodes.get_headers("expect"), nodes.requests[0].body) == ([None], PAYLOAD)


async def test_upload_follows_an_offset_that_goes_back(nodes, create_client):
    responses = *map(format_progress, [20, 0, 20]), format_vector("pending")
    await create_client(*responses, chunk_bytes=20).upload_payload(OFFER, PAYLOAD, sample_count=1)
    assert nodes.get_headers("content-range") == ["bytes 0-19/28", "bytes 20-27/28"] * 2


async def test_digest_mismatch_restarts_the_upload_once(nodes, create_client):
    refusal = format_vector("refusal_with_escapes_in_its_message", reason="digest_mismatch")
    with pytest.raises(RefusedError, match="digest_mismatch"):
        await create_client(refusal, refusal).upload_payload(OFFER, PAYLOAD, sample_count=1)
    assert [request.body for request in nodes.requests] == [PAYLOAD, PAYLOAD]


@pytest.mark.parametrize(
    "response",
    [
        format_vector("pending", digest="0" * 64),
        format_response(200, "<html>Sign in</html>"),
        format_response(302, "", "Location: /login"),
        format_progress(29),
    ],
    ids=["other_digest", "captive_portal", "redirect", "offset_beyond_payload"],
)
async def test_unexpected_response_is_not_an_acknowledgement(create_client, response):
    with pytest.raises(ProtocolError):
        await create_client(response, response).upload_payload(OFFER, PAYLOAD, sample_count=1)


async def test_blocking_client_runs_inside_an_event_loop(nodes):
    nodes.responses.append(format_vector("train"))

    async def check_in():
        with DeviceClient(nodes.urls, "model", "meter", "secret") as client:
            return client.check_in()

    assert (await asyncio.to_thread(asyncio.run, check_in())).version == 7


@pytest.mark.parametrize(
    ("urls", "token", "message"),
    [([], "a", "at least one node"), ("node1:80", "a", "http://"), ("http://a", "a\n", "token")],
)
def test_invalid_arguments_are_refused(urls, token, message):
    with pytest.raises(InputError, match=message):
        DeviceClient(urls, "model", "meter", token)


async def test_admin_request_leaves_a_ready_node_that_does_not_answer(nodes, monkeypatch):
    monkeypatch.setattr(admin, "_CONTROL_IDLE_SECONDS", 0.5)
    nodes.responses = [asyncio.Future(), *[format_response(200, "7")] * 100]
    policy = RetryPolicy(failover_seconds=0.1, idle_timeout_seconds=3600, deadline_seconds=3600)
    async with admin.AdminClient(nodes.urls, "default", "token", retry_policy=policy) as client:
        assert await client.request_json("GET", "metadata", int) == 7
    assert len({request.headers["host"] for request in nodes.requests}) == 2


@pytest.mark.parametrize(("node_count", "expected"), [(3, [1, 2, 4, 8]), (6, [1, 1, 1, 2])])
async def test_failover_time_doubles_after_half_of_the_nodes(monkeypatch, node_count, expected):
    policy, factors = RetryPolicy(failover_seconds=0.01, initial_backoff_seconds=0.01), []
    urls = [f"http://127.0.0.1:{port}" for port in range(1, node_count + 1)]
    transport = Transport(urls, "secret", retry_policy=policy)

    async def transfer_exchange(url, exchange, body):
        factors.append(transport._failover_seconds / policy.failover_seconds)
        if len(factors) < len(expected):
            await asyncio.Future()
        exchange.status, exchange.response_body = 200, b"1"

    monkeypatch.setattr(transport, "_transfer_exchange", transfer_exchange)
    monkeypatch.setattr(transport, "_check_readiness", lambda url: asyncio.sleep(0, False))
    assert await transport.request_json("GET", "/", int) == 1
    assert factors == expected
