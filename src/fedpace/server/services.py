"""The parts of a running node, as the HTTP endpoints see them."""

from dataclasses import dataclass

from fedpace.server.activity import Activity
from fedpace.server.authentication import Authenticator
from fedpace.server.broadcast import Broadcast
from fedpace.server.config import NodeConfig
from fedpace.server.heartbeats import HeartbeatMonitor
from fedpace.server.ingest import Ingest
from fedpace.server.leadership import Leadership
from fedpace.server.replica import Replica
from fedpace.server.spool import Spool
from fedpace.server.versions import VersionCatalog
from fedpace.storage.etcd.supervisor import EtcdSupervisor
from fedpace.storage.extents.store import ExtentStore
from fedpace.storage.sealing import SealReader


@dataclass(frozen=True)
class Services:
    config: NodeConfig
    authenticator: Authenticator
    replica: Replica
    store: ExtentStore
    seal_reader: SealReader
    versions: VersionCatalog
    ingest: Ingest
    monitor: HeartbeatMonitor
    leadership: Leadership
    activity: Activity
    spool: Spool
    broadcast: Broadcast
    supervisor: EtcdSupervisor | None
