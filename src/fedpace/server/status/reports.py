"""Answers about versions and single devices, for the administration API and the dashboard."""

import asyncio
from collections.abc import Sequence
from typing import Literal

import msgspec

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.records import VersionEntry
from fedpace.ledger.timeline.events import find_undoing_version
from fedpace.ledger.timeline.state import EventKind
from fedpace.monitoring.gate import build_decision_report
from fedpace.monitoring.history import get_timeline
from fedpace.monitoring.loss_estimates import estimate_version_loss
from fedpace.monitoring.wall_times import convert_to_wall_times
from fedpace.protocol.admin_messages import (
    DeviceReport,
    ReceiptReport,
    RecentRefusal,
    VersionReport,
)
from fedpace.protocol.messages import Receipt, validate_device_id
from fedpace.protocol.quality_status import LossEstimate
from fedpace.rollout.membership import find_release, is_excluded
from fedpace.server.authentication import is_device_revoked
from fedpace.server.replica.receipts import build_receipt, find_update
from fedpace.server.services import Services
from fedpace.serving.history import list_trial_summaries
from fedpace.serving.state import TrialSummary


class ReportCollector:
    def __init__(self, services: Services) -> None:
        self._services, self._replica = services, services.replica
        self._query_refusals = services.broadcast.register_query(
            "refusals", self._find_refusals, str, list[RecentRefusal]
        )

    async def list_versions(self, last_version: int, count: int) -> list[VersionReport]:
        """Return up to `count` versions, newest first."""
        state = self._replica.state
        evaluations = {evaluation.version: evaluation for evaluation in state.evaluations}
        summaries = list_trial_summaries(state.gate)
        trials = {item.decision.candidate_version: item for item in summaries}
        channels: dict[int, Literal["stable", "canary"]] = {
            state.metadata.get_highest_served_version(): "canary",
            state.inference_version: "stable",
        }
        version, reports = min(last_version, state.version), list[VersionReport]()
        while len(reports) < count and version >= 0:
            entry = await self._services.versions.find_entry_at_or_before(version)
            evaluation, trial = evaluations.get(entry.version), trials.get(entry.version)
            reports.append(
                VersionReport(
                    version=entry.version,
                    time_seconds=entry.time_seconds,
                    digest=entry.training.digest.hex(),
                    inference_digest=entry.inference.digest.hex(),
                    applied_count=entry.applied_count,
                    rejected_count=entry.rejected_count,
                    restored_version=entry.restored_version,
                    scores=evaluation.scores if evaluation else None,
                    is_accepted=evaluation.is_accepted if evaluation else None,
                    loss=await self._estimate_loss(entry, summaries),
                    decision=build_decision_report(trial) if trial else None,
                    is_served=entry.version in channels,
                    channel=channels.get(entry.version) if len(channels) > 1 else None,
                    rolled_back_by=find_undoing_version(get_timeline(state).events, entry.version),
                )
            )
            version = entry.version - 1
            await asyncio.sleep(0)  # A thousand estimates must not hold up the devices' requests.
        return convert_to_wall_times(state.metadata.clock, reports)

    async def _estimate_loss(
        self, entry: VersionEntry, summaries: Sequence[TrialSummary]
    ) -> LossEstimate | None:
        """No device trains an abort's version, so the training losses around it are not its own."""
        state, versions = self._replica.state, [entry.version]
        while (
            entry.restored_version is not None and entry.training.digest != entry.inference.digest
        ):
            entry = await self._services.versions.find_entry_at_or_before(entry.restored_version)
            versions.append(entry.version)
        return estimate_version_loss(state, summaries, *versions)

    async def collect_device_report(self, actor: str, device_id: str, count: int) -> DeviceReport:
        validate_device_id(device_id)
        await self._services.audit_log.log_lookup(actor, device_id)
        state, receipts = self._replica.state, list[ReceiptReport]()
        device = state.find_device(device_id)
        base_version = device.history.base_version if device else -1
        last_upload_seconds = device.history.arrival_time_seconds if device else None
        while base_version >= 0 and len(receipts) < count:
            device = state.find_device(device_id)
            row = await find_update(state, self._services.seal_reader, device, base_version)
            if row is None:
                break
            base_version = int(row["previous_base_version"])
            receipts.append(await self._describe_receipt(build_receipt(row, state)))
        answers = (await self._query_refusals(device_id)).values()
        refusals = [refusal for answer in answers for refusal in answer or []]
        key, events = compute_device_key(device_id), get_timeline(state).events
        start_times = [
            item.time_seconds
            for item in events
            if item.description.endswith(" started") and item.kind is EventKind.START
        ]
        report = DeviceReport(
            device_id,
            receipts,
            sorted(refusals, key=lambda item: -item.time_seconds)[:count],
            last_upload_seconds=last_upload_seconds,
            has_more_receipts=base_version >= 0,
            has_more_refusals=len(refusals) > count,
            labels=state.find_labels(device_id),
            channel="canary" if find_release(state, key) else "stable",
            is_excluded=is_excluded(state, key),
            is_revoked=is_device_revoked(state.metadata, device_id),
            refusal_start_seconds=max(start_times, default=None),
        )
        return convert_to_wall_times(state.metadata.clock, report)

    async def _describe_receipt(self, receipt: Receipt) -> ReceiptReport:
        find_entry = self._services.versions.find_entry_at_or_before
        resolution_seconds = undoing_version = None
        if receipt.version is not None:
            resolution_seconds = (await find_entry(receipt.version)).time_seconds
            if receipt.status == "applied":
                events = get_timeline(self._replica.state).events
                undoing_version = find_undoing_version(events, receipt.version)
        return ReceiptReport(
            **msgspec.structs.asdict(receipt),
            base_time_seconds=(await find_entry(receipt.base_version)).time_seconds,
            resolution_time_seconds=resolution_seconds,
            rolled_back_by=undoing_version,
        )

    async def _find_refusals(self, device_id: str) -> list[RecentRefusal]:
        refusals = self._services.activity.recent_refusals
        return [refusal for refusal in refusals if refusal.device_id == device_id]
