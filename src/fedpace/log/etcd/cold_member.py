"""This node's part of a cold start: steps 4 to 6 in `cold_start.py`."""

import asyncio
from functools import partial
from pathlib import Path

from fedpace.errors import UnavailableError
from fedpace.log.etcd import wal
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gate_messages import StartCommand
from fedpace.log.etcd.gateway import Gateway, get_peer_url
from fedpace.log.etcd.member import LocalMember
from fedpace.log.etcd.threads import run_to_completion
from fedpace.log.etcd.verification import Fingerprint, read_fingerprint
from fedpace.runtime.retries import retry_until_available

_POLL_SECONDS = 0.02


class ColdMember:
    def __init__(self, member: LocalMember, gateway: Gateway, client: GateClient) -> None:
        self._member = member
        self._gateway = gateway
        self._client = client
        self.fingerprint: Fingerprint | None = None
        self.attempt_id = ""

    async def add_partner_certificate(self, command: StartCommand) -> None:
        """Release 0.3.0 reports no certificate, and as the coordinator it passes on none."""
        if command.is_first or command.is_bootstrap or command.partner_certificate:
            return
        voters = self._client.voters
        for name, status in (await self._client.read_statuses()).items():
            if (status.phase, status.attempt_id) == ("starting", command.attempt_id):
                partner = voters[name]
                command.partner_certificate = await self._member.fetch_certificate(partner)
                return
        raise UnavailableError("the first member of the cold start does not answer, or has stopped")

    async def start(self, command: StartCommand) -> None:
        """Start as the coordinator commands, and wait for a quorum."""
        member, self.attempt_id = self._member, command.attempt_id
        await run_to_completion(member.directory.release_reserve_if_needed)
        if command.initial_cluster is None:
            await run_to_completion(member.directory.rewrite_latest_files)
        if not command.is_bootstrap:
            member.make_private()
        if command.temporary_certificates:
            await member.isolate_with_roster(command.temporary_certificates)
        elif command.partner_certificate:
            await member.isolate_with_partner(command.partner_certificate)
        if command.initial_cluster is not None:
            await member.start_empty(command.initial_cluster)
        elif command.is_first:
            prepare_log = partial(_prepare_first_log, member.directory.wal_directory)
            replay_index = await run_to_completion(prepare_log)
            member.start_process()
            await member.wait_for_index(replay_index)
            member.has_replayed_log = True
        else:
            member.start_process()
        if not command.is_bootstrap:
            # Each of the next two steps commits a barrier. The second barrier's fsync stores a
            # commit index behind the first member's whole log, so the restart, which ends the
            # isolation, cannot return to an earlier membership.
            await member.defragment_after_catching_up()
            await member.run_until_exit(self._compare_data())
            await self._restart_with_client_port()
        await member.wait_for_quorum()

    async def _compare_data(self) -> None:
        """Raise unless the other started member has the same data, now that both have one log."""
        voter, peer_url = self._member.client_voter, get_peer_url(self._member.voter)
        self.fingerprint = await retry_until_available(
            lambda: read_fingerprint(self._gateway, voter, peer_url)
        )
        name, fingerprint = await retry_until_available(self._read_other_fingerprint, _POLL_SECONDS)
        if fingerprint != self.fingerprint:
            raise UnavailableError(
                f"etcd's data has {self.fingerprint}, but on node={name} {fingerprint}"
            )

    async def _read_other_fingerprint(self) -> tuple[str, Fingerprint]:
        for name, status in (await self._client.read_statuses()).items():
            is_partner = name != self._member.voter.name and status.attempt_id == self.attempt_id
            if is_partner and status.fingerprint is not None:
                return name, status.fingerprint
        raise UnavailableError("no other member has a fingerprint")

    async def _restart_with_client_port(self) -> None:
        await self._member.stop()
        # A leader that is about to stop would lose this member's announcement, which costs 5.8 s.
        while any(status.is_private for status in (await self._client.read_statuses()).values()):
            await asyncio.sleep(_POLL_SECONDS)
        self._member.start_process()


def _prepare_first_log(wal_directory: Path) -> int:
    """Return the index up to which etcd will replay the log, or 0 if it starts there.

    etcd applies a membership change once it knows of its commit, but does not fsync that
    knowledge. So a promoted learner with the newest log could be unable to become leader.
    """
    log = wal.read_wal_state(wal_directory)
    if log is None:
        raise UnavailableError(f"{wal_directory} has no log")
    if log.membership_index > log.commit_index:
        log.commit_index = log.position[1]
        wal.write_commit_index(wal_directory, log.commit_index)
    return log.commit_index if log.commit_index > log.snapshot_index else 0
