"""The parts of a running node, as the HTTP endpoints see them."""

from dataclasses import dataclass

from fedpace.server.activity import Activity
from fedpace.server.authentication import Authenticator
from fedpace.server.backpressure import Backpressure
from fedpace.server.config import NodeConfig
from fedpace.server.ingest.spool import Spool
from fedpace.server.ingest.uploads import Ingest
from fedpace.server.publication.leadership import Leadership
from fedpace.server.replication.broadcast import Broadcast
from fedpace.server.replication.heartbeats import HeartbeatMonitor
from fedpace.server.replication.replica import Replica
from fedpace.server.replication.versions import VersionCatalog
from fedpace.storage.etcd.supervisor import EtcdSupervisor
from fedpace.storage.extents.store import ExtentStore
from fedpace.storage.seal_reader import SealReader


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
    backpressure: Backpressure
    spool: Spool
    broadcast: Broadcast
    supervisor: EtcdSupervisor | None
