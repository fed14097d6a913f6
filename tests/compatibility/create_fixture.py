"""Store a small data directory and export of this release, for later releases to open.

Run `python -m tests.compatibility.create_fixture [PATH]` once per release, with etcd installed.
Never replace an old fixture. Then add the release to `RELEASES` in test_releases.py, and its commit
to `RELEASE_COMMITS` in conftest.py.
"""

import asyncio
import json
import sys
import tarfile
import tempfile
import tomllib
from pathlib import Path

import msgspec
import numpy as np

from fedpace.client.device import AsyncDeviceClient
from fedpace.client.job import ValidationResult
from fedpace.client.transport import create_session
from fedpace.deployment.connection import load_connection
from fedpace.deployment.launcher import LocalCluster
from fedpace.model.encoding import Encoding
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.protocol.messages import Feature
from tests.support.installations import create_test_installation, run_fedpace
from tests.support.traffic import open_device, run_json
from tests.support.waiting import wait_until

RELEASES_DIRECTORY = Path(__file__).parent / "releases"
DEVICE_COUNT, BURST_SIZE = 12, 64
SCHEMA = ModelSchema(
    (
        TensorSpec("kernel", (6, 4)),
        TensorSpec("bias", (4,)),
        TensorSpec("variance", (4,), "variance"),
        TensorSpec("batch_count", (), "constant", "int64"),
    )
)
SETTINGS = [
    "minimum_interval_seconds=0",
    "maximum_interval_seconds=0.05",
    "seal_bytes=65536",
    "validation.report_timeout_seconds=1",
    "validation.maximum_interval_seconds=1",
    "validation.max_reports_per_hour=1e7",
    "scheduling.inference_interval_seconds=0",
]
EXPECTED_RECORD_TYPES = {
    *("batch", "channel", "credentials", "failure", "label", "member", "read", "rollback"),
    *("seal", "settings", "stage_request", "validation_report", "voter"),
}


def compute_error(model, generator):
    return 1 + generator.standard_normal(SCHEMA.size, np.float32) - model.weights


def report_validation(device, check_in, generator):
    """Every third trial finds its candidate worse, so that the gate also withholds."""
    served_loss = 1 + generator.random()
    ratio = generator.uniform(0.6, 0.8) + (check_in.validation_trial % 3 == 2)
    served_metrics, candidate_metrics = (
        ValidationResult(
            loss, 16, generator.exponential(loss, 256), 10 + generator.random(16), {"missed": 1}
        ).build_metrics()
        for loss in (served_loss, ratio * served_loss)
    )
    device.report_validation(
        check_in,
        served_loss,
        ratio * served_loss,
        sample_count=16,
        served_metrics=served_metrics,
        candidate_metrics=candidate_metrics,
    )


def train_fleet(connection, generator, round_count):
    """Descend a noisy quadratic; device i holds its base version for 1 + i % 4 rounds.

    The first two devices have no feature. The last five use the recommended encoding.
    """
    devices = [open_device(connection, f"meter {index}") for index in range(DEVICE_COUNT)]
    models, identities = {}, []
    for round_index in range(round_count):
        for index, device in enumerate(devices):
            if round_index % (1 + index % 4):
                continue
            if (model := models.get(index)) is not None:
                error = compute_error(model, generator)
                device.upload_update(
                    model,
                    0.1 * error,
                    sample_count=1 + index,
                    training_loss=float(error @ error),
                    work_fraction=0.5 if index % 5 == 4 else 1.0,
                    encoding=Encoding(index) if index < len(Encoding) else None,
                )
                identities.append((device.device_id, model.version))
            wait_until(lambda device=device: device.check_in().action == "train")
            check_in = device.check_in(Feature if index > 1 else ())
            if check_in.validation_trial is not None:
                report_validation(device, check_in, generator)
            models[index] = device.download_model(check_in)
    for device in devices:
        device.close()
    return identities


def upload_burst(connection, generator):
    """Concurrent uploads share a record, whose headers are stored as columns."""
    with open_device(connection, "meter 0") as device:
        model = device.download_model(device.check_in())
    device_ids = [f"burst {index}" for index in range(BURST_SIZE)]

    async def upload_update(session, device_id):
        token = connection.get_device_token(device_id)
        client = AsyncDeviceClient(
            connection.urls, connection.model_name, device_id, token, session=session
        )
        await client.upload_update(model, 0.1 * compute_error(model, generator), sample_count=8)

    async def upload_all():
        async with create_session() as session:
            await asyncio.gather(*(upload_update(session, item) for item in device_ids))

    asyncio.run(upload_all())
    return [(device_id, model.version) for device_id in device_ids]


