"""A Flower device outlasts an outage at its start."""

from types import SimpleNamespace

from fedpace.client.device import DeviceClient
from fedpace.client.flower import run_flower_client
from fedpace.client.retry import RetryPolicy


def test_flower_device_that_starts_in_an_outage_trains_afterwards(start_cluster):
    cluster = start_cluster()
    flower_client = SimpleNamespace(
        get_parameters=lambda _: [],
        fit=lambda arrays, _: ([array + 0.01 for array in arrays], 16, {}),
        evaluate=lambda *_: (0.0, 0, {}),
    )
    policy = RetryPolicy(deadline_seconds=0)
    connection = cluster.connection
    arguments = (
        connection.urls,
        connection.model_name,
        "meter",
        connection.get_device_token("meter"),
    )
    with DeviceClient(
        *arguments, ssl_context=connection.ssl_context, retry_policy=policy
    ) as device:
        get_schema = device.get_schema

        def fail_once():
            device.get_schema = get_schema
            cluster.stop_nodes(["node1"])
            try:
                return get_schema()
            finally:
                cluster.start_node("node1")
                cluster.wait_until_ready()

        device.get_schema = fail_once
        assert run_flower_client(device, flower_client, update_count=1).update_count == 1
