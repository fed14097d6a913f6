"""The distribution in clients/python, and the Flower adapter with Flower itself."""

import json
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedpace.client.flower import run_flower_client
from fedpace.errors import InputError
from fedpace.model.files import load_model
from fedpace.model.schema import ModelSchema, TensorSpec
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.traffic import FAST_SETTINGS, open_device
from tests.support.waiting import wait_until

PACKAGE_DIRECTORY = REPOSITORY_DIRECTORY / "clients" / "python"


def run_program(*arguments):
    return subprocess.check_output(list(map(str, arguments)), text=True, timeout=500)


def test_package_has_every_module_and_dependency_that_the_client_imports():
    package, product = (
        tomllib.loads((directory / "pyproject.toml").read_text(encoding="utf-8"))
        for directory in (PACKAGE_DIRECTORY, REPOSITORY_DIRECTORY)
    )
    assert set(package["project"]["dependencies"]) <= set(product["project"]["dependencies"])
    paths = package["tool"]["hatch"]["build"]["targets"]["wheel"]["force-include"].values()
    expected_modules = {
        path.removesuffix(".py").removesuffix("/__init__").replace("/", ".")
        for path in paths
        if path.endswith(".py")
    }
    source = "import sys, fedpace.client.flower; print(*sys.modules)"
    modules = run_program(sys.executable, "-c", source).split()
    # Only a client with `model_key` imports it, so the others need no `cryptography`.
    expected_modules.remove("fedpace.protocol.signatures")
    assert {name for name in modules if name.startswith("fedpace")} == expected_modules


@pytest.mark.external
def test_flower_clients_train_from_an_environment_without_the_server(start_cluster, tmp_path):
    run_program(sys.executable, "-m", "venv", tmp_path / "gateway")
    python = tmp_path / "gateway" / "bin" / "python"
    pip = python, "-m", "pip", "--disable-pip-version-check"
    run_program(*pip, "install", "--no-compile", PACKAGE_DIRECTORY)
    packages = json.loads(run_program(*pip, "list", "--format=json", "--exclude=pip"))
    assert len(packages) <= 15, packages
    run_program(python, "-c", "import fedpace.client.flower")

    requirements_path = REPOSITORY_DIRECTORY / "benchmarks" / "flower" / "requirements.txt"
    run_program(*pip, "install", "--no-compile", "--requirement", requirements_path)
    script, path = REPOSITORY_DIRECTORY / "examples" / "flower_device.py", tmp_path / "model.npz"
    run_program(python, script, "create", path)
    connection = start_cluster(model=load_model(path), settings=FAST_SETTINGS).connection

    def run_meter(device_id):
        token = connection.get_device_token(device_id)
        return run_program(python, script, "run", connection.urls[0], device_id, token, 10)

    with ThreadPoolExecutor() as executor:
        assert all("update_count=10" in output for output in executor.map(run_meter, "ab"))
    with open_device(connection, "observer") as client:
        weights = client.download_model(client.check_in()).weights
    assert weights == pytest.approx([1, -2, 0.5, 0.3], abs=0.05)


class CountingClient:
    """Has the arrays of SCHEMA in the other order."""

    def get_parameters(self, config):
        return [np.zeros((), np.int64), np.zeros(2)]

    def fit(self, parameters, config):
        step_count, weights = parameters
        assert (step_count.dtype, weights.dtype) == (np.int64, np.float64)
        return [step_count + 10**9, weights + config["change"]], 3, {"base_loss": 2.0}

    def evaluate(self, parameters, config):
        return 1.0, 3, {}


SCHEMA = ModelSchema(
    (TensorSpec("weights", (2,), dtype="float64"), TensorSpec("steps", (), "constant", "int64"))
)


def test_adapter_maps_the_order_and_dtypes_of_arrays(start_cluster):
    cluster = start_cluster(model=(SCHEMA, np.zeros(3, np.float32)), settings=FAST_SETTINGS)
    options = {"config": {"change": 0.5}, "tensor_names": ["steps", "weights"], "update_count": 1}
    with open_device(cluster.connection, "meter") as client:
        with pytest.raises(InputError, match="pass tensor_names"):
            run_flower_client(client, CountingClient())
        with pytest.raises(InputError, match="must be an order of"):
            run_flower_client(client, CountingClient(), tensor_names=["steps"])
        with pytest.raises(InputError, match="loss_metric='loss' is not among"):
            run_flower_client(client, CountingClient(), loss_metric="loss", **options)
        run_flower_client(client, CountingClient(), loss_metric="base_loss", **options)
        wait_until(lambda: client.check_in().version == 1)
        assert client.download_model(client.check_in()).weights == pytest.approx([0.5, 0.5, 0])
