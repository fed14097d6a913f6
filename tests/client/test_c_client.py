"""The C client under sanitizers: scripted responses, a real cluster, and its Cortex-M4 size."""

import asyncio
import json
import os
import random
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

from fedpace.detection.scores import ScoreTable
from fedpace.ledger.data_usage import REQUEST_RECEIVED_BYTES, REQUEST_SENT_BYTES
from fedpace.model.c_header import format_c_header
from fedpace.model.encoding import Encoding, compute_digest, decode_vector, encode_vector
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.protocol import metrics
from tests.support.installations import run_fedpace
from tests.support.lossy_proxy import run_proxies
from tests.support.protocol_vectors import (
    BASE_VERSION,
    DIGEST,
    PAYLOAD,
    REPOSITORY_DIRECTORY,
    RESPONSES,
    VECTORS,
    format_progress,
    format_range,
    format_response,
    format_vector,
)
from tests.support.raw_device import DOCUMENTED_REFUSALS, RawDevice, assert_refusal
from tests.support.signatures import MODEL_KEY, SIGNED_CHECK_INS
from tests.support.traffic import open_device, run_json
from tests.support.waiting import wait_until

pytestmark = pytest.mark.external

DISCONNECT = b"\x1e"
CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"
BIT_COUNTS = {"float32": "32", "float16": "16", "int8": "8"}


def run_make(target, build_directory):
    command = ["make", "--silent", "-j2", target, f"BUILD_DIRECTORY={build_directory}"]
    return subprocess.check_output(command, cwd=REPOSITORY_DIRECTORY / "clients" / "c")


@pytest.fixture(scope="module")
def program_directory(tmp_path_factory):
    build_directory = tmp_path_factory.mktemp("build")
    run_make("sanitized", build_directory)
    return build_directory / "sanitized"


@pytest.fixture
def run_call(program_directory, tmp_path):
    def run(
        call,
        script,
        *,
        device_id="m",
        piece_bytes=7,
        attempt_count=1,
        installed_version=0,
        stored=b"",
    ):
        (tmp_path / "storage.bin").write_bytes(
            PAYLOAD if call in ("upload", "outage", "changed") else stored
        )
        arguments = [call, device_id, piece_bytes, attempt_count, installed_version]
        arguments += [BASE_VERSION, DIGEST, len(PAYLOAD), len(stored)]
        command = [program_directory / "driver", *map(str, arguments)]
        result = json.loads(subprocess.check_output(command, input=script, cwd=tmp_path))
        return result | {
            "reason": bytes.fromhex(result["reason"]).decode("latin-1"),
            "weight": float(result["weight"]),
            "sleeps": result["sleeps"][:-1],
            "requests": (tmp_path / "requests.bin").read_bytes(),
            "storage": (tmp_path / "storage.bin").read_bytes(),
        }

    return run


def encode_values(program_directory, encoding_name, values):
    command = [program_directory / "driver", "encode", BIT_COUNTS[encoding_name]]
    return subprocess.check_output(command, input=np.asarray(values, "<f4").tobytes())


def convert_to_chunked(response):
    head, body = response.split(b"\r\n\r\n", 1)
    head = re.sub(rb"Content-Length: \d+", b"Transfer-Encoding: chunked", head)
    chunks = [body[index : index + 26] for index in range(0, len(body), 26)] + [b""]
    return (
        head + b"\r\n\r\n" + b"".join(b"%X;a=b\r\n%s\r\n" % (len(chunk), chunk) for chunk in chunks)
    )


@pytest.mark.parametrize("name", RESPONSES)
@pytest.mark.parametrize("piece_bytes", [1, 4096])
@pytest.mark.parametrize("is_chunked", [False, True])
def test_response_vector(run_call, name, piece_bytes, is_chunked):
    vector, response = RESPONSES[name], format_vector(name)
    script = CONTINUE + (convert_to_chunked(response) if is_chunked else response)
    result = run_call(vector["call"], script, piece_bytes=piece_bytes)
    assert result["result"] == vector["result"]
    assert {field: result[field] for field in vector["fields"]} == vector["fields"]


@pytest.mark.parametrize("vector", VECTORS["device_ids"])
def test_device_id_vector(run_call, vector):
    request = run_call("check-in", b"", device_id=vector["device_id"])["requests"].decode()
    assert request.split()[1] == f"/v1/models/model/check-in/{vector['path_segment']}"


@pytest.mark.parametrize("vector", VECTORS["payloads"])
def test_payload_vector(program_directory, vector):
    parts = [
        encode_values(program_directory, vector["encoding"], tensor["values"])
        for tensor in VECTORS["tensors"]
    ]
    assert b"".join(parts).hex() == vector["hex"]


@pytest.mark.parametrize("encoding_name", ["float16", "int8"])
def test_encoding_equals_the_python_client(program_directory, encoding_name):
    generator = np.random.default_rng(1)
    values = generator.normal(size=300_000).astype(np.float32)
    if encoding_name == "float16":  # Every float16, every tie between two, and every exponent.
        halves = np.arange(0x7C00, dtype=np.uint16).view(np.float16).astype(np.float32)
        values *= np.exp2(generator.uniform(-40, 20, len(values))).astype(np.float32)
        values = np.concatenate([values, halves, (halves[1:] + halves[:-1]) / 2], dtype=np.float32)
    schema = ModelSchema((TensorSpec("values", values.shape),))
    with np.errstate(over="ignore"):
        expected = encode_vector(schema, values, Encoding[encoding_name.upper()])
    assert encode_values(program_directory, encoding_name, values) == expected


