"""A small, correct history with evidence for every guarantee, for the tests of the checks.

Version v is published at time 10 v. Version 1 applies a and b. Version 2 applies c, which is
fresh, and d, which is one version stale. The bound is lowered from 1 to 0 at time 24, so that
version 3 rejects e. Version 4 is a rollback to version 1. Uploads are paused from 31 to 33. A token
is revoked and key 0 retired at time 26, and version 0 is archived before version 3.
"""

import copy
import itertools
import math

from msgspec.structs import replace

from tests.faults.checks import CHECKS
from tests.faults.example_administration import (
    create_administered_history,
    create_detection_history,
)
from tests.faults.history import (
    CHANNEL_GUARANTEE,
    LIBRARY_NODE_INDEX,
    METERED_PREFIX,
    PIN_GUARANTEE,
    CopySearch,
    Event,
    History,
    LedgerDecision,
    LedgerEntry,
    LedgerPolicy,
    LedgerRecord,
    LedgerSeal,
    LedgerUpdate,
    LedgerVersion,
    PayloadSearch,
    Replay,
    Report,
    Request,
    RequestKind,
    ResourceSample,
    Response,
    Run,
    Update,
)
from tests.faults.injection.evaluation_hook import compute_loss
from tests.faults.recording.validation import MINORITY_COHORT, get_cohort, get_quality
from tests.faults.scenario import (
    ARCHIVE_OUTAGE_GUARANTEE,
    AUDIT_GUARANTEE,
    DATA_CAP_GUARANTEE,
    DOMAIN_GUARANTEE,
    ERASURE_GUARANTEE,
    EVALUATION_GUARANTEE,
    GATE_GUARANTEE,
    IMPORT_GUARANTEE,
    JOB_GUARANTEE,
    LIBRARY_GUARANTEE,
    METRIC_GUARANTEE,
    MINIMUM_DEVICE_GUARANTEE,
    PROBE_GUARANTEE,
    PRUNING_GUARANTEE,
    REBUILD_GUARANTEE,
    SIGNATURE_GUARANTEE,
    SLOW_NODE_GUARANTEE,
    THRESHOLD_GUARANTEE,
    VOTER_GUARANTEE,
)

_MODEL_DIGESTS = ["model0", "model1", "model2", "model3", "model1"]


def create_request(
    kind: RequestKind, time: float, update: Update, http_status: int, response: Response
) -> Request:
    request = Request(
        kind, 0, time, time + 0.1, update.device_id, update.base_version, http_status, response
    )
    if kind == "upload":
        request.update, request.is_retried = update, not update.defect
    return request


def _create_versions() -> list[LedgerVersion]:
    policy = LedgerPolicy("fedbuff")
    versions = [
        LedgerVersion(number, digest, 1 if number < 3 else 0, policy, 2 * (number in (1, 2)))
        for number, digest in enumerate(_MODEL_DIGESTS)
    ]
    versions[3].rejected_count, versions[4].restored_version = 1, 1
    return versions


def _create_observations() -> list[Request]:
    requests = []
    for time in range(50):
        version = time // 10
        digest = _MODEL_DIGESTS[version]
        for node_index in range(3):
            response = Response(
                action="train",
                version=version,
                digest=digest,
                inference_version=version,
                inference_digest=digest,
            )
            requests.append(
                Request("check_in", node_index, time, time + 0.1, "o", 0, 200, response)
            )
        model = Response(digest=digest)
        requests.append(Request("download", 0, time, time + 0.1, "o", version, 200, model))
    return requests


def _create_probes() -> list[Request]:
    """A token before and after its revocation, an old and a compact download, and half of b."""
    refusal = Response("refused", "unauthenticated")
    update = Update("b", 0, "payload-b", sample_count=96)
    first_half = create_request("upload", 1, update, 202, Response("incomplete", offset=8))
    first_half.byte_range = 0, 8
    offer = Response(
        action="train",
        version=0,
        digest="model0",
        inference_version=0,
        inference_digest="model0",
        compact_digest="half0",
        deadline_seconds=30,
        minimum_sample_count=16,
    )
    return [
        Request("token_probe", 0, 20, 20.1, "r", 0, 200, Response(version=2)),
        Request("token_probe", 0, 29, 29.1, "r", 0, 401, refusal),
        Request("key_probe", 0, 20, 20.1, "k", 0, 200, Response(version=2)),
        Request("key_probe", 0, 29, 29.1, "k", 0, 401, refusal),
        Request("key_probe", 0, 30, 30.1, "k", 1, 200, Response(version=3)),
        Request(
            "inference_download", 0, 35, 35.1, "o", 0, 200, Response(digest="model0"), None, True
        ),
        Request("check_in", 0, 6, 6.1, "n", 0, 200, offer, features=("compact", "deadline")),
        Request(
            "download", 0, 6.2, 6.3, "n", 0, 200, Response(digest="model0", rounded_digest="half0")
        ),
        Request(
            "digest_download",
            0,
            6.4,
            6.5,
            "n",
            0,
            200,
            Response(digest="half0"),
            requested_digest="half0",
        ),
        first_half,
    ]


