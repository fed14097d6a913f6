"""A model of channels, labels and job control as documented, with none of the product's code.

The ledger supplies the order of the changes, and the administrators' commands their content.
"""

import bisect
import hashlib
import itertools
import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field, replace

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.history import Event, LedgerRecord, Request, draw_labels


@dataclass(frozen=True)
class ControlState:
    """The state after `record`."""

    record: LedgerRecord = field(default_factory=lambda: LedgerRecord("initial"), repr=False)
    version: int = 0
    stable_version: int = 0
    canary_version: int | None = None
    stages: tuple[str, ...] = ()
    # Devices that the release selected under earlier labels.
    canary_ids: frozenset[str] = field(default=frozenset(), repr=False)
    labels: Mapping[str, Mapping[str, str]] = field(default_factory=dict, repr=False)
    is_pinned: bool = False
    excluded: frozenset[str] = frozenset()
    configuration: Mapping[str, float] | None = None
    minimum_device_count: int = 1

    def is_selected(self, device_id: str, selector: str) -> bool:
        if selector.endswith("%"):
            digest = hashlib.blake2b(device_id.encode(), digest_size=16).digest()
            position = int.from_bytes(digest[:8], "little", signed=True) / 2**64 + 0.5
            return position < float(selector[:-1]) / 100
        name, value = selector.split("=")
        return self.labels.get(device_id, {}).get(name) == value

    def is_canary(self, device_id: str) -> bool:
        is_selected = any(self.is_selected(device_id, stage) for stage in self.stages)
        return is_selected or device_id in self.canary_ids

    def is_excluded(self, device_id: str) -> bool:
        return any(self.is_selected(device_id, selector) for selector in self.excluded)

    def get_served_version(self, device_id: str) -> int | None:
        return self.canary_version if self.is_canary(device_id) else self.stable_version


def list_control_states(evidence: Evidence) -> list[ControlState]:
    commands = {event.actor: event for event in evidence.run.events if event.actor}
    states = [ControlState()]
    for record in evidence.history.records:
        if record.entry or record.attribution or record.type in ("channel", "rollback"):
            state = _apply_record(states[-1], record)
            if record.attribution and (command := commands.get(record.attribution.actor)):
                state = _apply_command(state, command)
            states.append(replace(state, record=record))
    return states


def get_publication_states(evidence: Evidence) -> dict[int, ControlState]:
    """Return the state in which each version was published."""
    return {state.version: state for state in reversed(list_control_states(evidence))}


def match_check_ins(
    evidence: Evidence,
    verdict: Verdict,
    is_consistent: Callable[[ControlState, Request], bool],
    message: str,
) -> Iterator[tuple[ControlState, Request]]:
    """Require that the check-ins are linearizable, and yield each with its earliest state.

    That state has the reply's version. It precedes neither the state of a check-in nor the record
    of a command that had ended before the request was sent.
    """
    states = list_control_states(evidence)
    versions = [state.version for state in states]
    first_indexes = {
        state.record.attribution.actor: index
        for index, state in reversed(list(enumerate(states)))
        if state.record.attribution
    }
    commands = sorted(
        (event.end, first_indexes[event.actor])
        for event in evidence.run.events
        if event.is_confirmed and event.actor in first_indexes
    )
    command_ends = [-math.inf, *(end for end, _ in commands)]
    command_indexes = [0, *itertools.accumulate((index for _, index in commands), max)]
    reply_ends, reply_indexes = [-math.inf], [0]
    for request in evidence.requests:
        if request.response.inference_version is None:
            continue
        version = request.response.version or 0
        first_index = max(
            bisect.bisect_left(versions, version),
            command_indexes[bisect.bisect_left(command_ends, request.start) - 1],
            reply_indexes[bisect.bisect_left(reply_ends, request.start) - 1],
        )
        indexes = range(first_index, bisect.bisect_right(versions, version))
        index = next((item for item in indexes if is_consistent(states[item], request)), None)
        verdict.require(index is not None, message, request, states[indexes.start : indexes.stop])
        if index is not None:
            reply_ends.append(request.end)
            reply_indexes.append(max(reply_indexes[-1], index))
            yield states[index], request


def _apply_record(state: ControlState, record: LedgerRecord) -> ControlState:
    if record.entry:
        return replace(state, version=record.entry.version)
    if record.type == "rollback":  # Administrators roll back with the default, which pins.
        state = replace(state, version=state.version + 1, is_pinned=True)
        return _set_stable_version(state, state.version)
    if record.action == "abort":
        state = replace(state, version=state.version + 2, is_pinned=record.is_pinned)
        return _set_stable_version(state, state.version - 1)
    if record.action in ("pin", "unpin"):
        state = replace(state, is_pinned=record.action == "pin")
    if record.stage:
        return replace(state, canary_version=record.version, stages=(*state.stages, record.stage))
    if record.action and record.version is not None:
        return _set_stable_version(state, record.version)
    return state


def _set_stable_version(state: ControlState, version: int) -> ControlState:
    if state.canary_version is not None and state.canary_version <= version:
        state = replace(state, canary_version=None, stages=(), canary_ids=frozenset())
    return replace(state, stable_version=version)


def _apply_command(state: ControlState, command: Event) -> ControlState:
    match command.kind, command.value:
        case "label import", int(seed):
            canary_ids = frozenset(filter(state.is_canary, state.labels))
            return replace(state, labels=draw_labels(seed), canary_ids=canary_ids)
        case "jobs configure", int(number):
            return replace(state, configuration={"epoch_count": number})
        case "jobs exclude", str(selector):
            return replace(state, excluded=state.excluded | {selector})
        case "jobs include", str(selector):
            return replace(state, excluded=state.excluded - {selector})
        case "config set", int(count):
            return replace(state, minimum_device_count=count)
    return state
