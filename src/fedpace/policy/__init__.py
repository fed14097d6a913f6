"""Aggregation policies: pure functions with explicit state."""