# LAYOUT in driver.c.
DRIVER_SCHEMA = ModelSchema(
    (
        TensorSpec("first", (40000,)),
        TensorSpec("statistic", (3,), "statistic"),
        TensorSpec("scalar", (1,)),
        TensorSpec("last", (25532,)),
    )
)


def recode_payload(program_directory, directory, payload, source_encoding, target_encoding):
    (directory / "storage.bin").write_bytes(payload)
    command = [
        program_directory / "driver",
        "recode",
        f"{source_encoding:d}",
        f"{target_encoding:d}",
    ]
    encoding, length = map(int, subprocess.check_output(command, cwd=directory).split())
    return encoding, (directory / "payload.bin").read_bytes()[:length]


@pytest.mark.parametrize("encoding", list(Encoding), ids=lambda encoding: encoding.name)
def test_layout_functions_equal_the_python_client(program_directory, tmp_path, encoding):
    values = np.random.default_rng(2).normal(size=DRIVER_SCHEMA.size).astype(np.float32)
    payload = encode_vector(DRIVER_SCHEMA, values, encoding)
    recode = partial(recode_payload, program_directory, tmp_path)
    assert recode(values.tobytes(), Encoding.FLOAT32, encoding) == (encoding, payload)
    expected = decode_vector(DRIVER_SCHEMA, payload, encoding).tobytes()
    assert recode(payload, encoding, Encoding.FLOAT32) == (Encoding.FLOAT32, expected)


def test_exported_header_initializes_the_layout(tmp_path):
    (tmp_path / "model.h").write_text(format_c_header(DRIVER_SCHEMA, np.zeros(1 << 16, "f4"), 0))
    source = """
        #include <stdio.h>
        #include "fedpace.h"
        #include "model.h"
        static const fedpace_tensor tensors[FEDPACE_MODEL_TENSOR_COUNT] = FEDPACE_MODEL_LAYOUT;
        int main(void) {
            for (int index = 0; index < 4; index++)
                printf("%u:%d ", tensors[index].value_count, tensors[index].is_parameter);
            puts(tensors[1].description);
        }"""
    include_directory = REPOSITORY_DIRECTORY / "clients" / "c" / "include"
    command = ["cc", "-std=c99", "-Wall", "-Werror", "-I.", f"-I{include_directory}", "-xc", "-"]
    subprocess.run(command, input=source, text=True, cwd=tmp_path, check=True)
    expected = b"40000:1 3:0 1:1 25532:1 statistic statistic [3]\n"
    assert subprocess.check_output(tmp_path / "a.out") == expected


def test_every_float16_is_decoded(program_directory, tmp_path):
    halves = np.arange(1 << 16, dtype="<u2").view("<f2")
    _, payload = recode_payload(program_directory, tmp_path, halves.tobytes(), 1, 0)
    assert np.array_equal(np.frombuffer(payload, "<f4"), halves, equal_nan=True)


@pytest.mark.parametrize(
    ("encoding", "value"),
    [(Encoding.FLOAT16, -65520), (Encoding.INT8, np.nan), (Encoding.MIXED_INT8, np.inf)],
)
def test_value_outside_the_encoding_gives_float32(program_directory, tmp_path, encoding, value):
    values = np.ones(DRIVER_SCHEMA.size, np.float32)
    values[-2] = value
    result = recode_payload(program_directory, tmp_path, values.tobytes(), 0, encoding)
    assert result == (Encoding.FLOAT32, values.tobytes())


@pytest.mark.parametrize(("encoding", "value"), [(Encoding.FLOAT16, 1e-8), (Encoding.INT16, 1e-42)])
def test_update_below_the_encoding_gives_float32(program_directory, tmp_path, encoding, value):
    values = np.full(DRIVER_SCHEMA.size, value, np.float32)
    result = recode_payload(program_directory, tmp_path, values.tobytes(), 0, encoding)
    assert result == (Encoding.FLOAT32, values.tobytes())


def test_node_refuses_a_nan_from_the_int8_encoder(program_directory, start_cluster):
    payload = encode_values(program_directory, "int8", [-0.25, np.nan] * 32)
    device = RawDevice(start_cluster().connection)
    headers = {"fedpace-encoding": "int8", "fedpace-nan-marker": "1"}
    assert_refusal(device.upload_payload(device.check_in(), payload, headers), "non_finite")


@pytest.mark.parametrize(("minimum_version", "expected_interval"), [(0, 60_000), (1, 0)])
def test_rollback_ends_the_inference_interval(run_call, minimum_version, expected_interval):
    script = format_vector(
        "train", inference_interval_seconds=60, minimum_inference_version=minimum_version
    )
    assert run_call("check-in", script)["inference_interval"] == expected_interval