def export_after_voter_change(directory, generator):
    """Export a cluster whose spare node has taken over a vote to `directory / "export"`."""
    weights = generator.uniform(0.1, 0.5, SCHEMA.size).astype(np.float32)
    connection = create_test_installation(
        directory, node_count=4, model=(SCHEMA, weights), settings=SETTINGS
    )
    with LocalCluster(directory):
        identities = train_fleet(connection, generator, 4)
        run_fedpace("node", "remove", directory, "node1", "--yes")
        run_fedpace("pause", directory, "--yes")
        run_fedpace("export", directory, directory / "export")
    return identities


def release_detectors(installation, connection, generator):
    """Set thresholds, abort one staged release, complete another, and control jobs."""
    identities = []

    def train_until(predicate):
        def train_and_check():
            identities.extend(train_fleet(connection, generator, 4))
            return predicate()

        wait_until(train_and_check)

    def release_canary():
        train_until(lambda: "waits for" in run_fedpace("rollout", "status", installation).stdout)
        run_fedpace("rollout", "promote", installation)
        identities.extend(train_fleet(connection, generator, 2))

    rows = [f"meter {index},{('north', 'south')[index % 2]}" for index in range(DEVICE_COUNT)]
    (installation / "labels.csv").write_text("\n".join(["device_id,region", *rows]))
    run_fedpace("label", "import", installation, installation / "labels.csv")
    run_fedpace("label", "set", installation, "meter 11", "firmware=2.1")
    settings = "validation.mode=required", "detection.false_alarm_rate=0.1"
    run_fedpace("config", "set", installation, *settings, "--yes")
    train_until(lambda: run_json("detection", installation)["stable"].get("threshold"))

    run_fedpace("rollout", "plan", installation, "region=north", "--promotion=manual")
    release_canary()
    with open_device(connection, "meter 2") as device:
        device.report_failure("inference")
        device.check_in()
    run_fedpace("rollout", "abort", installation)
    run_fedpace("unpin", installation)
    release_canary()
    run_fedpace("rollout", "promote", installation, "--to=stable")
    run_fedpace("rollout", "plan", installation, "--promotion=evidence")

    run_fedpace("jobs", "configure", installation, "learning_rate=0.02")
    run_fedpace("jobs", "exclude", installation, "firmware=2.1")
    run_fedpace("jobs", "include", installation, "firmware=2.1")
    run_fedpace("revoke", installation, "stolen meter", "--yes")
    run_fedpace("audit", installation)
    settings = "validation.mode=auto", "detection.false_alarm_rate=0"
    run_fedpace("config", "set", installation, *settings, "--yes")
    return identities


def write_fixture(directory, path):
    generator, installation = np.random.default_rng(0), directory / "installation"
    identities = export_after_voter_change(directory / "cluster", generator)
    # The stored data is an embedded node's, which opens on any port.
    options = "--nodes", 1, "--base-port", 0, "--keep-version"
    run_fedpace("import", directory / "cluster" / "export", installation, *options)
    connection = load_connection(installation)
    with LocalCluster(installation):
        run_fedpace("resume", installation)
        identities += train_fleet(connection, generator, 12)
        identities += release_detectors(installation, connection, generator)
        identities += upload_burst(connection, generator)
        identities += train_fleet(connection, generator, 12)
        run_fedpace("rollback", installation, 5, "--yes", "--no-pin")
        identities += train_fleet(connection, generator, 5)
        run_fedpace("config", "set", installation, "policy.options.learning_rate=0.05", "--yes")
        identities += train_fleet(connection, generator, 5)
        for name in ("fedbuff", "fedasync", "fedpace"):
            run_fedpace("config", "set", installation, f"policy.name={name}", "--yes")
            identities += train_fleet(connection, generator, 4)
        run_fedpace("pause", installation, "--yes")
        run_fedpace("export", installation, directory / "export")
        receipts = []
        for device_id, base_version in identities:
            with open_device(connection, device_id) as device:
                receipts.append((device_id, device.get_receipt(base_version)))
    (directory / "receipts.json").write_bytes(msgspec.json.encode(receipts))
    lines = (directory / "export" / "records.jsonl").read_text().splitlines()
    missing_types = EXPECTED_RECORD_TYPES - {json.loads(line)["record"]["type"] for line in lines}
    assert not missing_types, f"the history lacks records of {missing_types=}"
    # Only `data/` is kept: the credentials are secrets, and the test creates its own.
    with tarfile.open(path, "x:xz") as archive:
        archive.add(installation / "node1" / "data", "data")
        archive.add(directory / "export", "export")
        archive.add(directory / "receipts.json", "receipts.json")
    print(f"Wrote {path} with {len(receipts)} receipts")


if __name__ == "__main__":
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    output_path = (
        sys.argv[1] if sys.argv[1:] else RELEASES_DIRECTORY / f"{project['version']}.tar.xz"
    )
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(Path(temporary_directory), output_path)
