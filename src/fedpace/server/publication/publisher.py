"""Publishes the next version.

Commit order: sums, then the checkpoint on a majority of the voters, then the record. A crash
before the record leaves only unreferenced extents. A publisher that loses a race discards its
checkpoint, and never builds on a state that the ledger did not accept.
"""

import asyncio
import time
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import structlog

from fedpace.aggregation.checkpoint import Checkpoint, SavedPolicy, decode_policy, encode_policy
from fedpace.aggregation.containment import run_contained_step
from fedpace.aggregation.minimum_devices import enforce_minimum_devices
from fedpace.aggregation.record_size import limit_record_size
from fedpace.aggregation.selection import Selection, exclude_segments, select_updates
from fedpace.aggregation.step import Publication, StepFailedError, finish_step, plan_step, skip_step
from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.retried_appends import RetriedAppends
from fedpace.extents.store import ExtentStore
from fedpace.history.checkpoints import add_served_weights, read_checkpoint, write_weights
from fedpace.ledger.defects import Defect
from fedpace.ledger.records import Extent, VersionEntry
from fedpace.ledger.updates import Outcome
from fedpace.log.ledger_log import MAX_RECORD_BYTES
from fedpace.runtime.failpoints import reach_failpoint
from fedpace.server.publication.cancellation import run_while
from fedpace.server.publication.missing_segments import MissingSegments
from fedpace.server.publication.step_process import StepProcess
from fedpace.server.publication.summation import Summation
from fedpace.server.replica.replica import Replica

_logger = structlog.get_logger()


class _Step(NamedTuple):
    incarnation: int
    selection: Selection
    parent: Checkpoint
    publication: Publication
    appends: RetriedAppends