@pytest.mark.parametrize(
    ("should_validate", "download_count", "expected_interval"),
    [(False, 1, 60_000), (True, 1, 0), (True, 2, 60_000)],
)
def test_download_for_a_validation_does_not_complete_a_rollback(
    run_call, should_validate, download_count, expected_interval
):
    fields = {"inference_interval_seconds": 60, "minimum_inference_version": 1}
    fields |= {"inference_digest": DIGEST, "length": len(PAYLOAD)}
    trial = {"validation_trial": 4, "candidate_version": 6, "candidate_digest": DIGEST}
    responses = [
        format_vector("train", **fields, **(trial if should_validate else {})),
        *[format_response(200, PAYLOAD)] * download_count,
        format_vector("train", **fields),
    ]
    result = run_call("inference", DISCONNECT.join(responses), stored=bytes(download_count))
    assert (result["result"], result["inference_interval"]) == ("ok", expected_interval)


def format_refusal(reason):
    status, next_action = DOCUMENTED_REFUSALS[reason]
    return format_response(status, json.dumps({"reason": reason, "next_action": next_action}))


async def run_scripted_meter(program_directory, nodes, directory):
    hosts = [url.removeprefix("http://") for url in nodes.urls]
    return await asyncio.to_thread(
        subprocess.run,
        [program_directory / "meter", "model", "meter", "32", "1", *hosts],
        cwd=directory,
        env=os.environ | {"FEDPACE_TOKEN": "secret"},
        capture_output=True,
        timeout=120,
    )


@pytest.mark.parametrize("reason", ["not_found", "unknown_base", "norm_too_large", "non_finite"])
async def test_meter_checks_in_again_after_a_refusal(program_directory, nodes, tmp_path, reason):
    nodes.responses += [format_vector("train"), format_refusal(reason), format_refusal("forbidden")]
    result = await run_scripted_meter(program_directory, nodes, tmp_path)
    assert b"last reason: 'forbidden'" in result.stderr
    assert "/check-in/" in nodes.requests[-1].head


async def test_payload_that_changed_in_flash_is_discarded(program_directory, nodes, tmp_path):
    offer = format_vector("train", digest=DIGEST, length=len(PAYLOAD))
    nodes.responses += [offer, format_range(0), *[format_refusal("forbidden")] * 2]
    await run_scripted_meter(program_directory, nodes, tmp_path)
    assert nodes.requests[-1].head.startswith("PUT")
    payload = bytearray((tmp_path / "payload.bin").read_bytes())
    payload[3] ^= 0x80
    (tmp_path / "payload.bin").write_bytes(payload)
    assert (
        b"corrupt_payload" in (await run_scripted_meter(program_directory, nodes, tmp_path)).stdout
    )
    assert "/check-in/" in nodes.requests[-1].head


async def test_meter_discards_a_payload_that_a_power_loss_has_emptied(
    program_directory, nodes, tmp_path
):
    offer = format_vector("train", digest=DIGEST, length=len(PAYLOAD))
    nodes.responses += [offer, format_range(0), *[format_refusal("forbidden")] * 2]
    await run_scripted_meter(program_directory, nodes, tmp_path)
    (tmp_path / "payload.bin").write_bytes(b"")
    await run_scripted_meter(program_directory, nodes, tmp_path)
    assert nodes.requests[-1].headers.get("fedpace-failure") == "storage"


@pytest.mark.parametrize("role", ["parameter", "statistic"])
def test_meter_without_a_layout_trains_a_model_of_two_tensors(
    program_directory, start_cluster, tmp_path, role
):
    schema = ModelSchema((TensorSpec("first", (48,)), TensorSpec("second", (48,), role)))
    connection = start_cluster(model=(schema, np.zeros(96, np.float32))).connection
    command = [program_directory / "meter", connection.model_name, "m", "auto", "1"]
    command.append(connection.urls[0].removeprefix("http://"))
    environment = os.environ | {"FEDPACE_TOKEN": connection.get_device_token("m")}
    output = subprocess.check_output(command, cwd=tmp_path, env=environment, timeout=120)
    assert b"upload_length=384" in output


def test_payload_without_a_checksum_is_compared_with_the_previous_call(run_call):
    script = format_response(502, "") + DISCONNECT + format_vector("pending")
    result = run_call("changed", script)
    assert (result["result"], result["reason"]) == ("refused", "corrupt_payload")
    assert result["requests"].count(b"PUT ") == 1


@pytest.mark.parametrize("host_count", [3, 4, 5])
def test_devices_of_a_dead_host_spread_out_and_visit_every_host(run_call, monkeypatch, host_count):
    monkeypatch.setenv("HOST_COUNT", str(host_count))
    second_hosts = set()
    for number in range(0, host_count * (host_count - 1), host_count):  # Each starts at node1.
        monkeypatch.setenv("RANDOM_NUMBER", str(number))
        requests = run_call("check-in", b"", attempt_count=host_count)["requests"]
        hosts = re.findall(rb"host: node(.)", requests)
        assert (hosts[0], len(set(hosts))) == (b"1", host_count)
        second_hosts.add(hosts[1])
    assert len(second_hosts) == {3: 2, 4: 2, 5: 4}[host_count]


def test_ranges_count_towards_the_data_cap(run_call, monkeypatch):
    monkeypatch.setenv("CHUNK_BYTES", "14")
    fields = {"retry_interval_seconds": 9, "inference_interval_seconds": 28}
    offer = format_vector("train", digest=DIGEST, length=28, **fields)
    first_range = format_response(206, PAYLOAD[:14], "Content-Range: bytes 0-13/28")
    download, upload = first_range + format_range(14), CONTINUE + format_progress(14)
    script = DISCONNECT.join([offer, download, upload + format_vector("pending")])
    result = run_call("cycle", script, piece_bytes=1)
    assert result["result"] == "ok"
    assert re.findall(rb"downloaded-bytes: (\d+)", result["requests"])[-1] == b"2428"
    assert result["inference_interval"] == pytest.approx(1000 * (28 + 1200), abs=1)


