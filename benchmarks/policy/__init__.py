"""Compares the default policy with tuned baselines on the virtual clock; see docs/policy.md."""
