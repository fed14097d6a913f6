"""The recorded history of one run, and its files. Times are the recorder's monotonic seconds."""

import random
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

Identity = tuple[str, int]
RequestKind = Literal[
    "check_in",
    "download",
    "inference_download",
    # Of float32 or compact weights, by `requested_digest`.
    "digest_download",
    "validation_report",
    "upload",
    "receipt",
    "final_receipt",
    # A check-in of one of REVOCABLE_DEVICE_IDS, with a token that predates any revocation.
    "token_probe",
    # A check-in with a token of the current or an earlier key.
    "key_probe",
]
_Row = TypeVar("_Row")

# The status of a request without a response. The request may still have taken effect.
INDETERMINATE = 0
TEMPORARY_STATUSES = frozenset({INDETERMINATE, 202, 408, 429, 503})
# Devices with this prefix train only when told to, and transfer float32 in both directions.
METERED_PREFIX = "metered-"
# The node index of a call of the shipped Python client, which chooses its nodes itself.
LIBRARY_NODE_INDEX = -1
MAX_FAILURE_FRACTION = 0.01
# In a run with one of these, it has the rule for what is served, in place of guarantees 10 and 28.
PIN_GUARANTEE, CHANNEL_GUARANTEE = 35, 38
RELEASE_STAGES, EXCLUDED_LABEL = ("20%", "group=a"), "firmware=old"
REVOCABLE_DEVICE_IDS = [f"revocable-{index}" for index in range(64)]


def draw_labels(seed: int) -> dict[str, dict[str, str]]:
    """Return the labels of every other device of the first recorder. An empty one is removed."""
    generator = random.Random(seed)
    return {
        f"d0-{index}": {
            "group": generator.choice(["a", "b", ""]),
            "firmware": generator.choice(["old", "new", "new", "new", ""]),
        }
        for index in range(0, 2000, 2)
    }


class Update(msgspec.Struct, frozen=True, repr_omit_defaults=True, array_like=True, gc=False):
    """What a device submits. The payload is a function of `seed`, `magnitude` and `encoding`."""

    device_id: str
    base_version: int
    digest: str
    sample_count: int
    seed: int = 0
    magnitude: float = 1.0
    encoding: str = "float32"
    # The reason code with which the coordinator must refuse this update; empty if it is valid.
    defect: str = ""
    work_fraction: float = 1.0
    # Of a device that really trains. `magnitude` is then the root mean square of the values.
    payload: bytes = b""
    training_loss: float | None = None