def test_download_bypasses_caches_after_corrupt_bytes(run_call):
    script = format_response(200, bytes(len(PAYLOAD))) + DISCONNECT + format_range(0)
    requests = run_call("download", script, attempt_count=2)["requests"].split(b"GET ")[1:]
    assert [b"cache-control: no-cache" in request for request in requests] == [False, True]


def test_payload_of_another_layout_is_not_read(program_directory, tmp_path):
    with pytest.raises(subprocess.CalledProcessError):
        recode_payload(program_directory, tmp_path, bytes(4 * DRIVER_SCHEMA.size + 4), 0, 0)


COMPACT_PAYLOAD = PAYLOAD[:14]
COMPACT_DIGEST = compute_digest(COMPACT_PAYLOAD).hex()


def format_cycle(report_status="recorded"):
    fields = {"digest": DIGEST, "length": 28, "upload_encoding": "mixed_int8"}
    fields |= {"deadline_seconds": 1.5, "minimum_sample_count": 24}
    fields |= {
        "compact_encoding": "float16",
        "compact_digest": COMPACT_DIGEST,
        "compact_length": 14,
    }
    fields |= {"validation_trial": 4, "candidate_version": 6, "candidate_digest": DIGEST}
    # An encoding of a later release is ignored.
    fields |= {"candidate_compact_encoding": "int2", "candidate_compact_length": 2}
    responses = [
        format_vector("train", **fields, candidate_compact_digest="0" * 64),
        format_response(200, PAYLOAD),
        format_response(200, json.dumps({"status": report_status})),
        format_response(200, COMPACT_PAYLOAD),
        CONTINUE + format_vector("pending", digest=COMPACT_DIGEST),
    ]
    return DISCONNECT.join(responses)


@pytest.mark.parametrize(("report_status", "sample_count"), [("recorded", 24), ("ignored", 1)])
def test_cycle_with_every_feature(run_call, report_status, sample_count):
    result = run_call("cycle", format_cycle(report_status), piece_bytes=1)
    assert result["result"] == "ok"
    requests = result["requests"].decode("latin-1")
    assert re.findall(r"/v1/models/model/(\S+)", requests) == [
        "check-in/m",
        f"weights/6/{DIGEST}",
        "validations/4/m",
        f"weights/7/{COMPACT_DIGEST}",
        "updates/7/m",
    ]
    assert dict(re.findall(r"fedpace-(\S+): (\S+)", requests)) == {
        "schema-digest": DRIVER_SCHEMA.digest,
        "features": "compact,deadline,validation",
        "cohort": "rural",
        "position": "0",
        "served-loss": "inf",
        "candidate-loss": "nan",
        "digest": COMPACT_DIGEST,
        "base-digest": DIGEST,
        "sample-count": str(sample_count),
        "encoding": "mixed_int8",
        "nan-marker": "1",
        "work-fraction": "250000e-6",
        "downloaded-bytes": "42",
    }


def test_features_are_optional_in_a_reply(run_call):
    offer = format_vector("train", digest=DIGEST, length=28)
    script = DISCONNECT.join([offer, format_range(0), CONTINUE + format_vector("pending")])
    result = run_call("cycle", script, piece_bytes=1)
    assert result["result"] == "ok"
    assert b"versions/7/training" in result["requests"]
    assert b"fedpace-encoding: float32" in result["requests"]
    assert b"work-fraction" not in result["requests"]


@pytest.mark.parametrize(
    ("position", "expected"), [("a-_" * 21, "a-_" * 21), ("a" * 64, "0"), ("a b", "0"), (None, "0")]
)
def test_position_is_returned_if_a_header_can_carry_it(run_call, position, expected):
    offer = format_vector("train", digest=DIGEST, length=28, position=position)
    script = DISCONNECT.join([offer, format_range(0), CONTINUE + format_vector("pending")])
    requests = run_call("cycle", script)["requests"].decode("latin-1")
    assert re.findall(r"fedpace-position: (.*)\r", requests) == ["0", expected]


@pytest.mark.parametrize("device_id", ["", "a\r\nb", "a" * 129])
def test_invalid_device_id_sends_nothing(run_call, device_id):
    result = run_call("check-in", b"", device_id=device_id)
    assert (result["result"], result["requests"]) == ("invalid_argument", b"")


def test_retry_after_is_obeyed_and_nodes_alternate(run_call):
    failures = [format_vector("temporary_refusal"), format_response(502, "", "Retry-After: 2")]
    result = run_call(
        "check-in", DISCONNECT.join([*failures, format_vector("train")]), attempt_count=3
    )
    assert (result["result"], result["sleeps"]) == ("ok", [1500, 2000])
    assert re.findall(rb"host: node(.)", result["requests"]) == [b"1", b"2", b"1"]


def test_retry_after_date_falls_back_to_the_backoff(run_call):
    def get_sleeps(*header_lines: str) -> list[int]:
        failures = [format_response(503, "", *header_lines)] * 2
        script = DISCONNECT.join([*failures, format_vector("train")])
        result = run_call("check-in", script, attempt_count=3)
        assert (result["result"], len(result["sleeps"])) == ("ok", 2)
        return list(result["sleeps"])

    assert get_sleeps("Retry-After: Fri, 31 Dec 2100 23:59:59 GMT") == get_sleeps()


