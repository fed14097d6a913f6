"""Prints the best local rate of each problem, as `benchmarks.policy.suite.calibration` finds it.

Usage: python -m benchmarks.policy.scale.calibration PROBLEM...
"""

import sys
from functools import partial

from benchmarks.policy.scale.task import ScaleTask
from benchmarks.policy.suite.calibration import find_best_rate

if __name__ == "__main__":
    for problem in sys.argv[1:]:
        print(problem, find_best_rate(partial(ScaleTask, 0, problem)), flush=True)
