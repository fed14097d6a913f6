"""A fleet of detectors on a `GateDriver`, and on a running installation."""

import zlib

import msgspec
import numpy as np

from fedpace.client.job import ValidationResult
from fedpace.detection.settings import DetectionSettings
from fedpace.ledger import records
from fedpace.ledger.settings import Settings, ValidationSettings
from tests.support.core import MEAN_POLICY
from tests.support.traffic import get_status, open_device
from tests.support.validation import GateDriver, create_validators
from tests.support.waiting import wait_until

DETECTOR_SETTINGS = ["validation.mode=required", "detection.false_alarm_rate=0.1"]


def score_version(device_id, version, row_count=200):
    """Normal scores are uniform up to 10**version, so the threshold for 10% is 0.9 * 10**version.

    Anomalies are uniform from there to twice that, except that half of them are 0 in odd versions.
    """
    generator, scale = np.random.default_rng([zlib.crc32(device_id.encode()), version]), 10**version
    anomalies = generator.uniform(1, 2, 20) * scale
    anomalies[: 10 * (version % 2)] = 0
    counters = {"missed": 10 * (version % 2)}
    normal = generator.uniform(0, scale, row_count)
    return ValidationResult(0.5**version, 20, normal, anomalies, counters)


class DetectorDriver(GateDriver):
    """`score(device_id, version)` gives the metrics of each report, or None."""

    def __init__(self, device_count=100, score=score_version, **options):
        settings = Settings(
            policy=MEAN_POLICY,
            validation=ValidationSettings(mode="required"),
            detection=DetectionSettings(**({"false_alarm_rate": 0.1} | options)),
        )
        validators = create_validators(device_count)
        super().__init__(validators, lambda _, version: 0.5**version, settings=settings)
        self.score = score
        self.announce_validators()

    def apply_record(self, record):
        trial = self.gate.trial
        if self.score and trial and isinstance(record, records.ValidationReportRecord):
            versions = trial.served_version, trial.candidate.version
            results = [self.score(record.device_id, version) for version in versions]
            metrics = tuple(result.build_metrics() for result in results)
            record = msgspec.structs.replace(
                record, sample_count=results[0].sample_count, metrics=metrics
            )
        return super().apply_record(record)

    def decide_version(self):
        """Publish a version, and return the decision of its trial."""
        count = self.gate.decision_count
        self.publish_version()
        for _ in range(400):
            self.run_fleet(100)
            if self.gate.decision_count > count:
                return self.gate.decisions[-1]
        raise AssertionError(f"version {self.metadata.version} is undecided")


def validate_until_decided(connection, device_count=48):
    """Let the devices validate the latest version through the Python client. Return the reason."""
    version = get_status(connection).version

    def run_round():
        for index in range(device_count):
            with open_device(connection, device_id := f"meter-{index}") as device:
                if (check_in := device.check_in(["validation"])).validation_trial is not None:
                    served = score_version(device_id, check_in.inference_version)
                    candidate = score_version(device_id, check_in.candidate_version)
                    device.report_validation(
                        check_in,
                        served.loss,
                        candidate.loss,
                        sample_count=served.sample_count,
                        served_metrics=served.build_metrics(),
                        candidate_metrics=candidate.build_metrics(),
                    )
        decisions = get_status(connection).quality.decisions
        return next((item for item in decisions if item.candidate_version == version), None)

    return wait_until(run_round).reason
