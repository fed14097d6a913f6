"""Takes a published version from a running installation, for a model file or another model."""

import asyncio
from contextlib import suppress
from pathlib import Path

from fedpace.client.device import Model, WeightsKind
from fedpace.deployment.connection import Connection
from fedpace.deployment.model_metadata import read_model_metadata
from fedpace.deployment.sources import (
    create_admin_client,
    create_gateway_client,
    load_and_probe_connection,
)
from fedpace.errors import InputError
from fedpace.model.files import load_model, save_model, validate_export_path
from fedpace.model.schema import ModelSchema, Vector
from fedpace.server.stale_data.admin_state import EXPORT_DEVICE_ID

_DEADLINE_SECONDS = 15.0


def export_version(
    directory: Path, output_path: Path, version: int | None, kind: WeightsKind
) -> int:
    """Return the version that was written. `version=None` selects the one on offer."""
    validate_export_path(output_path)
    connection = load_and_probe_connection(directory)
    schema, model = _download_version(connection, version, kind)
    metadata = read_model_metadata(connection.admin_directory)
    save_model(output_path, schema, model.weights, version=model.version, metadata=metadata)
    return model.version


def load_served_model(source: Path) -> tuple[ModelSchema, Vector]:
    """Return the inference weights that the installation at `source` offers, or a file's model."""
    if not source.is_dir():
        return load_model(source, {"*": "parameter"})  # Only names, shapes and values are used.
    schema, model = _download_version(load_and_probe_connection(source), None, "inference")
    return schema, model.weights


async def _get_stable_version(connection: Connection) -> int:
    async with create_admin_client(connection, read_only=True) as client:
        return (await client.get_metadata()).inference_version


def _download_version(
    connection: Connection, version: int | None, kind: WeightsKind
) -> tuple[ModelSchema, Model]:
    if version is None and kind == "inference":
        # A check-in could put this tool in the canary channel, but needs no monitor token.
        with suppress(InputError):
            version = asyncio.run(_get_stable_version(connection))
    with create_gateway_client(
        connection, EXPORT_DEVICE_ID, deadline_seconds=_DEADLINE_SECONDS
    ) as client:
        if version is None:
            check_in = client.check_in()
            version = check_in.version if kind == "training" else check_in.inference_version
        return client.get_schema(), client.download_version(version, kind)
