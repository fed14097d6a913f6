"""The messages between the nodes' supervisors."""

from typing import Literal

import msgspec

from fedpace.ledger.records import Member
from fedpace.log.etcd.process import InitialCluster
from fedpace.log.etcd.raft_log import LogTail
from fedpace.log.etcd.roster import FIXED_EPOCH, Roster, VoterState
from fedpace.log.etcd.verification import Fingerprint
from fedpace.log.etcd.wal import WalState

# waiting: etcd is stopped, as it always is on a spare node. joining: it catches up without clients.
# starting: a cold start has started it or verifies it, and it has not yet seen a quorum.
# running: it has passed the gate.
Phase = Literal["waiting", "joining", "starting", "running"]

STATUS_CALL = "gate.status"
BARRIER_CALL = "gate.barrier"
MEMBERS_CALL = "gate.members"
REACHABLE_CALL = "gate.reachable"
STOP_CALL = "gate.stop"
START_CALL = "gate.start"
VERIFY_CALL = "gate.verify"
VERIFY_RECORDS_CALL = "gate.verify_records"  # Release 0.4.0 has no handler.
ABORT_WRITES_CALL = "gate.abort_writes"  # Nor for this one.
READ_LOG_CALL = "gate.read_log"
EXTEND_LOG_CALL = "gate.extend_log"
ROSTER_CALL = "gate.roster"
STORE_ROSTER_CALL = "gate.store_roster"
SET_ROSTER_CALL = "gate.set_roster"
INVITE_CALL = "gate.invite"
RELEASE_CALL = "gate.release"


class SupervisorStatus(msgspec.Struct):
    phase: Phase
    # Why the member is not running, for operators.
    reason: str
    # Changes with every start and stop of the member, and with every restart of its node.
    nonce: str
    # The two sources of `reason`: this member's last event, and the coordinator's last attempt.
    member_reason: str = ""
    cold_start_failure: str = ""
    # While starting: whether the member has applied the entries that it knows to be committed.
    has_replayed_log: bool = False
    # Whether it runs, or has only left its clients to receive a snapshot.
    is_voting: bool = False
    # Whether the member runs without its client port.
    is_private: bool = False
    # Of the member's data in the last cold start. The next cold start clears it.
    fingerprint: Fingerprint | None = None
    # Of that cold start. Fingerprints of different attempts are not comparable.
    attempt_id: str = ""
    process_id: int | None = None
    database_bytes: int = 0
    # Whether the stopped member has passed a verification since its last report.
    is_verified: bool = False
    # Whether the running member failed its latest health check.
    has_failed_check: bool = False
    # Of the node's roster file, or FIXED_EPOCH without one.
    roster_epoch: int = FIXED_EPOCH
    # The nodes that an operator has declared lost for the next cold start.
    lost_names: list[str] = []
    # The voter that this node is removing. A rejoin at the same time would fail, and start over.
    removed_name: str = ""
    # While joining: since the last progress. Release 0.4.0 sends none, and has only its timeout.
    stalled_seconds: float = 0.0

    @property
    def is_running(self) -> bool:
        return self.phase == "running"


class RosterMessage(msgspec.Struct):
    """A node, the roster in its file, and the token of the newest roster that it has heard of."""

    member: Member
    roster: Roster | None = None
    cluster_token: str = ""


class StopReport(msgspec.Struct):
    """The disk of a stopped member. It is valid while the member's nonce stays `nonce`."""

    nonce: str
    wal: WalState | None
    has_marker: bool = False
    # etcd cannot start from this data, or it holds a record that fails its checksum.
    is_corrupt: bool = False
    # The Raft index of the newest snapshot. After a start, etcd has only the entries behind it.
    snapshot_index: int = 0
    has_free_space: bool = True
    # Whether the data passed a verification since the previous report. None: there was none.
    is_verified: bool | None = None
    # The database may be a copy of another member's, so their agreement shows nothing.
    is_unchecked: bool = False
    # The PEM certificate that the member presents to its peers. Releases before 0.4 send none.
    certificate: bytes = b""
    # With `is_verified`: the state after the whole log, which etcd serves only with a quorum.
    voter_state: VoterState | None = None
    # The one that it can present instead, until its node restarts. Releases before 0.5 send none.
    temporary_certificate: bytes = b""


class Command(msgspec.Struct):
    # Of the member's last report.
    nonce: str


class ReadLogCommand(Command):
    after_index: int


class ExtendLogCommand(Command):
    tail: LogTail


class SetRosterCommand(Command):
    roster: Roster


class StartCommand(Command):
    # None: start from the existing data. Otherwise move it aside and start empty.
    initial_cluster: InitialCluster | None = None
    # No log is newer, so every entry of this one will be committed.
    is_first: bool = False
    # Shared by the two members that compare their data.
    attempt_id: str = ""
    # If given, the only other member that this one accepts until they have compared their data.
    partner_certificate: bytes = b""
    # The roster of this cold start, by which the member finds its partner.
    roster: Roster | None = None
    # Those of the whole roster, or none. They replace `partner_certificate`, on both members.
    temporary_certificates: list[bytes] = []

    @property
    def is_bootstrap(self) -> bool:
        return self.initial_cluster is not None and bool(self.initial_cluster.token)
