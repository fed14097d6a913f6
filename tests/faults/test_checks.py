"""Every check passes on a correct history, and fails on each doctored one and on an empty one."""

import re
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import astuple, replace

import fedpace
from tests.faults.__main__ import select_by_commit
from tests.faults.checks import CHECKS, check_guarantees
from tests.faults.checks.evidence import Evidence, subtract_intervals
from tests.faults.checks.model_steps import compute_step_error
from tests.faults.checks.validation import check_requested_reports
from tests.faults.example_administration import CANARY_ID, EXCLUDED_ID, STABLE_ID
from tests.faults.example_history import (
    HISTORY_VARIANTS,
    create_history,
    create_request,
    find_digest,
)
from tests.faults.history import (
    AuditEntry,
    Event,
    History,
    LedgerDecision,
    LedgerEntry,
    LedgerMember,
    LedgerPolicy,
    LedgerRecord,
    LedgerUpdate,
    Request,
    Response,
    Update,
)
from tests.faults.injection.evaluation_hook import compute_loss
from tests.faults.injection.faults import find_failpoints
from tests.faults.node_logs import find_log_errors
from tests.faults.recording.payloads import generate_signs
from tests.faults.report import (
    count_trials_after_lost_request,
    create_report,
    measure_stalls,
    measure_trial_gap,
)
from tests.faults.suite import DEFAULT_SCENARIOS, ROTATING_SCENARIOS, SCENARIOS

Change = Callable[[History], object]


def get_row(history: History, device_id: str) -> LedgerUpdate:
    return next(row for row in history.updates if row.device_id == device_id)


def get_request(history: History, kind: str, time: float, device_id: str = "o") -> Request:
    key = kind, time, device_id
    return next(item for item in history.requests if (item.kind, item.start, item.device_id) == key)


def set_fields(target: object, **fields: object) -> None:
    for name, value in fields.items():
        setattr(target, name, value)


def remove_uploads(node_index: int, start: float) -> Change:
    """Leave that node without an acknowledgement for 4 s."""
    return remove_requests(
        lambda item: item.node_index == node_index and 0 <= item.start - start < 3
    )


def delay_uploads(start: float, end: float) -> Change:
    def change(history: History) -> None:
        for request in history.requests:
            request.end += 0.5 * (request.kind == "upload" and start < request.start < end)

    return change


def change_row(device_id: str, **fields: object) -> Change:
    return lambda history: set_fields(get_row(history, device_id), **fields)


def change_version(number: int, **fields: object) -> Change:
    return lambda history: set_fields(history.versions[number], **fields)


def change_response(
    kind: str, time: float, device_id: str = "o", http_status: int | None = None, **fields: object
) -> Change:
    def change(history: History) -> None:
        request = get_request(history, kind, time, device_id)
        set_fields(request.response, **fields)
        request.http_status = request.http_status if http_status is None else http_status

    return change


def change_request(kind: str, time: float, device_id: str, **fields: object) -> Change:
    return lambda history: set_fields(get_request(history, kind, time, device_id), **fields)


def change_event(kind: str, /, **fields: object) -> Change:
    return lambda history: set_fields(Evidence(history).get_events(kind)[0], **fields)


def change_run(**fields: object) -> Change:
    return lambda history: set_fields(history.run, **fields)


def remove_requests(predicate: Callable[[Request], bool]) -> Change:
    return lambda history: set_fields(
        history, requests=[request for request in history.requests if not predicate(request)]
    )


def remove_row(device_id: str) -> Change:
    return lambda history: history.updates.remove(get_row(history, device_id))


def add_row(template: str, **fields: object) -> Change:
    return lambda history: history.updates.append(replace(get_row(history, template), **fields))


def add_refusal(time: float, base_version: int, http_status: int, reason: str | None) -> Change:
    update, response = Update("h", base_version, "h", 96), Response("refused", reason)
    request = create_request("upload", time, update, http_status, response)
    return lambda history: history.requests.append(request)


def change_evaluation(version: int, **fields: object) -> Change:
    return lambda history: set_fields(history.records[2 * version - 1], **fields)


def stop_scoring(history: History) -> None:
    history.run.resolution_deadline_seconds = 9
    change_evaluation(3, scores={}, is_accepted=False)(history)
    withhold_version_3(history)


def withhold_version_3(history: History) -> None:
    for request in history.requests:
        if request.response.inference_version == 3:
            request.response.inference_version = 1


def accept_regression(history: History) -> None:
    change_evaluation(2, is_accepted=True)(history)
    history.records[3:3] = [replace(history.records[3], is_accepted=False)]


def change_candidate(quality: str) -> Change:
    def change(history: History) -> None:
        history.versions[1].inference_digest = find_digest(quality)
        for request in history.requests:
            if request.response.candidate_version == 1:
                request.response.candidate_digest = find_digest(quality)

    return change


def use_policy_without_formula(history: History) -> None:
    history.versions[2].policy = replace(history.versions[2].policy, name="custom")
    get_row(history, "d").weight = 0.6


def apply_across_rollback(history: History) -> None:
    history.versions.append(replace(history.versions[2], version=5))
    set_fields(get_row(history, "d"), base_version=3, version=5, staleness=1)


