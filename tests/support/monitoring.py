"""Feeds a `MemoryCoordinator` with updates whose losses, norms and times a test chooses."""

from collections import Counter

import msgspec
import numpy as np

from fedpace.ledger import records
from fedpace.ledger.settings import Settings
from fedpace.ledger.updates import RESOLUTION_DTYPE, Outcome
from fedpace.monitoring.movement import Movement
from fedpace.monitoring.quality import QualityAssessment
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.evaluations import build_evaluation


class TimelineDriver:
    """Publishes without a policy, so that thousands of versions take a second."""

    def __init__(self, coordinator=None):
        self.coordinator = coordinator or MemoryCoordinator(Settings(policy=MEAN_POLICY))
        self.state, self.now_seconds = self.coordinator.state, 1000.0
        self._refusal_counts = Counter()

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
        probe=None,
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
            probe=probe,
            pace=msgspec.structs.replace(state.get_current_entry().pace, held_seconds=held_seconds),
        )
        if held_seconds:
            other = msgspec.structs.replace(entry.inference, digest=bytes(32))
            entry = msgspec.structs.replace(entry, training=other)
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

    def refuse_requests(self, reason, count, interval_seconds=10.0):
        """Log further refusals, as a node does."""
        self.now_seconds += interval_seconds
        self._refusal_counts[reason] += count
        incarnation, counts = self.state.incarnations["first"], dict(self._refusal_counts)
        record = records.RefusalRecord("first", incarnation, self.now_seconds, 1, counts, {})
        assert self.coordinator.apply_record(record)

    def evaluate_version(self, loss):
        entry = self.state.get_current_entry()
        record = build_evaluation(self.state.metadata, entry, loss)
        assert record.is_accepted and self.coordinator.apply_record(record)

    def roll_back(self, version):
        record = self.coordinator.prepare_rollback(self.state.versions[version])
        assert self.coordinator.apply_record(record)


class ReportingFleet(TimelineDriver):
    """Random devices report. Their usual losses differ by `spread`, and each report by `noise`."""

    def __init__(self, device_count=150, *, spread=0.3, noise=0.1, seed=0, coordinator=None):
        super().__init__(coordinator)
        self._generator, self._noise = np.random.default_rng(seed), noise
        self._scales = self._generator.lognormal(-(spread**2) / 2, spread, device_count)

    def report_losses(self, level, group_level=None, *, group_count=30, **options):
        """Publish 25 reports. The first `group_count` devices have `group_level`, if it is set."""
        count = min(25, len(self._scales))
        indexes = self._generator.choice(len(self._scales), count, replace=False)
        levels = np.where(indexes < group_count, group_level or level, level)
        losses = levels * self._scales[indexes] * self._generator.lognormal(0, self._noise, count)
        device_ids = [f"meter-{index}" for index in indexes]
        self.publish_version(losses.tolist(), device_ids=device_ids, **options)


def assess_quality(state, movement=Movement.UNKNOWN, now_seconds=None):
    """Return the quality, and the messages of its problems by code."""
    assessment = QualityAssessment(state, now_seconds or state.time_seconds)
    names = {index: f"index-{index}" for index in range(len(state.devices))}
    quality, problems = assessment.build_report(movement, names)
    return quality, {problem.code: problem.message for problem in problems}
