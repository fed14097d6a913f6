"""Runs the example of docs/guides/python-client.md, and the client programs in examples/."""

import re
import runpy
import subprocess
import sys

import pytest

from fedpace.model.files import load_model
from tests.support.installations import run_fedpace
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.traffic import FAST_SETTINGS, open_device


def run_python(*arguments, directory=None):
    command = [sys.executable, *map(str, arguments)]
    return subprocess.check_output(command, cwd=directory, text=True, timeout=500)


def test_documented_device_gets_a_receipt(start_cluster, tmp_path):
    page = (REPOSITORY_DIRECTORY / "docs/guides/python-client.md").read_text(encoding="utf-8")
    (tmp_path / "installation").symlink_to(start_cluster().directory)
    source = re.search(r"```python\n(.*?)```", page, re.DOTALL)[1]
    assert run_python("-c", source, directory=tmp_path).startswith("DeviceSummary(update_count=1,")


def test_documented_calls_upload_an_update(start_cluster):
    namespace = runpy.run_path(REPOSITORY_DIRECTORY / "examples/manual_calls.py")
    connection = start_cluster(settings=FAST_SETTINGS).connection
    results = iter([(96, 0.5)])
    with open_device(connection, "meter") as client:
        with pytest.raises(StopIteration):  # The second job ends the loop.
            namespace["run_cycles"](client, lambda tensors: next(results))
        assert client.get_receipt(0).status == "applied"


@pytest.mark.external
def test_pytorch_example_learns_in_evaluation_mode(start_cluster, tmp_path):
    script = REPOSITORY_DIRECTORY / "examples" / "pytorch_batch_norm.py"
    path = tmp_path / "model.safetensors"

    def measure_accuracy():
        return float(run_python(script, "evaluate", path).partition("accuracy=")[2])

    run_python(script, "create", path)
    assert measure_accuracy() < 0.5
    cluster = start_cluster(model=load_model(path), settings=["maximum_interval_seconds=1"])
    run_python(script, "train", cluster.directory)
    run_fedpace("model", "export", cluster.directory, path)
    assert measure_accuracy() > 0.95
