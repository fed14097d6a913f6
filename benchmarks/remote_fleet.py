"""One machine's share of `fedpace fleet`, for a fleet that no single machine can hold.

    python -m benchmarks.remote_fleet MACHINE_INDEX MACHINE_COUNT START_TIME FLEET_ARGUMENT...

Every machine gets the same arguments of `fedpace fleet`, and runs every MACHINE_COUNT-th of its
processes. Fleet time 0 is the Unix time START_TIME. The printed counts are this machine's.
"""

import sys
import time
from unittest import mock

from fedpace.cli.main import main as run_command_line
from fedpace.simulation.fleet import capacity, pool, supervisor


def run_fleet_share(machine_index: int, machine_count: int, start_time: float) -> None:
    class FleetShare(pool.FleetProcesses):
        def start_workers(self, configs):
            super().start_workers(configs[machine_index::machine_count])
            if (seconds := start_time - time.time()) < 0:
                sys.exit(f"the processes were ready {-seconds:.0f} s after {start_time=}")
            time.sleep(seconds)

    def divide_counts(function):
        return lambda process_count, device_count, model_bytes: function(
            process_count // machine_count, device_count // machine_count, model_bytes
        )

    with mock.patch.multiple(
        supervisor,
        FleetProcesses=FleetShare,
        check_capacity=divide_counts(capacity.check_capacity),
        compute_request_limit=divide_counts(capacity.compute_request_limit),
    ):
        run_command_line()


if __name__ == "__main__":
    arguments, sys.argv[1:4] = sys.argv[1:4], ["fleet"]
    run_fleet_share(int(arguments[0]), int(arguments[1]), float(arguments[2]))
