"""Failures that users of other federated-learning systems have reported, run against real nodes.

Each docstring names the public report and its symptom; the test shows the correct behaviour.
"""

import asyncio
import math
import signal

import numpy as np
import psutil
import pytest

from fedpace.client.device import AsyncDeviceClient
from fedpace.client.transport import create_session
from fedpace.model.files import load_model, save_model
from tests.support.installations import restart_node
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    assert_refusal,
    change_settings,
    create_payload,
    get_admin_json,
    read_response,
)
from tests.support.traffic import run_json
from tests.support.waiting import wait_until

PAYLOAD = create_payload()


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(settings=IMMEDIATE_PUBLICATION)


@pytest.fixture
def connection(shared_cluster):
    """An idle node with the initial settings."""
    connection = shared_cluster.connection
    change_settings(connection, *IMMEDIATE_PUBLICATION, "max_staleness=1000")
    return connection


def publish_versions(connection, version_count):
    """Return the base of each version."""
    return [RawDevice(connection).publish_update(PAYLOAD) for _ in range(version_count)]


@pytest.mark.parametrize("device_count", [1, 10])
def test_step_does_not_grow_with_the_number_of_base_versions(connection, device_count):
    """NVIDIA/NVFlare#4899: updates from three base versions made the step three times as long."""
    bases = publish_versions(connection, device_count)
    change_settings(connection, "minimum_interval_seconds=3600")
    devices = [RawDevice(connection) for _ in bases]
    before = devices[0].download_weights()
    for device, base in zip(devices, bases, strict=True):
        device.submit_update(PAYLOAD, base)
    change_settings(connection, "minimum_interval_seconds=0")
    receipts = list(map(RawDevice.wait_for_outcome, devices, bases))
    assert len({receipt["version"] for receipt in receipts}) == 1
    np.testing.assert_allclose(devices[0].download_weights() - before, 1, atol=1e-4)


def test_upload_after_a_stale_refusal_succeeds(connection):
    """epfml/disco#1220: the refusal named the wrong round, so each next upload was refused too."""
    change_settings(connection, "max_staleness=1")
    device, old_base = RawDevice(connection), publish_versions(connection, 3)[0]
    refusal = assert_refusal(device.upload_payload(old_base, PAYLOAD), "too_stale")
    assert device.publish_update(PAYLOAD)["version"] == refusal["current_version"]
    assert refusal["current_version"] == old_base["version"] + 3


def test_partial_buffer_is_published_at_the_maximum_interval(start_cluster):
    """SymbioticLab/FedScale#148: with few devices online, aggregation stopped."""
    settings = ["policy.name=fedbuff", "policy.options.buffer_size=1000"]
    connection = start_cluster(settings=[*settings, "maximum_interval_seconds=1"]).connection
    first, second = publish_versions(connection, 2)
    assert second["version"] == first["version"] + 1


def test_devices_that_disappear_after_check_in_delay_nothing(connection):
    """TL-System/plato#195: the server waited forever for selected devices that had left."""
    absent_devices = [RawDevice(connection) for _ in range(20)]
    bases = [device.check_in() for device in absent_devices]
    assert {base["action"] for base in bases} == {"train"}
    publish_versions(connection, 3)
    absent_devices[0].publish_update(PAYLOAD, bases[0])
    assert absent_devices[0].wait_for_outcome(bases[0])["staleness"] == 3


def test_retry_after_a_lost_response_returns_the_original_receipt(connection):
    """londonaicentre/FLIP#684: a client timed out on a delivered upload, and the run failed."""
    device = RawDevice(connection)
    base, before = device.check_in(), device.download_weights()
    with device.start_upload(base, PAYLOAD) as stream:
        stream.sendall(PAYLOAD)
        wait_until(lambda: device.get_receipt(base).status == 200)
    receipt = device.wait_for_outcome(base)
    assert device.upload_payload(base, PAYLOAD).decode_json() == receipt
    np.testing.assert_allclose(device.download_weights() - before, 1, atol=1e-4)


def test_duplicate_is_recognized_after_publication_compaction_and_restart(start_cluster):
    """NVIDIA/NVFlare#4772: a duplicate that arrived after cleanup counted as an unknown result."""
    cluster = start_cluster(settings=[*IMMEDIATE_PUBLICATION, "seal_bytes=1024", "max_staleness=2"])
    device = RawDevice(cluster.connection)
    base = device.publish_update(PAYLOAD)
    receipt = device.wait_for_outcome(base)
    for _ in range(20):  # About 10 KB of records.
        device.publish_update(PAYLOAD)
    restart_node(cluster, "node1")
    assert device.upload_payload(base, PAYLOAD).decode_json() == receipt | {"current_version": 21}
    assert_refusal(device.upload_payload(base, create_payload(2)), "conflict")
    assert (device.download_weights() == 21).all()


