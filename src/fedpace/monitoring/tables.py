"""The rows that both the commands and the dashboard show. It imports nothing heavy."""

import datetime
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from fedpace.ledger.timeline.state import Event
    from fedpace.protocol.admin_messages import (
        ClusterStatus,
        DeviceReport,
        NodeStatus,
        PinStatus,
        ReceiptReport,
        RecentRefusal,
        VersionReport,
    )
    from fedpace.protocol.quality_status import (
        AbnormalDevice,
        DecisionReport,
        LossEstimate,
        QualityStatus,
    )

Row = Mapping[str, object]

_DIGEST_DIGITS = 12


def format_time(time_seconds: float, pattern: str = "%Y-%m-%d %H:%M:%S") -> str:
    return datetime.datetime.fromtimestamp(time_seconds, datetime.UTC).strftime(pattern)


def format_cells(rows: Iterable[Row]) -> list[dict[str, str]]:
    """`rows` must have equal keys. A column of only None is left out."""
    rows = list(rows)
    names = dict.fromkeys(
        name for name in (rows[0] if rows else ()) if any(row[name] is not None for row in rows)
    )
    return [{name: _format_cell(row[name]) for name in names} for row in rows]


def describe_estimate(estimate: "LossEstimate") -> str:
    count, version = estimate.report_count, estimate.version
    if estimate.source == "hook":
        return f"the evaluation hook's score of version {version}"
    if estimate.source == "validation":
        return f"from {count:,} validation reports on version {version}"
    if estimate.is_from_trials:
        return f"from trials of version {version} with {count:,} training losses"
    error = f", standard error {estimate.standard_error:.2g}" if estimate.standard_error else ""
    return f"the mean of {count:,} training losses up to version {version}{error}"


def describe_unserved_loss(quality: "QualityStatus") -> str:
    """Return "" if the latest training losses are those of the served model."""
    if (estimate := quality.training) is None or estimate == quality.served:
        return ""
    return f"{estimate.loss:.4g}, {describe_estimate(estimate)}"


def describe_served_version(status: "ClusterStatus") -> str:
    """Return "" unless a policy has republished the same weights under later numbers."""
    version = status.quality and status.quality.weights_version
    return "" if version in (None, status.inference_version) else f"unchanged since {version}"


def describe_node_state(node: "NodeStatus | None") -> str:
    if node is None:
        return "down"
    if not node.has_quorum:
        return "no quorum"
    if node.problems:
        return node.problems[0].code
    return "not voting" if node.is_voting is False else "up"


def describe_pin(version: int, pin: "PinStatus") -> str:
    accepted = f"; the gate has accepted version {pin.accepted_version}"
    return (
        f"version {version} has been pinned since {format_time(pin.time_seconds)} UTC, and stays "
        f"served until `fedpace unpin`{accepted if pin.accepted_version is not None else ''}"
    )


def describe_device_problem(report: "DeviceReport") -> str:
    """Return "" for a device that is known and not revoked."""
    if report.is_revoked:
        return "This device was revoked. Only a token that was issued for it since then is valid."
    if report.last_upload_seconds is None and not (report.labels or report.refusals):
        return "Nothing is known about this device; check the spelling and the letter case."
    return ""


def describe_refusal_coverage(report: "DeviceReport") -> str:
    text = "Each running node has only its latest refusals since its start"
    if report.refusal_start_seconds is None:
        return f"{text}."
    return f"{text}; the last start was at {format_time(report.refusal_start_seconds)} UTC."


def build_group_row(name: str, estimate: "LossEstimate") -> Row:
    return {
        "group": name,
        "loss": estimate.loss,
        "source": estimate.source,
        "reports": estimate.report_count,
        "version": estimate.version,
    }


def build_decision_row(decision: "DecisionReport") -> Row:
    return {
        "time (UTC)": format_time(decision.time_seconds),
        "candidate": decision.candidate_version,
        "decision": _describe_decision(decision),
        "its loss": decision.candidate_loss,
        "against": decision.served_version,
        "served loss": decision.served_loss,
        "reports": decision.report_count or decision.slope_count or None,
        "evidence": decision.evidence,
        "slope score": None if decision.slope_score is None else round(decision.slope_score, 1),
    }


def build_abnormal_device_row(device: "AbnormalDevice") -> Row:
    return {
        "device": device.device_id or "(being read)",
        "abnormal in a row": device.abnormal_count,
        "last in version": device.version,
        "norm / median": device.norm_ratio,
        "weight": device.weight,
    }


def build_event_row(event: "Event") -> Row:
    return {
        "time (UTC)": format_time(event.time_seconds),
        "version": event.version,
        "event": event.kind.value,
        "description": event.description,
    }


def build_version_row(version: "VersionReport") -> Row:
    return {
        "version": version.version,
        "published (UTC)": format_time(version.time_seconds),
        "applied": version.applied_count,
        "rejected": version.rejected_count,
        "digest": version.digest[:_DIGEST_DIGITS],
        "loss": version.loss.loss if version.loss else (version.scores or {}).get("loss"),
        "source": version.loss.source if version.loss else None,
        "passed hook": version.is_accepted,
        "gate": _describe_decision(version.decision) if version.decision else None,
        "served": version.channel or version.is_served or None,
        "restores": version.restored_version,
        "rolled back by": version.rolled_back_by,
    }


def build_receipt_row(receipt: "ReceiptReport") -> Row:
    return {
        "base version": receipt.base_version,
        "base published (UTC)": _format_optional_time(receipt.base_time_seconds),
        "status": receipt.status,
        "in version": receipt.version,
        "resolved (UTC)": _format_optional_time(receipt.resolution_time_seconds),
        "staleness": receipt.staleness,
        "weight": receipt.weight,
        "reason": receipt.reason,
        "rolled back by": receipt.rolled_back_by,
        "digest": receipt.digest[:_DIGEST_DIGITS],
    }


def build_refusal_row(refusal: "RecentRefusal") -> Row:
    return {
        "time (UTC)": format_time(refusal.time_seconds),
        "node": refusal.node,
        "base version": refusal.base_version,
        "reason": refusal.reason,
    }


def _describe_decision(decision: "DecisionReport") -> str:
    return f"{decision.reason} ({decision.group})" if decision.group else decision.reason


def _format_optional_time(time_seconds: float | None) -> str | None:
    return None if time_seconds is None else format_time(time_seconds)


def _format_cell(value: object) -> str:
    match value:
        case None:
            return ""
        case bool():
            return "yes" if value else "no"
        case float():
            return f"{value:.4g}"
        case _:
            return str(value)