def change_offer(time: float, device_id: str, version: int) -> Change:
    return change_response("check_in", time, device_id, inference_version=version)


def answer_from_before_the_release(history: History) -> None:
    """Only the answer at time 3 shows that the publisher's record had been applied by then."""
    get_request(history, "check_in", 4, STABLE_ID).device_id = CANARY_ID


def add_channel_record(**fields: object) -> Change:
    record = replace(LedgerRecord("channel", action="promote", is_pinned=True), **fields)
    return lambda history: history.records.append(record)


def add_entry(entry: AuditEntry) -> Change:
    return lambda history: history.run.audit_entries.append(entry)


def add_event(event: Event) -> Change:
    return lambda history: history.run.events.append(event)


def change_sums(version: int, report_count: int, **counters: int) -> Change:
    return lambda history: set_fields(
        history.run.metric_samples[version], report_count=report_count, counters=counters
    )


DOCTORED_HISTORIES: list[tuple[int, str, Change]] = [
    (1, "lost update", remove_row("a")),
    (1, "applied and rejected", add_row("a", status="rejected", reason="too_stale")),
    (1, "pending forever", change_row("a", status="pending", version=None)),
    (1, "no final receipt", remove_requests(lambda item: item.kind == "final_receipt")),
    (1, "wrong count", change_version(1, applied_count=3)),
    (2, "applied twice", add_row("a", version=2)),
    (2, "too stale but applied", add_row("d", device_id="f", digest="late")),
    (2, "superseded but applied", add_row("d", device_id="c", digest="reordered")),
    (3, "other version", change_response("upload", 45, "a", version=2)),
    (3, "other weight", change_response("upload", 45, "a", weight=1.0)),
    (3, "pending again", change_response("final_receipt", 48, "a", status="pending")),
    (3, "forgotten", change_response("final_receipt", 48, "a", 404)),
    (3, "late retry refused", change_response("upload", 45, "a", 410, reason="too_stale")),
    (3, "accepted after refusal", change_response("final_receipt", 48, "f", 200, digest="late")),
    (4, "original's receipt", change_response("upload", 3, "a", 200, digest="payload-a")),
    (4, "both acknowledged", change_response("upload", 3, "a", 200, digest="other")),
    (5, "late", change_row("a", version=2)),
    (5, "never resolved", change_row("a", version=None)),
    (6, "reused number", change_version(3, version=2)),
    (6, "two digests", change_response("check_in", 15, digest="other")),
    (6, "two inference digests", change_response("check_in", 15, inference_digest="other")),
    (6, "lost version", lambda history: history.versions.pop()),
    (6, "rollback to another model", change_version(4, restored_version=2)),
    (6, "rollback to the training weights", change_version(1, inference_digest="average")),
    (7, "no replay", change_run(replays=[])),
    (
        7,
        "partial replay",
        lambda history: set_fields(history.run.replays[0], verified_version_count=3),
    ),
    (7, "other bytes", change_response("download", 15, digest="other")),
    (7, "deleted version", change_response("download", 15, "o", 410, reason="pruned")),
    (7, "other inference weights", change_response("inference_download", 35, digest="other")),
    (7, "other compact weights", change_response("digest_download", 6.4, "n", digest="other")),
    (8, "other work fraction", change_row("a", work_fraction=0.5)),
    (8, "other training loss", change_row("a", training_loss=0.5)),
    (8, "never submitted", change_row("a", digest="unsent")),
    (8, "other norm", change_row("a", norm=2.1)),
    (8, "other sample count", change_row("a", sample_count=97)),
    (8, "base from the future", change_row("c", version=1)),
    (8, "wrong model", change_run(step_errors={1: 2.0})),
    (9, "wrong formula", change_row("d", weight=0.25)),
    (9, "weight rises with staleness", use_policy_without_formula),
    (9, "default policy not examined", change_version(0, policy=LedgerPolicy("default"))),
    (9, "required policy not examined", change_run(required_policies=["other"])),
    (10, "older check-in", change_response("check_in", 25, version=1)),
    (10, "older inference weights", change_response("check_in", 25, inference_version=1)),
    (10, "older receipt", change_response("upload", 45, "a", current_version=3)),
    (11, "above the bound", change_version(2, max_staleness=0)),
    (11, "understated staleness", change_row("d", staleness=0)),
    (11, "ignored change", change_version(3, max_staleness=1)),
    (11, "base before a rollback", apply_across_rollback),
    (12, "no reason", change_row("e", reason=None)),
    (12, "rejected within the bound", change_row("e", base_version=2)),
    (12, "no rollback", change_row("e", reason="rolled_back")),
    (12, "refused within the bound", add_refusal(22, 1, 410, "too_stale")),
    (12, "nothing supersedes", add_refusal(22, 1, 410, "superseded")),
    (12, "nothing conflicts", add_refusal(22, 1, 409, "conflict")),
    (12, "known base", add_refusal(22, 2, 422, "unknown_base")),
    (12, "not paused", add_refusal(22, 2, 503, "paused")),
    (12, "disk not full", add_refusal(22, 2, 503, "disk_full")),
    (12, "rate not exceeded", add_refusal(22, 2, 429, "rate_limited")),
    (12, "token not revoked", change_event("revoke", value="other")),
    (12, "key not retired", change_response("key_probe", 30, "k", 401, reason="unauthenticated")),
    (12, "internal error", add_refusal(22, 2, 500, None)),
    (12, "always a fault", change_event("partition_node", start=0, end=47)),
    (13, "acknowledged", change_response("upload", 23, "g", 200)),
    (13, "applied", add_row("a", device_id="g", base_version=2, digest="nan")),
    (13, "non-finite model", change_response("download", 15, is_finite=False)),
    (14, "lost after healing", remove_row("c")),
    (15, "only timeouts", change_response("upload", 22, "f", 0)),
    (15, "only temporary refusals", change_response("upload", 22, "f", 503)),
    (15, "download never served", change_response("inference_download", 35, "o", 503)),
    (16, "stall", remove_requests(lambda item: item.kind == "check_in" and 20 <= item.start < 25)),
    (16, "no recovery", remove_requests(lambda item: item.node_index == 2 and item.start > 10)),
    (17, "growth", lambda history: set_fields(history.run.samples[-1], resident_bytes=1101)),
    (
        17,
        "etcd growth",
        lambda history: set_fields(history.run.samples[-1], etcd_database_bytes=1500),
    ),
    (
        17,
        "worker growth",
        lambda history: set_fields(history.run.samples[-1], worker_resident_bytes=1101),
    ),
    (17, "no samples", change_run(samples=[])),
    (18, "rollback not published", change_version(4, restored_version=None)),
    (18, "rollback repeated", change_version(3, restored_version=1)),
    (18, "rollback to another version", change_event("rollback", value=2)),
    (18, "rollback published later", change_event("rollback", start=34, end=35)),
    (18, "ignored policy", change_event("set_policy", value="fedpace")),
    (18, "acknowledged while paused", change_event("confirmed_pause", start=20.5, end=23)),
    (18, "buffer left pending", change_event("confirmed_pause", start=22, end=23)),
    (19, "revoked token accepted", change_response("token_probe", 29, "r", 200)),
    (20, "offset beyond the bytes sent", change_response("upload", 1, "b", offset=9)),
    (20, "no offset", change_response("upload", 1, "b", offset=None)),
    (20, "never resumed", change_request("upload", 2, "b", byte_range=(0, 16))),
    (21, "missing", change_response("inference_download", 35, "o", 404)),
    (21, "other bytes", change_response("inference_download", 35, digest="other")),
    (22, "receipt forgotten", change_response("final_receipt", 48, "a", 404, digest=None)),
    (22, "receipt changed", change_response("final_receipt", 48, "a", version=2)),
    (22, "pruned too early", change_request("download", 44.5, "o", version=2)),
    (22, "never pruned", remove_requests(lambda item: item.response.reason == "pruned")),
    (22, "no replay", change_run(replays=[])),
    (23, "retired key accepted", change_response("key_probe", 29, "k", 200)),
    (24, "regression accepted", accept_regression),
    (24, "good version rejected", change_evaluation(3, is_accepted=False)),
    (24, "wrong best loss", change_evaluation(1, scores={"loss": 1.0, "best_loss": 0.99})),
    (24, "other weights scored", change_evaluation(1, scores={"loss": 1.01})),
    (24, "rejected version offered", change_response("check_in", 25, inference_version=2)),
    (24, "accepted version withheld", change_response("check_in", 25, inference_version=0)),
    (24, "rollback withheld", change_response("check_in", 42, inference_version=3)),
    (24, "scoring stopped", stop_scoring),
    (25, "receipt changed", change_response("final_receipt", 48, "a", version=2)),
    (25, "receipt forgotten", change_response("final_receipt", 48, "a", 404, status="refused")),
    (25, "version changed", change_version(1, digest="other")),
    (25, "old version missing", change_response("inference_download", 35, "o", 404, digest=None)),
    (25, "no old download", remove_requests(lambda item: item.kind == "inference_download")),
    (25, "no later update", lambda history: set_fields(history, updates=history.updates[:2])),
    (25, "no export", lambda history: history.imported_versions.clear()),
    (26, "no final response", change_response("check_in", 10.6, "c", 0)),
    (26, "slow failover", change_request("upload", 11, "c", end=22.5)),
    (26, "never retried", change_request("upload", 11, "c", retry_count=0)),
    (27, "archived during the outage", change_event("archive_outage", end=41)),
    (
        27,
        "backlog not served",
        remove_requests(lambda item: item.kind == "download" and item.version > 0),
    ),
    (27, "never resumed", lambda history: history.records.pop(-2)),
    (28, "worse version accepted", change_candidate("worse")),
    (28, "non-finite version accepted", change_candidate("non_finite")),
    (28, "cohort ignored", change_candidate("worse_for_cohort")),
    (28, "withheld version offered", change_response("check_in", 35, inference_version=2)),
    (28, "untested version offered", change_response("check_in", 35, inference_version=3)),
    (28, "offered before any trial", lambda history: history.records[7].decisions.clear()),
    (28, "accepted version withheld", change_response("check_in", 25, inference_version=0)),
    (28, "rollback withheld", change_response("check_in", 42, inference_version=1)),
    (28, "recorded report lost", lambda history: history.records.pop(1)),
    (28, "report changed", lambda history: set_fields(history.records[1], candidate_loss=0.1)),
    (
        28,
        "report counted twice",
        lambda history: set_fields(history.records[7].decisions[0], report_count=7),
    ),
    (28, "uninvited report", lambda history: history.requests.pop(-2)),
    (28, "asked twice", lambda history: history.requests.append(history.requests[-2])),
    (
        28,
        "other candidate",
        lambda history: set_fields(history.requests[-2].response, candidate_digest="other"),
    ),
    (29, "field without its feature", change_response("check_in", 15, validation_trial=0)),
    (29, "deadline with wait", change_response("check_in", 6, "n", action="wait")),
    (29, "long reply", change_response("check_in", 15, byte_count=2048)),
    (29, "other deadline", change_run(job_deadline_seconds=60)),
    (29, "lower minimum", change_response("check_in", 6, "n", minimum_sample_count=1)),
    (29, "only old firmware", remove_requests(lambda item: item.device_id == "n")),
    (30, "other rounding", change_response("download", 6.2, "n", rounded_digest="other")),
    (30, "never downloaded", remove_requests(lambda item: item.kind == "digest_download")),
    (31, "told to train", change_response("check_in", 25, "metered-1", action="train")),
    (31, "cap out of reach", change_run(data_cap_bytes=10**9)),
    (
        32,
        "still stored",
        lambda history: set_fields(history.run.payload_searches[0], is_found=True),
    ),
    (32, "search finds nothing", lambda history: history.run.payload_searches.pop()),
    (32, "erased too early", change_request("download", 44.5, "o", version=2)),
    (32, "receipt forgotten", change_response("final_receipt", 48, "a", 404, digest=None)),
    (
        33,
        "payload lost",
        lambda history: set_fields(get_row(history, "a"), reason="payload_unavailable"),
    ),
    (33, "header lost", lambda history: history.updates.remove(get_row(history, "a"))),
    *(
        (number, name, remove_uploads(index, start))
        for number in (33, 37)
        for name, index, start in (
            ("one node stalled", 1, 6),
            ("stall after the return", 0, 30),
            ("returned node stalled", 2, 35),
        )
    ),
    (36, "slow uploads", delay_uploads(31, 33)),
    (36, "no baseline", remove_requests(lambda item: item.kind == "upload" and item.start < 20)),
    (38, "canary outside its stage", change_offer(4, STABLE_ID, 2)),
    (38, "labelled device left out", change_offer(1, CANARY_ID, 0)),
    (38, "promotion lost", change_offer(2, STABLE_ID, 0)),
    (38, "left the release with its label", change_offer(5, CANARY_ID, 1)),
    (38, "abort lost", change_offer(7, CANARY_ID, 2)),
    (38, "pinned version replaced", change_offer(15, STABLE_ID, 6)),
    (38, "node behind another's answer", answer_from_before_the_release),
    (38, "abort to other weights", change_version(4, inference_digest="03")),
    (38, "abort restarts training", change_version(5, digest="01")),
    (38, "abort without a record", lambda history: history.records.pop(9)),
    (38, "version republished without an abort", change_version(8, reissued_version=1)),
    (38, "released without the gate", lambda history: history.records[5].decisions.clear()),
    (38, "stage skipped", lambda history: history.records.pop(6)),
    (38, "abort pins by itself", lambda history: set_fields(history.records[6], is_pinned=True)),
    (38, "publisher ignores a pin", add_channel_record(version=8, cause="x", stage="20%")),
    (38, "promotion confirmed after an abort", add_event(Event("rollout promote", 6.5, 6.9))),
    (38, "stable version lowered", add_channel_record(version=1, attribution=AuditEntry("", ""))),
    (39, "excluded device trains", change_response("check_in", 11, EXCLUDED_ID, action="train")),
    (39, "asked to validate", change_response("check_in", 11, EXCLUDED_ID, validation_trial=1)),
    (39, "long wait", change_response("check_in", 11, EXCLUDED_ID, retry_after_seconds=901)),
    (39, "excluded update applied", change_row(EXCLUDED_ID, status="applied")),
    (39, "exclusion lost", change_event("jobs exclude", value="group=c")),
    (39, "other configuration", change_event("jobs configure", value=6)),
    (40, "one device", remove_row("a")),
    (40, "one device twice", lambda history: set_fields(history.updates[0], device_id="b")),
    (40, "rejection within the least interval", change_run(minimum_interval_seconds=0.2)),
    (40, "never too few", remove_row("c")),
    (41, "entry lost", lambda history: history.run.audit_entries.pop()),
    (41, "entry repeated", lambda history: add_entry(history.run.audit_entries[0])(history)),
    (41, "entry invented", add_entry(AuditEntry("administrator:other", "pin"))),
    (41, "other actor", change_event("pin", actor="administrator:other")),
    (41, "other action", change_event("pin", kind="rollback")),
    (41, "change without an actor", lambda history: history.records.append(LedgerRecord("label"))),
    *(
        (42, f"other {name}", change_response("check_in", 3, "a", **{name: value}))
        for name, value in (
            ("signature_r", None),
            ("inference_version", 2),
            ("inference_digest", "02"),
            ("inference_compact_digest", "02"),
            ("inference_compact_encoding", "float16"),
            ("inference_threshold", 1.0),
        )
    ),
    (42, "other model", change_run(model_name="other")),
    (43, "other weights' threshold", change_response("check_in", 3, "a", inference_digest="02")),
    (43, "no threshold", change_response("check_in", 3, "a", inference_threshold=None)),
    (44, "one counted twice, one lost", change_sums(1, 2, digits_0=2)),
    (44, "report never sent", change_sums(1, 3, digits_0=21)),
    (44, "report lost", change_sums(1, 1, digits_0=1)),
    (44, "wrong count", change_sums(1, 3, digits_0=5)),
    (44, "served weights counted twice", change_sums(0, 3, served=3)),
    (44, "not in the ledger", lambda history: history.records.pop(0)),
    (45, "served before its trial ended", change_offer(15, "o", 1)),
    (45, "accepted version withheld", change_offer(25, "o", 0)),
    (45, "untested version served", change_offer(35, "o", 3)),
    (45, "accepted without an update from a probe", remove_row("c")),
    (35, "pin lost", change_response("check_in", 45, inference_version=5)),
    (35, "pin of an older version", change_response("check_in", 42, inference_version=3)),
    (35, "training stopped", lambda history: set_fields(history.run.events[-1], end=43.5)),
    (35, "never released", lambda history: history.requests.pop()),
    (34, "two copies", lambda history: history.run.copy_searches[0].found_indexes.pop()),
    (
        34,
        "one domain",
        lambda history: set_fields(history.run.copy_searches[0], found_indexes=[0, 3, 4]),
    ),
]