def test_crash_preserves_model_buffer_optimizer_and_receipts(start_cluster):
    """NVIDIA/NVFlare#242: restarting the server invalidated the run."""
    options = ["policy.options.buffer_size=2", "policy.options.momentum=0.5"]
    cluster = start_cluster(settings=[*IMMEDIATE_PUBLICATION, *options])
    first, second = RawDevice(cluster.connection), RawDevice(cluster.connection)
    first_base = first.submit_update(create_payload(3))
    second.publish_update(create_payload(3))
    second_base = first.submit_update(create_payload(12))
    cluster.kill_node("node1")
    cluster.start_node("node1")
    cluster.wait_until_ready()
    assert first.get_receipt(first_base).decode_json()["version"] == 1
    assert first.get_receipt(second_base).decode_json()["status"] == "pending"
    second.publish_update(create_payload(0))
    # Mean updates 3 and 6: the second step is (0.25 * 3 + 0.5 * 6) / 0.75 = 5, not 6.
    np.testing.assert_allclose(first.download_weights(), 3 + 5, rtol=1e-6)


def test_updates_apply_once_when_a_replaced_publisher_returns(start_cluster):
    """NVIDIA/NVFlare#1611: after a failover, the new server received the old server's work."""
    cluster = start_cluster(node_count=3, settings=IMMEDIATE_PUBLICATION)
    connection = cluster.connection
    base = publish_versions(connection, 1)[0]
    old_publisher = get_admin_json(connection, "status")["publisher"]
    other_node = next(name for name in connection.node_urls if name != old_publisher)
    device = RawDevice(connection, node_name=old_publisher)
    cluster.processes[old_publisher].send_signal(signal.SIGSTOP)
    with device.start_upload(base, PAYLOAD) as stream:
        stream.sendall(PAYLOAD)
        device.node_name = other_node
        wait_until(lambda: device.upload_payload(base, PAYLOAD).status == 200)
        receipt = device.wait_for_outcome(base)
        cluster.processes[old_publisher].send_signal(signal.SIGCONT)
        response = read_response(stream)
        assert response.status == 503 or response.decode_json() == receipt
    cluster.wait_until_ready()
    for device.node_name in connection.node_urls:
        assert (device.download_weights() == 2).all()
    assert run_json("verify", cluster.directory)["update_count"] == 2


def create_client(connection, device_id, session=None):
    arguments = connection.urls, connection.model_name, device_id, connection.gateway_token
    return AsyncDeviceClient(*arguments, session=session)


async def test_memory_stays_flat_over_two_thousand_versions(start_cluster):
    """NVIDIA/NVFlare#2461: the server's memory grew every round until it was killed."""
    settings = [*IMMEDIATE_PUBLICATION, "seal_bytes=65536", "max_staleness=20"]
    cluster = await asyncio.to_thread(start_cluster, parameter_count=4096, settings=settings)
    process, resident_bytes = psutil.Process(cluster.processes["node1"].pid), {}
    async with create_client(cluster.connection, "meter") as client:
        while len(resident_bytes) <= 2000:
            if (offer := await client.check_in()).action == "wait":
                await asyncio.sleep(0.01)
                continue
            model = await client.download_model(offer)
            await client.upload_update(model, np.ones(4096, np.float32), sample_count=1)
            resident_bytes[offer.version] = process.memory_info().rss
    # Retaining each 16 KB model or each payload would add 24 MB.
    assert resident_bytes[2000] - resident_bytes[500] < 8 << 20


async def test_simultaneous_uploads_wait_for_memory_or_are_refused_early(start_cluster):
    """NVIDIA/NVFlare#3604: many results at once could exhaust the aggregator's memory."""
    cluster = await asyncio.to_thread(
        start_cluster,
        parameter_count=250_000,
        settings=["minimum_interval_seconds=3600"],
        node_assignments=["limits.upload_memory_bytes=4000000", "limits.max_pending_updates=200"],
    )
    connection, payload = cluster.connection, create_payload(1, 250_000)
    process = psutil.Process(cluster.processes["node1"].pid)
    peak_bytes = initial_bytes = process.memory_info().rss
    async with create_session() as session:
        clients = [create_client(connection, str(index), session) for index in range(200)]
        offer = await clients[0].check_in()
        uploads = asyncio.gather(
            *(client.upload_payload(offer, payload, sample_count=1) for client in clients)
        )
        while not (await asyncio.wait([uploads], timeout=0.01))[0]:
            peak_bytes = max(peak_bytes, process.memory_info().rss)
    assert {receipt.status for receipt in uploads.result()} == {"pending"}
    assert peak_bytes - initial_bytes < 200 * len(payload) / 2

    device, delays = RawDevice(connection), set()
    for _ in range(10):
        with device.start_upload(device.check_in(), payload, {"expect": "100-continue"}) as stream:
            delays.add(assert_refusal(read_response(stream), "overloaded")["retry_after_seconds"])
    assert len(delays) > 5