@pytest.mark.parametrize("interval_seconds", [0, 11250, 10**7])
def test_data_cap_lengthens_retries_across_calls(run_call, interval_seconds):
    fields = {"retry_interval_seconds": interval_seconds} if interval_seconds else {}
    failure = format_response(502, "")
    # The second progress repeats the first in a later call, and only the third is new.
    responses = [format_progress(1), *[failure] * 32, format_progress(1), failure]
    responses += [format_progress(2), failure, format_vector("pending")]
    script = format_vector("train", **fields) + DISCONNECT + DISCONNECT.join(responses)
    result = run_call("outage", script, attempt_count=12)
    delays = [1000 * min(16 * 2**index, interval_seconds, 86400) for index in range(16)]
    # An attempt with an offset query has two requests.
    doubled_delay = 1000 * min(2 * interval_seconds, 86400)
    expected = [*[0] * 17, *delays, doubled_delay, delays[-1], 0, 0]
    assert (result["result"], result["sleeps"]) == ("ok", expected)


@pytest.mark.parametrize(
    "offsets", [[0], [99_999], [99_997, 99_999, 99_998]], ids=["lost", "equal", "differing"]
)
def test_month_of_lost_bodies_fits_the_data_cap(program_directory, tmp_path, offsets):
    """The cap is 10 MB, of which check-ins and the reserve have a fifth."""
    month_seconds, request_bytes = 31 * 86400, REQUEST_SENT_BYTES + REQUEST_RECEIVED_BYTES
    check_in = format_vector("train", retry_interval_seconds=month_seconds * request_bytes / 1e6)
    attempts = [format_progress(offset) + format_response(502, "") for offset in offsets * 1200]
    (tmp_path / "storage.bin").write_bytes(bytes(100_000))
    arguments = ["outage", "m", 4096, 12, 0, BASE_VERSION, DIGEST, 100_000, 0]
    output = subprocess.check_output(
        [program_directory / "driver", *map(str, arguments)],
        input=DISCONNECT.join([check_in, *attempts]),
        cwd=tmp_path,
    )
    sleeps = json.loads(output)["sleeps"][:-1]
    # The driver stops after 100 calls, so the last delay is repeated for the rest of the month.
    remaining_count = max(1000 * month_seconds - sum(sleeps), 0) // sleeps[-1]
    lengths = re.findall(rb"content-length: (\d+)", (tmp_path / "requests.bin").read_bytes())
    sizes = [request_bytes + int(length) for length in lengths]
    assert sum(sizes) + remaining_count * sum(sizes[-2:]) < 2_000_000


@pytest.mark.parametrize("interval_seconds", [0, 6400])
def test_corrupt_downloads_wait_for_their_bytes_under_a_data_cap(run_call, interval_seconds):
    fields = {"retry_interval_seconds": interval_seconds} if interval_seconds else {}
    responses = [*[format_response(200, bytes(len(PAYLOAD)))] * 5, format_range(0)]
    script = DISCONNECT.join([format_vector("train", **fields), *responses])
    result = run_call("corrupt", script, attempt_count=12)
    expected = [1000 * interval_seconds * share for share in (0, 1 / 64, 1 / 8, 1, 1)]
    assert (result["result"], result["sleeps"]) == ("ok", expected)


def test_retries_before_the_first_check_in_slow_down_with_the_outage(run_call):
    sleeps = run_call("restarted", b"", attempt_count=12)["sleeps"]
    elapsed_milliseconds = np.cumsum(sleeps)
    assert elapsed_milliseconds[:150].max() > 31 * 86400_000
    assert (sleeps < 1000 + elapsed_milliseconds / 3).all()


def test_check_in_and_upload_have_the_digest_of_the_configured_layout(run_call):
    pattern = rb"fedpace-schema-digest: (\w+)"
    requests = run_call("cycle", format_cycle())["requests"]
    assert re.findall(pattern, requests) == [DRIVER_SCHEMA.digest.encode()] * 2
    assert not re.search(pattern, run_call("check-in", format_vector("train"))["requests"])


def test_meter_with_another_layout_gets_no_weights(program_directory, start_cluster, tmp_path):
    connection = start_cluster(parameter_count=48).connection
    command = [program_directory / "meter", connection.model_name, "m", "32", "1"]
    command.append(connection.urls[0].removeprefix("http://"))
    environment = os.environ | {"FEDPACE_TOKEN": connection.get_device_token("m")}
    run = partial(subprocess.run, command, cwd=tmp_path, capture_output=True, timeout=120)
    assert b"'schema_mismatch'" in run(env=environment | {"FEDPACE_VALUE_COUNT": "96"}).stderr
    assert not (tmp_path / "weights.bin").read_bytes()
    assert b"acknowledged" in run(env=environment | {"FEDPACE_VALUE_COUNT": "48"}).stdout


def test_long_retry_after_is_left_to_the_firmware(run_call):
    script = format_vector("temporary_refusal", retry_after_seconds=3600)
    result = run_call("check-in", script, attempt_count=3)
    assert (result["result"], result["sleeps"]) == ("unavailable", [])
    assert result["retry_after_seconds"] == 3600