def test_correct_history_passes_every_check() -> None:
    report = create_report("example", Evidence(create_history()))
    assert report.violations == []
    assert (report.fault_count, report.acknowledged_count) == (1, 5)
    assert list(report.evidence_counts) == [*range(1, 22), 23, 29, 30]
    for number, create_variant in HISTORY_VARIANTS.items():
        assert CHECKS[number](Evidence(create_variant())).violations == []


def test_with_channels_each_device_keeps_its_own_highest_version() -> None:
    history = HISTORY_VARIANTS[38]()
    assert not CHECKS[10](Evidence(history)).violations
    change_offer(5, CANARY_ID, 1)(history)
    assert CHECKS[10](Evidence(history)).violations


@pytest.mark.parametrize(
    "change",
    [
        change_row("a", status="rejected", reason="forbidden"),
        change_row("c", version=6),
        change_run(maximum_interval_seconds=3),
    ],
    ids=["not excluded", "enough devices", "before its deadline"],
)
def test_rejections_by_job_control_need_their_cause(change: Change) -> None:
    history = HISTORY_VARIANTS[39]()
    history.run.load_end = 20
    assert not CHECKS[12](Evidence(history)).violations
    change(history)
    assert "reason is false" in "".join(CHECKS[12](Evidence(history)).violations)


