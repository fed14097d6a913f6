"""Merges the check-in slots, the ends of jobs, the reports and the publications into one order.

At equal times a publication comes first, then a validation report, then devices by index; a device
ends its job before it checks in again.
"""

from collections.abc import Iterable, Iterator

from fedpace.ledger.rows import Rows
from fedpace.simulation.virtual.fleet import VirtualFleet
from fedpace.simulation.virtual.schedule import SlotFields

# Rows become tuples in slices that stay in the cache, and below the garbage collector's threshold.
_SLOTS_PER_CONVERSION = 256


def run_events(
    fleet: VirtualFleet, batches: Iterable[Rows], stop_times: Iterable[float]
) -> Iterator[float]:
    """Yield each of the increasing `stop_times` once every event up to it has been handled."""
    slots, ready_seconds, job_ends = _convert_slots(batches), fleet.ready_seconds, fleet.job_ends
    slot, reports = next(slots), fleet.validators.reports
    for stop_seconds in stop_times:
        while True:
            index, now_seconds = slot[0], slot[2]
            if now_seconds < ready_seconds[index]:
                slot = next(slots)
                continue
            if is_job_end := job_ends and job_ends[0] <= (now_seconds, index):
                now_seconds = job_ends[0][0]
            if is_report := reports and reports[0][0] <= now_seconds:
                now_seconds = reports[0][0]
            if (due_seconds := fleet.publication_seconds) <= now_seconds:
                if due_seconds > stop_seconds:
                    break
                fleet.publish_version()
            elif now_seconds > stop_seconds:
                break
            elif is_report:
                fleet.validators.deliver_report()
            elif is_job_end:
                fleet.end_job()
            else:
                fleet.check_in(slot)
                slot = next(slots)
        yield stop_seconds


def _convert_slots(batches: Iterable[Rows]) -> Iterator[SlotFields]:
    for batch in batches:
        for start in range(0, len(batch), _SLOTS_PER_CONVERSION):
            yield from batch[start : start + _SLOTS_PER_CONVERSION].tolist()
