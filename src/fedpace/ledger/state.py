"""The state that every node derives from the ledger, and read-only queries of it.

Only `fedpace.ledger.machine` changes it. Its size depends on the devices, the staleness bound and
the records since the last seal.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Generic, Never, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.detection.state import Detection
from fedpace.ledger import step_numbers
from fedpace.ledger.clock import ClockHistory
from fedpace.ledger.defects import Defect
from fedpace.ledger.devices import DEVICE_DTYPE, Device, DeviceTable, compute_device_key
from fedpace.ledger.key_index import IntegerColumn
from fedpace.ledger.records import (
    FORMAT_VERSION,
    AbsenceReason,
    ArchiveErasureRecord,
    EvaluationRecord,
    Extent,
    Member,
    Seal,
    SealEntry,
    StoredWeights,
    VersionEntry,
)
from fedpace.ledger.rounding_trial import RoundingTrial
from fedpace.ledger.runs import RunHistory
from fedpace.ledger.seal_pages import get_last_seal
from fedpace.ledger.settings import (
    MAX_PROBE_UPDATES_PER_VERSION,
    MAX_REJECTION_DELAY_SECONDS,
    MAX_UPDATES_PER_VERSION,
    Settings,
)
from fedpace.ledger.timeline.state import EventKind, Timeline
from fedpace.ledger.updates import UPDATE_DTYPE, UpdateTable
from fedpace.model.encoding import Encoding, get_payload_length
from fedpace.model.schema import ModelSchema
from fedpace.policy.budget import compute_wait_seconds
from fedpace.policy.interface import Pace
from fedpace.policy.trigger import compute_publication_interval
from fedpace.protocol.labels import LabelSet
from fedpace.protocol.reasons import Reason
from fedpace.released.clock_jumps import ClockJump, ClockLag
from fedpace.released.erasure_clock import ErasureClock
from fedpace.released.gate.state import Gate
from fedpace.rollout.label_table import LabelTable
from fedpace.rollout.state import Channels, JobFailures, LabelCatalog, Pin
from fedpace.serving.census.state import Census
from fedpace.serving.state import ServingGate

_Value = TypeVar("_Value")


class Metadata(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """The state apart from the device and update tables."""

    installation_id: str
    model_name: str
    schema: ModelSchema
    settings: Settings
    members: dict[str, Member]
    # In increasing order: every version that is not sealed or can still be a base version.
    versions: dict[int, VersionEntry]
    # The inference weights on offer.
    inference_version: int
    inference: StoredWeights
    time_seconds: float  # The latest time in any valid record.
    sequence: int = 0
    version: int = 0
    minimum_base_version: int = 0
    control_epoch: int = 0
    is_paused: bool = False
    publisher: str | None = None
    incarnations: dict[str, int] = {}
    segments: dict[int, Extent] = {}  # Those with a pending update, by identifier.
    seals: list[SealEntry] = []  # Pages of the older seals, then the recent seals; oldest first.
    outcome_counts: dict[str, int] = {}
    current_key_id: int = 0
    minimum_key_id: int = 0
    minimum_generations: dict[str, int] = {}
    evaluations: list[EvaluationRecord] = []  # The most recent ones, oldest first.
    inference_scores: dict[str, float] = {}  # Of the inference weights on offer.
    closed_file_numbers: dict[str, int] = {}  # Of each node's current incarnation.
    archived_sequences: dict[str, int] = {}
    archive_urls: list[str] = []  # Every archive that holds part of the history.
    pruned_sequence: int = 0
    # Older models may be deleted, except the inference weights on offer.
    pruned_version: int = 0
    # At 1, release 0.1.0 may be a member, so every field below must keep its default.
    format_version: int = 1
    validation: Gate = msgspec.field(default_factory=Gate)
    erasure_clock: ErasureClock | None = None  # Before format 4, while erasure is on.
    erased_sequence: int = 0  # At most `pruned_sequence`.
    archive_erasures: dict[str, ArchiveErasureRecord] = {}  # The latest one of each archive.
    timeline: Timeline | None = None  # None at format 1, and in the virtual simulator.
    # Oldest first: format 3's unconfirmed jumps, which stay no age after the upgrade, and its lags.
    clock_jumps: list[ClockJump] = []
    clock_lags: list[ClockLag] = []
    erased_upload_seconds: float = 0.0  # From format 3 on: see EraseRecord.
    is_erased_upload_kept: bool = False  # That upload has not expired yet.
    erased_upload_age_seconds: float = 0.0  # At which it expires while erasure is off.
    # From format 3 on: the seal's sequence and the file name of each unfilled ArchiveGapRecord.
    archive_gaps: list[tuple[int, str]] = []
    # From format 3 on: the archives from before an import that kept the archive.
    former_archive_urls: list[str] = []
    # From format 3 on: when an import created the root secret, or 0. It identifies that secret.
    root_key_time_seconds: float = 0.0
    pin: Pin | None = None  # From format 4 on.
    channels: Channels = msgspec.field(default_factory=Channels)  # From format 4 on.
    failures: JobFailures = msgspec.field(default_factory=JobFailures)  # From format 4 on.
    labels: LabelCatalog = msgspec.field(default_factory=LabelCatalog)  # From format 4 on.
    census: Census = msgspec.field(default_factory=Census)  # From format 4 on.
    clock: ClockHistory = msgspec.field(default_factory=ClockHistory)  # From format 4 on.
    rounding: RoundingTrial = msgspec.field(default_factory=RoundingTrial)  # From format 4 on.
    # From format 4 on: see AbsenceRecord and DomainLossRecord.
    absences: dict[str, AbsenceReason] = {}
    lost_domains: list[str] = []
    roster_epoch: int = 0  # From format 4 on: of the last VoterRecord.
    runs: RunHistory = msgspec.field(default_factory=RunHistory)  # From format 4 on.
    serving: ServingGate = msgspec.field(default_factory=ServingGate)  # From format 4 on.
    detection: Detection = msgspec.field(default_factory=Detection)  # From format 4 on.
    last_defect: Defect | None = None  # From format 5 on; see `fedpace.ledger.containment`.

    @property
    def gate(self) -> ServingGate | Gate:
        """The gate in force. `validation` is that of the earlier formats."""
        return self.serving if self.format_version >= 4 else self.validation

    def get_import_time(self) -> float:
        """Return what identifies the last import, or 0. Before format 4, only its event has it."""
        events = reversed(self.timeline.events if self.timeline else [])
        times = (event.time_seconds for event in events if event.kind is EventKind.IMPORT)
        return self.runs.import_time_seconds or next(times, 0.0)

    def list_known_archive_urls(self) -> list[str]:
        """Return every archive that may hold data, the retired ones too."""
        urls = [*self.former_archive_urls, *self.archive_urls, self.settings.retention.archive_url]
        return list(dict.fromkeys(filter(None, urls)))

    def list_used_archive_urls(self) -> list[str]:
        retired_urls = self.settings.retention.retired_archive_urls
        return [url for url in self.list_known_archive_urls() if url not in retired_urls]

    def get_latest_time(self) -> float:
        """Before format 4, only the erasure clock advances while the ledger is idle."""
        clock = self.erasure_clock
        return max(self.time_seconds, clock.time_seconds) if clock else self.time_seconds

    def list_archive_gaps(self) -> list[tuple[int, str]]:
        """Pruning ends a gap, as it does any other loss."""
        return [gap for gap in self.archive_gaps if gap[0] > self.pruned_sequence]

    def get_last_seal(self) -> Seal:
        return get_last_seal(self.seals)

    def get_archive_erasure(self, url: str) -> ArchiveErasureRecord:
        return self.archive_erasures.get(url) or ArchiveErasureRecord(url, 0, [])

    def list_live_inference(self) -> dict[int, StoredWeights]:
        """Return the channels' weights and the gate's candidates by version. Pruning keeps them."""
        items = (*self.gate.list_candidates(), self.gate.hook_candidate, *self.gate.list_retained())
        candidates = {item.version: item.weights for item in items if item is not None}
        offers = {item.version: item.weights for item in self.channels.list_offers()}
        return {self.inference_version: self.inference} | candidates | offers

    def get_staleness(self, base_version: int, version: int) -> int:
        """Return the staleness of an update on `base_version` while `version` is current."""
        return step_numbers.get_staleness(self.channels.copied_versions, version, base_version)

    def compute_staleness(self, base_versions: IntegerColumn, version: int) -> IntegerColumn:
        return step_numbers.compute_staleness(self.channels.copied_versions, version, base_versions)

    def get_highest_served_version(self) -> int:
        release = self.channels.release
        return release.offer.version if release else self.inference_version


class _MetadataField(Generic[_Value]):
    """Read-only access to the field of the same name in `LedgerState.metadata`."""

    def __set_name__(self, owner: type, name: str) -> None:
        self._name = name

    def __get__(self, state: "LedgerState", owner: type) -> _Value:
        value: _Value = getattr(state.metadata, self._name)
        return value

    def __set__(self, state: "LedgerState", value: Never) -> None:
        raise AttributeError(f"only the state machine changes {self._name}")


@dataclass
class LedgerState:
    """The fields and queries that the rest of a node reads. The fields cannot be assigned.

    `metadata` is the stored form, for `ledger`, `aggregation`, `history` and `maintenance`. Other
    packages only pass it to functions that also take an administrator's or a snapshot's copy.
    """

    metadata: Metadata
    devices: DeviceTable
    updates: UpdateTable
    labels: LabelTable = field(default_factory=LabelTable)
    # The arguments and the result of the last `limit_pace`, which every check-in needs.
    _last_pace: tuple[Settings, Pace, Pace] | None = field(
        default=None, init=False, repr=False, compare=False
    )

    model_name = _MetadataField[str]()
    schema = _MetadataField[ModelSchema]()
    settings = _MetadataField[Settings]()
    format_version = _MetadataField[int]()
    sequence = _MetadataField[int]()
    time_seconds = _MetadataField[float]()
    control_epoch = _MetadataField[int]()
    is_paused = _MetadataField[bool]()
    members = _MetadataField[Mapping[str, Member]]()
    incarnations = _MetadataField[Mapping[str, int]]()
    closed_file_numbers = _MetadataField[Mapping[str, int]]()
    minimum_key_id = _MetadataField[int]()
    minimum_generations = _MetadataField[Mapping[str, int]]()
    archive_urls = _MetadataField[Sequence[str]]()
    publisher = _MetadataField[str | None]()
    version = _MetadataField[int]()
    versions = _MetadataField[Mapping[int, VersionEntry]]()
    minimum_base_version = _MetadataField[int]()
    pruned_version = _MetadataField[int]()
    inference_version = _MetadataField[int]()
    inference = _MetadataField[StoredWeights]()
    inference_scores = _MetadataField[Mapping[str, float]]()
    pin = _MetadataField[Pin | None]()
    evaluations = _MetadataField[Sequence[EvaluationRecord]]()
    gate = _MetadataField[ServingGate | Gate]()
    timeline = _MetadataField[Timeline | None]()
    outcome_counts = _MetadataField[Mapping[str, int]]()
    segments = _MetadataField[Mapping[int, Extent]]()
    seals = _MetadataField[Sequence[SealEntry]]()

    @cached_property
    def payload_lengths(self) -> list[int]:
        """The length of an update in each encoding."""
        return [get_payload_length(self.metadata.schema, encoding) for encoding in sorted(Encoding)]

    def get_current_entry(self) -> VersionEntry:
        return self.metadata.versions[self.metadata.version]

    def find_shared_entry(self, version: int) -> VersionEntry | None:
        """Return an entry that every node has. Older ones last until a node applies a seal."""
        is_old = version < self.metadata.minimum_base_version and self.metadata.format_version >= 5
        return None if is_old else self.metadata.versions.get(version)

    def get_last_seal(self) -> Seal:
        return self.metadata.get_last_seal()

    def list_live_inference(self) -> dict[int, StoredWeights]:
        return self.metadata.list_live_inference()

    def get_pace(self) -> Pace:
        metadata, last = self.metadata, self._last_pace
        settings, pace = metadata.settings, metadata.versions[metadata.version].pace
        if last is None or last[0] is not settings or last[1] is not pace:
            last = self._last_pace = settings, pace, settings.limit_pace(pace)
        return last[2]

    def get_publication_time(self) -> float:
        """Return the ledger time at which the next version is due, or infinity."""
        first_seconds, last_seconds = self._find_publication_window()
        return min(max(self._get_paced_time(), first_seconds), last_seconds)

    def _find_publication_window(self) -> tuple[float, float]:
        """Return when `minimum_device_count` first allowed a version, and the deadline for one."""
        metadata, settings = self.metadata, self.metadata.settings
        if (
            settings.minimum_device_count == 1
            or metadata.is_paused
            or not self.updates.pending_count
        ):
            return -math.inf, math.inf
        numbers, indexes = self.updates.get_pending_numbers(), set()
        first_seconds = float(self.updates.copy_rows(numbers[:1])["arrival_time_seconds"][0])
        expiry_seconds = first_seconds + settings.maximum_interval_seconds
        next_seconds = self.get_current_entry().time_seconds + settings.minimum_interval_seconds
        last_seconds = min(
            max(expiry_seconds, next_seconds), expiry_seconds + MAX_REJECTION_DELAY_SECONDS
        )
        for start in range(0, len(numbers), settings.minimum_device_count):
            rows = self.updates.copy_rows(numbers[start : start + settings.minimum_device_count])
            for index, version, seconds in rows[
                ["device_index", "base_version", "arrival_time_seconds"]
            ].tolist():
                indexes.add(index)
                is_probe = (
                    version >= metadata.minimum_base_version and metadata.versions[version].probe
                )
                if is_probe or len(indexes) == settings.minimum_device_count:
                    return seconds, last_seconds
        return last_seconds, last_seconds

    def _is_version_full(self) -> bool:
        """An update that does not fit the record would wait for a second interval."""
        if (pending_count := self.updates.pending_count) < MAX_PROBE_UPDATES_PER_VERSION:
            return False
        metadata = self.metadata
        return pending_count >= MAX_UPDATES_PER_VERSION or any(
            entry.probe and version >= metadata.minimum_base_version
            for version, entry in reversed(metadata.versions.items())
        )

    def _get_paced_time(self) -> float:
        entry, pending_count = self.get_current_entry(), self.updates.pending_count
        if self._is_version_full() or (pending_count and self.metadata.is_paused):
            return entry.time_seconds
        if pending_count and self.metadata.serving.is_probe_complete(entry.probe):
            return entry.time_seconds + self.metadata.settings.minimum_interval_seconds
        return entry.time_seconds + compute_publication_interval(self.get_pace(), pending_count)

    def compute_overdue_seconds(self, now_seconds: float) -> float:
        """Return how long ago the buffer first met the trigger, or 0."""
        numbers, pace = self.updates.get_pending_numbers(), self.get_pace()
        version_time, due_time = self.get_current_entry().time_seconds, math.inf
        for count, interval_seconds in [
            (1, 0.0 if self.metadata.is_paused else pace.maximum_interval_seconds),
            (max(1, pace.buffer_size), pace.minimum_interval_seconds),
        ]:
            if len(numbers) >= count:
                row = self.updates.copy_rows(numbers[count - 1 : count])[0]
                due_time = min(
                    due_time, max(version_time + interval_seconds, row["arrival_time_seconds"])
                )
        first_seconds, last_seconds = self._find_publication_window()
        return max(0.0, now_seconds - min(max(float(due_time), first_seconds), last_seconds))

    def find_device(self, device_id: str) -> Device | None:
        return self.devices.find_device(compute_device_key(device_id))

    def find_base_version(self, device_id: str) -> int:
        """Return that of the device's last accepted update, or -1. It builds no `Device`."""
        _, row = self.devices.find_row(compute_device_key(device_id))
        return -1 if row is None else int(row[3])

    def find_labels(self, device_id: str) -> LabelSet:
        """Return the device's labels, each as `name=value`."""
        set_index, _ = self.labels.find_row(compute_device_key(device_id))
        return self.metadata.labels.label_sets[set_index]

    def check_admission(self, device: Device | None, base_version: int) -> Reason | None:
        """Return why a new update is refused, or None. TOO_STALE and SUPERSEDED are permanent.

        A retry of an accepted update is refused too; the caller then looks for its receipt.
        """
        return self.check_base_version(device.history.base_version if device else -1, base_version)

    def check_base_version(self, previous_base_version: int, base_version: int) -> Reason | None:
        """As `check_admission`. A new device's `previous_base_version` is -1."""
        metadata = self.metadata
        if base_version < metadata.minimum_base_version:
            return Reason.TOO_STALE
        if base_version <= previous_base_version:
            return Reason.SUPERSEDED
        if base_version > metadata.version:
            return Reason.UNKNOWN_BASE
        return Reason.PAUSED if metadata.is_paused else None

    def compute_admissions(
        self, previous_base_versions: IntegerColumn, base_versions: IntegerColumn
    ) -> NDArray[np.bool_]:
        """Return where `check_base_version` gives None."""
        metadata = self.metadata
        lower_bounds = np.maximum(previous_base_versions + 1, metadata.minimum_base_version)
        upper_bound = -1 if metadata.is_paused else metadata.version
        return (lower_bounds <= base_versions) & (base_versions <= upper_bound)

    def get_sealed_update_count(self) -> int:
        """Return `Seal.update_count` for this state. Format 1 ends at a pending update."""
        updates = self.updates
        return (
            updates.first_pending_number
            if self.metadata.format_version < 2
            else updates.next_number
        )

    def count_sealable_updates(self) -> int:
        """Return how many receipts a seal of this state would hold."""
        updates = self.updates
        return len(updates) - updates.pending_count

    def compute_check_in_wait(self, device: Device | None, now_seconds: float) -> float:
        """Return the seconds that a device should wait before it trains; 0 means train now."""
        metadata, pace = self.metadata, self.get_pace()
        history = device.history if device else None
        staleness = metadata.get_staleness(history.base_version, metadata.version) if history else 0
        is_near_bound = 2 * staleness > metadata.settings.max_staleness
        wait_seconds = compute_wait_seconds(
            pace, history, now_seconds=now_seconds, is_near_bound=is_near_bound
        )
        if metadata.is_paused or (history and not staleness):
            due_seconds = self._get_paced_time() - now_seconds
            # Nobody knows when enough other devices will have uploaded.
            if math.isinf(due_seconds) or (
                due_seconds <= 0 and self.get_publication_time() > now_seconds
            ):
                due_seconds = pace.maximum_interval_seconds
            return max(wait_seconds, due_seconds, pace.minimum_interval_seconds, 0.001)
        return wait_seconds


def create_state(
    *,
    installation_id: str,
    model_name: str,
    schema: ModelSchema,
    settings: Settings,
    members: list[Member],
    entry: VersionEntry,
    format_version: int = FORMAT_VERSION,
) -> LedgerState:
    """Return the state of a new installation, whose only version is `entry`."""
    metadata = Metadata(
        installation_id=installation_id,
        model_name=model_name,
        schema=schema,
        settings=settings,
        members={member.name: member for member in members},
        versions={entry.version: entry},
        inference_version=entry.version,
        inference=entry.inference,
        time_seconds=entry.time_seconds,
        format_version=format_version,
        timeline=Timeline() if format_version >= 2 else None,
    )
    return LedgerState(
        metadata, DeviceTable(np.empty(0, DEVICE_DTYPE)), UpdateTable(np.empty(0, UPDATE_DTYPE), 0)
    )
