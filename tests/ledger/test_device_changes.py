"""A seal of a large fleet stores the changed device rows, and reuses the other blocks."""

import random

import msgspec
import pytest

from fedpace.extents.checksum import compute_checksum
from fedpace.history import sealing, table_blocks
from fedpace.history.reader import read_sealed_state
from fedpace.ledger import records, segments
from fedpace.ledger.snapshot import decode_snapshot, encode_snapshot
from fedpace.rollout.labels import build_label_records
from tests.support.core import MemoryCoordinator

_BLOCK_ROW_COUNT = 8


@pytest.fixture(autouse=True)
def _use_small_blocks(monkeypatch):
    monkeypatch.setattr(sealing, "DEVICE_BLOCK_ROW_COUNT", _BLOCK_ROW_COUNT)


class SealedFleet(MemoryCoordinator):
    """It is also the store of its seals."""

    def __init__(self, device_count, format_version=records.FORMAT_VERSION):
        super().__init__(format_version=format_version)
        self.files = {}
        self.update_devices(range(device_count))

    async def append(self, kind, parts):
        data, name = b"".join(parts), f"{kind}-{len(self.files)}"
        self.files[name] = data
        return records.Extent(name, 0, len(data), compute_checksum(data), ("first",))

    async def read_extent(self, extent):
        return self.files[extent.file_name]

    def update_devices(self, indexes):
        """Many devices take the vectorized path of the state machine, and few the scalar one."""
        uploads = [(f"meter-{index}", self.state.version, 1.0) for index in indexes]
        if not uploads:
            return
        record = self.prepare_segment(uploads)
        for batch in segments.build_segment_records(
            record.node, record.incarnation, record.time_seconds, [(record.extent, record.headers)]
        ):
            assert self.apply_record(batch)
        self.publish_version()

    def label_devices(self, changes):
        catalog = self.state.metadata.labels
        record = next(build_label_records(changes, catalog))
        assert self.apply_record(msgspec.structs.replace(record, revision=catalog.revision))

    async def seal_state(self, later_indexes=()):
        """Update `later_indexes` during the write. Check the stored tables against a copy."""
        expected = decode_snapshot(b"".join(encode_snapshot(self.state)))
        contents = sealing.capture_seal_contents(
            self.state, [], reuses_blocks=bool(self.state.seals)
        )
        self.update_devices(later_indexes)
        seal = await sealing.write_seal(contents, None, self)
        incarnation = self.state.incarnations["first"]
        assert self.apply_record(records.SealRecord("first", incarnation, seal))
        stored = await read_sealed_state(self.read_extent, seal)
        assert stored.devices.get_rows().tobytes() == expected.devices.get_rows().tobytes()
        assert stored.labels == expected.labels
        return seal


def list_written_extents(seal, previous_seal):
    return [item for item in seal.get_table_extents() if item not in previous_seal.get_extents()]


@pytest.mark.parametrize("seed", range(6))
async def test_every_seal_restores_its_tables(seed, monkeypatch):
    monkeypatch.setattr(table_blocks, "MAX_BLOCK_AGE", 32 if seed % 2 else 5)
    generator, fleet = random.Random(seed), SealedFleet(3 if seed < 2 else 300)

    def choose_indexes():
        index_count = len(fleet.state.devices) + generator.choice([0, 0, 20])
        count = generator.choice([0, 1, 1, 3, 3, 40])
        return generator.sample(range(index_count), min(count, index_count))

    seals, dropped_extents = [await fleet.seal_state()], set()
    for number in range(80):
        for _ in range(generator.randrange(3)):
            fleet.update_devices(choose_indexes())
        if number % 9 == 0:
            fleet.label_devices({f"meter-{number + i}": (f"batch={number}",) for i in range(50)})
        seal = await fleet.seal_state(choose_indexes())
        assert len(seal.device_changes) <= table_blocks.MAX_BLOCK_AGE
        # Garbage collection and erasure rely on a dropped extent never being listed again.
        assert dropped_extents.isdisjoint(seal.get_extents())
        dropped_extents |= set(seals[-1].get_table_extents()) - set(seal.get_table_extents())
        seals.append(seal)
    assert max(len(seal.device_changes) for seal in seals) >= 3


@pytest.mark.parametrize(("changed_count", "expected_block_count"), [(1, 2), (20, 5), (80, 20)])
async def test_written_bytes_follow_the_changed_rows(changed_count, expected_block_count):
    fleet = SealedFleet(65 * _BLOCK_ROW_COUNT)
    previous_seal = await fleet.seal_state()
    for _ in range(2):  # A device that changes twice is stored once.
        fleet.update_devices(range(0, 6 * changed_count, 6))
    seal = await fleet.seal_state()
    assert [extent.length for extent in list_written_extents(seal, previous_seal)] == [
        *[64 * _BLOCK_ROW_COUNT] * expected_block_count,
        68 * changed_count,
    ]


async def test_seal_without_updates_writes_no_device_block():
    fleet = SealedFleet(100)
    await fleet.seal_state()
    fleet.update_devices([50])
    previous_seal = await fleet.seal_state()
    seal = await fleet.seal_state()
    assert seal.device_changes
    assert seal.get_table_extents() == previous_seal.get_table_extents()


async def test_no_extent_outlives_the_maximum_age(monkeypatch):
    monkeypatch.setattr(table_blocks, "MAX_BLOCK_AGE", 4)
    fleet = SealedFleet(200)
    fleet.label_devices({f"meter-{index}": ("region=a",) for index in range(200)})
    seals = []
    for _ in range(5):
        fleet.update_devices([50])
        seals.append(await fleet.seal_state())
    assert set(seals[0].label_blocks) & set(seals[3].label_blocks)
    assert set(seals[0].device_blocks) & set(seals[3].device_blocks)
    assert set(seals[0].get_extents()).isdisjoint(seals[4].get_extents())


@pytest.mark.parametrize("format_version", [2, 3])
async def test_earlier_format_shares_no_block_even_with_the_first_seal_of_format_4(format_version):
    fleet = SealedFleet(100, format_version)
    seals = [await fleet.seal_state()]
    for index in range(3):
        if index == 1:
            state = fleet.state
            upgrade = records.UpgradeRecord(state.control_epoch, state.settings, format_version=4)
            assert fleet.apply_record(upgrade)
        fleet.update_devices([50])
        seals.append(await fleet.seal_state())
    assert [len(seal.device_changes) for seal in seals] == [0, 0, 0, 1]
    assert len({item for seal in seals[:3] for item in seal.device_blocks}) == 3 * 12
