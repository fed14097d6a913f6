"""The text of a RolloutStatus, for the commands and the dashboard."""

from typing import TYPE_CHECKING

from fedpace.monitoring.tables import Row, format_time
from fedpace.protocol.labels import parse_selector
from fedpace.protocol.rollout_status import LabelStatus, RolloutStatus

if TYPE_CHECKING:
    from fedpace.protocol.admin_messages import ClusterStatus

_SUMMARY_LABEL_COUNT = 5


def describe_rollout(status: "ClusterStatus") -> dict[str, str]:
    """Return lines by their heading. A feature that is not in use has none."""
    if (rollout := status.rollout) is None:
        return {}
    lines = {
        "plan": _describe_plan(rollout, is_pinned=status.pin is not None),
        "canary": _describe_release(rollout),
        "accepted": "",
        "aborted": "",
        "jobs": ", ".join(f"{name}={value}" for name, value in rollout.configuration.items()),
        "excluded": "; ".join(_describe_selectors(rollout.excluded)),
        "failures": _describe_failures(rollout.labels),
    }
    if rollout.accepted_version is not None and (lines["plan"] or rollout.release):
        lines["accepted"] = f"version {rollout.accepted_version} waits for its release"
    if (abort := rollout.last_abort) and abort.version == status.inference_version:
        lines["aborted"] = (
            f"version {abort.aborted_version} at {format_time(abort.time_seconds)} UTC"
            f"{': ' if abort.cause else ''}{abort.cause}; version {abort.version} has the weights "
            f"of version {abort.source_version}"
        )
    return {heading: text for heading, text in lines.items() if text}


def build_label_rows(rollout: RolloutStatus | None) -> list[Row]:
    """Return the whole fleet, and then the labels with the most failures per device first."""
    if rollout is None or not (rollout.labels[1:] or rollout.labels[0].failure_counts):
        return []
    return [
        {
            "label": item.label or "all devices",
            "devices": item.device_count,
            "excluded": item.excluded_count or None,
            "failures": _format_counts(item) or None,
            "last failure (UTC)": item.failure_time_seconds
            and format_time(item.failure_time_seconds),
        }
        for item in [rollout.labels[0], *_sort_by_failures(rollout.labels[1:])]
    ]


def _describe_selectors(counts: dict[str, int]) -> list[str]:
    """A share also selects devices that have neither a label nor an update, and are unknown."""
    return [
        f"{text} ({'about ' * (parse_selector(text).share < 1)}"
        f"{count:,} device{'s' * (count != 1)})"
        for text, count in counts.items()
    ]


def _describe_plan(rollout: RolloutStatus, *, is_pinned: bool) -> str:
    if not rollout.stages and (is_pinned or not rollout.is_manual):
        return ""
    stages = ", then ".join([*_describe_selectors(rollout.stages), "every device"])
    return f"{stages}; promoted {'by hand' if rollout.is_manual else 'on evidence'}"


def _describe_release(rollout: RolloutStatus) -> str:
    if (release := rollout.release) is None:
        return ""
    verdict = {None: "", "promote": ", which allows its promotion", "abort": ", so abort it"}
    return (
        f"version {release.version} on {' and '.join(release.stages)} (about "
        f"{release.device_count:,} devices) since {format_time(release.stage_time_seconds)} UTC; "
        f"{release.explanation}{verdict[release.verdict] if rollout.is_manual else ''}"
    )


def _describe_failures(labels: list[LabelStatus]) -> str:
    failing = [item for item in _sort_by_failures(labels[1:]) if item.failure_counts]
    parts = [f"{item.label}: {_format_counts(item)}" for item in failing[:_SUMMARY_LABEL_COUNT]]
    return "; ".join(filter(None, [_format_counts(labels[0]), *parts]))


def _format_counts(label: LabelStatus) -> str:
    return ", ".join(f"{code} {count:,}" for code, count in label.failure_counts.items())


def _sort_by_failures(labels: list[LabelStatus]) -> list[LabelStatus]:
    return sorted(labels, key=lambda item: -sum(item.failure_counts.values()) / item.device_count)