@pytest.mark.parametrize("rows", ["same", "other"])
def test_only_a_repeated_record_needs_no_audit_entry(rows: str) -> None:
    history = HISTORY_VARIANTS[41]()
    history.records[8].rows = "same"
    history.records.append(LedgerRecord("label", rows=rows))
    assert (not CHECKS[41](Evidence(history)).violations) == (rows == "same")


def test_every_guarantee_has_a_doctored_history() -> None:
    assert {number for number, _, _ in DOCTORED_HISTORIES} == set(CHECKS)


@pytest.mark.parametrize(
    ("number", "change"),
    [pytest.param(n, change, id=f"{n}-{name}") for n, name, change in DOCTORED_HISTORIES],
)
def test_doctored_history_fails_its_check(number: int, change: Change) -> None:
    history = HISTORY_VARIANTS.get(number, create_history)()
    change(history)
    assert CHECKS[number](Evidence(history)).violations


def test_empty_history_fails_every_check() -> None:
    run = replace(create_history().run, events=[], replays=[], samples=[], step_errors={})
    run.guarantees = list(CHECKS)
    verdicts = check_guarantees(Evidence(History(run, [], [], [])))
    assert [number for number, verdict in verdicts.items() if not verdict.violations] == []


@pytest.mark.parametrize(
    ("kind", "node_indexes", "is_excused"),
    [
        ("kill_node", [0], False),
        ("pause_worker", [0, 1], False),
        ("kill_node", [0, 1], True),
        ("lose_voter", [0, 1], False),
        ("archive_outage", [0, 1, 2], False),
    ],
)
def test_only_a_lost_quorum_extends_the_deadline(
    kind: str, node_indexes: list[int], is_excused: bool
) -> None:
    history = create_history()
    get_row(history, "a").version = 2
    history.run.events = [Event(kind, 5, 15, node_indexes)]
    assert (not CHECKS[5](Evidence(history)).violations) == is_excused


