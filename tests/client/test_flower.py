"""A Flower device gives its arrays to the right tensors, and outlasts an outage at its start."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedpace.client.device import DeviceClient
from fedpace.client.flower import run_flower_client
from fedpace.client.retry import RetryPolicy
from fedpace.errors import InputError
from fedpace.model.schema import ModelSchema, TensorSpec
from tests.support.traffic import open_device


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


@pytest.mark.parametrize("names", [["q", "k", "v"], [str(index) for index in range(11)]])
def test_arrays_of_equal_shape_keep_their_tensors_in_a_file_sorted_by_name(start_cluster, names):
    schema = ModelSchema(tuple(TensorSpec(name, (1,)) for name in sorted(names)))
    weights = np.array([names.index(name) for name in sorted(names)], np.float32)
    received_values = []

    def fit(arrays, _):
        received_values.extend(array.item() for array in arrays)
        return arrays, 1, {}

    flower_client = SimpleNamespace(get_parameters=lambda _: [], fit=fit, evaluate=fit)
    options = {"should_validate": False, "update_count": 1}
    with open_device(start_cluster(model=(schema, weights)).connection, "meter") as client:
        if not names[0].isdigit():
            with pytest.raises(InputError, match=r"'k' and 'q' both .* pass tensor_names"):
                run_flower_client(client, flower_client, **options)
            options["tensor_names"] = names
        run_flower_client(client, flower_client, **options)
    assert received_values == list(range(len(names)))
