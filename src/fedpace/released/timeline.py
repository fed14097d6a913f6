"""The part of the timeline that only format 3 keeps. Nothing reads it, but `verify` compares it."""

import numpy as np

from fedpace.ledger.rows import Rows
from fedpace.ledger.state import Metadata
from fedpace.ledger.timeline.state import Timeline
from fedpace.ledger.updates import Outcome

_HELD_LOSS_COUNT = 600


def add_held_losses(metadata: Metadata, timeline: Timeline, rows: Rows) -> None:
    """Keep the losses of the updates whose base model has the current inference weights."""
    if timeline.held_version is None:
        return
    applied = rows.compress(rows["outcome"] == Outcome.APPLIED.value)
    digest = metadata.versions[metadata.version].inference.digest
    # Which older entries are in memory depends on when this node applied the last seal.
    versions = [
        version
        for version in np.unique(applied["base_version"]).tolist()
        if version >= metadata.minimum_base_version
        and version in metadata.versions
        and metadata.versions[version].training.digest == digest
    ]
    losses = applied["training_loss"][np.isin(applied["base_version"], versions)]
    timeline.held_losses += losses[np.isfinite(losses)].tolist()
    del timeline.held_losses[:-_HELD_LOSS_COUNT]
