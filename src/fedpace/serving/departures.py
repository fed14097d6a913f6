"""Finds a cohort or a label whose devices have just stopped checking in, while others continue.

The census notices an outage only after many minutes, in which training forgets the absent devices.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedpace.ledger.records import DecisionReason, Evidence
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.protocol.labels import LabelSet
from fedpace.rollout.label_table import SHARD_COUNT
from fedpace.rollout.membership import can_validate_for_gate
from fedpace.serving.census import coverage, panel
from fedpace.serving.census.absence import (
    has_cohort_departed,
    has_enough_contacts,
    is_absence_suspected,
    list_departures,
)
from fedpace.serving.census.check_in_rate import is_drop_current
from fedpace.serving.census.state import Trait
from fedpace.serving.estimates import compute_quantile
from fedpace.serving.formats import is_format_4
from fedpace.serving.groups import GROUP_REPORT_COUNT
from fedpace.serving.review import Review, get_departure_seconds
from fedpace.serving.state import Comparison, HoldCause, LabelHold

_LABEL_PREFIX = "label:"
_MISSED_COUNT = 4  # Expected contacts of a group. Chance explains none with a probability of 2%.
# A fleet can have 1,000 labels, and each is a chance for a false alarm. Rarer ones do not count
# among a trial's requests.
_MIN_LABEL_COUNT, _MIN_LABEL_SHARE = 12, 0.05
# Small labels hold for this multiple of one departure's time. Repaying takes the second of it.
_LABEL_DEBT_RATIO, _LABEL_REPAYMENT_RATIO = 2.0, 7.0
_PANEL_CONTACT_COUNT = 2048  # They must reach back beyond the time that the census needs.
_MAX_PRESENCE_RATIO = 0.5  # Of `report_timeout_seconds`: the longest wait for contacts.


class _Contact(NamedTuple):
    time_seconds: float
    groups: list[str]
    is_sampled: bool = True


def list_label_groups(state: LedgerState, device_id: str) -> list[str]:
    return _format_groups(state.find_labels(device_id))


def has_check_in_drop(metadata: Metadata) -> bool:
    """Return whether devices have gone offline too recently for the census to judge them."""
    settings = metadata.settings.validation
    return settings.absence_timeout_seconds > 0 and is_drop_current(
        metadata.census.check_in_rate, metadata.time_seconds, settings.report_timeout_seconds
    )


def is_outage_suspected(metadata: Metadata) -> bool:
    return (
        not is_format_4(metadata)
        and metadata.settings.validation.absence_timeout_seconds > 0
        and is_absence_suspected(metadata.census)
    )


def needs_contacts(metadata: Metadata, since_seconds: float) -> bool:
    """Return whether an outage may have started before `since_seconds`, and not show yet."""
    settings = metadata.settings.validation
    max_seconds = _MAX_PRESENCE_RATIO * settings.report_timeout_seconds
    return (
        not is_format_4(metadata)
        and settings.absence_timeout_seconds > 0
        and metadata.time_seconds - since_seconds < max_seconds
        and not has_enough_contacts(metadata.census, since_seconds)
    )


def defer_acceptance(state: LedgerState, trial: Comparison, review: Review) -> None:
    """Withhold an accepted candidate while a group is missing. Only a validation can await it."""
    if review.reason != DecisionReason.ACCEPTED:
        return
    if has_check_in_drop(state.metadata):
        review.reason = DecisionReason.CANCELLED
        return
    if not trial.is_confirmation and needs_contacts(state.metadata, trial.start_time_seconds):
        review.reason = None
        return
    if is_outage_suspected(state.metadata):
        is_overdue = trial.start_time_seconds < _get_earliest_seconds(state)
        review.reason = DecisionReason.CANCELLED if is_overdue else None
        review.wait_cause = HoldCause.ABSENT_DEVICES
        return
    contacts, trial_counts = [], Counter[str]()
    probed_groups: dict[str, list[str]] = {}
    is_validation = trial.evidence == Evidence.VALIDATION
    for key, item in (state.metadata.serving.late_invitations | trial.invitations).items():
        # A release or an exclusion ends a device's requests without an outage.
        if can_validate_for_gate(state, item.device_id):
            names = [item.cohort_group] if item.cohort_group else []
            names += list_label_groups(state, item.device_id)
            contacts.append(_Contact(item.time_seconds, names, not item.is_for_cohort))
            trial_counts.update(names if key in trial.invitations else ())
            if item.arm is not None and not is_format_4(state.metadata):
                probed_groups[item.device_id] = names
    contacts += _list_job_contacts(state, probed_groups)
    names = sorted({*_list_departed_groups(state, contacts), *list_awaited_labels(state)})
    if names := [name for name in names if trial_counts[name] < GROUP_REPORT_COUNT]:
        review.reason = None if is_validation else DecisionReason.CANCELLED
        review.wait_cause, review.awaited_cohorts = HoldCause.RARE_COHORT, names


def has_group_departed(state: LedgerState, candidate_version: int = -1) -> bool:
    """Judge by the census's latest contacts, which also continue between trials."""
    if has_check_in_drop(state.metadata) or is_outage_suspected(state.metadata):
        return True
    census = state.metadata.census
    entry = state.find_shared_entry(candidate_version)
    candidate_seconds = np.inf if entry is None else entry.time_seconds
    if has_cohort_departed(census, _get_earliest_seconds(state), candidate_seconds):
        return True
    if not state.labels.row_count:
        return False
    rows = panel.get_rows(census)
    rows = rows[np.argsort(rows["seen_seconds"], kind="stable")[-_PANEL_CONTACT_COUNT:]]
    label_sets = state.metadata.labels.label_sets
    indexes = _find_set_indexes(state, rows["key"]).tolist()
    contacts = [
        _Contact(seconds, _format_groups(label_sets[index]))
        for seconds, index in zip(rows["seen_seconds"].tolist(), indexes, strict=True)
    ]
    return bool(_list_departed_groups(state, contacts) or list_awaited_labels(state))


