"""Compares the default policy with tuned baselines on the virtual clock; see README.md here."""
