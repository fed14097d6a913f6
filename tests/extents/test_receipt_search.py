"""Searches of sealed receipts give the answers of a dictionary, with few reads."""

import asyncio
import gc
import itertools
import random
import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.errors import CorruptionError
from fedpace.extents.checksum import compute_checksum
from fedpace.history import receipt_layout, receipt_search
from fedpace.history.receipt_filter import build_filter, compute_receipt_key, is_excluded
from fedpace.history.receipt_layout import ReceiptIndex, encode_receipts
from fedpace.history.seal_cache import SealCache
from fedpace.history.seal_reader import SealReader
from fedpace.ledger.records import Extent, Seal, decode_value, encode_value
from fedpace.ledger.updates import RECEIPT_DTYPE
from fedpace.server.replica.receipts import find_update

_SEAL_COUNT, _VERSIONS_PER_SEAL = 24, 3
_VERSION_COUNT = _SEAL_COUNT * _VERSIONS_PER_SEAL


class SealedReceipts:
    """Seals in memory. A tenth of the updates is late, and some stay pending past later ones."""

    def __init__(self, format_versions, device_count=4000, attempt_count=500):
        self.data, self.read_extents, self.seals = bytearray(), [], []
        self.device_count, self.last_versions = device_count, {}
        self.numbers, self.late_identities = {}, []
        generator, rows_by_seal = random.Random(1), [[] for _ in range(_SEAL_COUNT)]
        for seal_index, format_version in zip(range(_SEAL_COUNT), itertools.cycle(format_versions)):
            for _ in range(attempt_count):
                device, is_late = generator.randrange(device_count), generator.random() < 0.1
                first_version = 0 if is_late else seal_index * _VERSIONS_PER_SEAL
                base = generator.randrange(first_version, (seal_index + 1) * _VERSIONS_PER_SEAL)
                if base <= (previous := self.last_versions.get(device, -1)):
                    continue
                number = self.numbers[device, base] = len(self.numbers)
                self.last_versions[device] = base
                if base < (seal_index - 3) * _VERSIONS_PER_SEAL:
                    self.late_identities.append((device, base))
                delay = generator.randrange(8) if generator.random() < 0.05 else 0
                rows = rows_by_seal[min(seal_index + delay, _SEAL_COUNT - 1)]
                rows.append((device, base, bytes(32), 1, number, 1.0, previous))
            self._add_seal(np.array(rows_by_seal[seal_index], RECEIPT_DTYPE), format_version)

    def _add_seal(self, rows, format_version):
        buffers, index = encode_receipts(rows, format_version)
        receipts, index = self._append(b"".join(buffers)), self._append(encode_value(index))
        bounds = int(rows["base_version"].min()), int(rows["base_version"].max())
        seal = Seal(0, 0, 0, len(self.numbers), bounds, *[index] * 6, None, (), index)
        self.seals.append(replace(seal, receipts=receipts))

    def _append(self, content):
        self.data += content
        offset = len(self.data) - len(content)
        return Extent("ledger", offset, len(content), compute_checksum(content), ())

    async def read_extent(self, extent):
        self.read_extents.append(extent)
        content = bytes(self.data[extent.offset : extent.offset + extent.length])
        if compute_checksum(content) != extent.checksum:
            raise CorruptionError(f"offset={extent.offset} is corrupt")
        return content

    def sample_absent(self, count, seed):
        """Only identities below a device's last update reach the seals."""
        generator = random.Random(seed)
        pairs = generator.choices([item for item in self.last_versions.items() if item[1]], k=count)
        identities = [(device, generator.randrange(last)) for device, last in pairs]
        return [identity for identity in identities if identity not in self.numbers]

    async def check_answers(self, reader, identities):
        """Return the mean number of reads per lookup."""
        self.read_extents.clear()
        for identity in identities:
            row = await reader.find_receipt(self.seals, *identity)
            assert (None if row is None else row["version"]) == self.numbers.get(identity)
        return len(self.read_extents) / len(identities)


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    """Each seal then has several buckets and filters."""
    monkeypatch.setattr(receipt_layout, "_RECEIPTS_PER_BUCKET", 16)
    monkeypatch.setattr(receipt_layout, "_RECEIPTS_PER_BUCKET_IN_FORMAT_4", 64)
    monkeypatch.setattr(receipt_layout, "_RECEIPTS_IN_FIRST_FILTER", 32)
    monkeypatch.setattr(receipt_layout, "_MAX_RECEIPTS_PER_FILTER", 64)


