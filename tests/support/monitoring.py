"""Feeds a `MemoryCoordinator` with updates whose losses, norms and times a test chooses."""

import msgspec
import numpy as np

from fedpace.ledger import records
from fedpace.ledger.settings import Settings
from fedpace.ledger.updates import RESOLUTION_DTYPE, Outcome
from fedpace.monitoring.progress import Movement
from fedpace.monitoring.quality import QualityAssessment
from tests.support.core import MEAN_POLICY, MemoryCoordinator


class TimelineDriver:
    """Publishes without a policy, so that thousands of versions take a second."""

    def __init__(self, coordinator=None):
        self.coordinator = coordinator or MemoryCoordinator(Settings(policy=MEAN_POLICY))
        self.state, self.now_seconds = self.coordinator.state, 1000.0

    def upload_updates(self, losses, norms=None, device_ids=None):
        device_ids = device_ids or [f"meter-{index}" for index in range(len(losses))]
        headers = [
            records.UpdateHeader(device_id, self.state.version, bytes(32), 1, loss, norm, 0, offset)
            for offset, (device_id, loss, norm) in enumerate(
                zip(device_ids, losses, norms or [1.0] * len(losses), strict=True)
            )
        ]
        extent, incarnation = self.coordinator.store_bytes(b""), self.state.incarnations["first"]
        record = records.SegmentRecord("first", incarnation, self.now_seconds, extent, headers)
        assert self.coordinator.apply_record(record)

    def publish_version(
        self,
        losses,
        *,
        weights=1.0,
        outcome=Outcome.APPLIED,
        interval_seconds=5.0,
        held_seconds=0.0,
        is_probe=False,
        **options,
    ):
        self.now_seconds += interval_seconds
        self.upload_updates(losses, **options)
        state, resolutions = self.state, np.zeros(len(losses), RESOLUTION_DTYPE)
        resolutions["offset"], resolutions["outcome"] = range(len(losses)), outcome
        resolutions["weight"] = weights
        entry = msgspec.structs.replace(
            state.get_current_entry(),
            version=state.version + 1,
            time_seconds=self.now_seconds,
            restored_version=None,
            pace=msgspec.structs.replace(state.get_current_entry().pace, held_seconds=held_seconds),
        )
        if held_seconds:
            other = msgspec.structs.replace(entry.inference, digest=bytes(32))
            entry = msgspec.structs.replace(entry, training=entry.inference if is_probe else other)
        record = records.PublicationRecord(
            "first",
            state.incarnations["first"],
            state.version,
            state.control_epoch,
            entry,
            state.updates.first_pending_number,
            resolutions.tobytes(),
        )
        assert self.coordinator.apply_record(record)

    def evaluate_version(self, loss):
        entry = self.state.get_current_entry()
        record = records.EvaluationRecord(entry.version, entry.inference, {"loss": loss}, True)
        assert self.coordinator.apply_record(record)

    def roll_back(self, version):
        record = self.coordinator.prepare_rollback(self.state.versions[version])
        assert self.coordinator.apply_record(record)


def assess_quality(state, movement=Movement.UNKNOWN, now_seconds=None):
    """Return the quality, and the messages of its problems by code."""
    assessment = QualityAssessment(state)
    names = {index: f"index-{index}" for index in range(len(state.devices))}
    quality = assessment.build_status(movement, names)
    problems = assessment.find_problems(quality, now_seconds or state.time_seconds)
    return quality, {problem.code: problem.message for problem in problems}