@pytest.mark.parametrize(("installed_version", "expected_values"), [(0, []), (5, [b"5"])])
def test_check_in_sends_the_highest_version(run_call, installed_version, expected_values):
    result = run_call("check-in", format_vector("train"), installed_version=installed_version)
    assert re.findall(rb"fedpace-highest-version: (\S+)", result["requests"]) == expected_values


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"configuration": {"steps": 2**24, "other": 3, "rate": 1e-30}}, [1e-30, 2**24, 1]),
        ({"configuration": {"version": -2, "rate": {"steps": 9}, "steps": None}}, [0.5, 4, -2]),
        ({"configuration": {"steps": 16777215.0, "version": 9999999.0}}, [0.5, 16777215, 9999999]),
        ({"other": {"rate": 9}}, [0.5, 4, 1]),
    ],
)
def test_configuration_has_defaults_and_a_failure_is_sent_until_answered(
    run_call, fields, expected
):
    answer = format_vector("train", **fields)
    result = run_call(
        "configured", format_response(503, "{}") + DISCONNECT + answer + DISCONNECT + answer
    )
    values = list(map(float, result["configuration"].split()))
    assert (values[1:], values[0]) == (expected[1:], pytest.approx(expected[0], rel=1e-5, abs=0))
    requests = result["requests"].split(b"GET ")[1:]
    assert [b"fedpace-failure: inference" in request for request in requests] == [True, True, False]
    assert b"failed-version" not in result["requests"]  # A later model may have caused a reboot.
    assert all(b"fedpace-features: configuration\r" in request for request in requests)


def test_job_failure_does_not_replace_the_failure_of_a_version(run_call):
    offer = format_vector(
        "train", digest=DIGEST, inference_digest=DIGEST, inference_version=5, length=len(PAYLOAD)
    )
    script = DISCONNECT.join([offer, format_range(0), format_range(0), offer, offer])
    requests = run_call("failures", script)["requests"].decode().split("check-in/")[1:]
    assert [dict(re.findall(r"fedpace-(\S*fail\S+): (\S+)", item)) for item in requests] == [
        {},
        {"failure": "inference", "further-failures": "no_data,storage", "failed-version": "5"},
        {},
    ]


@pytest.mark.parametrize("name", SIGNED_CHECK_INS)
def test_only_signed_inference_weights_are_offered(run_call, monkeypatch, name):
    monkeypatch.setenv("FEDPACE_MODEL_KEY", MODEL_KEY)
    result = run_call("check-in", SIGNED_CHECK_INS[name])
    expected = ("ok", "") if name.startswith("signed") else ("unavailable", "invalid_signature")
    assert (result["result"], result["reason"]) == expected
    assert b"fedpace-features: signature" in result["requests"]


def report_scores(run_call, scores):
    stored = np.array(scores, "<f4").tobytes()
    result = run_call("metrics", format_response(200, '{"status":"recorded"}'), stored=stored)
    assert result["result"] == "ok"
    headers = dict(re.findall(r"(fedpace-\S+): (.*)\r", result["requests"].decode()))
    assert headers.pop("fedpace-candidate-counters") == "missed=3,a%0D%0Ab=16"
    return metrics.parse_headers(headers, 16)


def test_metrics_equal_the_python_client(run_call):
    scores = np.array([*np.linspace(-3, 5, 26), 0.0, -0.0, np.nan, np.inf, 1e-45, 5.0])
    expected = metrics.build_metrics(scores, (), {}, 16), metrics.build_metrics((), -scores, {}, 16)
    assert report_scores(run_call, scores) == expected


@pytest.mark.parametrize("arrange", [list, sorted, lambda scores: sorted(scores)[::-1]])
def test_histogram_of_many_scores_keeps_their_upper_quantiles(run_call, arrange):
    scores = np.random.default_rng(3).normal(size=5000)
    histogram = report_scores(run_call, arrange(scores))[0].normal_scores
    counts = metrics.join_ranges([histogram])[2]
    assert (len(counts), counts.sum()) == (32, 5000)
    for rate in (0.002, 0.01, 0.1):
        threshold = ScoreTable([histogram]).find_quantile(np.ones(1), rate, 0).score
        assert np.mean(scores > threshold) == pytest.approx(rate, rel=0.11)


def test_threshold_is_parsed_into_its_signed_bin(run_call):
    assert "threshold" not in run_call("check-in", format_vector("train"))
    for value in [1.1e-30, -3e-17, 0.25, -1.0, 12345.678, 3e38]:
        expected_bin = metrics.compute_bin(value)
        score = float(f"{metrics.convert_key_to_score((expected_bin + 1 << 12) - 256):.9g}")
        result = run_call("check-in", format_vector("train", inference_threshold=score))
        assert float(result["threshold"]) == pytest.approx(score, rel=4e-6, abs=0)
        assert metrics.compute_bin(float(result["threshold"])) == expected_bin


def test_older_version_is_neither_offered_nor_downloaded(run_call):
    script = format_vector("train") + DISCONNECT + format_vector("train", version=8)
    assert run_call("check-in", script, installed_version=8, attempt_count=2)["version"] == 8
    result = run_call("download", format_range(0), installed_version=8)
    assert (result["result"], result["storage"]) == ("outdated", b"")


