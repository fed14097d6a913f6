"""Tunes the published baselines on a scenario, and compares policies on the same fleet."""