def is_batch_served(state: LedgerState) -> bool:
    """Return whether a cohort of long delays is away, and weights were served after its hold.

    Training forgets the cohort until its next batch, which the other devices' losses cannot show.
    """
    metadata, settings = state.metadata, state.settings.validation
    if len(metadata.census.cohorts) <= 1:
        return False
    oldest_seconds = state.time_seconds - settings.absence_timeout_seconds
    newest_seconds = metadata.serving.served_time_seconds - get_departure_seconds(settings)
    departures = list_departures(metadata.census, _get_earliest_seconds(state))
    return any(
        is_batched and oldest_seconds < last_seconds <= newest_seconds
        for last_seconds, is_batched in departures
    )


def list_awaited_labels(state: LedgerState) -> list[str]:
    """Return the departed labels, unless a series of them has held the served model for too long.

    Among many labels, one can always have just gone offline. Labels with distinct updates have
    their own budget, which the harmless outages of the others cannot spend.
    """
    gate, names = state.metadata.serving, list_departed_labels(state)
    distinct_names = _select_distinct_labels(state, names)
    other_names = [name for name in names if name not in distinct_names]
    return [
        *_charge_hold(state, gate.distinct_label_hold, distinct_names),
        *_charge_hold(state, gate.label_hold, other_names),
    ]


def _select_distinct_labels(state: LedgerState, names: list[str]) -> list[str]:
    if not names:
        return []
    census, label_sets = state.metadata.census, state.metadata.labels.label_sets
    indexes = _find_set_indexes(state, panel.get_rows(census)["key"])
    groups_by_set = [_format_groups(labels) for labels in label_sets]
    return [
        name
        for name in names
        if coverage.has_distinct_updates(
            census, np.array([name in groups for groups in groups_by_set])[indexes]
        )
    ]


def _charge_hold(state: LedgerState, hold: LabelHold, names: list[str]) -> list[str]:
    """Return `names` while `hold` has time left, and otherwise none."""
    if not (names or hold.is_active):
        return []
    max_seconds = get_departure_seconds(state.settings.validation)
    elapsed_seconds = max(0.0, state.time_seconds - hold.time_seconds)
    held_seconds = min(elapsed_seconds, max_seconds) * hold.is_active
    repaid_seconds = (elapsed_seconds - held_seconds) / _LABEL_REPAYMENT_RATIO
    hold.debt_seconds = max(0.0, hold.debt_seconds + held_seconds - repaid_seconds)
    hold.time_seconds = state.time_seconds
    hold.is_active = bool(names) and hold.debt_seconds < _LABEL_DEBT_RATIO * max_seconds
    return names if hold.is_active else []


