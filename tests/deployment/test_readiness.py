"""What `fedpace node wait` concludes from the statuses of a cluster."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest

from fedpace.deployment import readiness
from fedpace.deployment.connection import Connection
from fedpace.deployment.sources import call_admin_api
from fedpace.errors import FedpaceError, UnavailableError
from fedpace.log.etcd.roster import FIXED_EPOCH
from fedpace.protocol.admin_messages import NodeStatus
from fedpace.protocol.storage_status import StorageStatus
from tests.support.installations import run_fedpace
from tests.support.raw_device import RawDevice, create_payload

_CONNECTION = Connection(Path("admin"), "model", {"node1": "old", "node3": "new"})


@pytest.fixture
def scan_scopes() -> list[str]:
    return []


@pytest.fixture
def redundancy() -> SimpleNamespace:
    return SimpleNamespace(absent_nodes=[], lost_domains=[])


@pytest.fixture
def node(
    monkeypatch: pytest.MonkeyPatch, scan_scopes: list[str], redundancy: SimpleNamespace
) -> NodeStatus:
    """Return the mutable status of a healthy node, which every status request reports."""
    status = NodeStatus(
        version=1,
        sequence=10,
        has_quorum=True,
        problems=[],
        refusal_counts={},
        delay_refusal_counts=[],
        spool_bytes=0,
        etcd_database_bytes=0,
        storage=StorageStatus(is_repairing=False, verified_sequence=10),
        is_voting=True,
    )

    @asynccontextmanager
    async def create_client(_: Connection) -> AsyncIterator[SimpleNamespace]:
        async def get_status(*, scan_scope: str | None) -> SimpleNamespace:
            if scan_scope:
                scan_scopes.append(scan_scope)
            return SimpleNamespace(redundancy=redundancy, nodes={"node3": status})

        yield SimpleNamespace(get_status=get_status)

    monkeypatch.setattr(readiness, "create_admin_client", create_client)
    return status


async def test_wait_lasts_until_the_position_at_its_start_is_verified(node: NodeStatus):
    def continue_under_load(_: list[str]) -> None:
        node.sequence, node.storage.verified_sequence = 20, 10

    node.storage.verified_sequence = 9
    with pytest.raises(UnavailableError, match="node3 is restoring its copies"):
        await readiness.wait_for_redundancy(_CONNECTION, 0)
    await readiness.wait_for_redundancy(_CONNECTION, 60, continue_under_load)


async def test_voter_whose_etcd_does_not_commit_is_not_ready(node: NodeStatus):
    node.is_voting = False
    with pytest.raises(UnavailableError, match="node3 does not vote"):
        await readiness.wait_for_redundancy(_CONNECTION, 0)


async def test_voter_that_cannot_reach_another_is_not_ready(node: NodeStatus):
    node.unreachable_voters = ["node2"]
    with pytest.raises(UnavailableError, match="node3 cannot reach node2"):
        await readiness.wait_for_redundancy(_CONNECTION, 0)
    assert await readiness.find_problems(_CONNECTION, "node2") == []


@pytest.mark.parametrize(
    ("layout", "expected_problem"),
    [
        ("ABcA", "a vote has yet to move to domain c"),
        ("AAAb", "a vote has yet to move to domain b"),
        ("ABca", "only n0 and n1 vote"),
        ("ABCd", None),
        ("AABb", None),
    ],
)
async def test_wait_lasts_until_the_votes_have_moved(node, redundancy, layout, expected_problem):
    """Each letter is the domain of a node, in upper case on a voter."""
    redundancy.node_domains = {f"n{index}": item.lower() for index, item in enumerate(layout)}
    redundancy.voters = [f"n{index}" for index, item in enumerate(layout) if item.isupper()]
    node.roster = 2, redundancy.voters
    if expected_problem:
        with pytest.raises(UnavailableError, match=expected_problem):
            await readiness.wait_for_redundancy(_CONNECTION, 0)
        node.roster = FIXED_EPOCH, redundancy.voters
    await readiness.wait_for_redundancy(_CONNECTION, 0)


async def test_voter_whose_roster_file_lists_a_removed_node_is_not_ready(node: NodeStatus):
    node.has_outdated_roster = True
    with pytest.raises(UnavailableError, match="node3 has not stored the last change"):
        await readiness.wait_for_redundancy(_CONNECTION, 0)


async def test_lost_data_fails_the_wait_unless_it_is_allowed(node: NodeStatus):
    node.storage.lost_count = 1
    with pytest.raises(UnavailableError, match="node3 finds no intact copy"):
        await readiness.wait_for_redundancy(_CONNECTION, 0)
    assert await readiness.find_problems(_CONNECTION)
    await readiness.wait_for_redundancy(_CONNECTION, 0, allows_lost_data=True)


async def test_repairs_of_later_records_do_not_stall_the_wait(node: NodeStatus):
    node.storage.missing_count = 3
    await readiness.wait_for_redundancy(_CONNECTION, 0)
    node.storage.is_repairing = True
    with pytest.raises(UnavailableError, match="node3 is restoring its copies"):
        await readiness.wait_for_redundancy(_CONNECTION, 0)


async def test_brief_outage_does_not_repeat_the_full_scan(node: NodeStatus, scan_scopes):
    def toggle_quorum(_: list[str]) -> None:
        node.has_quorum, node.storage.is_repairing = not node.has_quorum, False

    node.storage.is_repairing = True
    await readiness.wait_for_redundancy(_CONNECTION, 60, toggle_quorum)
    assert scan_scopes == ["all", "unverified"]


@pytest.mark.parametrize("damage", ["deleted", "changed"])
def test_wait_lasts_until_a_file_that_a_running_node_lost_is_restored(start_cluster, damage):
    settings = ["policy.name=fedbuff", "policy.options.buffer_size=1"]
    cluster = start_cluster(
        node_count=3, settings=settings, node_assignments=["storage.scrub_bytes_per_second=1"]
    )
    RawDevice(cluster.connection).publish_update(create_payload())
    run_fedpace("node", "wait", cluster.directory)
    (path,) = (cluster.directory / "node3/data/files").glob("payload-*")
    content = path.read_bytes()
    if damage == "deleted":
        path.unlink()
    else:
        with path.open("r+b") as file:
            file.write(bytes([content[0] ^ 1]))
    run_fedpace("node", "wait", cluster.directory)
    assert path.read_bytes().rstrip(b"\0") == content.rstrip(b"\0")


def test_monitor_token_cannot_request_a_scan(start_cluster):
    directory = start_cluster().directory
    assert call_admin_api(directory, lambda client: client.get_status(), read_only=True).has_quorum
    with pytest.raises(FedpaceError, match="token"):
        call_admin_api(directory, lambda item: item.get_status(scan_scope="all"), read_only=True)