def create_pruned_history() -> History:
    history = create_history()
    history.run.prune_after_versions = 2
    refusal = Response("refused", "pruned")
    history.requests.append(Request("download", 0, 44.5, 44.6, "o", 1, 410, refusal))
    return history


def create_evaluated_history() -> History:
    """Version 2 is within the ratio of version 0's loss, but not of version 1's, the best."""
    history = create_history()
    history.records = []
    for row, digest in zip(history.versions, ["8", "0", "c", "1", "0"], strict=True):
        row.inference_digest = digest.ljust(64, "0")
        if 0 < row.version < 4:
            scores = {"loss": compute_loss(row.inference_digest) or 0}
            history.records += [
                LedgerRecord("publication", entry=LedgerEntry(row.version)),
                LedgerRecord(
                    "evaluation", version=row.version, scores=scores, is_accepted=row.version != 2
                ),
            ]
    for request in history.requests:
        if request.response.inference_version == 2:
            request.response.inference_version = 1
    return history


def create_imported_history() -> History:
    """Versions 0 and 1 are imported at time 15."""
    history = create_history()
    history.run.events.append(Event("import", 14, 15, [0, 1, 2]))
    history.imported_updates = [copy.deepcopy(history.updates[:2])]
    history.imported_versions = [copy.deepcopy(history.versions[:2])]
    return history


def create_library_history() -> History:
    """The Python client sends update c, and retries once during the partition."""
    history = create_history()
    [call] = [item for item in history.requests if (item.device_id, item.start) == ("c", 11)]
    call.node_index, call.retry_count = LIBRARY_NODE_INDEX, 1
    history.requests.append(
        Request("check_in", LIBRARY_NODE_INDEX, 10.6, 10.7, "c", 0, 200, Response(version=1))
    )
    return history


def create_archive_outage_history() -> History:
    """Versions 1 and 2 are published during an outage, and archived before version 4."""
    history = create_history()
    history.run.events.append(Event("archive_outage", 5, 25, [0, 1, 2]))
    history.records += [
        LedgerRecord("seal", seal=LedgerSeal(sequence=9, version=3)),
        LedgerRecord("archive", node="*", sequence=9),
        LedgerRecord("publication", entry=LedgerEntry(version=4)),
    ]
    return history


def create_gated_history() -> History:
    """Six devices of the minority cohort validate version 1, which is better, and 2, which is not.

    Version 3 gets no trial, so version 1 is served from time 20 until the rollback.
    """
    history = create_history()
    history.records = [LedgerRecord("validation_request")]
    for request in history.requests:
        if request.response.inference_version in (1, 2, 3):
            request.response.inference_version = int(request.start >= 20)
    names = (f"v{index}" for index in itertools.count())
    device_ids = list(
        itertools.islice((name for name in names if get_cohort(name) == MINORITY_COHORT), 6)
    )
    for version, quality, reason in ((1, "better", "accepted"), (2, "worse", "worse")):
        digest = history.versions[version].inference_digest = find_digest(quality)
        for device_id in device_ids:
            time, report = 10 * version + 5, Report(1, version - 0.5, 16)
            offer = Response(
                version=version,
                inference_version=version - 1,
                validation_trial=version,
                candidate_version=version,
                candidate_digest=digest,
            )
            history.requests += [
                Request("check_in", 0, time, time + 0.1, device_id, 0, 200, offer),
                Request(
                    "validation_report",
                    0,
                    time + 1,
                    time + 2,
                    device_id,
                    version,
                    200,
                    Response("recorded"),
                    report=report,
                ),
            ]
            history.records.append(
                LedgerRecord(
                    "validation_report",
                    trial=version,
                    device_id=device_id,
                    candidate_loss=report.candidate_loss,
                )
            )
        decisions = [LedgerDecision(version, version, reason, len(device_ids))]
        history.records.append(
            LedgerRecord("publication", entry=LedgerEntry(version + 1), decisions=decisions)
        )
    return history


