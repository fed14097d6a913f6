"""Prepares figures for a JSON line."""

import math
from typing import Any


def round_numbers(value: Any) -> Any:
    """Return `value` with four significant digits, and None for what JSON cannot hold."""
    if isinstance(value, dict):
        return {name: round_numbers(item) for name, item in value.items()}
    if isinstance(value, list):
        return list(map(round_numbers, value))
    if isinstance(value, float):
        return float(f"{value:.4g}") if math.isfinite(value) else None
    return value
