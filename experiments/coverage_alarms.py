"""False alarms and detection delays of the test for biased subsets, on synthetic fleets.

    python -m experiments.coverage_alarms FIRST_SEED SEED_COUNT

It compares the CUSUM with the threshold of 4 on one clustering that preceded it.
"""

import itertools
import sys
from unittest.mock import patch

import numpy as np

from fedpace.serving.census import coverage
from fedpace.serving.census.state import Coverage
from tests.support.census_fleet import CensusFleet

SINGLE_THRESHOLD = 4.0


def record_scores(seed, device_count, share, region_ratio, has_structure, hours):
    """The subset is random for three hours. Then the region keeps `region_ratio` of its members."""
    fleet, scores, compute = CensusFleet(device_count, seed=seed), [], coverage.compute_bias_score
    fleet.directions *= has_structure
    draws = fleet.generator.random(device_count)
    fleet.has_loss = draws < share
    fleet.run(3, 300)
    fleet.has_loss = draws < share * np.where(fleet.is_region, region_ratio, 1)

    def record_score(*tables):
        scores.append(compute(*tables))
        return scores[-1]

    with patch.object(coverage, "compute_bias_score", record_score):
        fleet.run(hours, 300)
    return np.array(scores)


def list_verdicts(scores):
    states = itertools.accumulate(scores, coverage.add_score, initial=Coverage(0.0, False))
    cusum = np.array([item.is_biased for item in states][1:], bool)
    return {"single": scores > SINGLE_THRESHOLD, "cusum": cusum}


def summarize_verdicts(runs):
    starts = [int(item.argmax()) + 1 for item in runs if item.any()]
    later = [item[item.argmax() :].mean() for item in runs if item.any()]
    return (
        f"alarm in {len(starts)}/{len(runs)}, {np.concatenate(runs).mean():.2%} of the time, "
        f"after {np.median(starts or [np.nan]):.0f}, then {np.mean(later or [np.nan]):.0%}"
    )


def main(first_seed, seed_count):
    cases = [(200, 0.3, 1, 1), (200, 0.3, 1, 0), (600, 0.15, 1, 1), (600, 0.15, 1, 0)]
    cases += [(200, 0.3, 0, 1), (200, 0.3, 0.25, 1), (600, 0.15, 0, 1), (600, 0.15, 0.25, 1)]
    for case in cases:
        seeds = range(first_seed, first_seed + seed_count)
        traces = [record_scores(seed, *case, 48 if case[2] == 1 else 12) for seed in seeds]
        verdicts = list(map(list_verdicts, traces))
        print(case, "clusterings:", sum(map(len, traces)))
        for name in verdicts[0]:
            print("   ", name, summarize_verdicts([item[name] for item in verdicts]), flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
