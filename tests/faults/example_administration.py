"""Small, correct histories for guarantees 38 to 44, for the tests of the checks."""

from cryptography.hazmat.primitives.asymmetric import ec, utils
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from tests.faults.checks.control_states import ControlState
from tests.faults.checks.signatures import ALGORITHM, encode_signed_fields
from tests.faults.history import (
    CHANNEL_GUARANTEE,
    EXCLUDED_LABEL,
    RELEASE_STAGES,
    AuditEntry,
    Event,
    History,
    LedgerDecision,
    LedgerEntry,
    LedgerPolicy,
    LedgerRecord,
    LedgerUpdate,
    LedgerVersion,
    MetricSample,
    Report,
    Request,
    Response,
    Run,
    Update,
    draw_labels,
)
from tests.faults.recording.metrics import FALSE_ALARM_RATE, compute_alarm_share


def _find_device(first_labels: dict[str, str], second_labels: dict[str, str]) -> str:
    """Return a device outside the plan's share, with these labels under the seeds 1 and 2."""
    first, second = draw_labels(1), draw_labels(2)
    return next(
        device_id
        for device_id in first
        if (first[device_id], second[device_id]) == (first_labels, second_labels)
        and not ControlState().is_selected(device_id, RELEASE_STAGES[0])
    )


_ORDINARY_LABELS = {"group": "b", "firmware": "new"}
CANARY_ID = _find_device(_ORDINARY_LABELS | {"group": "a"}, _ORDINARY_LABELS)
EXCLUDED_ID = _find_device(_ORDINARY_LABELS, _ORDINARY_LABELS | {"firmware": "old"})
STABLE_ID = _find_device(_ORDINARY_LABELS, _ORDINARY_LABELS)


def _create_history() -> History:
    run = Run(
        node_count=3,
        initial_max_staleness=9,
        resolution_deadline_seconds=11,
        maximum_interval_seconds=1,
        guarantees=[CHANNEL_GUARANTEE],
    )
    versions = [
        LedgerVersion(number, f"{number:02}", 9, LedgerPolicy("fedbuff")) for number in range(10)
    ]
    return History(run, [], [], versions)


def _add_check_in(history: History, time: float, device_id: str, response: Response) -> Request:
    history.requests.append(Request("check_in", 0, time, time + 0.1, device_id, 0, 200, response))
    return history.requests[-1]


