"""A short, seeded subset of the fault scenarios. It needs no root, and no program but etcd."""

import functools
from dataclasses import replace
from pathlib import Path

import pytest

from tests.faults.injection import disk_faults, faults, sequences
from tests.faults.recording.devices import Workload
from tests.faults.report import format_report
from tests.faults.scenario import Scenario, run_scenario
from tests.faults.suite import FAST_SETTINGS

_SHORT = Scenario(
    faults=[],
    round_count=1,
    settings=FAST_SETTINGS,
    has_archive=True,
    workloads=(Workload(sessions_per_second=40, device_count=100, timeout_seconds=10),),
)
_SCENARIOS = {
    "embedded": replace(
        _SHORT,
        node_count=1,
        faults=[
            faults.kill_node,
            *faults.get_failpoint_faults(
                faults.crash_at_failpoint, "upload.after", "publication.after_checkpoint"
            ),
        ],
    ),
    "cluster": replace(
        _SHORT,
        faults=[
            functools.partial(faults.pause_node, part="all"),
            disk_faults.erase_disk,
            sequences.run_old_disk_hard_case,
        ],
    ),
}


@pytest.mark.parametrize("name", _SCENARIOS)
def test_guarantees_hold_under_faults(name: str, tmp_path: Path) -> None:
    report = run_scenario(name, _SCENARIOS[name], tmp_path, seed=1, seconds=300)
    assert report.violation_count == 0, format_report(report)
    assert report.fault_count >= len(_SCENARIOS[name].faults)
