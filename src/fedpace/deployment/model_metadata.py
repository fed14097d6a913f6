"""Keeps a safetensors file's metadata in `admin/`, for exports. No node needs it."""

from collections.abc import Mapping
from pathlib import Path

import msgspec

from fedpace.deployment.private_files import write_private_file
from fedpace.errors import InputError

_FILE_NAME = "model_metadata.json"


def read_model_metadata(admin_directory: Path) -> dict[str, str]:
    path = admin_directory / _FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, str]) if path.exists() else {}
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InputError(f"{path} must hold a JSON object of strings: {error}") from error


def save_model_metadata(admin_directory: Path, metadata: Mapping[str, str]) -> None:
    if metadata:
        write_private_file(admin_directory / _FILE_NAME, msgspec.json.encode(metadata).decode())
