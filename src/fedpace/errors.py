"""Exceptions shared by every layer."""


class FedpaceError(Exception):
    """An expected failure. Its message is written for the user and needs no traceback."""


class InputError(FedpaceError):
    """A file, setting or argument is invalid."""


class UnavailableError(FedpaceError):
    """A quorum, peer or disk did not answer. A write that raises this may still have committed."""

    # Set by a client: the delay that should precede its next request.
    retry_after_seconds = 0.0


class CorruptionError(FedpaceError):
    """Stored data fails its checksum, or has a format that this release cannot read."""


class InvariantError(Exception):
    """A defect. The node stops instead of continuing from an inconsistent state."""
