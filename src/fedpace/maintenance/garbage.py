"""Deletes files that no retained extent lies in and no future record can refer to.

One rule covers data that was never committed, pruned data and archived data. A node decides from
its own applied state, which is a prefix of the ledger, so a lagging node only deletes later.
Archived data must also have been read back; see `fedpace.maintenance.archived_files`.

No future record can refer to a file once one of these is applied:

- any kind: the fence of the writer's incarnation;
- payload: a CloseRecord with a higher file number;
- model, state, snapshot: a record that refers to a later file of the same kind and incarnation.
  A node publishes and seals one at a time, so its earlier record has lost its parent by then.
  A rollback has no parent, so its weights have their own kind, which only a fence closes.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from fedpace.errors import CorruptionError, FedpaceError, UnavailableError
from fedpace.extents.names import FileName, has_kind, parse_file_name
from fedpace.extents.runs import ByteRange
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView, read_sealed_records
from fedpace.history.retention import RetainedSet, Retention, iterate_extents
from fedpace.history.seal_spans import read_spans
from fedpace.ledger.records import Extent, Record, Seal, SealEntry
from fedpace.ledger.seal_pages import list_kept_extents
from fedpace.maintenance.archived_files import ArchivedFile, ArchivedFiles
from fedpace.maintenance.references import ExactFileReferences, FileReferences

# A pass lists the directory and the live extents, so passes are further apart with many of them.
_MINIMUM_INTERVAL_SECONDS = 0.5
_INTERVAL_SECONDS_PER_FILE = 1e-4
# Each version supersedes files only on the voters. Another node has hardly any garbage, unless its
# payloads are archived, pruned or erased.
_NON_VOTER_INTERVAL_SECONDS = 3.0


class _HighestNumbers:
    """The highest file number that a valid record refers to, per kind and writer.

    Only the writer's latest incarnation is kept, since its StartRecord fenced the earlier ones.
    """

    def __init__(self) -> None:
        self._numbers: dict[tuple[str, str], tuple[int, int]] = {}  # Incarnation and file number.

    def __len__(self) -> int:
        return len(self._numbers)

    def add_file(self, file_name: str) -> None:
        # Only a CloseRecord closes a payload file, and nearly every file is one.
        if not has_kind(file_name, "payload") and (name := parse_file_name(file_name)):
            highest = self._numbers.get(name[:2], (-1, -1))
            self._numbers[name[:2]] = max(highest, (name.incarnation, name.number))

    def is_closed(self, name: FileName) -> bool:
        incarnation, highest_number = self._numbers.get(name[:2], (-1, -1))
        if name.incarnation != incarnation:
            return False
        if name.kind in ("state", "snapshot"):  # These files hold one extent each.
            return name.number <= highest_number
        return name.kind == "model" and name.number < highest_number


def _is_fenced(name: FileName, sequence: int, incarnations: dict[str, int]) -> bool:
    # An incarnation above `sequence` has a StartRecord that this node has yet to apply.
    return name.incarnation <= sequence and incarnations.get(name.writer) != name.incarnation


def needs_fence(
    store: ExtentStore,
    ledger: LedgerView,
    *,
    is_in_step: bool = False,
    is_in_command: bool = False,
) -> bool:
    """Return whether erasure needs a file of this node that only a new incarnation can close.

    The fence waits for a command or a standby's step, whose own weights may have finished the file.
    Each retry would otherwise be fenced too. A publisher's steps can follow without a gap.
    """
    state, allocator = ledger.state, store.writer.allocator
    if allocator is None or not state.settings.retention.erase_after_days:
        return False
    is_standby = state.publisher not in (None, store.locations.node_name)
    if is_in_command or (is_standby and is_in_step):
        return False
    return allocator.has_finished_file("rollback") or (
        is_standby and allocator.has_finished_file("model")
    )


class PinnedFile(NamedTuple):
    """No retained record refers to it, but it is open or holds live extents."""

    name: str
    live_extents: frozenset[Extent]
    is_closed: bool


class GarbageCollector:
    """It reads each seal and unsealed record once, and keeps their references in memory."""

    def __init__(self, store: ExtentStore, retention: Retention) -> None:
        self._store, self._retention = store, retention
        # Separate, so that many files of one kind do not delay the deletion of another.
        self._record_references: FileReferences | ExactFileReferences = FileReferences()
        self._snapshot_references: FileReferences | ExactFileReferences = FileReferences()
        self._ledger_references = FileReferences()
        self._highest_numbers = _HighestNumbers()
        self._indexed_sequence = self._retention_start_sequence = 0
        self._indexed_seal_sequence = -1
        self._has_lost_page = False
        # Of an unreadable start of replay: its sequence, and each process's last file number.
        self._replay_bounds: tuple[int, dict[str, int]] | None = None
        # As of the last pass, which had indexed every record through `RetainedSet.sequence`.
        self._last_pass: tuple[RetainedSet, dict[str, list[Extent]]] | None = None
        self.pinned_files: list[PinnedFile] = []  # Of the last pass that finished.
        # The start of replay whose extents are among the `live_extents` of `pinned_files`.
        self.pinned_pruned_sequence = 0
        self._archived_files = ArchivedFiles(store)
        self.unverified_files: dict[str, ArchivedFile] = {}  # The garbage that the same pass kept.

    def is_garbage(self, file_name: str) -> bool:
        """Return False while a pass is in progress or has failed."""
        file = self._find_unreferenced_file(file_name)
        return file is not None and file.is_closed and not file.live_extents

    def is_erased(self, extent: Extent) -> bool:
        """Return whether erasure may have cleared the local copy, which is still not needed.

        It does not ask what was cleared, since a restart forgets that and a check can overlap it.
        """
        return self._retention.ledger.state.metadata.erased_sequence > 0 and any(
            file.name == extent.file_name
            and extent not in file.live_extents
            and any(file.is_closed or extent.offset < item.offset for item in file.live_extents)
            for file in self.pinned_files
        )

    def _find_unreferenced_file(self, file_name: str) -> PinnedFile | None:
        if self._last_pass is None:
            return None
        retained, live_extents = self._last_pass
        name = parse_file_name(file_name)
        if (
            name is None
            or name.kind == "state"
            or (name.kind == "ledger" and self._has_lost_page)
            or file_name in retained.unarchived_file_names
            or self._may_start_replay(name)
            or self._record_references.has_reference(name)
            or self._snapshot_references.has_reference(name)
            or self._ledger_references.has_reference(name)
        ):
            return None
        extents = frozenset(live_extents.get(file_name, ()))
        return PinnedFile(file_name, extents, self._is_closed(name, retained))

    async def collect_garbage(self) -> float:
        """Run one pass, and return the seconds until the next. A failure deletes less."""
        disk, self._last_pass = self._store.locations.disk, None
        retained = self._retention.capture_retained_set()
        replay_extents, replay_error = list[Extent](), None
        try:
            replay_extents = await self._retention.read_replay_extents(retained)
            self._replay_bounds = None
        except FedpaceError as error:  # They may be only in an earlier archive, which is lost.
            await self._bound_replay_files(retained)
            replay_error = error
        is_erasing = self._retention.ledger.state.settings.retention.erase_after_days > 0
        index_type = ExactFileReferences if is_erasing else FileReferences
        if has_other_type := not isinstance(self._record_references, index_type):
            self._record_references, self._snapshot_references = index_type(), index_type()
        if has_other_type or retained.retention_start_sequence < self._retention_start_sequence:
            self._indexed_sequence, self._indexed_seal_sequence = 0, -1
        self._retention_start_sequence = retained.retention_start_sequence
        await self._index_seals(retained)
        await self._index_references(retained)
        for file_name in {extent.file_name for extent in retained.live_extents}:
            self._highest_numbers.add_file(file_name)
        live_extents: defaultdict[str, list[Extent]] = defaultdict(list)
        for extent in [*retained.live_extents, *replay_extents]:
            live_extents[extent.file_name].append(extent)
        self._last_pass, file_count, pinned_files = (retained, live_extents), 0, []
        unverified_files = {}
        async for file_names in disk.iterate_file_names():
            file_count += len(file_names)
            for file in filter(None, map(self._find_unreferenced_file, file_names)):
                if self.is_garbage(file.name):
                    archived = await self._archived_files.find_file(file.name, retained)
                    if archived is None or archived.is_pruned(retained.history.pruned_sequence):
                        await self._delete_file(file.name)
                    else:
                        unverified_files[file.name] = archived
                elif not has_kind(file.name, "ledger"):
                    pinned_files.append(file)
        self.pinned_files, self.unverified_files = pinned_files, unverified_files
        self.pinned_pruned_sequence = retained.history.pruned_sequence
        if replay_error is not None:
            raise replay_error
        item_count = file_count + len(retained.live_extents)
        return _compute_interval_seconds(self._store, self._retention.ledger, item_count)

    async def delete_verified_file(self, file_name: str) -> None:
        """Delete it now, since a hung earlier archive can delay the next pass for minutes."""
        is_garbage = self.unverified_files.pop(file_name, None) is not None
        if is_garbage and not self._retention.is_file_in_use(file_name):
            await self._delete_file(file_name)

    async def _delete_file(self, file_name: str) -> None:
        # An archived file may be about to start replay; see `fedpace.maintenance.replay_start`.
        if self._store.locations.archives and self._store.repairer.is_file_held(file_name):
            return
        await self._store.locations.disk.delete_file(file_name)
        self._archived_files.remove_file(file_name)

    async def _bound_replay_files(self, retained: RetainedSet) -> None:
        """The start of replay needs no file that its process began after that seal."""
        seal = await retained.history.find_start_seal(self._store.read)
        if self._replay_bounds is not None and self._replay_bounds[0] == seal.sequence:
            return
        highest_numbers: dict[str, int] = {}
        async for item in retained.seals.iterate_seals_after(-1):
            if item.sequence > seal.sequence:
                break
            if (spans := await read_spans(self._store.read, item)) is None:
                raise UnavailableError(
                    f"the seal at sequence={item.sequence} has no readable spans"
                )
            ranges: list[ByteRange] = [*spans, *item.get_extents()]
            for name in filter(None, (parse_file_name(part.file_name) for part in ranges)):
                highest_number = highest_numbers.get(name.process_name, -1)
                highest_numbers[name.process_name] = max(highest_number, name.number)
        self._replay_bounds = seal.sequence, highest_numbers

    def _may_start_replay(self, name: FileName) -> bool:
        bounds = self._replay_bounds
        return bounds is not None and name.number <= bounds[1].get(name.process_name, -1)

    async def _index_seals(self, retained: RetainedSet) -> None:
        def is_selected(entry: SealEntry) -> bool:
            return entry.sequence > self._indexed_seal_sequence

        entry = None
        try:
            async for entry in retained.seals.iterate_entries(is_selected):
                self._index_entry(entry, retained)
        except CorruptionError:
            # The lost page is the last entry. Below the floor, it leads only to `ledger` files.
            if entry is not None and entry.sequence < retained.first_snapshot_sequence:
                self._indexed_seal_sequence, self._has_lost_page = entry.sequence, True
                return await self._index_seals(retained)
            raise
        self._snapshot_references.discard_through(retained.first_snapshot_sequence - 1)

    def _index_entry(self, entry: SealEntry, retained: RetainedSet) -> None:
        for extent in list_kept_extents(entry, retained.first_snapshot_sequence):
            is_permanent = extent in entry.get_ledger_extents()
            references = self._ledger_references if is_permanent else self._snapshot_references
            references.add_reference(extent.file_name, entry.sequence)
        if isinstance(entry, Seal):
            self._highest_numbers.add_file(entry.snapshot.file_name)
            self._indexed_seal_sequence = entry.sequence

    async def _index_references(self, retained: RetainedSet) -> None:
        self._record_references.discard_through(retained.retention_start_sequence)
        self._indexed_sequence = max(self._indexed_sequence, retained.retention_start_sequence)
        async for seal in retained.seals.iterate_seals_after(self._indexed_sequence):
            if (spans := await read_spans(self._store.read, seal)) is None:
                await self._index_records(await read_sealed_records(self._store.read, seal))
            else:
                # The floor is always a seal's sequence, so no finer number is needed.
                self._add_references({span.file_name: seal.sequence for span in spans})
            self._indexed_sequence = seal.sequence
        await self._index_records(retained.decode_unsealed_records(self._indexed_sequence))
        self._indexed_sequence = retained.sequence

    async def _index_records(self, records: Iterable[tuple[int, Record]]) -> None:
        async for batch in iterate_extents(records):
            last_sequences: dict[str, int] = {}
            for sequence, extent in batch:
                file_name = extent.file_name
                last_sequences[file_name] = max(last_sequences.get(file_name, 0), sequence)
            self._add_references(last_sequences)

    def _add_references(self, last_sequences: dict[str, int]) -> None:
        for file_name, sequence in last_sequences.items():
            if not has_kind(file_name, "state"):
                self._highest_numbers.add_file(file_name)
                self._record_references.add_reference(file_name, sequence)

    def _is_closed(self, name: FileName, retained: RetainedSet) -> bool:
        if _is_fenced(name, retained.sequence, retained.incarnations):
            return True
        if name.kind == "payload":
            is_current = name.incarnation == retained.incarnations.get(name.writer)
            return is_current and name.number < retained.closed_file_numbers.get(name.writer, 0)
        return self._highest_numbers.is_closed(name)


class PolicyStateCollector:
    """Deletes superseded policy states. It reads no history, so it never waits for any."""

    def __init__(self, store: ExtentStore, ledger: LedgerView) -> None:
        self._store, self._disk, self._ledger = store, store.locations.disk, ledger
        self._highest_numbers = _HighestNumbers()
        self._seen_version = -1
        self._superseded_names: list[str] = []

    async def collect_garbage(self) -> float:
        """Delete what the previous pass found, which gives reads in progress time to finish."""
        for file_name in self._superseded_names if await self._may_delete_states() else ():
            await self._disk.delete_file(file_name)
        state_names, file_count = [], 0
        async for file_names in self._disk.iterate_file_names():
            state_names += [name for name in file_names if has_kind(name, "state")]
            file_count += len(file_names)
        metadata = self._ledger.state.metadata
        for entry in reversed(metadata.versions.values()):
            if entry.version <= self._seen_version:
                break
            if entry.policy_state is not None:
                self._highest_numbers.add_file(entry.policy_state.file_name)
        self._seen_version = metadata.version
        current_state = self._ledger.state.get_current_entry().policy_state
        self._superseded_names = [
            file_name
            for file_name in state_names
            if (current_state is None or file_name != current_state.file_name)
            and (name := parse_file_name(file_name))
            and (
                _is_fenced(name, metadata.sequence, metadata.incarnations)
                or self._highest_numbers.is_closed(name)
            )
        ]
        return _compute_interval_seconds(self._store, self._ledger, file_count)

    async def _may_delete_states(self) -> bool:
        """A recovery from a failure domain whose voter lags needs the state that its log names."""
        try:
            if self._superseded_names:
                await self._ledger.confirm_applied_records()
        except UnavailableError:
            return False
        return True


def _compute_interval_seconds(store: ExtentStore, ledger: LedgerView, item_count: int) -> float:
    metadata = ledger.state.metadata
    voter_names = [name for name, member in metadata.members.items() if member.is_voter]
    has_garbage = (
        not voter_names
        or store.locations.node_name in voter_names
        or metadata.settings.retention.deletes_local_files
    )
    return max(
        _MINIMUM_INTERVAL_SECONDS if has_garbage else _NON_VOTER_INTERVAL_SECONDS,
        item_count * _INTERVAL_SECONDS_PER_FILE,
    )
