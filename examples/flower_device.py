"""Run an unchanged Flower client, which fits a linear regression, as one device.

    pip install flwr ./clients/python
    python examples/flower_device.py create model.npz
    fedpace init example --model model.npz --set maximum_interval_seconds=1
    fedpace serve example                                   # in a second terminal
    python examples/flower_device.py run URL meter-1 "$(cat example/admin/gateway.token)"

`fedpace` comes from the coordinator's own environment, and `init` prints the URL.
"""

import sys
import zlib

import numpy as np
from flwr.client import NumPyClient

from fedpace.client.device import DeviceClient
from fedpace.client.flower import run_flower_client
from fedpace.model.schema import ModelSchema, TensorSpec

TRUE_WEIGHTS, TRUE_BIAS = np.array([1.0, -2.0, 0.5]), 0.3


class RegressionClient(NumPyClient):
    def __init__(self, seed):
        self.inputs = np.random.default_rng(seed).normal(size=(96, 3))
        self.targets = self.inputs @ TRUE_WEIGHTS + TRUE_BIAS

    def get_parameters(self, config):
        return [np.zeros(3), np.zeros(1)]

    def fit(self, parameters, config):
        (weights, bias), inputs, targets = parameters, self.inputs[:64], self.targets[:64]
        for _ in range(config["epoch_count"]):
            errors = inputs @ weights + bias - targets
            weights, bias = weights - 0.1 * errors @ inputs / 64, bias - 0.1 * errors.mean()
        return [weights, bias], len(inputs), {}

    def evaluate(self, parameters, config):
        errors = self.inputs[64:] @ parameters[0] + parameters[1] - self.targets[64:]
        return float(np.mean(errors**2)), len(errors), {}


def create_model(path):
    np.savez(path, *RegressionClient(0).get_parameters({}))


def run_meter(url, device_id, token, update_count="20"):
    flower_client = RegressionClient(zlib.crc32(device_id.encode()))
    # The coordinator refuses the device if this layout is not the model's.
    arrays = enumerate(flower_client.get_parameters({}))
    schema = ModelSchema(tuple(TensorSpec(f"arr_{index}", array.shape) for index, array in arrays))
    with DeviceClient(url, "default", device_id, token, schema=schema) as client:
        summary = run_flower_client(
            client, flower_client, config={"epoch_count": 5}, update_count=int(update_count)
        )
    print(summary)


if __name__ == "__main__":
    commands = {"create": create_model, "run": run_meter}
    if len(sys.argv) < 3 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](*sys.argv[2:])
