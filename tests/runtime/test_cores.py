"""The time that a process waits for a core."""

import os
import subprocess
import sys

_CODE = """
import os, time
from fedpace.runtime.cores import read_cpu_wait_seconds
start_seconds, child_id = read_cpu_wait_seconds(), os.fork()
end_time = time.process_time() + 0.2
while time.process_time() < end_time:
    pass
if child_id:
    print(read_cpu_wait_seconds() - start_seconds)
"""


def test_competitor_on_the_same_core_counts_as_wait_time():
    command = ["taskset", "-c", str(min(os.sched_getaffinity(0))), sys.executable, "-c", _CODE]
    # Each of the two processes waits while the other uses its 0.2 s.
    assert float(subprocess.check_output(command, timeout=300)) > 0.05
