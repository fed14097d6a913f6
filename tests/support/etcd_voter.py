"""The body of a process that runs only a voter's supervisor."""

import asyncio
import importlib
import os
import pickle
import shutil
import signal
import sys
from pathlib import Path
from unittest.mock import AsyncMock

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import catch_up, health, keyspace, member, membership, process, supervisor
from fedpace.log.etcd.gateway import Gateway
from fedpace.runtime import failpoints
from fedpace.runtime.retries import retry_until_available
from fedpace.runtime.tasks import start_supervised_task
from fedpace.server.replica.slowness import SlownessMonitor
from fedpace.transport.peers import PeerClient, PeerServer
from fedpace.transport.tls import TlsFiles


def run_voter(
    directory: Path, voter: Member, voters: list[Member], tls: TlsFiles, environment: dict[str, str]
) -> None:
    with directory.with_suffix(".log").open("ab") as output:
        os.dup2(output.fileno(), 1)
        os.dup2(output.fileno(), 2)
    if "TEST_RELEASE_DIRECTORY" in environment:
        execute_released_voter(directory, voter, voters, tls, environment)
    os.environ.update(environment)
    importlib.reload(failpoints)  # The fork server imported it without this environment.
    process.QUOTA_BYTES = int(environment.get("TEST_QUOTA_BYTES", process.QUOTA_BYTES))
    if "TEST_FREQUENT_CHECKS" in environment:
        health.CHECK_INTERVAL_SECONDS, health.CHECKS_PER_VERIFICATION = 0.1, 1
    if "TEST_SNAPSHOT_COUNT" in environment:  # A learner then receives the leader's database.
        process._FIXED_FLAGS["snapshot-count"] = environment["TEST_SNAPSHOT_COUNT"]
    if "TEST_START_TIMEOUT_SECONDS" in environment:
        supervisor._START_TIMEOUT_SECONDS = float(environment["TEST_START_TIMEOUT_SECONDS"])
    if "TEST_NO_SNAPSHOT_GUARD" in environment:  # As on a system without directory notifications.
        member.SnapshotGuard.enable = lambda *_: None
    if "TEST_NO_CERTIFICATE" in environment:  # As in the reports of release 0.3.0.
        member.LocalMember.read_certificate = lambda _: b""
        member.LocalMember.get_temporary_certificate = lambda _: b""
    if "TEST_NO_TEMPORARY_CERTIFICATE" in environment:  # As in the reports of release 0.4.0.
        member.LocalMember.get_temporary_certificate = lambda _: b""
    if "TEST_NO_ISOLATION" in environment:  # As a second member of release 0.3.0.
        member.LocalMember.get_temporary_certificate = lambda _: b""
        member.LocalMember.isolate_with_partner = AsyncMock()
    if "TEST_FULL_DISK" in environment:
        usage = shutil.disk_usage(directory)._replace(free=0)
        shutil.disk_usage = lambda _: usage
    if "TEST_PAUSE_AFTER_SNAPSHOT" in environment:
        member.LocalMember.defragment_database = lambda _: signal.raise_signal(signal.SIGSTOP)
    if "TEST_SLOW_DEFRAGMENTATION" in environment:
        member.LocalMember.defragment_database = lambda _: asyncio.sleep(5)
    if "TEST_PAUSE_IN_DEFRAGMENTATION" in environment:
        pause_in_first_defragmentation()
    if "TEST_ELECTION_TIMEOUT_MILLISECONDS" in environment:
        process._FIXED_FLAGS["election-timeout"] = environment["TEST_ELECTION_TIMEOUT_MILLISECONDS"]
    if "TEST_SLOW_REJOIN" in environment:
        catch_up.reach_failpoint = skip_time_in_rejoin
    if "TEST_PAUSE_BEFORE_TRANSFER" in environment:
        member.reach_failpoint = pause_before_first_transfer
    if "TEST_STALL_PATH" in environment:
        fail_own_commits(voter, Path(environment["TEST_STALL_PATH"]))
    if "TEST_FIREWALL" in environment:
        refuse_other_members(voter, voters)
    asyncio.run(run_supervisor(directory, voter, voters, tls))