def find_digest(quality: str) -> str:
    return next(str(number) for number in itertools.count() if get_quality(str(number)) == quality)


def create_capped_history() -> History:
    """On the first day of a month, a cap of 200,000 bytes allows jobs 30,000 bytes: two jobs."""
    history = create_history()
    history.run.data_cap_bytes = 200_000
    for version, action in enumerate(["train", "train", "wait"]):
        time, update = 10 * version + 5, Update(f"{METERED_PREFIX}1", version, "payload", 96)
        history.requests.append(
            create_request("check_in", time, update, 200, Response(action=action))
        )
        if action == "train":
            history.requests.append(create_request("upload", time + 1, update, 200, Response()))
    return history


def create_erased_history() -> History:
    """Version 1 is refused at the age of 34.5 s. Of two payloads, only the newer one is stored."""
    history = create_pruned_history()
    history.run.erase_after_seconds = 30
    history.run.payload_searches = [PayloadSearch(1, 80, False), PayloadSearch(21, 80, True)]
    return history


def _add_steady_uploads(history: History, interval_seconds: float) -> None:
    """Every node acknowledges a copy of a's update in each interval, until the end of the load."""
    row = history.updates[0]
    upload, _, receipt = (
        item for item in history.requests if item.device_id == "a" and item.http_status == 200
    )
    for number, index in itertools.product(
        range(round(history.run.load_end / interval_seconds)), range(history.run.node_count)
    ):
        device_id, start = f"steady-{number}-{index}", number * interval_seconds
        history.updates.append(replace(row, device_id=device_id))
        history.requests += [
            replace(
                upload,
                device_id=device_id,
                node_index=index,
                start=start,
                end=start + 0.01,
                is_retried=True,
            ),
            replace(receipt, device_id=device_id),
        ]


def create_voter_loss_history() -> History:
    history = create_domain_loss_history()
    history.run.events[0].kind = "lose_voter"
    return history


def create_slow_node_history() -> History:
    history = create_history()
    history.run.events = [Event("slow_node:delay_fsyncs", 20, 40, [2])]
    _add_steady_uploads(history, interval_seconds=0.1)
    return history


def create_domain_loss_history() -> History:
    """Domain c is lost. The two copies in a and the one in b are all that can remain."""
    history = create_history()
    history.run.failure_domains = ["a", "b", "c", "a", "a"]
    history.run.node_count, history.run.events = 5, [Event("lose_domain", 5, 25, [2])]
    _add_steady_uploads(history, interval_seconds=1)
    history.run.copy_searches = [CopySearch(1, [0, 1, 3, 4], [0, 1, 3])]
    return history


def create_pinned_history() -> History:
    """The rollback's version 4 stays served beside version 5, until its release at time 50."""
    history = create_history()
    history.run.events.append(Event("confirmed_pin", 41, 50, [], 1))
    for request in history.requests:
        if request.kind == "check_in" and request.start >= 44:
            request.response.version = 5
    response = Response(version=6, inference_version=6)
    history.requests.append(Request("check_in", 0, 51, 51.1, "o", 0, 200, response))
    return history


def create_probed_history() -> History:
    """Version 1 is a probe. Version 2 applies its one update, which accepts version 1."""
    history = create_history()
    decisions = [LedgerDecision(99, 1, "accepted", 0, "probes", slope_count=1)]
    history.records = [
        LedgerRecord("publication", entry=LedgerEntry(1, (99, 0))),
        LedgerRecord("publication", entry=LedgerEntry(2)),
        LedgerRecord("publication", entry=LedgerEntry(3), decisions=decisions),
    ]
    for request in history.requests:
        if request.response.inference_version is not None:
            request.response.inference_version = int(request.start >= 20)
    return history


