"""The part of the cluster's status that describes scheduling and data use."""

import msgspec


class ByteDistribution(msgspec.Struct, frozen=True):
    """Over the devices that have an accepted update."""

    mean: int
    median: int
    percentile_99: int
    maximum: int


class SchedulingStatus(msgspec.Struct, frozen=True):
    """A limit of 0 means none."""

    deadline_seconds: float
    job_rate_per_second: float
    admission_share: float  # At the answering node's latest check-in.
    monthly_data_cap_bytes: int
    monthly_bytes: dict[str, ByteDistribution]  # "uploaded", "downloaded" and "total".