def execute_released_voter(
    directory: Path, voter: Member, voters: list[Member], tls: TlsFiles, environment: dict[str, str]
) -> None:
    """Replace this process by `run_voter` of the release in TEST_RELEASE_DIRECTORY."""
    os.chdir(environment["TEST_RELEASE_DIRECTORY"])
    program = (
        "import pickle, sys; from tests.support.etcd_voter import run_voter; "
        "run_voter(*pickle.loads(bytes.fromhex(sys.argv[1])), {})"
    )
    arguments = pickle.dumps((directory, voter, voters, tls)).hex()
    command = [sys.executable, "-c", program, arguments]
    os.execve(sys.executable, command, environment | {"PYTHONPATH": str(Path("src").resolve())})


def refuse_other_members(voter: Member, voters: list[Member]) -> None:
    """Fail this process's requests to the etcd ports of the other voters."""
    send_request = Gateway.send_request

    async def send_local_request(gateway, method, url, *arguments, **options):
        if url.port in other_ports:
            raise UnavailableError(f"the test's firewall refuses url={url}")
        return await send_request(gateway, method, url, *arguments, **options)

    other_ports = {
        port
        for other in voters
        if other != voter
        for port in (other.etcd_client_port, other.etcd_peer_port)
    }
    Gateway.send_request = send_local_request


def fail_own_commits(voter: Member, path: Path) -> None:
    """While the file has this voter's name, its supervisor finds that nothing commits."""
    call = Gateway.call

    async def call_unless_stalled(gateway, member, method, *arguments, **options):
        if method != "maintenance/status" and path.read_text() == voter.name:
            raise UnavailableError(f"the test fails method={method}")
        return await call(gateway, member, method, *arguments, **options)

    Gateway.call = call_unless_stalled


def pause_in_first_defragmentation() -> None:
    """Stop this process at the request, and let the member catch up before the request ends."""
    defragment_member = membership.defragment_member

    async def defragment_after_pause(gateway, voter):
        membership.defragment_member = defragment_member
        signal.raise_signal(signal.SIGSTOP)
        await retry_until_available(lambda: keyspace.commit_barrier(gateway, voter))
        await defragment_member(gateway, voter)

    membership.defragment_member = defragment_after_pause


def skip_time_in_rejoin(failpoint: str) -> None:
    """Let each stage take half of the start's timeout, on the event loop's clock."""
    loop = asyncio.get_running_loop()
    read_time = loop.time
    loop.time = lambda: read_time() + supervisor._START_TIMEOUT_SECONDS / 2


def pause_before_first_transfer(failpoint: str) -> None:
    if failpoint == "gate.after_move_aside":
        member.reach_failpoint = failpoints.reach_failpoint
        signal.raise_signal(signal.SIGSTOP)


async def run_supervisor(
    directory: Path, voter: Member, voters: list[Member], tls: TlsFiles
) -> None:
    server, client = PeerServer(voter.host, voter.peer_port, tls), PeerClient(tls)
    etcd_supervisor = supervisor.EtcdSupervisor(
        directory,
        own_member=voter,
        voters=voters,
        bind_host=voter.host,
        tls=tls,
        peer_server=server,
        peer_client=client,
    )
    await server.start()
    task = asyncio.create_task(etcd_supervisor.run())
    if "TEST_SLOWNESS_MONITOR" in os.environ:
        monitor = SlownessMonitor(
            voter.name, lambda: voters, directory, tls, server, client, etcd_supervisor, AsyncMock()
        )
        start_supervised_task("slowness", monitor.run())
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    await asyncio.wait([task])
    await client.close()
    await server.close()
    if not task.cancelled():
        task.result()