@pytest.mark.parametrize(
    ("node_indexes", "domains", "is_outage"),
    [
        ([0, 1], "", False),
        ([1, 3], "", True),
        ([1, 3], "aabaa", True),
        ([1, 3], "abcbc", False),
        ([3, 4], "", False),
    ],
)
def test_outage_needs_two_current_voters_of_different_domains(
    node_indexes: list[int], domains: str, is_outage: bool
) -> None:
    """The fourth node takes the first one's vote during version 1."""
    history = create_history()
    history.run.node_count, history.run.failure_domains = 5, list(domains)
    history.records = [
        LedgerRecord("publication", entry=LedgerEntry(1)),
        LedgerRecord("voter", voters=[LedgerMember(f"node{number}") for number in (2, 3, 4)]),
    ]
    history.run.events = [Event("kill_two_nodes", 25, 28, node_indexes)]
    assert bool(Evidence(history).outages) == is_outage
    history.run.events = [Event("kill_two_nodes", 5, 8, node_indexes)]
    assert bool(Evidence(history).outages) == (node_indexes == [0, 1])


@pytest.mark.parametrize("number", [33, 37])
@pytest.mark.parametrize(("pause_end", "is_excused"), [(7, False), (9, True)])
def test_service_gap_is_bounded_without_domains_and_outside_pauses(
    number: int, pause_end: float, is_excused: bool
) -> None:
    history = HISTORY_VARIANTS[number]()
    history.run.failure_domains = []
    history.run.events[0].kind += "_c"
    history.run.events.append(Event("pause_uploads", 6, pause_end))
    remove_uploads(1, 6)(history)
    remove_uploads(1, 8)(history)
    assert (not CHECKS[number](Evidence(history)).violations) == is_excused


