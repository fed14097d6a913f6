"""A process that runs only a voter's supervisor: `python -m tests.support.etcd_voter DIR NAME`."""

import asyncio
import os
import signal
import sys
from pathlib import Path

import msgspec

from fedpace.ledger.records import Member
from fedpace.storage.etcd import process
from fedpace.storage.etcd.supervisor import EtcdSupervisor
from fedpace.storage.peers import PeerClient, PeerServer
from fedpace.storage.tls import TlsFiles


async def run_voter(directory: Path, name: str) -> None:
    voters = msgspec.json.decode((directory / "voters.json").read_bytes(), type=list[Member])
    voter = next(voter for voter in voters if voter.name == name)
    tls = TlsFiles(directory / "credentials")
    server, client = PeerServer(voter.host, voter.peer_port, tls), PeerClient(tls)
    supervisor = EtcdSupervisor(
        directory / name,
        node_name=name,
        voters=voters,
        bind_host=voter.host,
        tls=tls,
        peer_server=server,
        peer_client=client,
    )
    await server.start()
    task = asyncio.create_task(supervisor.run())
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    await asyncio.wait([task])
    await client.close()
    await server.close()
    if not task.cancelled():
        task.result()


if __name__ == "__main__":
    process.QUOTA_BYTES = int(os.environ.get("TEST_QUOTA_BYTES", process.QUOTA_BYTES))
    asyncio.run(run_voter(Path(sys.argv[1]), sys.argv[2]))