def list_departed_labels(state: LedgerState) -> list[str]:
    """Judge by the whole panel, which also has enough devices of a small label.

    The devices must be overdue too, since one of many labels is always between two batches.
    """
    metadata = state.metadata
    if is_format_4(metadata) or not state.labels.row_count:
        return []
    rows = panel.get_rows(metadata.census)
    rows = rows[panel.has_trait(rows, Trait.UPLOADS)]
    rows = rows[np.argsort(-rows["seen_seconds"], kind="stable")]
    ranks_by_name: defaultdict[str, list[int]] = defaultdict(list)
    for rank, index in enumerate(_find_set_indexes(state, rows["key"]).tolist()):
        for name in _format_groups(metadata.labels.label_sets[index]):
            ranks_by_name[name].append(rank)
    labels = {
        name: ranks for name, ranks in ranks_by_name.items() if len(ranks) >= _MIN_LABEL_COUNT
    }
    limit, times = _MISSED_COUNT + len(labels).bit_length(), rows["seen_seconds"]
    due_times, names = times + panel.compute_earliest_gaps(rows), []
    for name, ranks in labels.items():
        first, last = ranks[0], ranks[_MIN_LABEL_COUNT - 1]
        is_missed = (times[first] < due_times[ranks]) & (due_times[ranks] < times[0])
        if (
            times[first] > _get_earliest_seconds(state)
            and first * (_MIN_LABEL_COUNT - 1) >= limit * (last - first)
            and np.count_nonzero(is_missed) >= _MISSED_COUNT
        ):
            names.append(name)
    return names


def _list_job_contacts(
    state: LedgerState, groups_by_device: dict[str, list[str]]
) -> list[_Contact]:
    """Return, for each group, the time since which most of its devices have started a job.

    A trial samples only a few probes of a busy device, so its group can be online without any.
    """
    times_by_name: defaultdict[str, list[float]] = defaultdict(list)
    for device_id, names in groups_by_device.items():
        device = state.find_device(device_id) if names else None
        for name in names:
            times_by_name[name].append(device.history.base_time_seconds if device else -math.inf)
    return [
        _Contact(compute_quantile(times, 0.5), [name], is_sampled=False)
        for name, times in times_by_name.items()
    ]


def _list_departed_groups(state: LedgerState, contacts: Sequence[_Contact]) -> list[str]:
    total, counts, latest = 0, Counter[str](), {}
    for contact in sorted(contacts, key=lambda item: item.time_seconds):
        total += contact.is_sampled
        for name in contact.groups:
            counts[name] += contact.is_sampled
            latest[name] = total, contact.time_seconds
    limits = {
        name: _MISSED_COUNT
        for name, count in counts.items()
        if count >= GROUP_REPORT_COUNT and not name.startswith(_LABEL_PREFIX)
    }
    labels = [
        name
        for name, count in counts.items()
        if count >= max(_MIN_LABEL_COUNT, _MIN_LABEL_SHARE * latest[name][0])
        and name.startswith(_LABEL_PREFIX)
    ]
    limits |= dict.fromkeys(labels, _MISSED_COUNT + len(labels).bit_length())
    return [
        name
        for name, (earlier_count, time_seconds) in sorted(latest.items())
        if name in limits
        and time_seconds > _get_earliest_seconds(state)
        and counts[name] * (total - earlier_count) >= limits[name] * earlier_count
    ]


def _get_earliest_seconds(state: LedgerState) -> float:
    return state.time_seconds - get_departure_seconds(state.settings.validation)


def _format_groups(labels: LabelSet) -> list[str]:
    return [_LABEL_PREFIX + label for label in labels]


def _find_set_indexes(state: LedgerState, keys: panel.Integers) -> panel.Integers:
    """The panel lacks the half of a device's key that selects its shard, so all are searched."""
    indexes = np.zeros(len(keys), np.int64)
    for columns in map(state.labels.get_columns, range(SHARD_COUNT)):
        if count := len(columns["key"]):
            positions = np.minimum(np.searchsorted(columns["key"], keys), count - 1)
            is_found = columns["key"][positions] == keys
            indexes[is_found] = columns["set_index"][positions[is_found]]
    return indexes