HISTORY_VARIANTS = {
    PROBE_GUARANTEE: create_probed_history,
    SLOW_NODE_GUARANTEE: create_slow_node_history,
    VOTER_GUARANTEE: create_voter_loss_history,
    **dict.fromkeys(
        (CHANNEL_GUARANTEE, JOB_GUARANTEE, MINIMUM_DEVICE_GUARANTEE, AUDIT_GUARANTEE),
        create_administered_history,
    ),
    **dict.fromkeys(
        (SIGNATURE_GUARANTEE, THRESHOLD_GUARANTEE, METRIC_GUARANTEE), create_detection_history
    ),
    PIN_GUARANTEE: create_pinned_history,
    DOMAIN_GUARANTEE: create_domain_loss_history,
    REBUILD_GUARANTEE: create_domain_loss_history,
    ERASURE_GUARANTEE: create_erased_history,
    GATE_GUARANTEE: create_gated_history,
    DATA_CAP_GUARANTEE: create_capped_history,
    LIBRARY_GUARANTEE: create_library_history,
    ARCHIVE_OUTAGE_GUARANTEE: create_archive_outage_history,
    PRUNING_GUARANTEE: create_pruned_history,
    EVALUATION_GUARANTEE: create_evaluated_history,
    IMPORT_GUARANTEE: create_imported_history,
}


def create_history() -> History:
    requests, rows = _create_observations() + _create_probes(), []
    # FedBuff's weight is (1 + staleness) ** -0.5 divided by the number of updates.
    for device_id, base_version, time, version, weight in [
        ("a", 0, 1, 1, 0.5),
        ("b", 0, 2, 1, 0.5),
        ("c", 1, 11, 2, 0.5),
        ("d", 0, 12, 2, 0.5 / math.sqrt(2)),
        ("e", 1, 21, 3, None),
    ]:
        update = Update(device_id, base_version, f"payload-{device_id}", sample_count=96)
        status, reason = ("applied", None) if weight else ("rejected", "too_stale")
        staleness = version - 1 - base_version
        rows.append(
            LedgerUpdate(
                device_id,
                base_version,
                update.digest,
                96,
                2.0,
                status,
                version,
                staleness,
                weight,
                reason,
            )
        )
        pending = Response("pending", digest=update.digest)
        requests.append(create_request("upload", time, update, 200, pending))
        requests[-1].byte_range = (8, 16) if device_id == "b" else None
        for kind, later_time in (("upload", 45), ("final_receipt", 48)):
            outcome = Response(
                status, reason, version, digest=update.digest, staleness=staleness, weight=weight
            )
            requests.append(create_request(kind, later_time, update, 200, outcome))  # type: ignore[arg-type]
    for time, update, http_status, reason in [
        (3, Update("a", 0, "other", 96), 409, "conflict"),
        (13, Update("c", 0, "reordered", 96), 410, "superseded"),
        (22, Update("f", 0, "late", 96), 410, "too_stale"),
        (23, Update("g", 2, "nan", 96, defect="non_finite"), 422, "non_finite"),
    ]:
        requests.append(
            create_request("upload", time, update, http_status, Response("refused", reason))
        )
        if http_status != 409:
            missing = Response("refused", "not_found")
            requests.append(create_request("final_receipt", 48, update, 404, missing))
    run = Run(
        node_count=3,
        parameter_count=4,
        initial_max_staleness=1,
        resolution_deadline_seconds=11,
        guarantees=[number for number in CHECKS if number not in HISTORY_VARIANTS],
        load_end=45,
        job_deadline_seconds=30,
        minimum_sample_count=16,
        events=[
            Event("partition_node", 10.5, 14, [2]),
            Event("set_max_staleness", 24, 25, [], 0),
            Event("revoke", 26, 27, [], "r"),
            Event("retire_keys", 26, 27, [], 1),
            Event("set_policy", 26, 27, [], "fedbuff"),
            Event("confirmed_pause", 31, 33),
            Event("rollback", 39.5, 40, [], 1),
        ],
        replays=[Replay(version_count=4, verified_version_count=4, update_count=5)],
        step_errors={1: 0.1, 2: 0.1},
        samples=[
            ResourceSample(index, version, 1000, 1000, 1000, 1000)
            for index in range(3)
            for version in range(5)
        ],
    )
    records = [
        LedgerRecord("seal", seal=LedgerSeal(sequence=5, version=1)),
        LedgerRecord("archive", node="*", sequence=5),
        LedgerRecord("publication", entry=LedgerEntry(version=3)),
    ]
    return History(run, requests, rows, _create_versions(), records)
