"""Writes a published version of a running installation to a model file."""

from pathlib import Path

from fedpace.client.device import WeightsKind
from fedpace.deployment.sources import create_gateway_client, load_and_probe_connection
from fedpace.model.files import save_model, validate_export_path

_DEVICE_ID = "fedpace-model-export"
_DEADLINE_SECONDS = 15.0


def export_version(
    directory: Path, output_path: Path, version: int | None, kind: WeightsKind
) -> int:
    """Return the version that was written. `version=None` selects the one on offer."""
    validate_export_path(output_path)
    connection = load_and_probe_connection(directory)
    with create_gateway_client(
        connection, _DEVICE_ID, deadline_seconds=_DEADLINE_SECONDS
    ) as client:
        if version is None:
            check_in = client.check_in()
            version = check_in.version if kind == "training" else check_in.inference_version
        model = client.download_version(version, kind)
        save_model(output_path, client.get_schema(), model.weights, version=version)
    return version
