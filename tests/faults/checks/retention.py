"""Guarantees 21 and 22: the archive keeps every version, and pruning keeps what it promises."""

import bisect

from tests.faults.checks.evidence import Evidence, Verdict, get_outcome


def check_archived_versions(evidence: Evidence) -> Verdict:
    """21. History moves to the archive, and its versions are still served."""
    verdict = Verdict()
    seal_versions: dict[int, int] = {}
    # When each version was first received, and the version below which all were archived by then.
    times, archived_versions, archived_version = [0.0], [0], 0
    for record in evidence.history.records:
        if record.seal:
            seal_versions[record.seal.sequence] = record.seal.version
        elif record.type == "archive" and record.node == "*":
            archived_version = seal_versions[record.sequence]
        elif record.entry:
            times.append(evidence.get_publication_time(record.entry.version))
            archived_versions.append(archived_version)
    for request in evidence.downloads:
        is_archived = request.version < archived_versions[bisect.bisect(times, request.start) - 1]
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
