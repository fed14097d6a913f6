"""Labels and channels on a `MemoryCoordinator`."""

import msgspec

from fedpace.rollout.labels import build_label_records


def prepare_label_records(coordinator, changes):
    catalog = coordinator.state.metadata.labels
    return [
        msgspec.structs.replace(record, revision=revision)
        for revision, record in enumerate(build_label_records(changes, catalog), catalog.revision)
    ]


def store_labels(coordinator, changes):
    for record in prepare_label_records(coordinator, changes):
        assert coordinator.apply_record(record)