class Publisher:
    def __init__(
        self,
        replica: Replica,
        store: ExtentStore,
        summation: Summation,
        missing: MissingSegments,
        step_process: StepProcess | None = None,
    ) -> None:
        self._step_process = step_process or StepProcess()
        self._replica, self._store, self._summation = replica, store, summation
        self._last_published: tuple[VersionEntry, Checkpoint] | None = None
        # Kept after a failed commit, so that a retry writes no second checkpoint.
        self._step: _Step | None = None
        self._lost_sequences: set[int] = set()  # The segments that the last step took as lost.
        self._missing = missing
        self._sum_seconds = 0.0  # Of the last step.
        self.last_defect: Defect | None = None  # That a step has worked around.

    async def publish_version(self) -> None:
        """Resolve the pending updates in a new version, unless the ledger moves on first."""
        self.release_obsolete_results()
        self._step = self._step or await self._compute_step()
        if self._step is not None:
            await self._commit_step(self._step)
            self._step = None

    def release_obsolete_results(self) -> None:
        """Free the uncommitted step and the cached checkpoint if the ledger has moved on."""
        step, replica = self._step, self._replica
        if step and not (
            self._is_current(step.selection)
            and step.incarnation == replica.incarnation
            and self._lost_sequences.issubset(self._missing.get_lost_sequences())
        ):
            self._step = None
        if self._last_published and self._last_published[0].version < replica.state.version:
            self._last_published = None

    async def _compute_step(self) -> _Step | None:
        replica = self._replica
        incarnation = replica.incarnation
        selection = select_updates(replica.state, replica.clock.get_time())
        # After a takeover, the previous publisher may still finish first. Waiting for the obsolete
        # step would delay the next version, and cause another takeover.
        step = await run_while(lambda: self._is_current(selection), self._run_step(selection))
        if step is None or not self._is_current(selection):
            self._log_discarded_step(selection)
            return None
        reach_failpoint("publication.after_sums")
        return _Step(incarnation, selection, *step, RetriedAppends(self._store.writer))

    async def _commit_step(self, step: _Step) -> None:
        incarnation, selection, parent, publication, appends = step
        replica = self._replica
        appends.start_attempt()
        store_time = time.monotonic()
        schema, checkpoint = selection.schema, publication.checkpoint
        vectors = [checkpoint.training]
        if checkpoint.inference is not checkpoint.training:
            vectors.append(checkpoint.inference)
        tolerance = publication.rounding_tolerance
        weights, policy_state = await asyncio.gather(
            asyncio.gather(*(write_weights(appends, schema, item, tolerance) for item in vectors)),
            self._write_policy(appends, checkpoint.policy),
        )
        reach_failpoint("publication.after_checkpoint")

        record = publication.build_record(
            node=replica.node_name,
            incarnation=incarnation,
            training=weights[0],
            inference=weights[-1],
            policy_state=policy_state,
            is_policy_reset=parent.policy is None and selection.parent.policy_state is not None,
        )
        is_valid = await replica.commit_record(record)
        reach_failpoint("publication.after_append")
        if is_valid:
            entry = record.entry
            self._last_published = entry, checkpoint
            _logger.info(
                "published",
                version=entry.version,
                applied_count=entry.applied_count,
                rejected_count=entry.rejected_count,
                duration_seconds=round(replica.clock.get_time() - entry.time_seconds, 3),
                sum_seconds=round(self._sum_seconds, 3),
                store_seconds=round(time.monotonic() - store_time, 3),
            )
        else:
            self._log_discarded_step(selection)

    def _log_discarded_step(self, selection: Selection) -> None:
        state = self._replica.state
        _logger.info(
            "discarded a step",
            parent_version=selection.parent.version,
            current_version=state.version,
            control_record_count=state.control_epoch - selection.control_epoch,
        )

    def _is_current(self, selection: Selection) -> bool:
        """Return whether the ledger could still accept a version that is built on `selection`."""
        state = self._replica.state
        return (
            state.version == selection.parent.version
            and state.control_epoch == selection.control_epoch
        )

    async def _run_step(self, selection: Selection) -> tuple[Checkpoint, Publication]:
        parent = await self._load_checkpoint(selection)
        parent = await add_served_weights(self._store.read, selection, parent)
        step = await run_contained_step(self._compute_publication, selection, parent)
        if step.defect is not None:
            _logger.error("step raised", version=selection.parent.version, exc_info=step.defect)
            self.last_defect = Defect(selection.time_seconds, f"a step raised {step.defect!r:.200}")
        return step.parent, step.publication

    async def _load_checkpoint(self, selection: Selection) -> Checkpoint:
        entry = selection.parent
        if self._last_published is not None and self._last_published[0] == entry:
            return self._last_published[1]
        checkpoint = await read_checkpoint(
            self._store.read, selection.schema, entry.training, entry.inference
        )
        if entry.policy_state is None:
            return checkpoint
        try:
            policy = decode_policy(await self._store.read(entry.policy_state))
        except CorruptionError as error:
            # A newer version deletes this policy state. After the barrier, the step is discarded.
            await self._replica.run_read_barrier()
            if self._is_current(selection):
                _logger.error("policy state is lost", version=entry.version, cause=str(error))
            return checkpoint
        return replace(checkpoint, policy=policy)

    async def _compute_publication(self, selection: Selection, parent: Checkpoint) -> Publication:
        """Weights depend on the whole buffer, so an unreadable segment restarts the step."""
        unreadable_sequences = self._missing.get_missing_sequences()
        while True:
            lost_sequences = self._lost_sequences = set(self._missing.get_lost_sequences())
            selection = exclude_segments(selection, unreadable_sequences, lost_sequences)
            if len(selection.numbers) == 0:
                raise UnavailableError("no pending segment is readable")
            selection = limit_record_size(selection, MAX_RECORD_BYTES)
            selection = enforce_minimum_devices(selection, is_paused=self._replica.state.is_paused)
            if len(selection.numbers) == 0:
                raise UnavailableError("too few segments are readable for minimum_device_count")
            if not np.any(selection.outcomes == Outcome.APPLIED):
                return skip_step(selection, parent)
            try:
                plan = await self._step_process.run_function(
                    selection, plan_step, selection, parent
                )
                start_time = time.monotonic()
                totals, unreadable_sequences = await self._summation.compute_totals(plan)
                self._sum_seconds = time.monotonic() - start_time
                if not unreadable_sequences:
                    return await self._step_process.run_function(
                        selection, finish_step, plan, totals
                    )
            except StepFailedError as error:
                _logger.error("step failed", version=selection.parent.version, cause=str(error))
                return skip_step(selection, parent)
            _logger.error("segments are unreadable", count=len(unreadable_sequences))
            self._missing.add_sequences(unreadable_sequences)

    async def _write_policy(
        self, appends: RetriedAppends, policy: SavedPolicy | None
    ) -> Extent | None:
        if policy is None:
            return None
        return await appends.append("state", [encode_policy(policy)])
