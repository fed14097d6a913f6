"""Ranges of seals are replayed separately, and no range trusts an unchecked snapshot."""

import asyncio

import msgspec
import pytest

from fedpace.aggregation.checkpoint import decode_policy, encode_policy
from fedpace.deployment import parallel_verification
from fedpace.deployment.connection import load_connection
from fedpace.errors import CorruptionError
from fedpace.history import verification
from fedpace.history.export import open_export
from fedpace.history.verification import verify_range
from fedpace.ledger.records import decode_value, encode_value
from tests.server.test_history import UPDATE_COUNT, start_with_history
from tests.support.installations import run_fedpace, send_request
from tests.support.traffic import run_json, upload_and_resolve
from tests.support.waiting import wait_until_async


@pytest.fixture(scope="module")
def directories(start_module_cluster, tmp_path_factory):
    cluster, _ = start_with_history(start_module_cluster, 1)
    run_fedpace("rollback", cluster.directory, 3, "--yes")
    for _ in range(4):
        upload_and_resolve(cluster.connection, "meter 0")
    export_directory = tmp_path_factory.mktemp("export")
    run_fedpace("export", cluster.directory, export_directory)
    return {"installation": cluster.directory, "export": export_directory}


@pytest.mark.parametrize("process_count", [1, 3])
@pytest.mark.parametrize("name", ["installation", "export"])
def test_report_does_not_depend_on_the_process_count(directories, name, process_count):
    report = run_json("verify", directories[name], "--processes", process_count)
    assert (report["first_version"], report["last_version"]) == (0, UPDATE_COUNT + 5)
    assert (report["version_count"], report["update_count"]) == (UPDATE_COUNT + 6, UPDATE_COUNT + 4)


@pytest.mark.parametrize(("name", "expected_count"), [("installation", 2), ("export", 32)])
def test_short_history_of_a_running_installation_has_one_range_per_process(
    directories, monkeypatch, name, expected_count
):
    range_counts = []

    async def choose_one_range(source, first_seal, count):
        range_counts.append(count)
        return [first_seal]

    monkeypatch.setattr(parallel_verification, "_choose_boundaries", choose_one_range)
    monkeypatch.setattr(parallel_verification, "configure_allocator", lambda: None)
    asyncio.run(
        parallel_verification.verify_in_parallel(
            directories[name], from_version=0, process_count=2, on_progress=lambda *_: None
        )
    )
    assert range_counts == [expected_count]


async def test_small_versions_share_their_round_trips(directories):
    source, is_released, waiting_reads = open_export(directories["export"]), asyncio.Event(), []

    async def read_extents(extents):
        if extents[0].file_name.startswith("payload"):
            waiting_reads.append(extents)
            await is_released.wait()
        return await source.read_extents(extents)

    first_seal = await source.find_start_seal()
    replay = asyncio.create_task(
        verify_range(source._replace(read_extents=read_extents), first_seal, None)
    )
    await wait_until_async(lambda: len(waiting_reads) >= 12)  # One for each version.
    is_released.set()
    assert (await replay).last_version == source.history.version


def change_last_device(data):
    return bytes(data[:-1]) + bytes([data[-1] ^ 1])


def change_policy_state(data):
    policy = decode_policy(data)
    next(iter(policy.state.values()))[...] += 1
    return encode_policy(policy)


@pytest.mark.parametrize(
    ("field", "change", "message"),
    [
        ("snapshot", change_last_device, "the snapshot"),
        ("policy_state", change_policy_state, "the policy state"),
    ],
)
def test_seal_that_differs_from_the_replay_is_reported(directories, field, change, message):
    source = open_export(directories["export"])
    first_seal, last_seal = source.history.seals[0], source.history.seals[-1]

    async def read_changed_extents(extents):
        pairs = zip(extents, await source.read_extents(extents), strict=True)
        return [change(data) if item == getattr(last_seal, field) else data for item, data in pairs]

    asyncio.run(verify_range(source, first_seal, last_seal))
    with pytest.raises(
        CorruptionError, match=f"{message} at sequence={last_seal.sequence} differs"
    ):
        asyncio.run(
            verify_range(source._replace(read_extents=read_changed_extents), first_seal, last_seal)
        )


def test_extents_need_an_administrator_and_a_missing_one_is_null(directories):
    connection = load_connection(directories["installation"])
    present = open_export(directories["export"]).history.seals[-1].records
    absent = msgspec.structs.replace(present, file_name="ledger-node1-1-0-99999999")

    def read_extents(extents, token):
        body = encode_value(extents)
        return send_request(connection, "admin/extents", token=token, method="POST", body=body)

    tokens = [None, connection.monitor_token, connection.gateway_token]
    assert [read_extents([present], token).status for token in tokens] == [401, 403, 403]
    local, forwarded = (
        decode_value(read_extents(extents, connection.admin_token).body, list[bytes | None])
        for extents in ([present, present], [present, absent])
    )
    assert len(local[0]) == present.length
    assert (local, forwarded) == ([local[0], local[0]], [local[0], None])


async def test_integer_in_a_float_field_is_no_difference(directories, monkeypatch):
    """Decoding a seal converts it, so only the replayed state keeps the integer."""
    source, read_state = open_export(directories["export"]), verification.read_sealed_state
    first_seal, last_seal = source.history.seals[0], source.history.seals[-1]

    async def read_state_with_integer(read_extent, seal):
        state = await read_state(read_extent, seal)
        if seal == first_seal:
            state.metadata.serving.mean_loss = 0
        return state

    monkeypatch.setattr(verification, "read_sealed_state", read_state_with_integer)
    assert (await verify_range(source, first_seal, last_seal)).version_count
