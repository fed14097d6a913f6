"""The parts of a running node, as the HTTP endpoints see them."""

from dataclasses import dataclass

from fedpace.extents.store import ExtentStore
from fedpace.history.seal_reader import SealReader
from fedpace.log.etcd.supervisor import EtcdSupervisor
from fedpace.server.activity import Activity
from fedpace.server.audit import AuditLog
from fedpace.server.authentication import Authenticator
from fedpace.server.backpressure import Backpressure
from fedpace.server.certificates import CertificateMonitor
from fedpace.server.config import NodeConfig
from fedpace.server.http.rate_limit import RateLimiter
from fedpace.server.ingest.admission import Admission
from fedpace.server.ingest.spool import Spool
from fedpace.server.ingest.uploads import Ingest
from fedpace.server.publication.leadership import Leadership
from fedpace.server.replica.broadcast import Broadcast
from fedpace.server.replica.heartbeats import HeartbeatMonitor
from fedpace.server.replica.refusal_log import RefusalLog
from fedpace.server.replica.replica import Replica
from fedpace.server.replica.slowness import SlownessMonitor
from fedpace.server.replica.versions import VersionCatalog
from fedpace.server.stale_data.guard import StaleDataGuard
from fedpace.transport.transfer_window import TransferWindow


@dataclass(frozen=True)
class Services:
    config: NodeConfig
    authenticator: Authenticator
    replica: Replica
    store: ExtentStore
    seal_reader: SealReader
    versions: VersionCatalog
    ingest: Ingest
    window: TransferWindow
    admission: Admission
    rate_limiter: RateLimiter
    monitor: HeartbeatMonitor
    leadership: Leadership
    activity: Activity
    refusal_log: RefusalLog
    backpressure: Backpressure
    spool: Spool
    broadcast: Broadcast
    supervisor: EtcdSupervisor | None
    slowness: SlownessMonitor | None  # None on an embedded node.
    certificates: CertificateMonitor | None  # None if no port uses TLS.
    stale_data_guard: StaleDataGuard
    audit_log: AuditLog
