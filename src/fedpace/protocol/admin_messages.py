"""JSON bodies of the administration API."""

from typing import Literal

import msgspec

from fedpace.protocol.detection_status import DetectionStatus
from fedpace.protocol.messages import Receipt
from fedpace.protocol.quality_status import DecisionReport, LossEstimate, QualityStatus
from fedpace.protocol.reasons import Reason
from fedpace.protocol.rollout_status import RolloutStatus
from fedpace.protocol.scheduling_status import SchedulingStatus
from fedpace.protocol.storage_status import RedundancyStatus, StorageStatus

# Why a client reads the history. The audit trail has it.
HistoryPurpose = Literal["export", "verify", "lineage", "audit", "unspecified"]
# What a command reports to the audit trail, since no other request shows it to a node.
ReportedAction = Literal["token", "model"]
# A client that offers this ALPN name beside "http/1.1" skips an overloaded node's connection queue.
OPERATOR_PROTOCOL = "fedpace-operator"
# A query parameter: whether the answer waits until the ledger is in two failure domains. It is
# "true" by default for a command's record, and "false" for the metadata.
CONFIRMATION_PARAMETER = "confirm"
UNCONFIRMED_COMMAND_MESSAGE = (
    "the command may have taken effect, but it would be lost with one failure domain. Restore the "
    "other one or run `fedpace domain declare-lost`, then check `fedpace audit` before repeating it"
)
# Upper bounds of the delay from a base version's publication to the upload: a device's speed.
DELAY_BUCKETS = {
    "under 1 s": 1.0,
    "under 10 s": 10.0,
    "under 1 min": 60.0,
    "under 10 min": 600.0,
    "under 1 h": 3600.0,
    "under 6 h": 21_600.0,
    "6 h and more": float("inf"),
}


class Problem(msgspec.Struct, frozen=True):
    """`code` names the section of the runbooks."""

    code: str
    message: str


class NodeStatus(msgspec.Struct, kw_only=True):
    """One node's own view. Counts run from its start."""

    version: int
    sequence: int
    has_quorum: bool
    problems: list[Problem]
    refusal_counts: dict[Reason, int]
    delay_refusal_counts: list[int]  # Permanently refused uploads, per entry of DELAY_BUCKETS.
    spool_bytes: int
    etcd_database_bytes: int | None
    storage: StorageStatus
    first_incarnation: int = 0  # Of the process that the counts belong to.
    # Whether its etcd member committed for this status. None: no voter, or before 0.3.0.
    is_voting: bool | None = None
    roster: tuple[int, list[str]] | None = None  # The epoch and the voters that the node knows.
    unreachable_voters: list[str] = []  # Those that did not answer this voter for this status.
    # Those whose last heartbeat from this voter failed. None: no voter, or before 0.4.0.
    silent_nodes: list[str] | None = None
    # This voter's roster file lacks a change of the members. A cold start needs the earlier ones.
    has_outdated_roster: bool = False


class StalenessSummary(msgspec.Struct, frozen=True):
    """Over recently applied updates."""

    median: int
    percentile_99: int
    maximum: int


class PinStatus(msgspec.Struct, frozen=True):
    """An operator has held the served version since `time_seconds`."""

    time_seconds: float
    accepted_version: int | None  # The latest that would have been served without the pin.


class ClusterStatus(msgspec.Struct, kw_only=True):
    """Without `has_quorum`, the ledger's fields are those that `node` last applied."""

    node: str
    model_name: str
    has_quorum: bool
    problems: list[Problem]
    publisher: str | None
    is_paused: bool
    version: int
    version_age_seconds: float
    inference_version: int
    policy: str
    device_count: int
    pending_count: int
    buffer_size: int
    max_staleness: int
    staleness: StalenessSummary | None
    outcome_counts: dict[str, int]
    refusal_counts: dict[Reason, int]  # Over all nodes, and their restarts.
    nodes: dict[str, NodeStatus | None]  # None: the node did not answer.
    scheduling: SchedulingStatus | None = None  # None: the node runs release 0.1.0.
    quality: QualityStatus | None = None  # Likewise.
    pin: PinStatus | None = None
    rollout: RolloutStatus | None = None  # None: the node runs a release before 0.4.0.
    detection: DetectionStatus | None = None  # None: not in use.
    redundancy: RedundancyStatus | None = None  # None: the node runs a release before 0.4.0.
    format_version: int | None = None  # None: the node runs a release before 0.5.0.


class RecentRefusal(msgspec.Struct, frozen=True, gc=False):
    time_seconds: float
    node: str
    device_id: str
    base_version: int
    reason: Reason


class ReceiptReport(Receipt, frozen=True):
    """The times are those at which `base_version` and `version` were published."""

    base_time_seconds: float | None = None
    resolution_time_seconds: float | None = None
    rolled_back_by: int | None = None  # The rollback that undid the version that applied it.


class DeviceReport(msgspec.Struct, frozen=True):
    """Newest first. `refusals` is best effort: each node keeps its last 20,000 in memory."""

    device_id: str
    receipts: list[ReceiptReport]
    refusals: list[RecentRefusal]
    last_upload_seconds: float | None = None
    has_more_receipts: bool = False
    has_more_refusals: bool = False
    labels: tuple[str, ...] = ()
    channel: Literal["stable", "canary"] = "stable"
    is_excluded: bool = False
    is_revoked: bool = False  # And not readmitted. A token that was issued since is valid.
    # The latest start of a node, whose earlier refusals are lost.
    refusal_start_seconds: float | None = None


class VersionReport(msgspec.Struct, frozen=True):
    version: int
    time_seconds: float
    digest: str
    inference_digest: str
    applied_count: int
    rejected_count: int
    restored_version: int | None
    scores: dict[str, float] | None  # None: not evaluated, or too long ago.
    is_accepted: bool | None  # By the evaluation hook.
    loss: LossEstimate | None = None
    decision: DecisionReport | None = None  # None: it had no trial, or too long ago.
    is_served: bool = False
    channel: Literal["stable", "canary"] | None = None  # Of a served version, during a release.
    rolled_back_by: int | None = None  # The rollback after which the model no longer includes it.


class RollbackRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """`control_epoch` and `current_version` are what the caller saw; they make a retry harmless."""

    version: int
    control_epoch: int
    current_version: int
    is_pinned: bool = True  # It has no effect before format 4. Release 0.3.0 refuses the field.


class RollbackResult(msgspec.Struct, frozen=True):
    version: int | None  # The new version. None: another control change came first.


class ActionReport(msgspec.Struct, frozen=True):
    action: ReportedAction
    description: str
