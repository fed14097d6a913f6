"""Store a small data directory and export of this release, for later releases to open.

Run `python -m tests.compatibility.create_fixture` once per release. Never replace an old fixture.
"""

import importlib.metadata
import tarfile
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from fedpace.deployment.launcher import LocalCluster
from fedpace.model.encoding import Encoding
from fedpace.model.schema import ModelSchema, TensorSpec
from tests.support.installations import create_test_installation, run_fedpace
from tests.support.traffic import open_device
from tests.support.waiting import wait_until

RELEASES_DIRECTORY = Path(__file__).parent / "releases"
DEVICE_COUNT = 12
SCHEMA = ModelSchema(
    (
        TensorSpec("kernel", (6, 4)),
        TensorSpec("bias", (4,)),
        TensorSpec("variance", (4,), "variance"),
        TensorSpec("batch_count", (), "constant", "int64"),
    )
)
SETTINGS = ["minimum_interval_seconds=0", "maximum_interval_seconds=0.05", "seal_bytes=16384"]


def train_fleet(connection, generator, round_count):
    """Descend a noisy quadratic; device i holds its base version for 1 + i % 4 rounds."""
    devices = [open_device(connection, f"meter {index}") for index in range(DEVICE_COUNT)]
    models, identities = {}, []
    for round_index in range(round_count):
        for index, device in enumerate(devices):
            if round_index % (1 + index % 4):
                continue
            if (model := models.get(index)) is not None:
                error = 1 + generator.standard_normal(SCHEMA.size, np.float32) - model.weights
                device.upload_update(
                    model,
                    0.1 * error,
                    sample_count=1 + index,
                    training_loss=float(error @ error),
                    encoding=Encoding(index % 3),
                )
                identities.append((device.device_id, model.version))
            wait_until(lambda device=device: device.check_in().action == "train")
            models[index] = device.download_model(device.check_in())
    for device in devices:
        device.close()
    return identities


def write_fixture(directory):
    generator, installation = np.random.default_rng(0), directory / "installation"
    weights = generator.uniform(0.1, 0.5, SCHEMA.size).astype(np.float32)
    connection = create_test_installation(installation, model=(SCHEMA, weights), settings=SETTINGS)
    with LocalCluster(installation):
        identities = train_fleet(connection, generator, 24)
        run_fedpace("rollback", installation, 5, "--yes")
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
    path = RELEASES_DIRECTORY / f"{importlib.metadata.version('fedpace')}.tar.xz"
    # Only `data/` is kept: the credentials are secrets, and the test creates its own.
    with tarfile.open(path, "x:xz") as archive:
        archive.add(installation / "node1" / "data", "data")
        archive.add(directory / "export", "export")
        archive.add(directory / "receipts.json", "receipts.json")
    print(f"Wrote {path} with {len(receipts)} receipts")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(Path(temporary_directory))
