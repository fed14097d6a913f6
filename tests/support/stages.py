"""A labelled fleet with a release plan, on a `MemoryCoordinator`."""

from fedpace.ledger import records
from fedpace.rollout import stage_trials
from fedpace.rollout.promotion import build_due_record
from tests.support.core import MemoryCoordinator
from tests.support.rollout import change_settings, check_in, publish_update, store_labels

NORTH = [f"north-{index}" for index in range(600)]
SOUTH = [f"south-{index}" for index in range(1400)]
STAGE_SECONDS = 1000.0


def create_fleet(*assignments, format_version=records.FORMAT_VERSION):
    """Version 1 is accepted, and waits for the stages 10% and region=north."""
    coordinator = MemoryCoordinator(format_version=format_version)
    store_labels(coordinator, {name: (f"region={name[:5]}",) for name in NORTH + SOUTH})
    plan = "rollout.stages=['10%', 'Region=North']", f"rollout.stage_seconds={STAGE_SECONDS}"
    change_settings(coordinator, *plan, *assignments)
    publish_update(coordinator)
    return coordinator


def list_canary_devices(state):
    return {
        name
        for name in NORTH + SOUTH
        if check_in(state, name).inference_version > state.inference_version
    }


def apply_due_record(coordinator, delay_seconds=0.0):
    """Return the action, or None."""
    state, now_seconds = coordinator.state, coordinator.get_time() + delay_seconds
    record = build_due_record(state.metadata, "first", state.incarnations["first"], now_seconds)
    assert record is None or coordinator.apply_record(record)
    return record and record.action


def request_validations(coordinator, device_ids, now_seconds=None):
    """Let each device check in once. Yield the device_id and the trial number of each request."""
    for name in device_ids:
        state, time_seconds = coordinator.state, now_seconds or coordinator.get_time()
        if request := stage_trials.build_request(state, name, set(), time_seconds):
            assert coordinator.apply_record(request)
            yield name, stage_trials.find_comparison(state.metadata, request).number


def build_report(coordinator, device_id, trial_number, losses):
    now_seconds = coordinator.get_time()
    return records.ValidationReportRecord(now_seconds, trial_number, device_id, *losses, 16)


def collect_losses(coordinator, get_losses, device_ids=(*NORTH, *SOUTH)):
    """Return the devices that were asked. `get_losses` takes the index of a report."""
    asked_ids = []
    for name, number in request_validations(coordinator, device_ids):
        report = build_report(coordinator, name, number, get_losses(len(asked_ids)))
        assert coordinator.apply_record(report)
        assert not coordinator.apply_record(report)
        asked_ids.append(name)
    return asked_ids


def collect_reports(coordinator, get_candidate_loss, device_ids=(*NORTH, *SOUTH)):
    return collect_losses(coordinator, lambda index: (1.0, get_candidate_loss(index)), device_ids)