@pytest.mark.parametrize("cache_bytes", [4000, 1 << 20])
async def test_every_answer_is_right_in_seals_of_mixed_formats(monkeypatch, cache_bytes):
    monkeypatch.setattr(receipt_search, "_FILTER_CACHE_BYTES", cache_bytes)
    monkeypatch.setattr(receipt_search, "_INDEX_CACHE_BYTES", 8 * cache_bytes)
    history = SealedReceipts([4, 5, 5], device_count=80, attempt_count=150)
    reader = SealReader(history.read_extent)
    identities = list(itertools.product(range(81), range(_VERSION_COUNT + 1)))
    random.Random(2).shuffle(identities)
    await asyncio.gather(*(history.check_answers(reader, identities[i::8]) for i in range(8)))
    for identity, number in history.numbers.items():
        assert (await reader.find_receipt(history.seals, *identity, number))["version"] == number


@pytest.mark.parametrize("format_version", [4, 5])
async def test_lookups_read_only_the_bucket_that_has_the_receipt(format_version):
    """The cache holds no receipt, and the first lookups concern other identities."""
    history = SealedReceipts([format_version])
    reader = SealReader(history.read_extent)
    await history.check_answers(reader, history.sample_absent(1000, seed=1))
    assert await history.check_answers(reader, history.sample_absent(500, seed=2)) < 0.2
    assert 1 <= await history.check_answers(reader, history.late_identities) < 1.2
    assert 1 <= await history.check_answers(reader, list(history.numbers)[::20]) < 1.2


async def test_stored_filters_of_late_updates_need_a_fraction_of_the_memory(monkeypatch):
    """Lookups of one base version need one filter per seal, of eight."""
    monkeypatch.setattr(receipt_search, "_FILTER_CACHE_BYTES", (_SEAL_COUNT + 4) * 800)
    history = SealedReceipts([5])
    reader = SealReader(history.read_extent)
    identities = [(device, 9) for device in range(history.device_count, history.device_count + 200)]
    await history.check_answers(reader, identities[:10])
    assert await history.check_answers(reader, identities[10:]) < 0.2


async def test_last_update_of_a_device_needs_no_filter():
    history, read_counts = SealedReceipts([4]), []
    for identity in history.late_identities:
        history.read_extents.clear()
        reader, number = SealReader(history.read_extent), history.numbers[identity]
        assert (await reader.find_receipt(history.seals, *identity, number))["version"] == number
        read_counts.append(len(history.read_extents))
    assert np.median(read_counts) == 2  # The index and the bucket.


async def test_next_receipt_of_a_device_ends_the_search_for_an_absent_one():
    history = SealedReceipts([4], device_count=300)
    read_counts = [
        await history.check_answers(SealReader(history.read_extent), [identity])
        for identity in history.sample_absent(200, seed=1)
    ]
    assert np.mean(read_counts) < 5  # Two per seal.


async def test_first_lookup_reads_many_seals_in_each_round_trip():
    history, round_trip_count, waiters = SealedReceipts([5]), 0, []

    async def read_extent(extent):
        waiters.append(waiter := asyncio.get_running_loop().create_future())
        await waiter
        return await history.read_extent(extent)

    seals = [replace(seal, base_version_range=(0, 0)) for seal in history.seals]
    lookup = asyncio.create_task(SealReader(read_extent).find_receipt(seals, 10**6, 0))
    while not lookup.done():
        for _ in range(20):
            await asyncio.sleep(0)
        round_trip_count += bool(waiters)
        while waiters:
            waiters.pop().set_result(None)
    assert lookup.result() is None
    # Groups of 1, 2, 6 and 15 seals read their indexes and filters, and the first two also buckets.
    assert (len(history.read_extents), round_trip_count) == (2 * _SEAL_COUNT + 3, 2 * 4 + 2)


class ReadAmplificationError(Exception):
    """Distinguishes the expected failure from a wrong result of a lookup."""


_HAS_NO_STORED_FILTERS = pytest.mark.xfail(
    strict=True,
    raises=ReadAmplificationError,
    reason="after a start, each bucket of a seal before format 5 is read once to build its filter",
)


@pytest.mark.timeout(60)
@pytest.mark.parametrize("format_version", [pytest.param(4, marks=_HAS_NO_STORED_FILTERS), 5])
async def test_concurrent_first_lookups_share_their_reads(monkeypatch, format_version):
    monkeypatch.setattr(receipt_layout, "_RECEIPTS_PER_BUCKET_IN_FORMAT_4", 8)  # 60 buckets.
    history = SealedReceipts([format_version])
    reader, identities = SealReader(history.read_extent), history.sample_absent(64, seed=1)
    rows = await asyncio.gather(*(reader.find_receipt(history.seals, *item) for item in identities))
    assert rows == [None] * len(identities)
    if (read_count := len(history.read_extents)) >= 6 * len(
        identities
    ):  # One alone needs up to 51.
        raise ReadAmplificationError(f"{len(identities)} lookups needed read_count={read_count}")


