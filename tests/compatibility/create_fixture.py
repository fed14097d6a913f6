"""Store a small data directory and export of this release, for later releases to open.

Run `python -m tests.compatibility.create_fixture` once per release. Never replace an old fixture.
"""

import asyncio
import tarfile
import tempfile
import tomllib
from pathlib import Path

import msgspec
import numpy as np

from fedpace.client.device import AsyncDeviceClient
from fedpace.client.transport import create_session
from fedpace.deployment.launcher import LocalCluster
from fedpace.model.encoding import Encoding
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.protocol.messages import Feature
from tests.support.installations import create_test_installation, run_fedpace
from tests.support.traffic import open_device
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
]


def compute_error(model, generator):
    return 1 + generator.standard_normal(SCHEMA.size, np.float32) - model.weights


def report_validation(device, check_in, generator):
    """Every third trial finds its candidate worse, so that the gate also withholds."""
    served_loss = 1 + generator.random()
    ratio = generator.uniform(0.6, 0.8) + (check_in.validation_trial % 3 == 2)
    device.report_validation(check_in, served_loss, ratio * served_loss, sample_count=16)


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


def write_fixture(directory):
    generator, installation = np.random.default_rng(0), directory / "installation"
    weights = generator.uniform(0.1, 0.5, SCHEMA.size).astype(np.float32)
    connection = create_test_installation(installation, model=(SCHEMA, weights), settings=SETTINGS)
    with LocalCluster(installation):
        identities = train_fleet(connection, generator, 12)
        identities += upload_burst(connection, generator)
        identities += train_fleet(connection, generator, 12)
        run_fedpace("rollback", installation, 5, "--yes")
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
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    path = RELEASES_DIRECTORY / f"{project['version']}.tar.xz"
    # Only `data/` is kept: the credentials are secrets, and the test creates its own.
    with tarfile.open(path, "x:xz") as archive:
        archive.add(installation / "node1" / "data", "data")
        archive.add(directory / "export", "export")
        archive.add(directory / "receipts.json", "receipts.json")
    print(f"Wrote {path} with {len(receipts)} receipts")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(Path(temporary_directory))
