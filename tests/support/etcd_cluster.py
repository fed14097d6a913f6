"""Three supervisors with real etcd members, each in its own process, and faults for them."""

import asyncio
import contextlib
import mmap
import multiprocessing
import os
import shutil
import signal
import tempfile
from collections.abc import Callable, Sequence
from multiprocessing.process import BaseProcess
from pathlib import Path
from unittest.mock import AsyncMock

import psutil

from fedpace.deployment.certificates import create_authority
from fedpace.deployment.ports import find_consecutive_ports
from fedpace.ledger.records import Member
from fedpace.log.etcd import membership
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gate_messages import SupervisorStatus
from fedpace.log.etcd.gateway import Gateway
from fedpace.log.etcd.log import EtcdLog
from fedpace.log.etcd.process import has_terminated
from fedpace.log.etcd.roster import create_roster, write_roster_file
from fedpace.log.etcd.roster_tracker import RosterTracker
from fedpace.log.etcd.supervisor import prepare_bootstrap
from fedpace.log.etcd.voter_changes import VoterChanges
from fedpace.log.ledger_log import LedgerLog, Manifest
from fedpace.transport.peers import PeerClient
from tests.support.etcd_voter import run_voter
from tests.support.waiting import TIMEOUT_SECONDS, poll_until, wait_until

NAMES = ("node1", "node2", "node3")
# The tests start over a hundred processes. Forking spares each the imports.
_CONTEXT = multiprocessing.get_context("forkserver")
_CONTEXT.set_forkserver_preload(["pytest", run_voter.__module__])


async def read_records(log: LedgerLog, after_sequence: int, record_count: int) -> list[bytes]:
    records: list[bytes] = []
    async with (
        asyncio.timeout(TIMEOUT_SECONDS),
        contextlib.aclosing(log.follow_records(after_sequence)) as batches,
    ):
        while len(records) < record_count:
            records += await anext(batches)
    return records


def replace_bytes(path: Path, original: bytes, damaged: bytes) -> None:
    """Overwrite in place: etcd may have the file mapped."""
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        assert data.find(original) >= 0
        while (offset := data.find(original)) >= 0:
            data[offset : offset + len(damaged)] = damaged


def create_voter(name: str) -> Member:
    return Member(name, "127.0.0.1", *find_consecutive_ports(4))


