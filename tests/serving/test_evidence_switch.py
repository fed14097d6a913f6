"""Guarantee 28 when devices start to validate during an open trial of probes."""

import pytest
from msgspec.structs import replace

from fedpace.ledger import records
from fedpace.protocol.messages import Feature
from fedpace.serving.census.coverage import represents_fleet
from fedpace.serving.census.state import Trait
from fedpace.serving.check_ins import build_job_record
from tests.serving.test_probes import DEVICE_COUNT, ProbedFleet

_OPEN_TRIAL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an open trial of probes is not cancelled"
)


class UpgradedFleet(ProbedFleet):
    """After `enable_validation`, every device offers validation, but none sends a report."""

    features = frozenset()

    def start_job(self, device_id):
        if record := build_job_record(self.state, device_id, "", self.features, self.get_time()):
            self.apply_record(record)

    def enable_validation(self):
        self.features = frozenset({Feature.VALIDATION})
        for index in range(DEVICE_COUNT):
            self.apply_record(
                records.ValidationRequestRecord(self.get_time(), f"meter-{index}", "")
            )


@pytest.mark.timeout(60)
@pytest.mark.parametrize("mode", [pytest.param("auto", marks=_OPEN_TRIAL), "required"])
def test_probes_serve_no_version_once_validators_represent_the_fleet(mode):
    fleet = UpgradedFleet()
    validation = replace(fleet.state.settings.validation, mode=mode)
    settings = replace(fleet.state.settings, validation=validation)
    fleet.apply_record(records.SettingsRecord(fleet.state.control_epoch, settings))
    fleet.train_versions(8)  # In mode "auto", version 8 starts the first trial of probes.
    fleet.enable_validation()
    if fleet.state.inference_version or not represents_fleet(
        fleet.state.metadata.census, Trait.VALIDATES
    ):
        pytest.fail("the setup requires inference_version=0 and representative validators")
    fleet.train_versions(30)
    assert fleet.state.inference_version == 0, fleet.state.gate.decisions
