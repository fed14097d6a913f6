"""Issues device tokens in bulk, from a CSV file of identifiers."""

import csv
import json
import re
from collections.abc import Sequence
from pathlib import Path

from fedpace.deployment.credentials import TokenIssuer, validate_name
from fedpace.deployment.private_files import open_private_file
from fedpace.errors import InputError
from fedpace.files.csv_files import TOTAL_NAMES, open_csv
from fedpace.protocol.tokens import Role

# In order of preference.
ID_COLUMNS = (
    "device_id",
    "deviceid",
    "meter_id",
    "serial_number",
    "serial",
    "device",
    "meter",
    "id",
)
# What a spreadsheet saves after it has read a long serial number as a number and lost digits.
_ROUNDED_NUMBER_PATTERN = re.compile(r"[0-9]([.,][0-9]+)?E\+[0-9]{2,}", re.IGNORECASE)
# A spreadsheet evaluates a cell that starts with one of these; the apostrophe is the escape.
_ESCAPED_PREFIXES = ("=", "+", "-", "@", "'")


def read_device_ids(path: Path, column: str | None = None) -> list[str]:
    """Return the distinct identifiers in file order, as text."""
    device_ids: dict[str, None] = {}
    with open_csv(path, ID_COLUMNS if column is None else [column], "--column") as table:
        for line_number, cells in table.rows:
            device_id = cells[table.key_index]
            try:
                validate_name(device_id)
            except InputError as error:
                raise InputError(f"{path}, line {line_number}: {error}") from error
            if _ROUNDED_NUMBER_PATTERN.fullmatch(device_id):
                raise InputError(
                    f"{path}, line {line_number}: device_id={device_id!r} is a number that a "
                    "spreadsheet has rounded; format the column as text and export it again"
                )
            device_ids[device_id] = None
    if device_ids and next(reversed(device_ids)).casefold() in TOTAL_NAMES:
        device_ids.popitem()
    if not device_ids:
        raise InputError(f"{path} has no rows below its header")
    return list(device_ids)


def write_tokens(path: Path, issuer: TokenIssuer, device_ids: Sequence[str]) -> None:
    """Write JSON lines if `path` ends in .jsonl, or else CSV that is safe in a spreadsheet."""
    tokens = ((name, issuer.issue_token(Role.DEVICE, name)) for name in device_ids)
    with open_private_file(path) as file:
        if path.suffix.lower() == ".jsonl":
            file.writelines(
                json.dumps({"device_id": name, "token": token}) + "\n" for name, token in tokens
            )
            return
        writer = csv.writer(file, quoting=csv.QUOTE_ALL)
        writer.writerow(["device_id", "token"])
        writer.writerows(
            (f"'{name}" if name.startswith(_ESCAPED_PREFIXES) else name, token)
            for name, token in tokens
        )
