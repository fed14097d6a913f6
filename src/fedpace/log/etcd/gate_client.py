"""Calls to the supervisors of the voters, including this node's own."""

import asyncio
import contextlib
import re
import time
from collections.abc import Mapping, Sequence
from typing import TypeVar

import msgspec

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd.failover import start_task
from fedpace.log.etcd.gate_messages import (
    ABORT_WRITES_CALL,
    BARRIER_CALL,
    EXTEND_LOG_CALL,
    INVITE_CALL,
    MEMBERS_CALL,
    REACHABLE_CALL,
    READ_LOG_CALL,
    RELEASE_CALL,
    SET_ROSTER_CALL,
    START_CALL,
    STATUS_CALL,
    STOP_CALL,
    STORE_ROSTER_CALL,
    VERIFY_CALL,
    VERIFY_RECORDS_CALL,
    Command,
    ExtendLogCommand,
    ReadLogCommand,
    SetRosterCommand,
    StartCommand,
    StopReport,
    SupervisorStatus,
)
from fedpace.log.etcd.membership import EtcdMember
from fedpace.log.etcd.raft_log import LogTail
from fedpace.transport.peers import PeerClient, PeerHandler
from fedpace.transport.progress import TransferProgress

_Message = TypeVar("_Message")

_STATUS_TIMEOUT_SECONDS = 1.0
_BARRIER_TIMEOUT_SECONDS = 5.0  # Longer than that of the barrier itself.
# Stopping and starting read up to two WAL files of 64 MB, possibly from a slow disk.
_COMMAND_TIMEOUT_SECONDS = 30.0


