"""Uploads beyond the staleness bound slow the pace while they keep coming, and are reported."""

import numpy as np
import pytest

from fedpace.ledger.records import RefusalRecord
from fedpace.ledger.settings import Settings
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.interface import PolicySpec
from tests.support.core import MemoryCoordinator
from tests.support.monitoring import assess_quality

MAX_STALENESS, ADMITTED_SECONDS, JOB_SECONDS = 30, 40, 200


class FastFleet(MemoryCoordinator):
    """One device, whose update and version take two seconds together."""

    def __init__(self, is_gated):
        options = {"admitted_delay_seconds": ADMITTED_SECONDS, "divergence_guard": is_gated}
        policy = PolicySpec(options=options) if is_gated else PolicySpec("fedpace-4", options)
        schema = ModelSchema((TensorSpec("weights", (4,)),))
        settings = Settings(policy, MAX_STALENESS).resolve_defaults()
        super().__init__(settings, schema, np.ones(4, np.float32))
        self.publish_versions(2 * MAX_STALENESS)

    def publish_versions(self, version_count):
        """Updates from the gate's probes are no training, so their versions do not count."""
        while version_count:
            version_count -= self.state.get_current_entry().probe is None
            self.start_job("fast")
            self.upload_updates(("fast", self.state.version, 0.001))
            self.publish_version()

    def refuse_uploads(self, count):
        writer = "first", self.state.incarnations["first"]
        self.apply_record(
            RefusalRecord(*writer, self.get_time(), 1, {"too_stale": count}, {3: count})
        )
        self.publish_versions(2)

    def is_job_covered(self):
        return MAX_STALENESS * self.state.get_pace().minimum_interval_seconds > JOB_SECONDS

    def list_problem_codes(self):
        return list(assess_quality(self.state, now_seconds=self.get_time())[1])


@pytest.fixture(params=[False, True], ids=["ungated", "gated"])
def fleet(request):
    fleet = FastFleet(request.param)
    assert fleet.state.metadata.serving.is_gated == request.param
    return fleet


def test_pace_covers_jobs_whose_uploads_were_refused(fleet):
    assert not fleet.is_job_covered()
    fleet.refuse_uploads(20)
    assert fleet.is_job_covered()
    assert "updates_refused" in fleet.list_problem_codes()


def test_pace_returns_after_a_single_burst_of_refusals(fleet):
    fleet.refuse_uploads(20)
    fleet.publish_versions(10 * ADMITTED_SECONDS)
    assert not fleet.is_job_covered()


def test_refusals_after_a_rollback_are_no_evidence_of_slow_jobs(fleet):
    assert fleet.apply_record(fleet.prepare_rollback(fleet.state.get_current_entry()))
    fleet.refuse_uploads(20)
    fleet.publish_versions(MAX_STALENESS)
    assert not fleet.is_job_covered()
    assert "updates_refused" not in fleet.list_problem_codes()
