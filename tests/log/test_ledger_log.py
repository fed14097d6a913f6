"""The contract of LedgerLog, for SQLite and etcd."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import pytest
import pytest_asyncio

from fedpace.errors import InputError, InvariantError, UnavailableError
from fedpace.log.ledger_log import MAX_RECORD_BYTES, LedgerLog, Manifest, TrimmedError
from fedpace.log.sqlite_log import SqliteLog
from tests.support.etcd_cluster import NAMES, EtcdCluster, read_records

pytestmark = pytest.mark.asyncio(loop_scope="module")

FIRST_MANIFEST = Manifest(1000, b"first")
OpenLog = Callable[[], LedgerLog]


@contextlib.asynccontextmanager
async def create_storage(kind: str, directory: Path) -> AsyncIterator[OpenLog]:
    async with contextlib.AsyncExitStack() as stack:
        cluster = None
        if kind == "etcd":
            cluster = await stack.enter_async_context(contextlib.aclosing(EtcdCluster(directory)))
            cluster.start_nodes(*NAMES)
            await cluster.wait_until_running()

        def open_log() -> LedgerLog:
            log = cluster.create_log("node1") if cluster else SqliteLog(directory / "log.sqlite")
            stack.push_async_callback(log.close)
            return log

        yield open_log


@pytest_asyncio.fixture(scope="module", loop_scope="module", params=["sqlite", "etcd"])
async def open_log(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> AsyncIterator[OpenLog]:
    """One log for all tests, which therefore start from its current head."""
    async with create_storage(request.param, tmp_path_factory.mktemp("log")) as open_function:
        yield open_function


@pytest_asyncio.fixture(loop_scope="module")
async def log(open_log: OpenLog) -> AsyncIterator[LedgerLog]:
    log = open_log()
    await log.initialize_log(FIRST_MANIFEST)
    yield log
    await log.close()


async def append_records(log: LedgerLog, records: list[bytes]) -> list[int]:
    return [await log.append_record(record) for record in records]


@pytest.mark.parametrize("kind", ["sqlite", "etcd"])
async def test_initialization_happens_once_and_sets_first_sequence(kind: str, tmp_path: Path):
    async with create_storage(kind, tmp_path) as open_log:
        log = open_log()
        assert await log.read_manifest() is None
        for operation in (log.read_head(), log.append_record(b"early")):
            with pytest.raises(UnavailableError, match="not initialized"):
                await operation
        early_follower = asyncio.create_task(read_records(log, 1000, 1))
        await log.initialize_log(FIRST_MANIFEST)
        await log.initialize_log(Manifest(2000, b"second"))
        assert await log.read_manifest() == FIRST_MANIFEST
        assert await log.read_head() == 1000
        assert await log.append_record(b"record") >= 1001
        assert (await early_follower)[0] == b"record"


async def test_concurrent_appends_return_their_own_sequences(log: LedgerLog):
    head = await log.read_head()
    records = [b"record %d" % index for index in range(300)]
    live_follower = asyncio.create_task(read_records(log, head, len(records)))
    chunks = await asyncio.gather(*(append_records(log, records[start::10]) for start in range(10)))
    record_count = await log.read_head() - head
    stored = await read_records(log, head, record_count)
    for index, sequences in enumerate(chunks):
        assert sequences == sorted(set(sequences))
        assert [stored[sequence - head - 1] for sequence in sequences] == records[index::10]
    assert (await live_follower)[:300] == stored[:300]


async def test_follower_waits_for_records_beyond_head(log: LedgerLog):
    head = await log.read_head()
    follower = asyncio.create_task(read_records(log, head + 2, 1))
    await append_records(log, [b"a", b"b", b"c"])
    assert (await follower)[0] == (await read_records(log, head, 3))[2]


async def test_empty_and_largest_records_are_stored_in_bounded_batches(log: LedgerLog):
    head = await log.read_head()
    records = [b"", *(os.urandom(MAX_RECORD_BYTES) for _ in range(8))]
    live_follower = asyncio.create_task(read_records(log, head, len(records)))
    sequences = await append_records(log, records)
    stored = await read_records(log, head, sequences[-1] - head)
    assert [stored[sequence - head - 1] for sequence in sequences] == records
    assert (await live_follower)[:9] == stored[:9]
    async with contextlib.aclosing(log.follow_records(head)) as batches:
        assert len(await anext(batches)) < len(records)
    with pytest.raises(InputError, match=f"got {MAX_RECORD_BYTES + 1}"):
        await log.append_record(bytes(MAX_RECORD_BYTES + 1))


async def test_trim_deletes_only_covered_records(log: LedgerLog):
    first, second, third = await append_records(log, [b"a", b"b", b"c"])
    await log.trim_records(Manifest(first, b"one"))
    fourth = await log.append_record(b"d")
    await log.trim_records(Manifest(second, b"two"))
    fifth = await log.append_record(b"e")
    stored = await read_records(log, second, fifth - second)
    assert [stored[index - second - 1] for index in (third, fourth, fifth)] == [b"c", b"d", b"e"]
    with pytest.raises(TrimmedError):
        await read_records(log, second - 1, 1)


async def test_older_or_equal_manifest_is_ignored(log: LedgerLog):
    first, second = await append_records(log, [b"a", b"b"])
    await log.trim_records(Manifest(second, b"newer"))
    await log.trim_records(Manifest(first, b"older"))
    await log.trim_records(Manifest(second, b"equal"))
    assert await log.read_manifest() == Manifest(second, b"newer")
    with pytest.raises(InvariantError, match="cannot trim"):
        await log.trim_records(Manifest(second + 1000, b"beyond the head"))


async def test_trim_during_catch_up_raises_instead_of_skipping(log: LedgerLog):
    head = await log.read_head()
    sequences = await append_records(log, [bytes([index]) * (1 << 20) for index in range(12)])
    async with contextlib.aclosing(log.follow_records(head)) as batches:
        await anext(batches)
        await log.trim_records(Manifest(sequences[-1], b"all"))
        with pytest.raises(TrimmedError):
            await anext(batches)


async def test_numbering_continues_after_full_trim_and_reopening(log: LedgerLog, open_log: OpenLog):
    await log.append_record(b"a")
    head = await log.read_head()
    await log.trim_records(Manifest(head, b"all"))
    await log.close()
    reopened = open_log()
    assert await reopened.read_head() == head
    assert await reopened.append_record(b"b") > head
    assert (await read_records(reopened, head, 1))[0] == b"b"
    await reopened.close()
