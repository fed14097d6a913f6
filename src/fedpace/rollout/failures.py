"""Counts the failures that devices report at check-in, by label.

A node sums them in memory and logs the sums every few seconds, so a fleet that fails all at once
adds no load to the ledger. A crash loses one interval, and a repeated check-in counts again.
"""

from collections import Counter

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.records import FailureRecord
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.protocol.messages import FailureCode
from fedpace.rollout.membership import find_release
from fedpace.rollout.promotion import MAX_FAILED_COUNT, get_key_rank
from fedpace.rollout.state import FailureCount

ALL_DEVICES = ""  # In place of a label.
_MAX_RECORD_ENTRY_COUNT = 8192  # About 1 MB with the longest labels. The others wait for the next.


class FailureTally:
    """One node's reports that no record holds yet."""

    def __init__(self) -> None:
        self._counts: Counter[tuple[str, str]] = Counter()
        self._release_version, self._failed_keys = 0, set[int]()
        self._record_count = 0

    def add_failure(
        self,
        state: LedgerState,
        device_id: str,
        code: FailureCode,
        *,
        is_other_version: bool = False,
    ) -> None:
        """With `is_other_version`, FailureCode.INFERENCE does not refer to the device's release."""
        for label in (ALL_DEVICES, *state.find_labels(device_id)):
            self._counts[label, code.value] += 1
        if code is FailureCode.INFERENCE and not is_other_version:
            key = compute_device_key(device_id)
            if release := find_release(state, key):
                self.charge_release(state, release.offer.version, key[0])

    def charge_release(self, state: LedgerState, version: int, device_key: int) -> None:
        """A device of the release of `version`, which may have ended, could not run it."""
        if (release := state.metadata.channels.release) is None or release.offer.version != version:
            return
        if version != self._release_version:
            self._release_version, self._failed_keys = version, set()
        self._failed_keys.add(device_key)
        if len(self._failed_keys) > 2 * MAX_FAILED_COUNT:
            self._failed_keys = set(_select_lowest_keys(self._failed_keys))

    def take_record(self, node: str, incarnation: int, now_seconds: float) -> FailureRecord | None:
        if not (self._counts or self._failed_keys):
            return None
        self._record_count += 1
        keys = list(self._counts)[:_MAX_RECORD_ENTRY_COUNT]
        counts = [(*key, self._counts.pop(key)) for key in keys]
        canary = self._release_version, _select_lowest_keys(self._failed_keys)
        self._failed_keys = set()
        return FailureRecord(node, incarnation, now_seconds, self._record_count, counts, *canary)


def apply_failure_record(metadata: Metadata, record: FailureRecord) -> bool:
    failures, position = metadata.failures, (record.incarnation, record.number)
    if position <= failures.last_records.get(record.node, (0, 0)):  # A repeated append.
        return False
    positions = failures.last_records | {record.node: position}
    failures.last_records = {
        name: positions[name] for name in positions if name in metadata.members
    }
    for label, code, count in record.counts:
        counts = failures.counts.setdefault(label, {})
        earlier_count = counts[code].count if code in counts else 0
        counts[code] = FailureCount(earlier_count + count, record.time_seconds)
    discard_unused_labels(metadata)
    release = metadata.channels.release
    if release is not None and release.offer.version == record.release_version:
        keys = {*release.failed_keys, *record.failed_keys}
        is_ranked = metadata.format_version >= 5
        release.failed_keys = (
            _select_lowest_keys(keys) if is_ranked else sorted(keys)[:MAX_FAILED_COUNT]
        )
    return True


def _select_lowest_keys(keys: set[int]) -> list[int]:
    return sorted(sorted(keys), key=get_key_rank)[:MAX_FAILED_COUNT]


def discard_unused_labels(metadata: Metadata) -> None:
    """The limit on labels then bounds the counts, and a removed label leaves no trace in them."""
    if counts := metadata.failures.counts:
        labels = {ALL_DEVICES}.union(*metadata.labels.label_sets)
        metadata.failures.counts = {label: counts[label] for label in counts if label in labels}
