"""The latest exception that was contained instead of stopping the node."""

import msgspec

_REPORT_SECONDS = 3600.0


class Defect(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    time_seconds: float
    description: str


def describe_recent_defect(defect: Defect | None, now_seconds: float) -> str | None:
    if defect is None or now_seconds >= defect.time_seconds + _REPORT_SECONDS:
        return None
    return f"{defect.description}, which is a defect in fedpace; the log has the traceback"
