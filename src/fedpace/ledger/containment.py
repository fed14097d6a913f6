"""Keeps a defect in the review of evidence from stopping every node.

An exception while a record is applied would repeat on each node and at each start. Updates and
versions do not depend on the gate, the census or the timeline, so a failure of those only ends the
open trial, and the served weights stay. Every node reaches the same partial state.
"""

import logging
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from fedpace.errors import InvariantError
from fedpace.ledger.defects import Defect
from fedpace.ledger.state import Metadata
from fedpace.serving import trials

# Without a node's configuration, as in `fedpace verify`, structlog would write to standard output.
_logger = logging.getLogger(__name__)


@contextmanager
def contain_defect(metadata: Metadata) -> Iterator[None]:
    """The record counts as valid afterwards, since it may have changed the state."""
    try:
        yield
    except (InvariantError, MemoryError):
        raise
    except Exception as error:
        _logger.exception("the record at sequence=%d raised", metadata.sequence)
        with suppress(Exception):
            trials.cancel_trial(metadata)
        metadata.serving.trial = None
        if metadata.format_version >= 5:
            # An exception's text can differ between versions of Python.
            description = f"record {metadata.sequence} raised {type(error).__name__}"
            metadata.last_defect = Defect(metadata.time_seconds, description)
