"""Selects the gate's rules for a ledger that release 0.4.0 also applies or has written."""

from fedpace.ledger.state import Metadata


def is_format_4(metadata: Metadata) -> bool:
    return metadata.format_version <= 4
