"""The records of the ledger, and their stored form.

Appends are unconditional and may be repeated after a timeout. Each record therefore carries what
the state machine needs to decide whether it is still valid; an invalid record changes nothing.

A field or record type that a table in `fedpace.released.formats` does not list may be used only
once `Metadata.format_version` is above that format. Every stored structure refuses unknown fields.
"""

import contextlib
import enum
from typing import Literal, NamedTuple, TypeVar

import msgspec

from fedpace.errors import CorruptionError, InputError
from fedpace.ledger.settings import Settings
from fedpace.policy.admission import CheckInCount
from fedpace.policy.interface import Pace
from fedpace.protocol.metrics import MetricsPair
from fedpace.protocol.rollout_status import ChannelAction
from fedpace.released.formats import RELEASED_FORMATS
from fedpace.released.formats.conversion import NotRepresentableError

# The latest format. The first byte of each stored value is the format that its reader needs.
FORMAT_VERSION = 5
AUDIT_FORMAT_VERSION = 4  # The first with attributions.
ALL_NODES = "*"
VOTER_COUNT = 3
LOSS_NAME = "loss"  # The key of `EvaluationRecord.scores` that decides.

_Value = TypeVar("_Value")


class Extent(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """An immutable byte range of an append-only file, with its XXH3-64 checksum.

    `holders` are the nodes to which the writer sent it, the writer first.
    """

    file_name: str
    offset: int
    length: int
    checksum: int
    holders: tuple[str, ...]

    @property
    def file_number(self) -> int:
        """The last part of `file_name`. It increases within a writer's incarnation."""
        return int(self.file_name.rpartition("-")[2])


class Member(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A node. The three with etcd ports are the voters (VoterRecord); an embedded node has none."""

    name: str
    host: str
    port: int
    peer_port: int
    etcd_client_port: int | None = None
    etcd_peer_port: int | None = None
    failure_domain: str = ""

    @property
    def is_voter(self) -> bool:
        return self.etcd_peer_port is not None

    @property
    def peer_address(self) -> tuple[str, int]:
        return self.host, self.peer_port

    def add_etcd_ports(self) -> "Member":
        """Return this node as a voter. A spare node has the two ports after its `peer_port`."""
        ports = {"etcd_client_port": self.peer_port + 1, "etcd_peer_port": self.peer_port + 2}
        return self if self.is_voter else msgspec.structs.replace(self, **ports)

    def copy_etcd_ports(self, source: "Member") -> "Member":
        return msgspec.structs.replace(
            self, etcd_client_port=source.etcd_client_port, etcd_peer_port=source.etcd_peer_port
        )

    def remove_etcd_ports(self) -> "Member":
        return msgspec.structs.replace(self, etcd_client_port=None, etcd_peer_port=None)


class UpdateHeader(
    msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True
):
    """A validated upload. `offset` locates its payload within the segment."""

    device_id: str
    base_version: int
    digest: bytes
    sample_count: int
    training_loss: float | None
    norm: float
    encoding: int = 0
    offset: int = 0
    work_fraction: float = 1.0
    downloaded_bytes: int = 0  # 0: not reported, so the float32 weights count.
    # Of the parameters and of the running statistics. None before format 3, or without buffers.
    role_norms: tuple[float, float] | None = None


class CompactForm(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The SHA-256 of weights in a shorter `encoding`. Each node computes those bytes itself."""

    encoding: int
    digest: bytes


class StoredWeights(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A flat float32 model and its SHA-256."""

    digest: bytes
    extent: Extent
    compact: CompactForm | None = None


class Probe(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Marks a version whose training weights measure a trial; see `fedpace.aggregation.probes`."""

    trial: int
    arm: int


class VersionEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A published version. `policy_state` is None if the next step must initialize it."""

    version: int
    time_seconds: float
    training: StoredWeights
    inference: StoredWeights
    policy_state: Extent | None
    pace: Pace
    applied_count: int = 0
    rejected_count: int = 0
    restored_version: int | None = None
    probe: Probe | None = None  # From format 4 on.

    def get_extents(self) -> list[Extent]:
        extents = [self.training.extent, self.inference.extent, self.policy_state]
        return [extent for extent in dict.fromkeys(extents) if extent is not None]


class SealPage(NamedTuple):
    """Stands for `seal_count` consecutive seals. `extent` holds a list of seals, or of pages.

    It is encoded as an array, so a release that knows no pages refuses a state that has one. It
    would otherwise take the paged seals' files for garbage.
    """

    sequence: int  # Of the last seal.
    version: int  # Of the last seal.
    base_version_range: tuple[int, int]  # Inclusive bounds over the receipts of all its seals.
    seal_count: int
    extent: Extent

    def get_ledger_extents(self) -> list[Extent]:
        return [self.extent]


class Seal(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Everything that replaces the records in (previous_sequence, sequence] once they are trimmed.

    `snapshot` and `policy_state` are the state after `sequence`. `receipts` holds the resolved
    updates below `update_count` that no earlier seal holds, and `index` locates their buckets.
    `versions` lists the versions up to `version` that no earlier seal lists. `pages` were written
    with this seal, and replace earlier entries of the state's list of seals.
    """

    previous_sequence: int
    sequence: int
    version: int
    update_count: int
    base_version_range: tuple[int, int]  # Inclusive bounds over `receipts`.
    records: Extent
    receipts: Extent
    index: Extent
    versions: Extent
    snapshot: Extent
    snapshot_metadata: Extent  # The first part of `snapshot`, which every node reads at a prune.
    policy_state: Extent | None
    pages: tuple[SealPage, ...]
    spans: Extent  # The byte ranges that `records` refer to.
    device_blocks: tuple[Extent, ...] = ()  # The device rows after those in `snapshot`.
    label_blocks: tuple[Extent, ...] = ()  # From format 4 on: the labels, if not in `snapshot`.
    has_attributions: bool = False  # Whether an audit must read `records`.
    # From format 4 on: changed device rows, oldest first, which apply on top of all other rows.
    device_changes: tuple[Extent, ...] = ()
    # With `device_changes`: how many of the last of them each of `device_blocks` lacks.
    device_block_ages: tuple[int, ...] = ()

    @property
    def seal_count(self) -> int:
        return 1

    def get_ledger_extents(self) -> list[Extent]:
        """Return the extents that pruning never deletes."""
        pages = [page.extent for page in self.pages]
        return [self.records, self.receipts, self.index, self.versions, *pages, self.spans]

    def get_table_extents(self) -> list[Extent]:
        """Return the extents that adjacent seals may also have. Each is a whole file then."""
        return [*self.device_blocks, *self.device_changes, *self.label_blocks]

    def get_extents(self) -> list[Extent]:
        extents = [*self.get_ledger_extents(), self.snapshot, *self.get_table_extents()]
        return extents if self.policy_state is None else [*extents, self.policy_state]


SealEntry = Seal | SealPage


class DecisionReason(enum.StrEnum):
    ACCEPTED = "accepted"
    WORSE = "worse"
    GROUP_WORSE = "group_worse"  # For one speed class or cohort.
    NOT_BETTER = "not_better"
    TOO_FEW_REPORTS = "too_few_reports"
    # From format 4 on: the loss is better, but `fedpace.detection` withholds the candidate.
    OUT_OF_BOUNDS = "out_of_bounds"
    NO_THRESHOLD = "no_threshold"
    CANCELLED = "cancelled"  # By a rollback, an import or the end of gating.


class Evidence(enum.StrEnum):
    VALIDATION = "validation"
    PROBES = "probes"
    LOSSES = "losses"  # Of ordinary updates, between trials; see `fedpace.serving.loss_review`.


class Decision(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The end of a trial. `report_count` counts the losses, which are 0 if it is."""

    trial: int
    time_seconds: float
    candidate_version: int
    served_version: int
    reason: DecisionReason
    group: str | None  # With GROUP_WORSE. With OUT_OF_BOUNDS, the metric.
    report_count: int
    served_loss: float
    candidate_loss: float
    standard_error: float  # Of the difference between the two losses.
    evidence: Evidence = Evidence.VALIDATION
    # Of probes: the slopes toward the candidate, and their mean in standard errors.
    slope_count: int = 0
    slope_score: float = 0.0


class Attribution(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Who caused a record, through which node. The state machine ignores it."""

    wall_seconds: float
    actor: str  # The token's role and name.
    node: str
    action: str
    description: str


class _Record(msgspec.Struct, frozen=True, tag_field="type", forbid_unknown_fields=True):
    def get_extents(self) -> list[Extent]:
        """Return the extents that this record makes part of the history."""
        return []


class WriterRecord(_Record, frozen=True):
    """A record that refers to its writer's files. It is ignored once the writer is fenced."""

    node: str
    incarnation: int


class TimedRecord(_Record, frozen=True, kw_only=True):
    """A record that monitoring lists as an event. From format 2 on, its node sets the time."""

    event_time_seconds: float = 0.0
    attribution: Attribution | None = None


class StartRecord(TimedRecord, frozen=True, tag="start"):
    """Fences the node's earlier incarnations. The new one is this record's sequence number."""

    node: str
    is_fence: bool = False  # From format 3 on: erasure wrote it, so the node may still be down.
    run_id: int = 0  # From format 4 on; see `fedpace.ledger.runs`.


class SegmentRecord(WriterRecord, frozen=True, tag="segment"):
    time_seconds: float
    extent: Extent
    headers: list[UpdateHeader]

    def get_extents(self) -> list[Extent]:
        return [self.extent]


class BatchRecord(WriterRecord, frozen=True, tag="batch"):
    """Several segments, or one large one; see `fedpace.ledger.segments`.

    `device_ids` and `headers`, an array of HEADER_DTYPE, list each segment's updates in turn.
    """

    time_seconds: float
    extents: list[Extent]
    header_counts: list[int]
    device_ids: list[str]
    headers: bytes
    role_norms: list[tuple[float, float] | None] = []  # One per header; empty if all are None.

    def get_extents(self) -> list[Extent]:
        return self.extents


class CloseRecord(WriterRecord, frozen=True, tag="close"):
    """Fences the writer's payload files below `file_number`, so that they can be deleted.

    Otherwise a writer could store a segment, pause while its file is pruned, and then commit it.
    """

    file_number: int


class ClaimRecord(TimedRecord, frozen=True, tag="claim"):
    """Names the publisher. This only avoids duplicate work; safety does not depend on it."""

    node: str
    previous_publisher: str | None


class PublicationRecord(WriterRecord, frozen=True, tag="publication"):
    """Publishes `entry` and resolves the updates in `resolutions`, atomically.

    `resolutions` is an array of `fedpace.ledger.updates.RESOLUTION_DTYPE`, whose offsets count
    from `first_update`. With `is_policy_reset`, the parent's policy state was lost, and the policy
    started afresh. `decisions` are those that the step saw and that no earlier version holds.
    """

    parent_version: int
    control_epoch: int
    entry: VersionEntry
    first_update: int
    resolutions: bytes
    is_policy_reset: bool = False
    decisions: tuple[Decision, ...] = ()
    sketches: bytes = b""  # From format 4 on; see `fedpace.ledger.census_updates`.
    # Of each update from a probe: its index among the applied ones, and its slope if measured.
    probe_slopes: tuple[tuple[int, float | None], ...] = ()
    # Of each of `SlowClasses` with other updates: its index, their count and their mean slope.
    class_slopes: tuple[tuple[int, int, float], ...] = ()
    # The running statistics of the inference weights may not match their parameters yet.
    has_lagging_statistics: bool = False
    is_trial_lost: bool = False  # No copy of the probed candidate or served weights was readable.
    # From format 5 on: `fedpace.aggregation.containment` chose the STEP_FAILED outcomes.
    has_isolated_updates: bool = False

    def get_extents(self) -> list[Extent]:
        return self.entry.get_extents()


class RollbackRecord(WriterRecord, frozen=True, tag="rollback"):
    """Publishes an old model as the next version, and rejects every pending update.

    From format 2 on, `inference` also becomes the training weights, and the policy state is kept.
    """

    time_seconds: float
    restored_version: int
    training: StoredWeights
    inference: StoredWeights
    control_epoch: int
    is_pinned: bool = False  # From format 4 on; see `fedpace.rollout.channels`.
    attribution: Attribution | None = None

    def get_extents(self) -> list[Extent]:
        return list(dict.fromkeys([self.training.extent, self.inference.extent]))


class ChannelRecord(WriterRecord, frozen=True, tag="channel"):
    """Pins, promotes or aborts, from format 4 on; see `fedpace.rollout.channels`."""

    time_seconds: float
    control_epoch: int
    action: ChannelAction
    is_pinned: bool  # Afterwards.
    version: int | None = None  # The one to serve, or to abort. None keeps the served ones.
    weights: StoredWeights | None = None  # A copy of its inference weights, unless they are live.
    stage: str = ""  # The selector of the devices that get `version`. Empty: the stable channel.
    cause: str = ""  # The evidence, if no operator decided.
    attribution: Attribution | None = None

    def get_extents(self) -> list[Extent]:
        return [self.weights.extent] if self.weights else []


class StageRequestRecord(_Record, frozen=True, tag="stage_request"):
    """A device is asked to compare a release with the stable version. From format 4 on."""

    time_seconds: float
    trial: int
    device_id: str


class FailureRecord(WriterRecord, frozen=True, tag="failure"):
    """The failures that devices reported to a node since its last record. From format 4 on."""

    time_seconds: float
    number: int  # It increases within an incarnation.
    counts: list[tuple[str, str, int]]  # By label and code; see `fedpace.rollout.failures`.
    release_version: int
    failed_keys: list[int]  # Of canary devices that could not run `release_version`.


class SkipVersionsRecord(_Record, frozen=True, tag="skip_versions"):
    """Republishes the served model as `version`, since devices may hold lower numbers' lost models.

    It rejects every pending update, as a rollback does.
    """

    time_seconds: float
    control_epoch: int
    version: int
    cause: str


class SettingsRecord(TimedRecord, frozen=True, tag="settings"):
    """Replaces the settings, unless another control record came after `control_epoch`.

    If the policy changes, `initial_pace` replaces the pace that the old policy had set.
    """

    control_epoch: int
    settings: Settings
    initial_pace: Pace | None = None


class UpgradeRecord(SettingsRecord, frozen=True, kw_only=True, tag="upgrade"):
    """Raises the format version, and with it may replace the policy. It is stored in that format.

    A node of an earlier release therefore stops at this record, or at any snapshot after it.
    """

    format_version: int


class PauseRecord(TimedRecord, frozen=True, tag="pause"):
    control_epoch: int
    is_paused: bool


class MemberRecord(TimedRecord, frozen=True, tag="member"):
    """Adds or changes the member `name`, or with `member=None` removes and fences it."""

    control_epoch: int
    name: str
    member: Member | None


class VoterRecord(TimedRecord, frozen=True, tag="voter"):
    """Names the three voters before the newest of them votes. From format 4 on.

    It repeats the roster of `fedpace.log.etcd.roster`, and is ignored after a later one.
    """

    roster_epoch: int
    voters: list[Member]


# "stopped": the node shut down cleanly. The other two move its copies to other nodes.
AbsenceReason = Literal["stopped", "unreachable", "leaving"]


class AbsenceRecord(TimedRecord, frozen=True, tag="absence"):
    """Says why a member is absent, or with `reason=None` that it is back. From format 4 on.

    The node's next StartRecord ends the absence, and voids a delayed record of this `incarnation`.
    """

    node: str
    incarnation: int  # 0 if the node has never started.
    reason: AbsenceReason | None


class DomainLossRecord(TimedRecord, frozen=True, tag="domain_loss"):
    """While a failure domain `is_lost`, writes count without it. From format 4 on."""

    control_epoch: int
    domain: str
    is_lost: bool


class LabelRecord(TimedRecord, frozen=True, tag="label"):
    """Changes devices' labels, unless another one came after `revision`. From format 4 on.

    `rows` is an array of `fedpace.rollout.labels.CHANGE_DTYPE`, with indexes into `changes`.
    """

    revision: int
    changes: list[tuple[str, ...]]
    rows: bytes
    is_partial: bool = False  # From format 5 on: further records of the same change follow.


class CredentialsRecord(TimedRecord, frozen=True, tag="credentials"):
    """Changes which tokens are valid. It holds no secret, and repeating it changes nothing.

    Keys from `minimum_key_id` to `current_key_id` are valid. A subject's token is valid from its
    minimum generation on. All three only increase.
    """

    current_key_id: int = 0
    minimum_key_id: int = 0
    minimum_generations: dict[str, int] = {}


class ReadRecord(_Record, frozen=True, tag="read"):
    """An operator is about to read the history, or a device's receipts. From format 4 on."""

    attribution: Attribution


class EvaluationStartRecord(_Record, frozen=True, tag="evaluation_start"):
    """The hook is about to score `version`. Pruning keeps `inference` until the result."""

    version: int
    inference: StoredWeights

    def get_extents(self) -> list[Extent]:
        return [self.inference.extent]


class HookLosses(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The results of an evaluation's further calls of the hook, in order."""

    served_version: int
    served: tuple[float | None, ...] = ()  # None: the hook raised an exception.
    repeated: tuple[float, ...] = ()  # Of the evaluated version.


class EvaluationRecord(_Record, frozen=True, tag="evaluation"):
    """Scores of a version's inference weights. If `is_accepted`, they are offered to devices."""

    version: int
    inference: StoredWeights
    scores: dict[str, float]
    is_accepted: bool
    hook: str = ""  # From format 3 on. The record is ignored if another hook is in force.
    # From format 4 on. The record is ignored unless its scores and its decision follow from them.
    losses: HookLosses | None = None

    def get_extents(self) -> list[Extent]:
        return [self.inference.extent] if self.is_accepted else []


class ValidationRequestRecord(_Record, frozen=True, tag="validation_request"):
    """A check-in of a device that can validate. The state machine assigns it to a trial."""

    time_seconds: float
    device_id: str
    cohort: str = ""


class JobRecord(_Record, frozen=True, tag="job", omit_defaults=True):
    """A device was told to train a probe, or is new to the census. From format 4 on."""

    time_seconds: float
    device_id: str
    base_version: int
    cohort: str
    can_validate: bool
    # From format 5 on: the job has ended, and a node or the device has refused its result as
    # non-finite or too large. A device names no job, so `base_version` is then -1.
    is_refused: bool = False


class JobBatchRecord(_Record, frozen=True, tag="jobs"):
    """The jobs of one append, applied in order. It is valid if any is. From format 4 on."""

    jobs: list[JobRecord]


class ValidationReportRecord(_Record, frozen=True, tag="validation_report", omit_defaults=True):
    """The losses of a trial's two versions on one device's validation rows."""

    time_seconds: float
    trial: int
    device_id: str
    served_loss: float
    candidate_loss: float
    sample_count: int
    metrics: MetricsPair | None = None  # From format 4 on.


class RefusalRecord(WriterRecord, frozen=True, tag="refusal"):
    """The requests that a node's process has refused since it started as `first_incarnation`."""

    time_seconds: float
    first_incarnation: int
    reason_counts: dict[str, int]
    delay_counts: dict[int, int]  # Permanently refused uploads, by index in DELAY_BUCKETS.
    check_ins: CheckInCount | None = None  # From format 3 on, while admission may limit them.


class PresenceRecord(_Record, frozen=True, tag="presence"):
    """A node's check-ins since its last such record. From format 4 on."""

    time_seconds: float
    keys: list[int]  # Of the devices of the census's panel that were told to wait.
    check_in_count: int = 0  # Of all devices.


class SealRecord(WriterRecord, frozen=True, tag="seal"):
    seal: Seal

    def get_extents(self) -> list[Extent]:
        return self.seal.get_extents()


class ArchiveRecord(_Record, frozen=True, tag="archive"):
    """The extents that `node` wrote for the seal at `sequence` are at `url`, and were read back.

    With `node` = ALL_NODES it covers the whole history through `sequence`, whose local copies may
    then be deleted.
    """

    node: str
    sequence: int
    url: str


class ArchiveGapRecord(_Record, frozen=True, tag="archive_gap"):
    """The archive lacks extents of this file and seal, so the nodes keep it. From format 3 on.

    With `is_filled`, the archive at `url` has them now.
    """

    sequence: int
    file_name: str
    url: str
    is_filled: bool = False


class PruneRecord(_Record, frozen=True, tag="prune"):
    """Replay now starts at the seal with this `sequence`; earlier payloads may be deleted.

    `version` is that seal's, since the state machine cannot read a seal that is in a page.
    """

    sequence: int
    version: int


class ClockRecord(_Record, frozen=True, tag="clock"):
    """Ledger time and the voters' wall time at one instant; see `fedpace.ledger.clock`.

    With the writer's `boot_id` and `uptime_seconds`, a start in the same boot measures downtime.
    """

    time_seconds: float
    wall_seconds: float
    boot_id: str = ""
    uptime_seconds: float = 0.0
    follows_downtime: bool = False  # The writer is starting, and no other voter runs.


class ErasureClockRecord(_Record, frozen=True, tag="erasure_clock"):
    """Before format 4; see `fedpace.released.erasure_clock`."""

    time_seconds: float


class ClockJumpRecord(_Record, frozen=True, tag="clock_jump"):
    """Moves ledger time forward in format 3; see `fedpace.released.clock_jumps`."""

    start_seconds: float
    end_seconds: float


class ClockLagRecord(_Record, frozen=True, tag="clock_lag"):
    """The wall clock shows `wall_seconds`, which is `lag_seconds` after ledger time, or agrees.

    That may have been so since the ledger time `start_seconds`. Only in format 3.
    """

    start_seconds: float
    lag_seconds: float
    wall_seconds: float
    # Without a lag: the node saw every version with a time in (start, end] appear at that time.
    verified_period: tuple[float, float] | None = None
    is_jump_pending: bool = False  # The node started with this lag, and will follow the wall clock.


class EraseRecord(_Record, frozen=True, tag="erase"):
    """As PruneRecord, but by age: it waits for no archive, and allows deletion from every archive.

    `version_time_seconds` is when the seal's `version` was published. From format 3 on,
    `upload_time_seconds` is that of the last upload through the seal, which may be pending and much
    newer. Only the start of replay keeps such a payload, so pruning must not pass it meanwhile.
    """

    sequence: int
    version: int
    version_time_seconds: float
    upload_time_seconds: float = 0.0


class ArchiveErasureRecord(_Record, frozen=True, tag="archive_erasure"):
    """The archive at `url` has lost the payloads, models and snapshots through `sequence`.

    The exceptions are `deferred_objects`, each a file name and offset, which replay still needs.
    """

    url: str
    sequence: int
    deferred_objects: list[tuple[str, int]]


class RestoreRecord(_Record, frozen=True, tag="restore"):
    """Written by an import: replaces the members, and may republish the model as `version`."""

    time_seconds: float
    members: list[Member]
    version: int | None
    has_new_credentials: bool = False
    keeps_policy_state: bool = False  # Whether the republished version inherits it.
    prunes_history: bool = False  # Replay then starts at the import's seal, which this record ends.
    # The sequence and version of the export's first replayable seal, if it lacks earlier history.
    replay_start: tuple[int, int] | None = None
    # An earlier version and its inference weights, which replace served weights that are lost.
    fallback: tuple[int, StoredWeights] | None = None
    credentials: CredentialsRecord | None = None  # Applied after `has_new_credentials`.
    root_key_time_seconds: float = 0.0  # With `has_new_credentials`: see `Metadata`.


Record = (
    StartRecord
    | SegmentRecord
    | BatchRecord
    | CloseRecord
    | ClaimRecord
    | PublicationRecord
    | RollbackRecord
    | ChannelRecord
    | StageRequestRecord
    | FailureRecord
    | SkipVersionsRecord
    | SettingsRecord
    | UpgradeRecord
    | PauseRecord
    | MemberRecord
    | VoterRecord
    | AbsenceRecord
    | DomainLossRecord
    | CredentialsRecord
    | LabelRecord
    | ReadRecord
    | EvaluationStartRecord
    | EvaluationRecord
    | ValidationRequestRecord
    | ValidationReportRecord
    | JobRecord
    | JobBatchRecord
    | RefusalRecord
    | PresenceRecord
    | SealRecord
    | ArchiveRecord
    | ArchiveGapRecord
    | PruneRecord
    | ClockRecord
    | ErasureClockRecord
    | ClockJumpRecord
    | ClockLagRecord
    | EraseRecord
    | ArchiveErasureRecord
    | RestoreRecord
)

_FORMAT_PREFIXES = {version: bytes([version]) for version in range(1, FORMAT_VERSION + 1)}
_ENCODER = msgspec.msgpack.Encoder()
_RECORD_DECODER: msgspec.msgpack.Decoder[Record] = msgspec.msgpack.Decoder(Record)


def convert_to_oldest_format(value: object) -> tuple[int, object]:
    """Return the oldest format that represents `value`, and its form for MessagePack or JSON."""
    for format_version, released_format in RELEASED_FORMATS.items():
        with contextlib.suppress(NotRepresentableError):
            return format_version, released_format.convert_value(value)
    return FORMAT_VERSION, value


def encode_value(value: object, format_version: int | None = None) -> bytes:
    """Return the stored form of a record or other structure: its format, then MessagePack.

    `format_version` is by default the oldest that represents `value`. If it is given and cannot
    represent `value`, InputError is raised.
    """
    if format_version is None:
        format_version, value = convert_to_oldest_format(value)
    elif format_version in RELEASED_FORMATS:
        try:
            value = RELEASED_FORMATS[format_version].convert_value(value)
        except NotRepresentableError as error:
            raise InputError(
                f"{error} needs format_version={convert_to_oldest_format(value)[0]}, but the "
                f"installation has format_version={format_version} until every member runs this "
                "release"
            ) from None
    return _FORMAT_PREFIXES[format_version] + _ENCODER.encode(value)


def encode_record(record: Record, format_version: int) -> bytes:
    """Return the form in which a log of `format_version` holds `record`, or raise InputError."""
    if isinstance(record, UpgradeRecord):
        format_version = record.format_version
    return encode_value(record, format_version)


def decode_value(data: bytes | memoryview, value_type: type[_Value]) -> _Value:
    return _decode_stored_form(data, msgspec.msgpack.Decoder(value_type))


def decode_record(data: bytes | memoryview) -> Record:
    return _decode_stored_form(data, _RECORD_DECODER)


def _decode_stored_form(
    data: bytes | memoryview, decoder: "msgspec.msgpack.Decoder[_Value]"
) -> _Value:
    if data[:1] not in _FORMAT_PREFIXES.values():
        raise CorruptionError(
            f"stored data has format_version={list(data[:1])}, "
            f"but this release reads only 1 to {FORMAT_VERSION}"
        )
    try:
        return decoder.decode(memoryview(data)[1:])
    except msgspec.DecodeError as error:
        raise CorruptionError(f"stored data cannot be decoded: {error}") from error