@pytest.mark.parametrize("part", ["filters", "buckets", "index"])
@pytest.mark.parametrize("format_version", [4, 5])
async def test_damaged_seal_never_makes_a_receipt_absent(format_version, part):
    history = SealedReceipts([format_version], attempt_count=150)
    seal = history.seals[12]
    content = await history.read_extent(seal.index)
    parts = ReceiptIndex(seal.receipts, content)
    key = compute_receipt_key(0, -1)
    end = seal.receipts.offset + seal.receipts.length
    boundary = parts.get_extent(parts.get_filter_number(key)).offset if parts.has_filters else end
    start, stop = {
        "buckets": (seal.receipts.offset, boundary),
        "filters": (boundary, end),
        "index": (seal.index.offset, seal.index.offset + seal.index.length),
    }[part]
    history.data[start:stop] = bytes(stop - start)  # A filter of zeros would exclude everything.
    reader, error_count = SealReader(history.read_extent), 0
    for identity in [*history.sample_absent(300, seed=1), *history.numbers]:
        try:
            await history.check_answers(reader, [identity])
        except CorruptionError:
            error_count += 1
    assert (error_count == 0) == (part == "filters")


async def test_memory_is_bounded_by_the_caches(monkeypatch):
    monkeypatch.setattr(receipt_search, "_FILTER_CACHE_BYTES", 20_000)
    monkeypatch.setattr(receipt_search, "_INDEX_CACHE_BYTES", 10_000)
    history = SealedReceipts([4, 5])
    identities = history.sample_absent(100, seed=1)
    await history.check_answers(SealReader(history.read_extent), identities)
    reader = SealReader(history.read_extent)
    tracemalloc.start()
    try:
        await history.check_answers(reader, identities)
        history.read_extents.clear()
        await asyncio.sleep(0.01)  # The event loop closes the abandoned generators.
        gc.collect()
        byte_count = tracemalloc.get_traced_memory()[0]
        del reader
        gc.collect()
        assert 10_000 < byte_count - tracemalloc.get_traced_memory()[0] < 40_000
    finally:
        tracemalloc.stop()


async def test_concurrent_loads_share_a_read_and_a_failure_is_not_cached():
    cache, results = SealCache[str](1000), [CorruptionError("damaged"), "value"]

    async def read_value():
        await asyncio.sleep(0)
        if isinstance(result := results.pop(0), Exception):
            raise result
        return result, 10

    for expected in list(results):
        loads = [asyncio.create_task(cache.load_value("key", read_value)) for _ in range(3)]
        await asyncio.sleep(0)
        loads[0].cancel()
        assert await asyncio.gather(*loads[1:], return_exceptions=True) == [expected] * 2


def test_filter_has_a_fixed_hash_and_few_false_positives():
    """Seals store filters, so another hash would make their receipts absent."""
    devices, versions = np.array([0, 7, 2**32 - 1, 5, 6], "<u4"), np.array([0, 3, 2**62, 9, 9])
    assert build_filter(devices, versions).hex() == "050004000011000401000048961f0016"
    devices, versions = np.arange(4096) * 256, np.arange(4096) // 100
    receipt_filter = build_filter(devices, versions)
    keys = map(compute_receipt_key, devices.tolist(), versions.tolist())
    assert not any(is_excluded(receipt_filter, key) for key in keys)
    keys = map(compute_receipt_key, devices.tolist(), (versions + 1).tolist())
    assert sum(not is_excluded(receipt_filter, key) for key in keys) < 0.01 * 4096


@pytest.mark.parametrize("format_version", [4, 5])
async def test_only_format_5_stores_filters(start_maintained, format_version):
    """Release 0.4.0 decodes the index as a list, also during a rolling upgrade."""
    cluster = await start_maintained(1)
    cluster.metadata.format_version = format_version
    segment = await cluster.write_segment()
    assert await cluster.commit_record(segment)
    assert await cluster.commit_record(await cluster.write_publication())
    seal, store = await cluster.seal_history(), cluster.stores["node1"]
    content = await store.read(seal.index)
    assert content[0] == format_version
    assert isinstance(decode_value(content, object), list) == (format_version == 4)
    state = cluster.get_replica().state
    device = state.find_device(segment.headers[0].device_id)
    assert (await find_update(state, SealReader(store.read), device, 0))["version"] == 1
