"""The conditions of a run, and the rate that its links allow."""

import math
from collections.abc import Sequence
from typing import Literal

import msgspec

BYTES_PER_MEGABIT, BYTES_PER_KILOBIT = 125_000, 125
_TCP_PAYLOAD_SHARE = 1448 / 1514
_COPY_COUNT = 3


class Case(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A closed loop, which measures the capacity, and then Poisson arrivals from second 0."""

    node_count: int = 3
    worker_count: int = 1
    value_count: int = 50_000
    interval_seconds: int = 4  # Between versions.

    megabits: int = 100  # Per second, node and direction.
    slow_node_number: int = 0  # That node's link has half the rate.
    capped_directions: Literal["both", "in", "out"] = "both"
    queue_ms: int = 50
    # In the host, TCP sees its own outbound queue and limits what each connection puts there.
    outbound_queue: Literal["host", "network"] = "host"
    congestion_control: str = "cubic"
    loss_percent: float = 0.0  # Of all packets, at random.
    # `round_trip_ms` lies between the nodes, between the devices and the nodes, or both.
    distant_hosts: Literal["none", "nodes", "devices", "all"] = "none"
    round_trip_ms: int = 80
    device_buffer_bytes: int = 0  # TCP's, in each direction. 0: the kernel's default.

    holds_updates: bool = False  # Devices only upload, as after an outage.
    uses_library: bool = False  # The shipped Python client instead of the load generator's.
    concurrency: int = 32  # Of the closed loop, per node.
    closed_loop_seconds: int = 12

    # The other fields concern only the arrivals.
    load_factor: float = 4.5  # Their rate over `compute_link_limit()`. 0: none.
    settling_seconds: int = 6
    open_loop_seconds: int = 24
    device_count: int = 0  # If positive, this many arrive, and the run lasts until all are done.
    expects_continue: bool = True
    device_kilobits: int = 0  # Per second, of an upload. 0: unlimited.
    slow_device_share: float = 1.0  # The devices to which `device_kilobits` applies.
    first_node_share: float = 0.0  # These devices start at the first node, the others at any.
    training_seconds: float = 0.0
    # It hits the publisher at `settling_seconds`. A rebuild is a restart with an empty disk.
    fault: Literal["none", "pause", "kill", "rebuild"] = "none"

    def list_link_megabits(self) -> list[float]:
        numbers = range(1, self.node_count + 1)
        return [self.megabits / (1 + (number == self.slow_node_number)) for number in numbers]

    def compute_link_limit(self) -> float:
        """Return the jobs per second if the links carried only downloads, uploads and copies.

        An upload is int16. A download is float32, so that no rounding trial changes its size.
        """
        upload_bytes, copy_count = 2 * self.value_count, min(self.node_count, _COPY_COUNT)
        download_bytes = 0 if self.holds_updates else 4 * self.value_count
        byte_counts = {
            "in": copy_count * upload_bytes,
            "out": (copy_count - 1) * upload_bytes + download_bytes,
        }
        job_bytes = byte_counts.get(self.capped_directions, max(byte_counts.values()))
        link_bytes = sum(self.list_link_megabits()) * BYTES_PER_MEGABIT * _TCP_PAYLOAD_SHARE
        return link_bytes / job_bytes if job_bytes else math.inf

    def override_fields(self, assignments: Sequence[str]) -> "Case":
        """Return a copy with each FIELD=VALUE of `assignments`."""
        fields = dict(assignment.partition("=")[::2] for assignment in assignments)
        return msgspec.convert(msgspec.structs.asdict(self) | fields, Case, strict=False)


CASES = {
    "jobs": Case(),
    "reconnection": Case(holds_updates=True),
    "slow-reconnection": Case(holds_updates=True, device_kilobits=250),
    "reconnection-without-expect": Case(holds_updates=True, expects_continue=False),
    "slow-node": Case(
        node_count=5, slow_node_number=2, concurrency=48, closed_loop_seconds=24, load_factor=0
    ),
}


def parse_case(text: str) -> Case:
    """`text` is a name in CASES, and any number of `,FIELD=VALUE`."""
    name, *assignments = text.split(",")
    if name not in CASES:
        raise ValueError(f"a case must start with one of {list(CASES)}, got {name!r}")
    return CASES[name].override_fields(assignments)
