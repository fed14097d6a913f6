"""Real etcd has the fault that the model finds without ISOLATED_START, and supports that rule."""

import contextlib
import shutil

import pytest

from fedpace.deployment.certificates import create_authority
from fedpace.log.etcd import keyspace, membership
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gateway import Gateway, RangeResponse, get_peer_url
from fedpace.log.etcd.process import LOOPBACK, EtcdProcess, InitialCluster, build_command
from tests.support.etcd_cluster import NAMES, create_voter
from tests.support.waiting import poll_until


class PlainCluster:
    """Three etcd processes without supervisors."""

    def __init__(self, directory):
        self.directory, authority = directory, create_authority()
        self.voters = {name: create_voter(name) for name in NAMES}
        self.tls = {name: authority.issue_node_files(directory / name, name, []) for name in NAMES}
        self.gateway = Gateway(self.tls["node1"])
        self.processes = {}

    def start_member(self, name, **flags):
        directory = MemberDirectory(self.directory / name)
        urls = {name: str(get_peer_url(voter)) for name, voter in self.voters.items()}
        arguments = (self.voters[name], LOOPBACK, self.tls[name], InitialCluster(urls, "token"))
        command = build_command(directory, *arguments, **flags)
        self.processes[name] = EtcdProcess(command, directory.log_path)

    async def kill_members(self, *names):
        for process in map(self.processes.pop, names):
            process.kill()
            await process.wait_for_exit()

    async def call_member(self, name, method, request):
        voter = self.voters[name]
        return await poll_until(lambda: self.gateway.call(voter, method, request, RangeResponse))

    async def remove_member(self, member_id):
        """Return whether it is gone. A request that timed out may have succeeded."""
        voter = self.voters["node1"]
        if any(item.id == member_id for item in await membership.list_members(self.gateway, voter)):
            await membership.remove_member(self.gateway, voter, member_id)
            return False
        return True

    async def aclose(self):
        await self.kill_members(*self.processes)
        await self.gateway.close()
        for path in self.directory.glob("node*/current"):  # Each WAL file has 64 MB.
            shutil.rmtree(path)


@pytest.mark.parametrize("is_isolated", [False, True])
async def test_removed_member_forms_a_quorum_with_an_old_disk_unless_isolated(
    tmp_path, is_isolated
):
    async with contextlib.aclosing(PlainCluster(tmp_path)) as cluster:
        for name in NAMES:
            cluster.start_member(name)
        for name in NAMES:
            response = await cluster.call_member(name, "kv/deleterange", {"key": b"barrier"})
        # 1. The disk of node2 is saved.
        saved_directory, data_directory = tmp_path / "saved", tmp_path / "node2" / "current"
        await cluster.kill_members("node2")
        shutil.copytree(data_directory, saved_directory)
        # 2. node3 is removed, and the others commit a key. Its stop stands for a partition.
        await cluster.kill_members("node3")
        cluster.start_member("node2")
        await poll_until(lambda: cluster.remove_member(response.header.member_id))
        await cluster.call_member("node1", "kv/put", {"key": b"key"})
        # 3. Both stop. node2 starts from its old disk, and node3 returns.
        await cluster.kill_members("node1", "node2")
        shutil.rmtree(data_directory)
        saved_directory.rename(data_directory)
        cluster.start_member("node3")
        if is_isolated:
            trusted_path = tmp_path / "trusted.pem"
            paths = (cluster.tls[name].certificate_path for name in NAMES[:2])
            trusted_path.write_bytes(b"".join(path.read_bytes() for path in paths))
            flags = {"peer-trusted-ca-file": trusted_path}
            cluster.start_member("node2", **flags)
            gateway, voters = cluster.gateway, cluster.voters
            await poll_until(lambda: membership.list_members(gateway, voters["node2"]))
            await poll_until(lambda: membership.list_members(gateway, voters["node3"]))
            assert not await keyspace.select_committing_voters(gateway, [voters["node3"]])
            cluster.start_member("node1", **flags)
        else:
            cluster.start_member("node2")
        await cluster.call_member("node2", "kv/deleterange", {"key": b"barrier"})
        response = await cluster.call_member("node2", "kv/range", {"key": b"key"})
        assert len(response.kvs) == is_isolated
