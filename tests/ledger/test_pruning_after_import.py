"""`prune_after_versions` counts published versions, not the numbers that an import skips."""

from types import SimpleNamespace

import msgspec

from fedpace.ledger.machine import is_prunable
from fedpace.ledger.records import RestoreRecord, StartRecord
from fedpace.ledger.settings import RetentionSettings, Settings
from tests.support.core import MemoryCoordinator


def test_last_versions_are_kept_across_imports():
    coordinator = MemoryCoordinator(Settings(retention=RetentionSettings(prune_after_versions=4)))
    state, versions = coordinator.state, [0]
    for next_version in (None, None, None, 1000, None, 5000, None, None, None, None):
        if next_version is None:
            record = coordinator.prepare_rollback(state.get_current_entry())
        else:
            record = RestoreRecord(coordinator.get_time(), [*state.members.values()], next_version)
        assert coordinator.apply_record(record)
        assert coordinator.apply_record(StartRecord("first"))
        versions.append(state.version)
        metadata = msgspec.structs.replace(state.metadata, seals=[SimpleNamespace(sequence=0)])
        assert [item for item in versions if is_prunable(metadata, 0, item)] == versions[:-4]
