"""The schedule in force and the devices' monthly traffic, for status and metrics."""

from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray
from prometheus_client.core import GaugeMetricFamily, Metric

from fedpace.ledger.data_usage import get_month, get_monthly_bytes
from fedpace.protocol.scheduling_status import ByteDistribution, SchedulingStatus
from fedpace.server.services import Services

# A larger table is sampled evenly, which keeps a call to about 20 ms of the event loop.
_MAX_SAMPLE_COUNT = 250_000


def summarize_scheduling(services: Services) -> SchedulingStatus:
    state, now_seconds = services.replica.state, services.replica.clock.get_time()
    rows, pace = state.devices.get_rows(), state.get_pace()
    step = 1 + len(rows) // _MAX_SAMPLE_COUNT
    uploaded, downloaded = get_monthly_bytes(
        rows[::step], get_month(state.metadata.clock, now_seconds)
    )
    return SchedulingStatus(
        deadline_seconds=pace.deadline_seconds,
        job_rate_per_second=pace.job_rate_per_second,
        admission_share=services.activity.admission.share * pace.admission_share,
        monthly_data_cap_bytes=state.settings.scheduling.monthly_data_cap_bytes,
        monthly_bytes={
            "uploaded": _summarize_bytes(uploaded),
            "downloaded": _summarize_bytes(downloaded),
            "total": _summarize_bytes(uploaded + downloaded),
        },
    )


def build_scheduling_metrics(status: SchedulingStatus) -> Iterator[Metric]:
    for name, description in {
        "deadline_seconds": "How long a device should train; 0: its whole job.",
        "job_rate_per_second": "The jobs that the fleet should start; 0: unlimited.",
        "admission_share": "The probability that this node tells a device to train.",
        "monthly_data_cap_bytes": "For each device; 0: no cap.",
    }.items():
        yield GaugeMetricFamily(f"fedpace_{name}", description, value=getattr(status, name))
    metric = GaugeMetricFamily(
        "fedpace_device_monthly_bytes",
        "Per device in this UTC month, up to its last accepted update.",
        labels=["direction", "statistic"],
    )
    for direction, distribution in status.monthly_bytes.items():
        for statistic, value in msgspec.structs.asdict(distribution).items():
            metric.add_metric([direction, statistic], value)
    yield metric


def _summarize_bytes(byte_counts: NDArray[Any]) -> ByteDistribution:
    if len(byte_counts) == 0:
        return ByteDistribution(0, 0, 0, 0)
    return ByteDistribution(
        int(byte_counts.mean()), *map(int, np.percentile(byte_counts, [50, 99, 100]))
    )