@pytest.mark.parametrize(
    ("script", "stored", "expected_ranges"),
    [
        (format_range(0)[:-18] + DISCONNECT + format_range(10), b"", [b"0-27", b"10-27"]),
        (convert_to_chunked(format_range(1)), PAYLOAD[:1], [b"1-27"]),
        (format_response(200, PAYLOAD), PAYLOAD[:10], [b"10-27"]),
        (format_range(10) + DISCONNECT + format_range(0), bytes(10), [b"10-27", b"0-27"]),
        (format_range(12) + DISCONNECT + format_range(10), PAYLOAD[:10], [b"10-27"] * 2),
        (format_response(200, PAYLOAD + b"extra"), b"", [b"0-27"]),
    ],
    ids=["dropped", "chunked", "range_ignored", "corrupt_flash", "wrong_range", "too_long"],
)
def test_download_stores_verified_bytes(run_call, script, stored, expected_ranges):
    result = run_call("download", script, stored=stored, attempt_count=2)
    assert (result["result"], result["storage"]) == ("ok", PAYLOAD)
    assert re.findall(rb"range: bytes=(\S+)", result["requests"]) == expected_ranges


def test_upload_resumes_at_the_coordinator_offset(run_call):
    script = CONTINUE + DISCONNECT + format_progress(10) + format_vector("pending")
    result = run_call("upload", script, piece_bytes=1, attempt_count=2)
    assert (result["result"], result["status"]) == ("ok", "pending")
    ranges = re.findall(rb"content-range: bytes (\S+)", result["requests"])
    assert ranges == [b"*/28", b"10-27/28"]  # The first request is a plain PUT.
    assert result["requests"].count(b"expect: 100-continue") == 1
    assert result["requests"].endswith(b"content-length: 18\r\n\r\n" + PAYLOAD[10:])
    assert float(re.search(rb"training-loss: (\S+)", result["requests"])[1]) == 0.25


@pytest.mark.parametrize(("stored", "expected_ranges"), [(b"", []), (PAYLOAD, [b"*/28"])])
def test_answer_from_headers_saves_the_body(run_call, stored, expected_ranges):
    result = run_call("upload", format_vector("applied"), stored=stored)
    assert (result["result"], result["status"]) == ("ok", "applied")
    assert re.findall(rb"content-range: bytes (\S+)", result["requests"]) == expected_ranges
    assert PAYLOAD not in result["requests"]


@pytest.mark.parametrize(
    "script",
    [
        format_vector("pending", digest="0" * 64),
        format_vector("pending", base_version=6),
        format_vector("pending")[:-1],
        format_response(200, "<html>Sign in</html>"),
        format_progress(29),
    ],
    ids=["other_digest", "other_version", "truncated", "captive_portal", "offset_beyond_payload"],
)
def test_unexpected_response_is_not_an_acknowledgement(run_call, script):
    assert run_call("upload", script)["result"] == "unavailable"


@pytest.mark.parametrize("seed", range(4))
def test_mutated_responses_cause_no_sanitizer_report(run_call, seed):
    generator = random.Random(seed)
    scripts = [(vector["call"], format_vector(name)) for name, vector in RESPONSES.items()]
    scripts += [("download", format_range(0)), ("upload", format_progress(3))] * 3
    scripts += [("cycle", format_cycle())] * 6
    fragments = [b"9" * 25, b"1e399", b"-", b"{" * 99, b"\\", b'"', b"\0", b"\xff" * 2000, b"\n"]
    for _ in range(150):
        call, response = generator.choice(scripts)
        script = bytearray(generator.choice([response, convert_to_chunked(response)]))
        for _ in range(generator.randint(1, 3)):
            index = generator.randrange(len(script))
            script[index : index + generator.randrange(3)] = generator.choice(fragments)
        result = run_call(call, bytes(script), piece_bytes=generator.choice([1, 4096]))
        assert len(result["storage"]) <= len(PAYLOAD)
        assert result["result"] != "ok" or call != "download" or result["storage"] == PAYLOAD


def test_cortex_m4_build_needs_no_heap_and_under_4_kilobytes(tmp_path):
    report = json.loads(run_make("size", tmp_path))
    assert 1024 < report["static_ram_bytes"] + report["stack_bytes"] <= 4096
    assert report["stack_bytes"] > 0
    assert set(report["external_symbols"]) <= {"memset", "memcpy"}


def run_meter(program_directory, directory, connection, meter_index, update_count):
    """Run a meter through lossy links, and kill it at every third drop. Return its output."""
    generator, device_id = random.Random(meter_index), f"feeder 7/meter-{meter_index}"
    environment = os.environ | {"FEDPACE_TOKEN": connection.get_device_token(device_id)}
    directory.mkdir()
    output, reboot_count = "", 0
    # No connection can carry a whole download, and most cannot carry a compact upload.
    with run_proxies(connection.urls, lambda: generator.randint(1, 80_000)) as proxies:
        command = [program_directory / "meter", connection.model_name, device_id]
        command += [list(BIT_COUNTS.values())[meter_index], str(update_count)]
        command += [proxy.url.removeprefix("http://") for proxy in proxies]
        while True:
            with subprocess.Popen(
                command, cwd=directory, env=environment, stdout=subprocess.PIPE, text=True
            ) as process:
                for proxy in proxies:
                    proxy.on_drop = lambda kill=process.kill: generator.randrange(3) or kill()
                try:
                    output += process.communicate(timeout=300)[0]
                finally:
                    process.kill()
            if process.returncode != -9:
                break
            reboot_count += 1
    assert process.returncode == 0
    drop_count = sum(proxy.drop_count for proxy in proxies)
    byte_count = sum(proxy.byte_count for proxy in proxies)
    print(f"{device_id}: {drop_count=} {reboot_count=} {byte_count=}")
    assert drop_count > reboot_count > 0
    return device_id, output


