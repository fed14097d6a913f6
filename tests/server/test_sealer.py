"""When a seal is due, and what happens if a version overtakes it."""

from contextlib import suppress
from types import SimpleNamespace

import msgspec
import pytest

from fedpace.errors import CorruptionError
from fedpace.ledger.records import RefusalRecord, Seal, encode_value
from fedpace.ledger.settings import RetentionSettings, Settings
from fedpace.server.publication.sealer import Sealer, compute_seal_threshold
from tests.support.core import MemoryCoordinator
from tests.support.rollout import change_channels

MIB = 1 << 20


@pytest.mark.parametrize(
    ("device_count", "version_count", "seal_bytes", "expected_bytes"),
    [
        (500, 1000, 8 * MIB, MIB),
        (10_000, 6000, 8 * MIB, MIB),
        (50_000, 6000, 8 * MIB, 5_000_000),
        (120_000, 6000, 8 * MIB, 8 * MIB),
        (10_000_000, 6000, 8 * MIB, 100_000_000),
        (500, 40_000, 8 * MIB, 5_000_000),
        (50, 1, 1024, 1024),
    ],
)
def test_seal_threshold_scales_with_snapshot_size(
    device_count, version_count, seal_bytes, expected_bytes
):
    state = SimpleNamespace(
        devices=range(device_count),
        versions=range(version_count),
        labels=SimpleNamespace(row_count=0),
        settings=Settings(seal_bytes=seal_bytes),
    )
    assert compute_seal_threshold(state) == expected_bytes


class DeletedPolicyState:
    """The replica and the store of a node whose read of the policy state finds no copy."""

    incarnation, unsealed_bytes = 1, MIB

    def __init__(self):
        self.coordinator = MemoryCoordinator()
        self.state, self.unapplied_records, self.read_count = self.coordinator.state, [], 0
        self.coordinator.upload_updates(("first", 0, 1))
        self.coordinator.publish_version()
        self.coordinator.upload_updates(("second", 1, 1))
        self.clock = SimpleNamespace(get_time=lambda: self.state.time_seconds)
        extent = self.coordinator.store_bytes(b"")
        self.state.metadata.seals = [
            Seal(0, 0, 0, 0, (0, -1), *[extent] * 7, pages=(), spans=extent)
        ]

    def get_unsealed_records(self):
        return list(enumerate(map(encode_value, self.coordinator.log), 1))

    def is_disk_space_low(self, _):
        return False

    async def run_read_barrier(self):
        for record in self.unapplied_records:
            assert self.coordinator.apply_record(record)

    async def read(self, _):
        self.read_count += 1
        raise CorruptionError("every copy is corrupt or missing")


async def test_small_fleet_is_sealed_at_one_mib_however_few_its_versions():
    node = DeletedPolicyState()
    sealer = Sealer(node, node, None)
    node.unsealed_bytes = MIB - 1
    await sealer.seal_if_due()
    assert node.read_count == 0
    node.unsealed_bytes = MIB
    with pytest.raises(CorruptionError):  # The policy state is current, so it is really lost.
        await sealer.seal_if_due()


async def test_superseded_policy_state_is_not_reported_as_corrupt():
    node = DeletedPolicyState()
    node.unapplied_records.append(node.coordinator.prepare_publication())
    await Sealer(node, node, None).seal_if_due()
    assert (node.read_count, node.state.metadata.version) == (1, 2)


async def test_version_is_sealed_within_a_day_while_erasure_is_off():
    node = DeletedPolicyState()
    node.unsealed_bytes, node.clock.get_time = 1, lambda: node.state.time_seconds + 86400
    with pytest.raises(CorruptionError):
        await Sealer(node, node, None).seal_if_due()


@pytest.mark.parametrize(
    ("state_bytes", "archive_url", "is_pending", "is_due"),
    [
        (1, "", True, True),
        (MIB, "", False, False),
        (MIB, "/a", True, False),
        (MIB, "/a", False, True),
    ],
)
async def test_early_seal_needs_more_payloads_than_its_policy_state(
    state_bytes, archive_url, is_pending, is_due
):
    node = DeletedPolicyState()
    node.unsealed_bytes, node.is_disk_space_low = 1, lambda _: True
    if not is_pending:
        node.coordinator.publish_version()
    metadata, extent = node.state.metadata, node.coordinator.store_bytes(bytes(state_bytes))
    metadata.settings = Settings(retention=RetentionSettings(archive_url))
    metadata.versions[metadata.version] = msgspec.structs.replace(
        node.state.get_current_entry(), policy_state=extent
    )
    with suppress(CorruptionError):
        await Sealer(node, node, None).seal_if_due()
    assert node.read_count == int(is_due)


@pytest.mark.parametrize("change", [None, "upload", "unpin"])
async def test_erasure_seals_again_only_for_data_that_expires(change):
    node = DeletedPolicyState()
    node.coordinator.publish_version()
    metadata, sealed_count = node.state.metadata, len(node.coordinator.log)
    metadata.settings = Settings(retention=RetentionSettings(erase_after_days=30))
    metadata.seals = [msgspec.structs.replace(metadata.seals[0], sequence=sealed_count, version=2)]
    node.coordinator.apply_record(RefusalRecord("first", 1, 10.0, 1, {"overloaded": 1}, {}))
    if change == "upload":
        node.coordinator.upload_updates(("third", 2, 1))
    elif change:  # It has no extent, but can end the use of a model.
        change_channels(node.coordinator, change)
    unsealed_records = node.get_unsealed_records()[sealed_count:]
    node.unsealed_bytes, node.get_unsealed_records = 100, lambda: unsealed_records
    with suppress(CorruptionError):
        await Sealer(node, node, None).seal_if_due()
    assert node.read_count == bool(change)
