"""Keeps a publication's record within the size that the log accepts."""

import numpy as np

from fedpace.aggregation.selection import Selection
from fedpace.ledger.census_updates import SKETCH_DTYPE
from fedpace.ledger.records import encode_value
from fedpace.ledger.updates import RESOLUTION_DTYPE

# For the record's keys and scalars, its three extents, the slow classes and 64 measured slopes.
_FIXED_BYTES = 8192


def limit_record_size(selection: Selection, max_record_bytes: int) -> Selection:
    """Return the oldest updates whose record fits. The others stay pending."""
    count, format_version = len(selection.numbers), selection.format_version
    # An update from a probe also has an entry in `PublicationRecord.probe_slopes`.
    slope_bytes = len(encode_value((count, None), format_version)[1:])
    is_probe = np.isin(selection.rows["base_version"], list(selection.base_probes))
    common_bytes = (
        _FIXED_BYTES
        + len(encode_value(selection.decisions, format_version))
        + len(selection.sketched_numbers) * SKETCH_DTYPE.itemsize
    )
    sizes = common_bytes + np.cumsum(RESOLUTION_DTYPE.itemsize + slope_bytes * is_probe)
    is_kept = sizes <= max_record_bytes
    return selection if is_kept.all() else selection.filter_updates(is_kept, selection.outcomes)
