"""Guarantees 21, 22, 25, 27 and 32: the archive, pruning, an import and erasure."""

import bisect
import math
from collections.abc import Callable

from tests.faults.checks.evidence import Evidence, Verdict, get_outcome

# For resolution, the next seal, the closing of the payload's file, and the deletion.
ERASURE_DELAY_SECONDS = 45.0


def _index_archived_versions(evidence: Evidence) -> Callable[[float], int]:
    """Return a function from a time to the version below which all were archived by then."""
    seal_versions: dict[int, int] = {}
    # When each version was first received, and the version below which all were archived by then.
    times, archived_versions, archived_version = [0.0], [0], 0
    for record in evidence.history.records:
        if record.seal:
            seal_versions[record.seal.sequence] = record.seal.version
        elif record.type == "archive" and record.node == "*":
            archived_version = seal_versions[record.sequence]
        elif record.type == "restore":
            # An import seals this record and at most one more. That seal has no record of its own.
            sequences = record.log_sequence, record.log_sequence + 1
            seal_versions |= dict.fromkeys(sequences, max(seal_versions.values(), default=0))
        elif record.entry:
            times.append(evidence.get_publication_time(record.entry.version))
            archived_versions.append(archived_version)
    return lambda time: archived_versions[bisect.bisect(times, time) - 1]


def check_archived_versions(evidence: Evidence) -> Verdict:
    """21. History moves to the archive, and its versions are still served."""
    verdict, get_archived_version = Verdict(), _index_archived_versions(evidence)
    for request in evidence.downloads:
        is_archived = request.version < get_archived_version(request.start)
        if is_archived and request.http_status in (200, 404, 410):
            verdict.require(
                request.http_status == 200
                and request.response.digest == evidence.get_expected_digest(request),
                "an archived version is missing, or differs from the ledger",
                request,
            )
    return verdict


def check_pruned_history(evidence: Evidence) -> Verdict:
    """22. Pruning keeps every receipt, and the last `prune_after_versions` versions."""
    verdict, kept_count = Verdict(), evidence.run.prune_after_versions
    _check_kept_receipts(evidence, verdict)
    refusals = [request for request in evidence.downloads if request.http_status in (404, 410)]
    verdict.require(refusals, "no download was refused, so nothing shows that pruning ran")
    for request in refusals:
        verdict.require(
            request.response.reason == "pruned"
            and request.version < evidence.get_version_limit(request.end) - kept_count,
            "one of the last prune_after_versions versions could not be downloaded",
            request,
        )
    verdict.require(
        any(
            replay.verified_version_count == replay.version_count >= kept_count
            for replay in evidence.run.replays
        ),
        "replay did not reproduce the last prune_after_versions versions",
        evidence.run.replays,
    )
    return verdict


def check_erasure(evidence: Evidence) -> Verdict:
    """32. Payloads leave all nodes and the archive at their age, not earlier. Receipts stay."""
    verdict, age_seconds = Verdict(), evidence.run.erase_after_seconds
    _check_kept_receipts(evidence, verdict)
    refusals = [request for request in evidence.downloads if request.http_status in (404, 410)]
    for request in refusals:
        # A client sees a version shortly after its publication.
        seen_seconds = request.end - evidence.get_publication_time(request.version)
        verdict.require(
            request.response.reason == "pruned" and seen_seconds > age_seconds - 1,
            "a version was erased before erase_after_days",
            request,
        )
    searches = evidence.run.payload_searches
    expired = [
        search
        for search in searches
        if search.search_time - search.acknowledgement_time > age_seconds + ERASURE_DELAY_SECONDS
    ]
    for search in expired:
        verdict.require(not search.is_found, "an expired payload is still stored", search)
    verdict.require(
        refusals and expired and any(search.is_found for search in searches),
        "no download was refused, no payload had expired, or the search found no payload at all",
    )
    replays = evidence.run.replays
    verdict.require(
        any(replay.verified_version_count == replay.version_count for replay in replays),
        "replay did not reproduce the versions that are kept",
        replays,
    )
    return verdict


def _check_kept_receipts(evidence: Evidence, verdict: Verdict) -> None:
    for (identity, digest), acknowledgement in evidence.acknowledgements.items():
        receipt, rows = evidence.final_receipts.get(identity), evidence.rows.get(identity, [])
        verdict.require(
            receipt
            and receipt.response.digest == digest
            and receipt.response.status in ("applied", "rejected")
            and all(get_outcome(row) == get_outcome(receipt.response) for row in rows),
            "an acknowledged update has no final receipt, or one that differs from the ledger",
            acknowledgement,
            receipt,
        )


def check_imports(evidence: Evidence) -> Verdict:
    """25. An imported cluster serves the export's receipts and versions, and continues them."""
    verdict, history = Verdict(), evidence.history
    events = evidence.get_events("import")
    if len(events) != len(history.imported_versions):
        verdict.require(False, "an import has no export, or an export no import", events)
    for event, updates, versions in zip(
        events, history.imported_updates, history.imported_versions, strict=False
    ):
        verdict.require(
            updates and versions == history.versions[: len(versions)],
            "an imported export is empty, or its versions differ from the final ledger's",
            event,
        )
        for row in updates:
            receipt = evidence.final_receipts.get((row.device_id, row.base_version))
            verdict.require(
                receipt and get_outcome(receipt.response) == get_outcome(row),
                "a final receipt differs from the imported export",
                row,
                receipt,
            )
        last_version = max((row.version for row in versions), default=0)
        downloads = [
            request
            for request in evidence.downloads
            if request.start > event.end
            and request.version < last_version
            and request.http_status in (200, 404, 410)
        ]
        verdict.require(downloads, "no earlier version was downloaded after an import", event)
        for request in downloads:
            verdict.require(
                request.response.digest == evidence.get_expected_digest(request),
                "an imported version is missing, or differs from the export",
                request,
            )
        verdict.require(
            max(evidence.applied_rows, default=0) > last_version,
            "no update was applied after an import",
            event,
        )
    return verdict


def check_archive_outages(evidence: Evidence) -> Verdict:
    """27. While the archive is unreachable its backlog stays on the nodes, and later moves there.

    Guarantees 5, 7 and 16 cover the rest, since such an outage excuses nothing.
    """
    verdict, get_archived_version = Verdict(), _index_archived_versions(evidence)
    for outage in evidence.get_events("archive_outage"):
        # A seal that was complete before the outage has only lower versions.
        first_version = evidence.get_version_limit(outage.start) + 1
        verdict.require(
            get_archived_version(outage.end) <= first_version,
            "a version that was published during an archive outage was archived during it",
            outage,
        )
        verdict.require(
            any(
                request.http_status == 200
                and request.version >= first_version
                and request.end < outage.end
                for request in evidence.downloads
            ),
            "no version that was published during an archive outage was served during it",
            outage,
        )
        verdict.require(
            get_archived_version(math.inf) > first_version,
            "archiving did not resume after an outage",
            outage,
        )
    return verdict
