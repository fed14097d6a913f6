"""Ranges of seals are replayed separately, and no range trusts an unchecked snapshot."""

import asyncio

import pytest

from fedpace.aggregation.checkpoint import decode_policy, encode_policy
from fedpace.errors import CorruptionError
from fedpace.history.export import open_export
from fedpace.history.verification import verify_range
from tests.server.test_history import UPDATE_COUNT, start_with_history
from tests.support.installations import run_fedpace
from tests.support.traffic import run_json, upload_and_resolve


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