class EtcdCluster:
    """Remembers every acknowledged append, so that a test can check that none is lost."""

    def __init__(
        self, directory: Path, *, spare_count: int = 0, has_fixed_voters: bool = False
    ) -> None:
        """With `has_fixed_voters` it has no roster, as in format 3."""
        self.directory = directory
        self.voters = {name: create_voter(name) for name in NAMES}
        spare_names = [f"node{len(NAMES) + 1 + index}" for index in range(spare_count)]
        self.spares = {name: create_voter(name).remove_etcd_ports() for name in spare_names}
        self.directories = {name: directory / name for name in self.nodes}
        self._roster = None if has_fixed_voters else create_roster(self.nodes.values())
        self._changes: list[VoterChanges] = []
        self._authority = create_authority()
        self.tls = self._authority.issue_node_files(directory / "credentials", "node", [])
        self.processes: dict[str, BaseProcess] = {}
        self.gateway = Gateway(self.tls)
        self.log = self.create_log("client")
        self.acknowledged: dict[int, bytes] = {}
        self._peer_client = PeerClient(self.tls)
        self.create_nodes(directory / "credentials")

    @property
    def nodes(self) -> dict[str, Member]:
        return self.voters | self.spares

    def create_rosters(self) -> RosterTracker:
        directory = MemberDirectory(Path(tempfile.mkdtemp(dir=self.directory)))
        voters = [node.add_etcd_ports() for node in self.nodes.values()]
        member = Member("client", "", 0, 0)
        return RosterTracker(directory, member, voters, self._peer_client, lambda: None)

    def create_changes(self) -> VoterChanges:
        """Return the membership steps as a node runs them, here in the test's process."""
        client = GateClient("client", list(self.nodes.values()), self._peer_client, {})
        self._changes.append(VoterChanges(self.gateway, client, self.create_rosters(), AsyncMock()))
        return self._changes[-1]

    async def remove_voter(self, name: str) -> None:
        changes = self.create_changes()

        async def remove_voter() -> bool:
            await changes.remove_voter(name, {})
            return True

        await poll_until(remove_voter)

    async def invite_node(self, name: str) -> None:
        async def invite_node() -> bool:
            client = GateClient("client", [], self._peer_client, {})
            await client.invite_node(self.nodes[name], is_dry_run=False)
            return True

        await poll_until(invite_node)

    def create_nodes(self, credentials_directory: Path) -> None:
        """Issue certificates and permit a new cluster, as `init` and `import` do."""
        self._node_tls = {
            name: self._authority.issue_node_files(credentials_directory / name, name, [])
            for name in self.nodes
        }
        for name in NAMES:
            prepare_bootstrap(self.directory / name)
            if self._roster is not None:
                write_roster_file(MemberDirectory(self.directory / name).roster_path, self._roster)

    def create_log(self, node_name: str) -> EtcdLog:
        voters = [node.add_etcd_ports() for node in self.nodes.values()]
        return EtcdLog(voters, node_name, self.tls, first_roster=self._roster)

    def get_directory(self, name: str) -> MemberDirectory:
        return MemberDirectory(self.directories[name])

    def start_nodes(self, *names: str, **environment: str) -> None:
        voters = list(self.voters.values())
        for name in names:
            arguments = (self.directories[name], self.nodes[name], voters, self._node_tls[name])
            self.processes[name] = _CONTEXT.Process(
                target=run_voter, args=(*arguments, os.environ | environment), daemon=True
            )
            self.processes[name].start()

    def signal_nodes(self, signal_number: int, *names: str) -> list[psutil.Process]:
        """Signal each node and its etcd process. Return the etcd processes."""
        children = [child for name in names for child in self.list_children(name)]
        nodes = [self.processes[name] for name in names if self.processes[name].is_alive()]
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(node.pid, signal_number)
        for child in children:  # It may have ended with its node; psutil detects a reused ID.
            with contextlib.suppress(psutil.NoSuchProcess):
                child.send_signal(signal_number)
        return children

    def kill_nodes(self, *names: str) -> None:
        children = self.signal_nodes(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).join()
        wait_until(lambda: all(map(has_terminated, children)))

    def list_children(self, name: str) -> list[psutil.Process]:
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.processes[name].is_alive():
                return psutil.Process(self.processes[name].pid).children()
        return []

    async def wait_for_exit(self, name: str) -> int | None:
        await asyncio.to_thread(self.processes[name].join, TIMEOUT_SECONDS)
        return self.processes[name].exitcode

    async def crash_at_failpoint(self, name: str, failpoint: str, **environment: str) -> None:
        """Start the node, and wait until it has killed itself."""
        self.start_nodes(name, FEDPACE_FAILPOINT=failpoint, **environment)
        assert await self.wait_for_exit(name) == -signal.SIGKILL
        self.kill_nodes(name)

    def save_disk(self, name: str) -> None:
        """Copy the directory of a stopped or paused node."""
        shutil.copytree(self.directories[name], self.directory / f"{name}.saved")

    def save_running_disk(self, name: str) -> None:
        self.signal_nodes(signal.SIGSTOP, name)
        self.save_disk(name)
        self.signal_nodes(signal.SIGCONT, name)

    def has_replaced_data(self, name: str) -> bool:
        return any(self.directories[name].glob("replaced-*"))

    def restore_disk(self, name: str) -> None:
        self.erase_disk(name)
        (self.directory / f"{name}.saved").rename(self.directories[name])

    def erase_disk(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self.directories[name])

    async def read_status(self, name: str) -> SupervisorStatus:
        client = GateClient("client", list(self.nodes.values()), self._peer_client, {})
        return await client.read_status(name)

    async def wait_for_status(self, name: str, accepts: Callable[[SupervisorStatus], bool]) -> None:
        async def is_accepted() -> bool:
            return accepts(await self.read_status(name))

        await poll_until(is_accepted)

    async def wait_until_running(self, names: Sequence[str] = NAMES) -> None:
        async def are_all_running() -> bool:
            return all([(await self.read_status(name)).is_running for name in names])

        await poll_until(are_all_running)

    async def is_leader(self, name: str) -> bool:
        status = await membership.read_member_status(
            self.gateway, self.nodes[name].add_etcd_ports()
        )
        return status.leader == status.header.member_id

    async def find_leader(self, names: Sequence[str] = ()) -> str:
        async def read_leader() -> str | None:
            for name in names or self.processes:
                if await self.is_leader(name):
                    return name
            return None

        return await poll_until(read_leader)

    async def initialize_log(self, **environment: str) -> None:
        self.start_nodes(*(name for name in NAMES if name not in self.processes), **environment)
        await self.wait_until_running()
        await self.log.initialize_log(Manifest(0, b"first"))

    async def append_records(self, record_count: int, record_bytes: int = 32) -> None:
        for _ in range(record_count):
            record = os.urandom(record_bytes)
            sequence = await poll_until(lambda record=record: self.log.append_record(record))
            assert sequence not in self.acknowledged, f"sequence={sequence} was reused"
            self.acknowledged[sequence] = record

    def verify_records(self, records: list[bytes]) -> None:
        stored = dict(enumerate(records, 1))
        assert [
            index for index, data in self.acknowledged.items() if stored.get(index) != data
        ] == []

    async def verify_recovery(self, names: Sequence[str] = NAMES) -> None:
        """Check that exactly `names` vote, and that no acknowledged record is lost or moved."""
        await self.wait_until_running(names)
        await self.append_records(1)
        self.verify_records(await read_records(self.log, 0, max(self.acknowledged)))
        leader = self.nodes[await self.find_leader(names)].add_etcd_ports()
        members = await membership.list_members(self.gateway, leader)
        assert sorted((member.name, member.is_learner) for member in members) == [
            (name, False) for name in names
        ]

    async def aclose(self) -> None:
        self.kill_nodes(*self.processes)
        for changes in self._changes:
            changes.failover.close()
        await self.log.close()
        await self.gateway.close()
        await self._peer_client.close()
        for path in self.directory.glob("node*/*"):  # Each WAL file has 64 MB. Logs are kept.
            shutil.rmtree(path, ignore_errors=True)
        for path in self.directory.glob("node*/reserve"):
            path.unlink()
