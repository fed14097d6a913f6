"""A node that starts from a snapshot has dropped old versions earlier than the others."""

from fedpace.ledger import records
from fedpace.ledger.machine import apply_record, discard_history
from fedpace.ledger.snapshot import decode_snapshot, encode_snapshot
from tests.aggregation.test_containment import run_until_probe
from tests.support.rollout import change_settings


def test_late_job_on_an_old_probe_has_the_same_effect_on_every_node():
    fleet = run_until_probe()
    probe_version = fleet.state.version
    change_settings(fleet, "max_staleness=0")
    fleet.upload_update(1000, probe_version, 0.1, 1.0)
    fleet.publish_version()
    assert fleet.state.gate.trial is not None
    states = fleet.state, decode_snapshot(b"".join(encode_snapshot(fleet.state)))
    discard_history(states[1], update_count=0, version=fleet.state.version)
    for state in states:
        record = records.JobRecord(fleet.now_seconds, "late meter", probe_version, "", False)
        apply_record(state, len(fleet.log) + 1, record)
    assert states[0].gate == states[1].gate