class Report(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A validation report. JSON stores a non-finite loss as None."""

    served_loss: float
    candidate_loss: float | None
    sample_count: int
    index: int = 0  # Among those on its candidate's weights; see `recording.metrics`.


class Response(msgspec.Struct, omit_defaults=True, repr_omit_defaults=True, gc=False):
    """The fields of any JSON response. For a download: the digest and finiteness of the bytes."""

    status: str = ""
    reason: str | None = None
    version: int | None = None
    current_version: int | None = None
    digest: str | None = None
    inference_version: int | None = None
    inference_digest: str | None = None
    staleness: int | None = None
    weight: float | None = None
    offset: int | None = None
    action: str | None = None
    deadline_seconds: float | None = None
    minimum_sample_count: int | None = None
    upload_encoding: str | None = None
    compact_digest: str | None = None
    inference_compact_digest: str | None = None
    inference_interval_seconds: float | None = None
    validation_trial: int | None = None
    candidate_version: int | None = None
    candidate_digest: str | None = None
    candidate_compact_digest: str | None = None
    inference_compact_encoding: str | None = None
    inference_threshold: float | None = None
    signature_r: str | None = None
    signature_s: str | None = None
    configuration: dict[str, float] | None = None
    retry_after_seconds: float | None = None
    # The length of a check-in's body.
    byte_count: int = 0
    is_finite: bool = True
    # For float32 weights, the digest that they have after the recorder rounds them to float16.
    rounded_digest: str | None = None
    weights: bytes = b""  # In float32, if the devices really train.

    def list_weights(self) -> list[tuple[int, str, str | None]]:
        """Return the version, digest and compact digest of all weights that a check-in offers."""
        offers = [
            (self.version, self.digest, self.compact_digest),
            (self.inference_version, self.inference_digest, self.inference_compact_digest),
            (self.candidate_version, self.candidate_digest, self.candidate_compact_digest),
        ]
        return [(version or 0, digest, compact) for version, digest, compact in offers if digest]


class Request(msgspec.Struct, array_like=True, gc=False):
    """`version` is an update's base version, a download's version, a trial or a key_id."""

    kind: RequestKind
    node_index: int
    start: float
    end: float
    device_id: str
    version: int
    http_status: int
    response: Response
    update: Update | None = None
    # The device repeats this request until it has a final response.
    is_retried: bool = False
    # The start and stop of the bytes that were sent, unless the upload had the whole payload.
    byte_range: tuple[int, int] | None = None
    # The attempts that failed within a call of the shipped Python client.
    retry_count: int = 0
    # What a check-in announced.
    features: tuple[str, ...] = ()
    requested_digest: str = ""
    report: Report | None = None

    @property
    def identity(self) -> Identity:
        return self.device_id, self.version

    def get_current_version(self) -> int | None:
        if self.kind == "check_in" and self.http_status == 200:
            return self.response.version
        return self.response.current_version


class Event(msgspec.Struct, omit_defaults=True):
    """A fault on `node_indexes` from `start` until `end`, or an operator command (no nodes)."""

    kind: str
    start: float
    end: float
    node_indexes: list[int] = []
    value: int | str | None = None
    # False for a command that failed or timed out, and may or may not have taken effect.
    is_confirmed: bool = True
    # The node index and name of each file that the fault changed, or in which it may tear a write.
    damaged_files: list[tuple[int, str]] = []
    # Of an administrator's command, whose words are the `kind`. No other command has this token.
    actor: str = ""
    # False if the command can succeed although it finds nothing to change.
    is_change: bool = True


class AuditEntry(msgspec.Struct, frozen=True):
    """An entry of `fedpace audit --json`, or a record's attribution."""

    actor: str
    action: str
    description: str = ""


class MetricSample(msgspec.Struct):
    """The whole fleet's sums in a status, for the weights first validated as `version`."""

    version: int
    report_count: int
    counters: dict[str, int]


class LedgerUpdate(msgspec.Struct, gc=False):
    """A line of an export's updates.jsonl."""

    device_id: str
    base_version: int
    digest: str
    sample_count: int
    norm: float
    status: str
    version: int | None = None
    staleness: int | None = None
    weight: float | None = None
    reason: str | None = None
    work_fraction: float = 1.0
    training_loss: float | None = None


class LedgerPolicy(msgspec.Struct):
    name: str
    options: dict[str, bool | int | float | str] = {}


class LedgerVersion(msgspec.Struct):
    """A line of an export's versions.jsonl."""

    version: int
    digest: str
    max_staleness: int
    policy: LedgerPolicy
    applied_count: int = 0
    rejected_count: int = 0
    inference_digest: str | None = None
    restored_version: int | None = None
    is_abort: bool = False
    reissued_version: int | None = None

    def __post_init__(self) -> None:
        """Only the served weights change in an abort, so no rule for a rollback applies to it."""
        if self.is_abort and self.restored_version is not None:
            self.reissued_version, self.restored_version = self.restored_version, None

    @property
    def served_digest(self) -> str:
        """The digest of the inference weights, which may be the training weights."""
        return self.inference_digest or self.digest


class LedgerSeal(msgspec.Struct):
    sequence: int
    version: int
    device_changes: list[object] = []


class LedgerEntry(msgspec.Struct):
    version: int
    probe: tuple[int, int] | None = None  # The trial and the arm that the version measures.
    time_seconds: float = 0.0


class LedgerDecision(msgspec.Struct):
    trial: int
    candidate_version: int
    reason: str
    report_count: int
    evidence: str = "validation"
    slope_count: int = 0


class LedgerMember(msgspec.Struct):
    name: str


class LedgerRecord(msgspec.Struct, gc=False):
    """The fields of any record that are checked."""

    type: str
    node: str = ""
    sequence: int = 0
    seal: LedgerSeal | None = None
    entry: LedgerEntry | None = None
    version: int | None = None
    scores: dict[str, float] = {}
    is_accepted: bool = False
    decisions: list[LedgerDecision] = []
    trial: int = 0
    device_id: str = ""
    action: str = ""
    stage: str = ""
    is_pinned: bool = False
    cause: str = ""  # Why the publisher changed a channel.
    attribution: AuditEntry | None = None
    # The content of a label record, and of a revocation.
    rows: str = ""
    minimum_generations: dict[str, int] = {}
    candidate_loss: float | None = None
    voters: list[LedgerMember] = []
    # The record's own position. `sequence` is that of the seal which it refers to.
    log_sequence: int = 0


class _RecordLine(msgspec.Struct, gc=False):
    """A line of an export's records.jsonl."""

    sequence: int
    record: LedgerRecord


class Replay(msgspec.Struct):
    """The last line of `fedpace verify --json`."""

    version_count: int
    verified_version_count: int
    update_count: int


class ResourceSample(msgspec.Struct):
    node_index: int
    version: int
    resident_bytes: int
    etcd_resident_bytes: int = 0
    etcd_database_bytes: int = 0
    worker_resident_bytes: int = 0


class PayloadSearch(msgspec.Struct, array_like=True):
    """Whether any file of a node or of the archive held an acknowledged payload."""

    acknowledgement_time: float
    search_time: float
    is_found: bool


class CopySearch(msgspec.Struct, array_like=True):
    """Which of the running nodes held an acknowledged payload, once a rebuild had to be over."""

    acknowledgement_time: float
    searched_indexes: list[int]
    found_indexes: list[int]


class Run(msgspec.Struct, kw_only=True):
    """Everything in a history except the requests and the exported ledger."""

    node_count: int
    initial_max_staleness: int
    # The longest time that an acknowledged update may stay pending while there is a quorum.
    resolution_deadline_seconds: float
    # The guarantees for which this run must produce evidence.
    guarantees: list[int]
    # The ledger names of the policies for which guarantee 9 needs evidence, besides the first.
    required_policies: list[str] = []
    # The share of each kind of request that may be refused or unanswered outside the faults.
    max_failure_fraction: float = MAX_FAILURE_FRACTION
    prune_after_versions: int = 0
    erase_after_seconds: float = 0.0
    payload_searches: list[PayloadSearch] = []
    failure_domains: list[str] = []  # By node index, if they are declared.
    copy_searches: list[CopySearch] = []
    # Settings of the `scheduling` section. A deadline of 0 is left to the policy.
    job_deadline_seconds: float = 0.0
    minimum_sample_count: int = 0
    data_cap_bytes: int = 0
    minimum_interval_seconds: float = 0.0
    maximum_interval_seconds: float = 0.0
    model_name: str = ""
    model_key: str = ""
    audit_entries: list[AuditEntry] = []
    metric_samples: list[MetricSample] = []
    group_sum_count: int = 0  # Groups of holders whose totals one of them added.
    parameter_count: int = 0
    load_start: float = 0.0
    load_end: float = 0.0
    events: list[Event] = []
    replays: list[Replay] = []
    # By version: how far the change of the downloaded model is from the weighted sum of the
    # submitted payloads, as a multiple of the rounding error. See `checks.model_steps`.
    step_errors: dict[int, float] = {}
    samples: list[ResourceSample] = []
    # Tracebacks, unexpected exits and failed commands.
    errors: list[str] = []
    # The share of the cores' time under load that the hypervisor took. It excuses nothing.
    steal_fraction: float = 0.0
    # Unix time minus monotonic time, to align the log of an external fault injector.
    clock_offset_seconds: float = 0.0


class History(msgspec.Struct):
    run: Run
    requests: list[Request]
    updates: list[LedgerUpdate]
    versions: list[LedgerVersion]
    records: list[LedgerRecord] = []
    # The rows of each export that was imported during the run.
    imported_updates: list[list[LedgerUpdate]] = []
    imported_versions: list[list[LedgerVersion]] = []


def read_lines(path: Path, row_type: type[_Row]) -> list[_Row]:
    """Return the rows of a JSON Lines file. A missing file has none, which fails the checks."""
    return msgspec.json.Decoder(row_type).decode_lines(path.read_bytes()) if path.exists() else []


def write_run(directory: Path, run: Run) -> None:
    (directory / "run.json").write_bytes(msgspec.json.encode(run))


def load_history(directory: Path) -> History:
    paths = sorted(directory.glob("requests-*.jsonl"))
    record_lines = read_lines(directory / "export" / "records.jsonl", _RecordLine)
    imports = sorted(directory.glob("import-*"), key=lambda path: (len(path.name), path.name))
    return History(
        run=msgspec.json.decode((directory / "run.json").read_bytes(), type=Run),
        requests=[request for path in paths for request in read_lines(path, Request)],
        updates=read_lines(directory / "export" / "updates.jsonl", LedgerUpdate),
        versions=read_lines(directory / "export" / "versions.jsonl", LedgerVersion),
        records=[
            msgspec.structs.replace(line.record, log_sequence=line.sequence)
            for line in record_lines
        ],
        imported_updates=[read_lines(path / "updates.jsonl", LedgerUpdate) for path in imports],
        imported_versions=[read_lines(path / "versions.jsonl", LedgerVersion) for path in imports],
    )