def create_administered_history() -> History:
    """Version 1 becomes stable. The publisher releases version 2, and aborts it with 4 and 5.

    Then jobs are configured, a device is excluded, a version needs two devices, and 4 is pinned.
    """
    history = _create_history()
    history.versions[4] = LedgerVersion(4, "03", 9, LedgerPolicy("fedbuff"), 0, 0, "01", 1, True)
    history.versions[5].digest = "03"

    def add_command(
        time: float, kind: str, value: int | str | None, action: str, record: LedgerRecord
    ) -> None:
        record.attribution = AuditEntry(f"administrator:{time}", action)
        history.records.append(record)
        history.run.audit_entries.append(record.attribution)
        actor = record.attribution.actor
        history.run.events.append(Event(kind, time - 0.2, time, value=value, actor=actor))

    def add_version(version: int, *decisions: LedgerDecision) -> None:
        entry = LedgerEntry(version)
        history.records.append(LedgerRecord("publication", entry=entry, decisions=[*decisions]))

    def add_offer(time: float, device_id: str, version: int, served_version: int) -> Request:
        response = Response(action="train", version=version, inference_version=served_version)
        return _add_check_in(history, time, device_id, response)

    add_command(0.5, "label import", 1, "labels", LedgerRecord("label"))
    add_version(1)
    for time, stage in ((0.9, "group=a"), (1.9, "")):
        record = LedgerRecord("channel", version=1, action="promote", stage=stage)
        add_command(time, "rollout promote", None, "promote", record)
    add_offer(1, CANARY_ID, 1, 1)
    add_offer(2, STABLE_ID, 1, 1)
    add_version(2)
    add_version(3, LedgerDecision(0, 2, "accepted", 12))
    history.records += [
        LedgerRecord("channel", version=2, action="promote", stage=stage, cause="evidence")
        for stage in RELEASE_STAGES
    ]
    add_offer(3, CANARY_ID, 3, 2)
    add_offer(4, STABLE_ID, 3, 1)
    add_command(4.5, "label import", 2, "labels", LedgerRecord("label"))
    add_offer(5, CANARY_ID, 3, 2)
    history.records.append(LedgerRecord("channel", version=2, action="abort", cause="evidence"))
    add_offer(6, STABLE_ID, 5, 4)
    add_offer(7, CANARY_ID, 5, 4)
    add_command(8, "jobs configure", 5, "settings", LedgerRecord("settings"))
    request = add_offer(9, STABLE_ID, 5, 4)
    request.features, request.response.configuration = ("configuration",), {"epoch_count": 5}
    add_command(10, "jobs exclude", EXCLUDED_LABEL, "settings", LedgerRecord("settings"))
    response = add_offer(11, EXCLUDED_ID, 5, 4).response
    response.action, response.retry_after_seconds = "wait", 900
    add_command(12, "config set", 2, "settings", LedgerRecord("settings"))
    add_command(12.5, "pin", None, "pin", LedgerRecord("channel", action="pin", is_pinned=True))
    for version in range(6, 10):
        add_version(version)
        add_offer(version + 8, STABLE_ID, version, 4)
    for device_id, version, reason in (
        ("a", 6, None),
        ("b", 6, None),
        (EXCLUDED_ID, 6, "forbidden"),
        ("c", 7, "precondition_failed"),
    ):
        status, update = "rejected" if reason else "applied", Update(device_id, 5, "payload", 96)
        history.updates.append(
            LedgerUpdate(device_id, 5, "payload", 96, 1.0, status, version, reason=reason)
        )
        history.requests.append(
            Request("upload", 0, 13, 13.1, device_id, 5, 200, Response("pending"), update)
        )
    return history


def create_detection_history() -> History:
    """Two devices validate version 1, which is then served, signed, with its threshold."""
    history, private_key = _create_history(), ec.generate_private_key(ec.SECP256R1())
    for index, device_id in enumerate("ab"):
        offer = Response(
            inference_version=0, inference_digest="00", validation_trial=0, candidate_digest="01"
        )
        _add_check_in(history, 1, device_id, offer)
        history.requests.append(
            Request("validation_report", 0, 2, 2.1, device_id, 0, 200, Response("recorded"))
        )
        history.requests[-1].report = Report(1, 0.5, 16, index)
        history.records.append(LedgerRecord("validation_report", device_id=device_id))
    decisions = [LedgerDecision(0, 1, "accepted", 2)]
    history.records.append(LedgerRecord("publication", entry=LedgerEntry(2), decisions=decisions))
    history.run.metric_samples = [
        MetricSample(0, 2, {"served": 2}),
        MetricSample(1, 2, {"digits_0": 1 + 4}),
    ]
    thresholds = (2.0 ** (step / 64) for step in range(64 * 64))
    reply = Response(action="train", inference_version=1, inference_digest="01")
    reply.inference_threshold = next(
        item for item in thresholds if compute_alarm_share("01", item) < FALSE_ALARM_RATE
    )
    signature = private_key.sign(encode_signed_fields("", reply), ALGORITHM)
    reply.signature_r, reply.signature_s = (f"{x:x}" for x in utils.decode_dss_signature(signature))
    _add_check_in(history, 3, "a", reply).features = ("signature",)
    public_key = private_key.public_key()
    history.run.model_key = public_key.public_bytes(
        Encoding.X962, PublicFormat.UncompressedPoint
    ).hex()
    return history
