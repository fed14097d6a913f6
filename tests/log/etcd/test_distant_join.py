"""A join's checks need few round trips, and a trim does not make them start over."""

from functools import partial
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from fedpace.errors import CorruptionError
from fedpace.log.etcd import verification
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gate_messages import STATUS_CALL, VERIFY_RECORDS_CALL, SupervisorStatus
from fedpace.log.etcd.gateway import get_peer_url
from fedpace.log.etcd.supervisor import EtcdSupervisor
from fedpace.log.ledger_log import Manifest
from tests.support.etcd_cluster import NAMES, EtcdCluster
from tests.support.etcd_damage import commit_barrier
from tests.support.waiting import poll_until


async def test_comparison_of_data_succeeds_across_a_trim(cluster: EtcdCluster, monkeypatch):
    read_fingerprint, trims = verification._read_local_fingerprint, [Manifest(5, b"seal")]

    async def trim_after_first_read(*arguments):
        fingerprint = await read_fingerprint(*arguments)
        if trims:
            await cluster.log.trim_records(trims.pop())
            for name in NAMES:
                await commit_barrier(cluster, name)
        return fingerprint

    monkeypatch.setattr(verification, "_read_local_fingerprint", trim_after_first_read)
    receiver, *others = cluster.voters.values()
    await verification.verify_received_data(
        cluster.gateway, receiver, get_peer_url(receiver), others
    )
    assert not trims


async def test_voter_verifies_its_own_records_for_a_joining_node(cluster: EtcdCluster):
    async def verify_records() -> bool:
        await cluster.create_changes()._client.verify_records("node2")
        return True

    assert await poll_until(verify_records)


async def test_damage_that_the_voter_finds_fails_the_join(monkeypatch):
    monkeypatch.setattr(
        verification, "verify_records", AsyncMock(side_effect=CorruptionError("key"))
    )
    handlers = {
        STATUS_CALL: AsyncMock(
            return_value=msgspec.msgpack.encode(SupervisorStatus("running", "", ""))
        ),
        VERIFY_RECORDS_CALL: partial(EtcdSupervisor._handle_verify_records, Mock()),
    }
    with pytest.raises(CorruptionError, match="key"):
        await GateClient("node1", [], None, handlers).verify_records("node1")