@pytest.mark.parametrize(("staleness", "is_correct"), [(2, True), (4, False), (1, False)])
def test_staleness_omits_exactly_the_versions_of_an_abort(staleness: int, is_correct: bool) -> None:
    history = HISTORY_VARIANTS[38]()
    history.updates = [replace(history.updates[0], base_version=1, staleness=staleness)]
    assert (not CHECKS[11](Evidence(history)).violations) == is_correct


@pytest.mark.parametrize(("base_version", "is_true"), [(0, True), (1, False)])
def test_abort_makes_no_update_too_stale(base_version: int, is_true: bool) -> None:
    history = HISTORY_VARIANTS[38]()
    history.run.events.append(Event("set_max_staleness", 6.5, 6.9, [], 2))
    row = replace(history.updates[0], status="rejected", reason="too_stale")
    history.updates = [replace(row, base_version=base_version)]
    violations = CHECKS[12](Evidence(history)).violations
    assert any("reason is false" in item for item in violations) != is_true


@pytest.mark.parametrize(
    ("training_loss", "probe_reason", "is_correct"),
    [(0.5, "accepted", True), (None, "accepted", False), (0.5, "not_better", False)],
)
def test_losses_accept_only_if_reported_and_after_probes(
    training_loss: float | None, probe_reason: str, is_correct: bool
) -> None:
    history = HISTORY_VARIANTS[45]()
    upload = get_request(history, "upload", 11, "c")
    upload.update = replace(upload.update, training_loss=training_loss)
    history.records[2].decisions[0].reason = probe_reason
    history.records[2].decisions.append(LedgerDecision(100, 1, "accepted", 1, "losses"))
    assert (not CHECKS[45](Evidence(history)).violations) == is_correct


@pytest.mark.parametrize("number", [5, 16, 24])
def test_short_outages_do_not_restart_the_deadline(number: int) -> None:
    history = HISTORY_VARIANTS.get(number, create_history)()
    if number == 24:
        stop_scoring(history)
    history.run.resolution_deadline_seconds = 5
    violation_count = len(CHECKS[number](Evidence(history)).violations)
    # Each outage ends at the next check-in, 1 ms after its start.
    history.run.events += [
        Event("kill_two_nodes", time - 0.001, time - 0.0005, [0, 1]) for time in range(4, 45, 4)
    ]
    assert len(CHECKS[number](Evidence(history)).violations) == violation_count > 0


@pytest.mark.parametrize(
    ("time", "http_status", "reason", "count", "is_accepted"),
    [
        (22, 503, "unavailable", 1, True),
        (22, 503, "unavailable", 2, False),
        (22, 503, "overloaded", 2, False),
        (22, 0, None, 2, False),
        # The load ends at 45.
        (46, 0, None, 2, False),
        (46, 503, "unavailable", 2, False),
        # The partition lasts from 10.5 to 14, and its node serves again at once.
        (12, 503, "unavailable", 50, True),
        (15.5, 503, "unavailable", 50, True),
        (16.5, 503, "unavailable", 2, False),
    ],
)
def test_failures_are_bounded_outside_faults(
    time: float, http_status: int, reason: str | None, count: int, is_accepted: bool
) -> None:
    history = create_history()
    for _ in range(count):
        add_refusal(time, 1, http_status, reason)(history)
    assert (not CHECKS[12](Evidence(history)).violations) == is_accepted


@pytest.mark.parametrize(("time", "is_true"), [(19, False), (22, True), (24, False), (29, False)])
def test_thin_disk_is_full_only_while_its_pool_is(time: float, is_true: bool) -> None:
    history = create_history()
    history.run.events += [Event("failed_writes", 18, 28, [1]), Event("pool_full", 21, 23, [1])]
    add_refusal(time, 1, 503, "disk_full")(history)
    violations = CHECKS[12](Evidence(history)).violations
    assert ["reason is false" in item for item in violations] == ([] if is_true else [True])