class GateClient:
    def __init__(
        self,
        node_name: str,
        voters: Sequence[Member],
        peer_client: PeerClient,
        own_handlers: Mapping[str, PeerHandler],
    ) -> None:
        self.node_name = node_name
        self.voters = {voter.name: voter for voter in voters}
        self._peer_client = peer_client
        self._status_failures: dict[str, str] = {}  # The latest one, by voter name.
        self._own_handlers = own_handlers

    def get_other_voters(self) -> list[Member]:
        return [voter for name, voter in self.voters.items() if name != self.node_name]

    async def read_status(
        self, name: str, timeout_seconds: float = _STATUS_TIMEOUT_SECONDS
    ) -> SupervisorStatus:
        return await self._call_voter(name, STATUS_CALL, None, SupervisorStatus, timeout_seconds)

    async def read_statuses(self) -> dict[str, SupervisorStatus]:
        """Return the status of each voter that answers."""

        async def read_optional_status(name: str) -> SupervisorStatus | None:
            try:
                return await self.read_status(name)
            except UnavailableError as error:
                self._status_failures[name] = str(error)
                return None

        names = list(self.voters)
        statuses = await asyncio.gather(*map(read_optional_status, names))
        return {name: status for name, status in zip(names, statuses, strict=True) if status}

    def describe_status_failures(self, names: Sequence[str]) -> str:
        """Return why `read_statuses` omitted `names`."""
        causes = "; ".join(self._status_failures.get(name, "a new voter") for name in names)
        if re.search("certificate (is not yet valid|has expired|expired)|bad certificate", causes):
            causes += (
                "; check the nodes' clocks and certificates: this node's date is "
                + time.strftime("%Y-%m-%d", time.gmtime())
            )
        return causes

    async def request_barrier(self, name: str) -> bool:
        """Return whether the voter's own member commits a barrier."""
        return await self._call_voter(name, BARRIER_CALL, None, bool, _BARRIER_TIMEOUT_SECONDS)

    async def list_members(self, name: str) -> list[EtcdMember]:
        """Return the member list of the voter's own member."""
        return await self._call_voter(name, MEMBERS_CALL, None, list[EtcdMember])

    async def list_reachable_names(self, name: str) -> list[str]:
        """Return the other voters that the voter reaches."""
        return await self._call_voter(
            name, REACHABLE_CALL, None, list[str], _BARRIER_TIMEOUT_SECONDS
        )

    async def verify_records(self, name: str) -> None:
        """Have the voter read its own member's records. Raise CorruptionError if one is damaged."""
        await self.read_status(name)  # A paused supervisor must not cost the command's timeout.
        if damage := await self._call_voter(name, VERIFY_RECORDS_CALL, None, str):
            raise CorruptionError(damage)

    async def abort_blocked_writes(self, name: str) -> None:
        """Have the voter fail its member's blocked writes to other members, if it can."""
        with contextlib.suppress(UnavailableError):
            await self._call_voter(name, ABORT_WRITES_CALL, None, bool, _STATUS_TIMEOUT_SECONDS)

    async def request_roster_store(self, name: str) -> int:
        """Return the epoch in the voter's roster file, after it has read the current roster."""
        return await self._call_voter(name, STORE_ROSTER_CALL, None, int, _BARRIER_TIMEOUT_SECONDS)

    async def invite_node(self, node: Member, *, is_dry_run: bool) -> None:
        """Let a spare node try once to become the third voter. Raise if it cannot run etcd."""
        body = msgspec.msgpack.encode(is_dry_run)
        timeout_seconds = _BARRIER_TIMEOUT_SECONDS
        await self._peer_client.call(node, INVITE_CALL, body, timeout_seconds=timeout_seconds)

    async def release_voter(self, name: str) -> None:
        """Tell a working voter that it is about to be removed in favor of a successor."""
        await self._call_voter(name, RELEASE_CALL, None, SupervisorStatus, _BARRIER_TIMEOUT_SECONDS)

    async def is_joining(self, node: Member) -> bool:
        """Return whether a node, which need not be a voter yet, answers that it is joining."""
        with contextlib.suppress(UnavailableError):
            timeout_seconds = _BARRIER_TIMEOUT_SECONDS
            data = await self._peer_client.call(
                node, STATUS_CALL, b"", timeout_seconds=timeout_seconds
            )
            return msgspec.msgpack.decode(data, type=SupervisorStatus).phase == "joining"
        return False

    async def stop_member(self, name: str) -> StopReport:
        return await self._call_voter(name, STOP_CALL, None, StopReport)

    async def start_member(self, name: str, command: StartCommand) -> None:
        await self._call_voter(name, START_CALL, command, SupervisorStatus)

    async def start_verification(self, name: str, command: Command) -> None:
        await self._call_voter(name, VERIFY_CALL, command, SupervisorStatus)

    async def set_roster(self, name: str, command: SetRosterCommand) -> None:
        await self._call_voter(name, SET_ROSTER_CALL, command, SupervisorStatus)

    async def read_log(self, name: str, command: ReadLogCommand) -> LogTail:
        return await self._call_voter(name, READ_LOG_CALL, command, LogTail)

    async def extend_log(self, name: str, command: ExtendLogCommand) -> StopReport:
        return await self._call_voter(name, EXTEND_LOG_CALL, command, StopReport)

    async def _call_voter(
        self,
        name: str,
        call: str,
        request: object,
        response_type: type[_Message],
        timeout_seconds: float = _COMMAND_TIMEOUT_SECONDS,
    ) -> _Message:
        body = msgspec.msgpack.encode(request)
        if name == self.node_name:
            # As on another node, the handler runs to its end even if the caller is cancelled.
            data = await asyncio.shield(start_task(self._own_handlers[call](body)))
        elif (voter := self.voters.get(name)) is None:
            raise UnavailableError(f"node={name} is not among the voters {sorted(self.voters)}")
        elif call in (READ_LOG_CALL, EXTEND_LOG_CALL):  # Each carries megabytes.
            client, progress = self._peer_client, TransferProgress()
            data = bytes(
                await client.call_with_buffers(voter, call, [body], timeout_seconds, progress)
            )
        else:
            data = await self._peer_client.call(voter, call, body, timeout_seconds=timeout_seconds)
        return msgspec.msgpack.decode(data, type=response_type)
