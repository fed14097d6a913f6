"""What the tables and the audit say about cancelled trials and removals."""

import pytest

from fedpace.ledger import records
from fedpace.monitoring.gate import build_decision_report
from fedpace.monitoring.tables import build_decision_row
from fedpace.server.audit import _describe_change
from tests.support.core import MemoryCoordinator
from tests.support.rollout import change_channels
from tests.support.validation import GateDriver, create_validators


@pytest.mark.parametrize("format_version", [4, records.FORMAT_VERSION])
def test_cancelled_trial_does_not_show_zero_reports(format_version):
    driver = GateDriver(create_validators(50), lambda *_: 1.0, format_version=format_version)
    driver.announce_validators()
    driver.publish_version()
    driver.run_fleet(20)
    report_count = driver.gate.trial.report_count
    change_channels(driver.coordinator, "pin", version=1, is_pinned=True)
    row = build_decision_row(build_decision_report(driver.gate.summaries[-1]))
    assert report_count and row["decision"] == "cancelled"
    assert row["reports"] == (None if format_version == 4 else report_count)


def test_first_step_of_a_removal_is_a_change_of_members():
    coordinator = MemoryCoordinator()
    metadata = coordinator.state.metadata
    record = records.AbsenceRecord("second", metadata.incarnations["second"], "leaving")
    assert _describe_change(metadata, record) == ("member", "second is leaving")
    assert coordinator.apply_record(record)
    assert metadata.timeline.events[-1].kind == "member"