@pytest.fixture(scope="module")
def batch_norm_connection(start_module_cluster, tmp_path_factory):
    """The vector is weight (2 values), running_mean, running_var and num_batches_tracked."""
    path = tmp_path_factory.mktemp("model") / "model.npz"
    arrays = {"weight": np.zeros(2, "f4"), "running_mean": np.zeros(1, "f4")}
    np.savez(path, **arrays, running_var=np.ones(1, "f4"), num_batches_tracked=np.array(7))
    options = ["policy.options.optimizer=adam", "policy.options.learning_rate=2"]
    model, settings = load_model(path), [*IMMEDIATE_PUBLICATION, *options]
    return start_module_cluster(model=model, settings=settings).connection, model[0]


def test_adaptive_optimizer_does_not_touch_normalization_statistics(batch_norm_connection):
    """flwrlabs/flower#1060: a server optimizer made variances negative, and the outputs NaN."""
    device = RawDevice(batch_norm_connection[0])
    before = device.download_weights()
    device.publish_update(np.array([-0.5, -0.5, 0.25, -0.5, 0], "<f4").tobytes())
    change = device.download_weights() - before
    assert (change[:2] < -1).all()  # Adam moves parameters by about its learning rate.
    np.testing.assert_allclose(change[2:4], [0.25, -0.5], atol=1e-6)
    device.publish_update(np.array([0, 0, 0, -5, 0], "<f4").tobytes())
    assert device.download_weights()[3] == device.download_weights("inference")[3] == 0
    device.publish_update(np.array([0, 0, 0, 1, 0], "<f4").tobytes())


def test_integer_buffer_keeps_its_value_and_dtype(batch_norm_connection, tmp_path):
    """NVIDIA/NVFlare#156: aggregation crashed when it added floats to an int64 tensor."""
    connection, schema = batch_norm_connection
    device = RawDevice(connection)
    device.publish_update(np.array([0, 0, 0, 0, 2.5], "<f4").tobytes())
    save_model(tmp_path / "model.npz", schema, device.download_weights())
    counter = np.load(tmp_path / "model.npz")["num_batches_tracked"]
    np.testing.assert_array_equal(counter, np.array(7), strict=True)


def test_zero_samples_and_non_finite_values_never_reach_the_model(connection):
    """flwrlabs/flower#7645: when every client reported zero samples, the model became NaN."""
    device = RawDevice(connection)
    base = device.check_in()
    response = device.upload_payload(base, PAYLOAD, {"fedpace-sample-count": "0"})
    assert_refusal(response, "zero_samples")
    assert_refusal(device.upload_payload(base, create_payload(math.nan)), "non_finite")
    assert device.check_in() == base
    publish_versions(connection, 1)
    assert np.isfinite(device.download_weights()).all()


def test_model_stays_float32_and_a_float64_upload_is_refused(connection):
    """secretflow/secretflow#1056: aggregation returned float64, which clients could not load."""
    device = RawDevice(connection)
    base = device.check_in()
    assert_refusal(device.upload_payload(base, np.ones(64, "<f8").tobytes()), "wrong_length")
    device.publish_update(PAYLOAD, base)
    assert device.check_in()["length"] == device.download_weights().nbytes == 64 * 4
    assert device.send_request("schema").decode_json()["tensors"][0]["dtype"] == "float32"


def test_dropped_connection_affects_only_its_own_upload(connection):
    """flwrlabs/flower#4346: one embedded client lost its connection, and training stopped."""
    device = RawDevice(connection)
    base = device.check_in()
    with device.start_upload(base, PAYLOAD) as stream:
        stream.sendall(PAYLOAD[:100])
        publish_versions(connection, 1)
    publish_versions(connection, 1)
    assert_refusal(device.get_receipt(base), "not_found")
    device.publish_update(PAYLOAD, base)
