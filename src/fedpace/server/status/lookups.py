"""Answers the lookups in the dashboard's address."""

import re
from urllib.parse import parse_qsl

from fedpace.errors import FedpaceError, InputError
from fedpace.monitoring.dashboard import RANGE_SECONDS, ROW_COUNT, Query
from fedpace.server.status.reports import ReportCollector
from fedpace.transport.http.messages import parse_integer, shorten_text

_THOUSANDS_SEPARATOR = re.compile(r"(?<=\d),(?=\d{3}\b)")  # As the page shows versions.


async def answer_query(query_string: str, reports: ReportCollector, actor: str) -> Query:
    """A lookup that fails becomes a message, so that the rest of the page still shows."""
    fields = dict(parse_qsl(query_string))
    query = Query({key: fields[key] for key in ("range", "device", "version") if key in fields}, [])
    if (name := fields.get("range", "all")) not in RANGE_SECONDS:
        raise InputError(f"range must be one of {list(RANGE_SECONDS)}, got {shorten_text(name)}")
    try:
        if device_id := fields.get("device", "").strip():
            query.device = await reports.collect_device_report(actor, device_id, ROW_COUNT)
    except FedpaceError as error:
        query.errors.append(str(error))
    try:
        if text := fields.get("version", "").strip():
            version = parse_integer("version", _THOUSANDS_SEPARATOR.sub("", text))
            (report,) = await reports.list_versions(version, 1)
            if report.version != version:
                raise InputError(f"version={version} was not published")
            query.version = report
    except FedpaceError as error:
        query.errors.append(str(error))
    return query
