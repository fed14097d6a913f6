"""The census's part of the ledger state. Its size does not depend on the size of the fleet."""

import enum

import msgspec
import numpy as np

from fedpace.serving.census.sketch import VIEW_COUNT, VIEW_SIZE

# With 170 bytes per row, the panel takes at most 0.7 MB.
MAX_PANEL_COUNT = 4096
MAX_CLUSTERING_COUNT = 8
MAX_COHORT_COUNT = 255


class Trait(enum.IntFlag):
    UPLOADS = 1  # The device has uploaded since it entered the panel.
    REPORTS_LOSS = 2
    VALIDATES = 4
    UNDECLARED = 8  # It entered by an upload, which does not show whether it validates.
    AWAITS_JOB = 16  # It has only offered to validate since it entered.


PANEL_DTYPE = np.dtype(
    [
        ("key", "<i8"),  # The first half of the device's key. The rows are sorted by it.
        ("seen_seconds", "<f8"),  # Of its last contact: an update or a logged check-in.
        ("gap_seconds", "<f4"),  # The usual time between its contacts; 0 before the second.
        ("delay_seconds", "<f4"),  # The usual time from its base version to the arrival.
        ("cohort", "u1"),  # An index into `Census.cohorts`.
        ("traits", "u1"),
        # The moving average of how the sketches of its updates differ from the fleet's.
        ("signature", "<i2", (VIEW_COUNT, VIEW_SIZE)),
        ("labels", "u1", (MAX_CLUSTERING_COUNT, VIEW_COUNT)),  # See `clusters.assign_labels`.
    ]
)


class Clustering(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """For each view, a division of the devices that were reporting at `time_seconds`."""

    time_seconds: float
    column: int  # In the panel's `labels`.
    member_count: int


class Absence(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Devices with distinct updates have stopped reporting, so the others' evidence is biased."""

    start_seconds: float  # When the census noticed it.
    absent_count: int  # Of the panel's devices.
    panel_count: int
    # Each is given only if most of the absent devices have it, and most of the others do not.
    cohort: str | None = None
    speed_class: int | None = None


class Coverage(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The evidence of successive clusterings that the devices with a trait are a biased subset."""

    bias_score: float = 0.0
    is_biased: bool = True  # A new subset has to pass one test.


class RateDrop(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The rate of check-ins has suddenly fallen below `reference_rate`, which is per second."""

    start_seconds: float
    reference_rate: float
    window_length: int  # In intervals of `CheckInRate.totals`.


class CheckInRate(msgspec.Struct, forbid_unknown_fields=True):
    total_count: int = 0  # Of the whole fleet's logged check-ins.
    totals: list[tuple[float, int]] = []  # Times and their `total_count`, oldest first.
    drop: RateDrop | None = None


class Census(msgspec.Struct, forbid_unknown_fields=True):
    rows: bytearray = bytearray()  # An array of PANEL_DTYPE.
    level: int = 0  # The panel samples one device in 2^level.
    cohorts: list[str] = msgspec.field(default_factory=lambda: [""])
    mean_direction: list[float] = []  # Of the recent sketches.
    sketch_count: int = 0
    clusterings: list[Clustering] = []  # Oldest first.
    # The panel's contacts since the last clustering, and since the last search for an absence.
    unclustered_count: int = 0
    unreviewed_count: int = 0
    coverages: dict[int, Coverage] = {}  # By trait, if enough devices have it for a test.
    absence: Absence | None = None
    return_seconds: float | None = None  # When the last absence ended.
    check_in_rate: CheckInRate = msgspec.field(default_factory=CheckInRate)
    # Devices with `Trait.AWAITS_JOB` are sampled at the larger of this and `level`.
    waiting_level: int = 0