@pytest.mark.parametrize(
    ("staleness", "weight", "is_examined"), [(1, 0.3, True), (0, 0.3, False), (1, 0, False)]
)
def test_policy_without_formula_needs_updates_of_different_staleness(
    staleness: int, weight: float, is_examined: bool
) -> None:
    history = create_history()
    for version in (0, 2):
        history.versions[version].policy = LedgerPolicy("default")
    set_fields(get_row(history, "d"), staleness=staleness, weight=weight)
    assert (not CHECKS[9](Evidence(history)).violations) == is_examined


@pytest.mark.parametrize(("is_served", "is_correct"), [(False, True), (True, False)])
def test_hook_compares_with_best_version_that_the_gate_served(
    is_served: bool, is_correct: bool
) -> None:
    history = HISTORY_VARIANTS[24]()
    change_evaluation(2, is_accepted=True)(history)
    history.records[2].decisions = [LedgerDecision(0, 1, "accepted" if is_served else "worse", 12)]
    # The check also needs a version that the hook has rejected.
    history.versions[3].inference_digest = "e".ljust(64, "0")
    scores = {"loss": compute_loss(history.versions[3].served_digest)}
    change_evaluation(3, scores=scores, is_accepted=False)(history)
    withhold_version_3(history)
    history.records.insert(0, LedgerRecord("validation_request"))
    violations = CHECKS[24](Evidence(history)).violations
    assert ["wrong decision" in item for item in violations] == ([] if is_correct else [True])


def test_commits_select_every_rotating_scenario() -> None:
    names = {name for number in range(100) for name in select_by_commit(f"{number:06x}")[0]}
    assert names == set(ROTATING_SCENARIOS)
    assert not any(SCENARIOS[name].is_isolated for name in names)


def test_every_failpoint_is_required_by_a_default_scenario() -> None:
    scenarios = DEFAULT_SCENARIOS.values()
    required = {name for scenario in scenarios for name in scenario.required_failpoints}
    sources = "".join(path.read_text() for path in Path(fedpace.__file__).parent.rglob("*.py"))
    assert sorted(required) == find_failpoints()
    # A name that is no literal would escape `find_failpoints`.
    assert not re.findall(r'(?<!def )reach_failpoint\((?!"[\w.]+"\))', sources)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_report_after_an_ignored_one_is_never_the_first(is_resumed: bool) -> None:
    history = HISTORY_VARIANTS[28]()
    request = next(item for item in history.requests if item.response.status == "recorded")
    start, end = request.start - 0.2, request.start - 0.1
    report = replace(request.report, candidate_loss=7.0)
    response = Response(status="ignored")
    history.requests.append(
        replace(request, start=start, end=end, report=report, response=response)
    )
    resumption_time = end if is_resumed else end + 5
    history.run.events += [
        Event("pause_uploads", start, resumption_time),
        Event("resume_uploads", resumption_time - 0.05, resumption_time),
    ]
    assert CHECKS[28](Evidence(history)).violations


@pytest.mark.parametrize(("kind", "is_excused"), [("pause_uploads", False), ("rollback", True)])
def test_pause_does_not_excuse_an_ignored_report(kind: str, is_excused: bool) -> None:
    history = HISTORY_VARIANTS[28]()
    request = history.requests[-1]
    request.end, request.response.status = request.start + 0.1, "ignored"
    get_request(history, "validation_report", 16, request.device_id).end = 16.1
    history.run.events = [Event(kind, 25.5, 27), Event("pause_uploads", 15.5, 17)]
    assert (not check_requested_reports(Evidence(history)).violations) == is_excused


@pytest.mark.parametrize("is_probe", [False, True])
@pytest.mark.parametrize("has_probe_terms", [False, True])
def test_exactly_the_jobs_of_a_probe_have_its_deadline_and_no_weight(
    is_probe: bool, has_probe_terms: bool
) -> None:
    history = create_history()
    history.records.append(
        LedgerRecord("publication", entry=LedgerEntry(0, (1, 0) if is_probe else None))
    )
    get_row(history, "c").weight = 1.0 if has_probe_terms else get_row(history, "c").weight
    if has_probe_terms:
        for row in history.updates:
            row.weight = 0.0 if row.base_version == 0 else row.weight
        for request in history.requests:
            request.response.weight = request.response.weight if request.version else 0.0
            request.response.deadline_seconds = request.response.deadline_seconds and 0.001
    for number in (9, 29):
        assert (not CHECKS[number](Evidence(history)).violations) == (is_probe == has_probe_terms)


@pytest.mark.parametrize("weight", [0.0, 0.5])
def test_receipts_must_confirm_a_probe_whose_record_was_pruned(weight: float) -> None:
    history = create_history()
    change_response("check_in", 6, "n", version=1, deadline_seconds=0.001)(history)
    change_response("final_receipt", 48, "c", weight=weight)(history)
    assert bool(CHECKS[29](Evidence(history)).violations) == bool(weight)


@pytest.mark.parametrize(
    ("request_index", "slope_count", "is_correct"),
    [(2, 1, True), (1, 1, False), (2, 0, False), (2, 2, False)],
)
def test_probes_accept_only_with_their_updates_and_before_devices_validate(
    request_index: int, slope_count: int, is_correct: bool
) -> None:
    history = HISTORY_VARIANTS[45]()
    history.records[2].decisions[0].slope_count = slope_count
    history.records.insert(request_index, LedgerRecord("validation_request"))
    violations = CHECKS[28](Evidence(history)).violations
    assert any("probes" in item for item in violations) != is_correct


