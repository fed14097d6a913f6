"""Describes the records that an operator or a failure caused."""

from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from fedpace.ledger import records
from fedpace.ledger.settings import Settings
from fedpace.ledger.timeline.state import Event, EventKind, Timeline
from fedpace.protocol.labels import get_label_name
from fedpace.protocol.tokens import LINK_PREFIX, REVOCATION_PREFIX, format_readmission_subject
from fedpace.rollout.labels import count_record_devices

# For each kind, so that a node that keeps restarting cannot displace the rollbacks.
MAX_EVENT_COUNT = 50
_MAX_DESCRIPTION_LENGTH = 300


def describe_record(
    record: records.TimedRecord, previous_settings: Settings, format_version: int
) -> tuple[EventKind, str]:
    match record:
        case records.UpgradeRecord():
            changes = _describe_changes(previous_settings, record.settings)
            description = f"Format {record.format_version} is in force"
            return EventKind.UPGRADE, f"{description}; {changes}" if changes else description
        case records.SettingsRecord():
            changes = _describe_changes(previous_settings, record.settings)
            return EventKind.SETTINGS, changes or "The settings were logged again, unchanged"
        case records.PauseRecord(is_paused=True):
            return EventKind.PAUSE, "Uploads were paused"
        case records.PauseRecord():
            return EventKind.RESUME, "Uploads were resumed"
        case records.ClaimRecord(node, previous_publisher):
            suffix = f", after {previous_publisher}" if previous_publisher else ""
            return EventKind.PUBLISHER, f"{node} became the publisher{suffix}"
        case records.StartRecord(node, is_fence=True):
            return EventKind.RETENTION, f"The open files of {node} were closed for erasure"
        case records.StartRecord(node):
            return EventKind.START, f"{node} started"
        case records.MemberRecord(name=name, member=member):
            change = f"is a member at {member.host}" if member else "was removed"
            return EventKind.MEMBER, f"{name} {change}"
        case records.VoterRecord(voters=voters):
            return EventKind.MEMBER, f"The voters are {', '.join(item.name for item in voters)}"
        case records.AbsenceRecord(node, reason=reason):
            is_removal = reason == "leaving" and format_version >= 5
            kind = EventKind.MEMBER if is_removal else EventKind.START
            return kind, f"{node} is {reason or 'back'}"
        case records.DomainLossRecord(domain=domain, is_lost=is_lost):
            change = "was declared lost" if is_lost else "is back"
            return EventKind.MEMBER, f"Failure domain {domain} {change}"
        case records.LabelRecord(changes=changes):
            names = sorted({get_label_name(label) for change in changes for label in change})
            count = count_record_devices(record)
            return (
                EventKind.LABELS,
                f"Labels of {count:,} device{'s' * (count > 1)} changed: {', '.join(names)}",
            )
        case records.CredentialsRecord(minimum_generations=generations) if generations:
            return EventKind.CREDENTIALS, _describe_subjects(list(generations), format_version)
        case _:
            return EventKind.CREDENTIALS, "The keys of the tokens changed"


def _describe_subjects(subjects: list[str], format_version: int) -> str:
    if format_version >= 3:
        if all(subject.startswith(LINK_PREFIX) for subject in subjects):
            return "The linked models changed"
        if all(subject.startswith(format_readmission_subject("")) for subject in subjects):
            return f"Devices were readmitted: {len(subjects)}"
        subjects = [subject for subject in subjects if not subject.startswith(REVOCATION_PREFIX)]
    if format_version >= 4 and not subjects:  # Only a rotation has an identifier alone.
        return "The keys of the tokens changed"
    return f"Tokens were revoked: {len(subjects)}"


def append_event(events: list[Event], event: Event) -> None:
    if len(event.description) > _MAX_DESCRIPTION_LENGTH:
        description = event.description[: _MAX_DESCRIPTION_LENGTH - 3] + "..."
        event = msgspec.structs.replace(event, description=description)
    indexes = [index for index, item in enumerate(events) if item.kind == event.kind]
    if len(indexes) >= MAX_EVENT_COUNT:
        del events[indexes[0]]
    events.append(event)


def find_undoing_version(events: Sequence[Event], version: int) -> int | None:
    """Return the rollback after which the model no longer descends from `version`, or None.

    A later rollback to one of the undone versions undoes the earlier rollback itself.
    """
    ancestor = None
    for event in reversed(events):
        if event.restored_version is not None and (ancestor is None or event.version <= ancestor):
            if event.restored_version < version < event.version:
                return event.version
            ancestor = event.restored_version
    return None


def _describe_changes(previous: Settings, current: Settings) -> str:
    old, new = flatten_settings(previous), flatten_settings(current)
    if previous.policy.name != current.policy.name:  # Every option would be listed otherwise.
        new = {key: value for key, value in new.items() if not key.startswith("policy.options.")}
    new |= {key: "unset" for key in old if key.startswith("jobs.") and key not in new}
    return "; ".join(
        f"{key}: {old.get(key, 'unset')} to {value}"
        for key, value in new.items()
        if value != old.get(key)
    )


def flatten_settings(settings: Settings) -> dict[str, str]:
    return dict(_flatten_table(msgspec.to_builtins(settings)))


def _flatten_table(table: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, str]]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from _flatten_table(value, f"{prefix}{key}.")
        elif isinstance(value, float):  # The shortest form of a float differs between encoders.
            yield prefix + key, f"{value:.12g}"
        else:
            yield prefix + key, msgspec.json.encode(value).decode()


def count_versions_after(timeline: Timeline, version: int, last_version: int) -> int:
    """Return a lower bound on the versions published in (`version`, `last_version`].

    An import skips numbers. None between the version that it restored and its own is counted.
    """
    version_count = 0
    for event in reversed(timeline.events):
        if (
            event.kind in (EventKind.IMPORT, EventKind.VERSION_SKIP)
            and event.restored_version is not None
        ):
            version_count += max(last_version - max(event.version - 1, version), 0)
            last_version = min(last_version, event.restored_version)
    return version_count + max(last_version - version, 0)