def train_like_meter(device_id, base):
    """Return the change that 64 samples make in host/meter.c."""
    indexes = np.arange(len(base.weights), dtype=np.uint32)
    weights = base.weights.astype(np.float64)
    for sample_index in range(64):
        noise = indexes << 8 | sample_index
        for byte in device_id.encode():
            noise = (noise ^ byte) * np.uint32(2654435761)
        weights += 0.0125 * (indexes % 48 / 48 + ((noise >> 16) / 65536 - 0.5) / 10 - weights)
    return weights - base.weights


def test_meters_train_on_a_cluster_through_drops_and_reboots(
    program_directory, start_cluster, tmp_path
):
    settings = ["policy.name=fedbuff", "policy.options.buffer_size=1"]
    settings += ["minimum_interval_seconds=0", "maximum_interval_seconds=1"]
    cluster = start_cluster(node_count=3, parameter_count=50_000, settings=settings)
    connection, update_count = cluster.connection, 5

    with ThreadPoolExecutor() as executor, open_device(connection, "observer") as observer:
        futures = [
            executor.submit(
                run_meter, program_directory, tmp_path / str(index), connection, index, update_count
            )
            for index in range(3)
        ]
        wait_until(lambda: observer.check_in().version >= 3)
        cluster.kill_node("node1")
        wait_until(lambda: observer.check_in().version >= 6)
        cluster.start_node("node1")
        expected_weights, tolerance = np.zeros(50_000), 1e-4
        results = [future.result() for future in futures]
        for (device_id, output), rounding in zip(results, (0, 2**-11, 1 / 254), strict=True):
            base_versions = set(map(int, re.findall(r"acknowledged base_version=(\d+)", output)))
            assert len(base_versions) == update_count, output
            with open_device(connection, device_id) as client:
                for version in base_versions:
                    wait_until(lambda v=version: client.get_receipt(v).status == "applied")
                    delta = train_like_meter(
                        device_id, client.download_version(version, "training")
                    )
                    weight = client.get_receipt(version).weight
                    expected_weights += weight * delta
                    tolerance += weight * rounding * np.abs(delta).max()
        weights = observer.download_model(observer.check_in()).weights

    # The loss depends on the order of the uploads, so the weights are derived from that order.
    assert np.abs(expected_weights).max() > 0.5
    assert (np.abs(weights - expected_weights) <= tolerance).all()
    cluster.wait_until_ready()
    report = run_json("verify", cluster.directory)
    assert report["update_count"] == 3 * update_count
    assert report["verified_version_count"] == report["version_count"]


def test_meters_use_every_feature_over_tls_while_a_node_is_killed(
    program_directory, start_cluster, tmp_path
):
    settings = ["policy.name=fedbuff", "policy.options.buffer_size=3", "validation.mode=required"]
    settings += ["minimum_interval_seconds=0", "maximum_interval_seconds=1"]
    settings += ["scheduling.deadline_seconds=100"]  # 20 of the meter's 64 samples.
    cluster = start_cluster(node_count=3, parameter_count=4800, settings=settings, tls="on")
    connection, meter_count, update_count = cluster.connection, 8, 15
    model_key = run_fedpace("model", "key", cluster.directory).stdout.strip()

    def run_current_meter(index):
        device_id = f"meter-{index}"
        (tmp_path / device_id).mkdir()
        command = [program_directory / "meter", connection.model_name, device_id, "auto"]
        command += [str(update_count), *(url.removeprefix("https://") for url in connection.urls)]
        environment = os.environ | {
            "FEDPACE_TOKEN": connection.get_device_token(device_id),
            "FEDPACE_CA_FILE": str(connection.authority_path),
            "FEDPACE_COHORT": "firmware-2",
            "FEDPACE_MODEL_KEY": model_key,
        }
        return subprocess.check_output(
            command, cwd=tmp_path / device_id, env=environment, text=True, timeout=300
        )

    with ThreadPoolExecutor(meter_count) as executor, open_device(connection, "observer") as client:
        outputs = executor.map(run_current_meter, range(meter_count))
        wait_until(lambda: client.check_in().version >= 2)
        cluster.kill_node("node1")
        output = "".join(outputs)
        weights = client.download_inference_model(client.check_in()).weights

    jobs = re.findall(r"sample_count=(\d+) download_length=(\d+) upload_length=(\d+)", output)
    assert len(jobs) == meter_count * update_count
    assert {(count, upload_length) for count, _, upload_length in jobs} == {("20", "9604")}
    assert "9600" in {download_length for _, download_length, _ in jobs}
    assert "is_recorded=1" in output
    profile = np.arange(4800) % 48 / 48  # In this mode, only reports replace the initial zeros.
    assert np.mean((weights - profile) ** 2) < np.mean(profile**2) / 2
    cluster.start_node("node1")
    cluster.wait_until_ready()
    run_fedpace("pause", cluster.directory, "--yes")
    report = run_json("verify", cluster.directory)
    assert report["update_count"] == meter_count * update_count
    assert report["verified_version_count"] == report["version_count"]