def test_trials_are_counted_only_after_a_lost_request() -> None:
    history = HISTORY_VARIANTS[28]()
    history.requests.append(Request("check_in", 0, 16, 17, "lost", 0, 0, Response()))
    assert count_trials_after_lost_request(Evidence(history)) == 0
    history.records.append(LedgerRecord("validation_request", device_id="lost"))
    assert count_trials_after_lost_request(Evidence(history)) == 1


@pytest.mark.parametrize("has_open_trial", [False, True])
def test_trial_gap_lasts_from_the_last_trial_to_the_end_of_the_load(has_open_trial: bool) -> None:
    history = HISTORY_VARIANTS[28]()
    if has_open_trial:
        offer = Response(validation_trial=3)
        history.requests.append(Request("check_in", 0, 35, 36, "a", 0, 200, offer))
    assert measure_trial_gap(Evidence(history)) < 45
    history.run.load_end = 1000
    assert measure_trial_gap(Evidence(history)) > 950


def test_subtract_intervals_handles_nested_exclusions() -> None:
    assert list(subtract_intervals((0, 10), [(1, 5), (2, 3), (7, 12)])) == [(0, 1), (5, 7)]


def test_stall_lasts_from_the_fault_to_the_next_progress() -> None:
    # The partition starts at 10.5; acknowledgements at 11.1, 12.1 and 21.1; version 2 at 20.1.
    stalls = measure_stalls(Evidence(create_history()))["partition_node"]
    assert (stalls.acknowledgement_seconds, stalls.publication_seconds) == ([9.0], [9.6])


@pytest.mark.parametrize(("loss_end", "expected_seconds"), [(10, 13.5), (30, 9.0)])
def test_stall_omits_only_a_node_that_is_still_lost(
    loss_end: float, expected_seconds: float
) -> None:
    history = create_history()
    history.run.events.append(Event("lose_node", 5, loss_end, [3]))
    evidence = Evidence(history)
    key, acknowledgement = next(iter(evidence.acknowledgements.items()))
    evidence.acknowledgements[key] = replace(acknowledgement, node_index=3, end=4)
    assert measure_stalls(evidence)["partition_node"].acknowledgement_seconds == [expected_seconds]


@pytest.mark.parametrize(("factor", "is_correct"), [(1.0, True), (0.5, False), (1.5, False)])
def test_step_error_detects_a_missing_or_repeated_update(factor: float, is_correct: bool) -> None:
    # Updates a and b have the same payload, and the weight 0.5 each.
    model = (factor * generate_signs(0, 4)).astype("<f4")
    models = {0: np.zeros(4, "<f4").tobytes(), 1: model.tobytes()}
    assert (compute_step_error(Evidence(create_history()), 1, models) <= 1) == is_correct


def test_step_error_detects_missing_updates_beside_an_outlier() -> None:
    history, expected = create_history(), np.zeros(64)
    history.updates, history.requests = [], []
    for seed, magnitude in enumerate([2.0**9] + [2.0**-10] * 200):
        update = Update(f"meter-{seed}", 0, "digest", 1, seed, magnitude)
        history.requests.append(create_request("upload", 1, update, 200, Response()))
        history.updates.append(LedgerUpdate(*astuple(update)[:4], 1, "applied", 1, 0, 1.0))
        expected += magnitude * generate_signs(seed, 64)
    missing = sum(2.0**-10 * generate_signs(seed, 64) for seed in range(1, 6))
    for model, is_correct in ((expected, True), (expected - missing, False)):
        models = {0: bytes(256), 1: model.astype("<f4").tobytes()}
        assert (compute_step_error(Evidence(history), 1, models) <= 1) == is_correct


@pytest.mark.parametrize(
    ("line", "error_count"),
    [
        ("the token of 'device:m1' with generation=0 is revoked", 0),
        (f"authorization: Bearer device.0.0.bTE.{'5e' * 16}", 1),
        ("Traceback (most recent call last):", 1),
    ],
)
def test_log_must_have_no_token_or_traceback(line: str, error_count: int, tmp_path: Path) -> None:
    (tmp_path / "node.log").write_text(f"{line}\n")
    assert len(find_log_errors([tmp_path / "node.log"], [])) == error_count


@pytest.mark.parametrize(
    ("damaged_files", "error_count"),
    [([(0, "model-12")], 0), ([(1, "model-12")], 1), ([(0, "model-1")], 1), ([], 1)],
)
def test_only_a_damaged_file_may_be_reported_as_corrupt(
    damaged_files: list[tuple[int, str]], error_count: int, tmp_path: Path
) -> None:
    line = '{"extent": "file=model-12 offset=0 length=8", "event": "local copy is corrupt"}'
    (tmp_path / "node.log").write_text(f"{line}\n")
    events = [Event("power_loss", 1, 2, [0, 1], damaged_files=damaged_files)]
    assert len(find_log_errors([tmp_path / "node.log"], events)) == error_count
