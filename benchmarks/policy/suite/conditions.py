"""Draws a case's fleet, local training and pretraining from a generator seeded with its name."""

import math
from random import Random

from benchmarks.policy.suite.task import CLASSES, LocalTraining, Pretraining
from fedpace.simulation.scenario import Cohort, Distribution, Drift, Interruption, Scenario

_HOUR = 3600.0
_SLOW_SHARE = 0.25


def draw_log_uniform(random: Random, minimum: float, maximum: float) -> float:
    """Return a value with two significant digits."""
    return float(f"{minimum * math.pow(maximum / minimum, random.random()):.2g}")


def draw_scenario(name: str, device_count: int | None) -> Scenario:
    random = Random(f"{name} fleet")
    drawn_count = round(draw_log_uniform(random, 200, 1000))
    device_count = device_count or drawn_count
    # Larger fleets check in less often, which keeps a typical run below 10,000 jobs.
    max_interval = _HOUR * math.sqrt(max(1, device_count / 3000))
    interval = min(max(draw_log_uniform(random, 4, 8) * device_count, 300), max_interval)
    shared = {
        "check_in_interval_seconds": Distribution(round(interval / 2.5), round(interval * 2.5)),
        "upload_delay_seconds": Distribution(0.01, 6 * _HOUR, draw_log_uniform(random, 1, 60), 1.7),
        "offline_share": random.choice([0.0, 0.1, 0.3, 0.5]),
        "dropout_probability": random.choice([0.0, 0.05, 0.15]),
    }
    fast_seconds, slow_seconds = (
        draw_log_uniform(random, 10, 300),
        draw_log_uniform(random, 300, 3600),
    )
    fast_mix, slow_mix = _compute_data_mixes(random.choice([None, None, 0.7, 1.0]))
    fast_training = Distribution(fast_seconds / 4, fast_seconds * 4)
    slow_training = Distribution(slow_seconds / 2, slow_seconds * 2)
    cohorts = (
        Cohort(
            "fast", 1 - _SLOW_SHARE, training_seconds=fast_training, data_mix=fast_mix, **shared
        ),
        Cohort("slow", _SLOW_SHARE, training_seconds=slow_training, data_mix=slow_mix, **shared),
    )
    outage = Interruption(
        random.randint(1, 8) * _HOUR, random.choice([0.5, 1, 2]) * _HOUR, random.choice([0.5, 1.0])
    )
    drift = Drift(random.randint(2, 5) * _HOUR, random.choice([0.3, 0.6]))
    return Scenario(
        name=name,
        device_count=device_count,
        cohorts=cohorts,
        outages=(outage,) if random.random() < 0.25 else (),
        drifts=(drift,) if random.random() < 0.15 else (),
    )


def _compute_data_mixes(slow_rare_share: float | None) -> list[dict[str, float]]:
    """Return the fast and the slow mix, if slow devices hold that share of the rare class."""
    if slow_rare_share is None:
        return [{}, {}]
    rare_share = CLASSES[-1].share
    shares = (
        rare_share * (1 - slow_rare_share) / (1 - _SLOW_SHARE),
        rare_share * slow_rare_share / _SLOW_SHARE,
    )
    return [{"majority": 1 - share, "minority": share} for share in shares]


def draw_local_training(
    name: str, best_rate: float, max_step_count: int, min_batch_size: int
) -> LocalTraining:
    """The rate is between a tenth of `best_rate` and `best_rate`."""
    random = Random(f"{name} training")
    return LocalTraining(
        optimizer=random.choice(["sgd", "sgd", "momentum", "adam"]),
        learning_rate=best_rate * draw_log_uniform(random, 0.1, 1),
        step_count=min(random.choice([1, 2, 3, 4, 5, 8]), max_step_count),
        batch_size=max(random.choice([4, 8, 8, 16]), min_batch_size),
        median_row_count=random.choice([32, 64, 128]),
        row_count_sigma=random.choice([0.0, 0.5, 1.0]),
    )


def draw_pretraining(name: str) -> Pretraining:
    """Pretraining sees a pilot fleet, a related domain, or everything but the rare class."""
    random = Random(f"{name} pretraining")
    return random.choice(
        [
            Pretraining(device_count=20),
            Pretraining(device_count=200, drift=-random.choice([0.3, 0.6])),
            Pretraining(device_count=60, class_count=len(CLASSES) - 1),
        ]
    )
