"""Today's clients with a node of an earlier release, and that release's programs with today's."""

import os
import re
import subprocess
import sys

import pytest

from fedpace.client.job import TrainingResult
from fedpace.client.runner import DeviceSummary, run_device
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.traffic import FAST_SETTINGS, open_device

C_DIRECTORY = REPOSITORY_DIRECTORY / "clients" / "c"


def test_runner_with_every_feature_trains_on_an_old_node(old_release, tmp_path):
    def train(job):
        for _ in job.iterate_batches(8, 4):
            job.tensors = {name: tensor + 0.01 for name, tensor in job.tensors.items()}
        return TrainingResult(job.tensors, training_loss=1.0)

    versions = []
    options = {"install": lambda _, version: versions.append(version), "update_count": 3}
    with (
        old_release.start_cluster(tmp_path, 1) as cluster,
        open_device(cluster.connection, "meter") as client,
    ):
        summary = run_device(client, train, lambda _: (1.0, 8), **options)
        validation_count = summary.validation_count if old_release.format_version >= 2 else 0
        assert summary == DeviceSummary(3, validation_count, 0)
        assert client.get_receipt(0).status == "applied"
    assert versions[0] == 0


def test_program_from_the_old_manual_runs_unchanged(old_release, start_cluster, tmp_path):
    page = old_release.client_page_path.read_text(encoding="utf-8")
    (tmp_path / "installation").symlink_to(start_cluster().directory)
    command = [sys.executable, "-c", re.search(r"```python\n(.*?)```", page, re.DOTALL)[1]]
    is_first = old_release.format_version == 1
    expected = ["pending", "applied"] if is_first else [str(DeviceSummary(1, 0, 0))]
    output = subprocess.check_output(command, cwd=tmp_path, text=True)
    assert output.strip() in expected


def count_acknowledgements(meter_path, encoding, connection, directory, library=C_DIRECTORY):
    """Build `meter_path` with the sources in `library`, and run it for three updates."""
    sources = [meter_path, meter_path.with_name("platform.c"), *library.glob("src/*.c")]
    flags = ["-std=c99", "-Wall", "-Wextra", "-Werror", f"-I{library / 'include'}"]
    subprocess.run(["cc", *flags, *sources, "-lssl", "-lcrypto", "-lm"], cwd=directory, check=True)
    host = connection.urls[0].removeprefix("http://")
    output = subprocess.check_output(
        ["./a.out", connection.model_name, "meter", encoding, "3", host],
        cwd=directory,
        env=os.environ | {"FEDPACE_TOKEN": connection.get_device_token("meter")},
        timeout=300,
    )
    return output.count(b"acknowledged")


@pytest.mark.external
def test_c_meter_with_every_feature_trains_on_an_old_node(old_release, tmp_path):
    # The example assumes one tensor, and a compact encoding depends on the layout.
    tensor_count = 1 if old_release.format_version >= 2 else 4
    with old_release.start_cluster(tmp_path / "installation", 1, tensor_count) as cluster:
        meter_path = C_DIRECTORY / "host" / "meter.c"
        assert count_acknowledgements(meter_path, "auto", cluster.connection, tmp_path) == 3


@pytest.mark.external
def test_old_firmware_builds_and_runs_with_the_new_library(old_release, start_cluster, tmp_path):
    meter_path = old_release.directory / "clients" / "c" / "host" / "meter.c"
    connection = start_cluster(settings=FAST_SETTINGS).connection
    assert count_acknowledgements(meter_path, "8", connection, tmp_path) == 3


@pytest.mark.external
def test_old_firmware_with_its_own_library_trains_on_a_new_node(
    old_release, start_cluster, tmp_path
):
    library = old_release.directory / "clients" / "c"
    connection = start_cluster(settings=FAST_SETTINGS).connection
    assert count_acknowledgements(library / "host/meter.c", "8", connection, tmp_path, library) == 3
