"""Evaluation hooks for tests."""

import os
import time


def measure_distance(tensors):
    """The loss is 1 plus the first weight's distance from 1. Above 50 it fails; above 500, hard."""
    value = float(tensors["weights"][0])
    if value > 500:
        os._exit(1)
    if value > 50:
        raise ValueError(f"value={value} is too large")
    return {"loss": 1 + abs(value - 1), "value": value}


def wait_for_release(tensors):
    """Blocks until the file that $RELEASE_PATH names exists."""
    while not os.path.exists(os.environ["RELEASE_PATH"]):
        time.sleep(0.05)
    return 1.0
