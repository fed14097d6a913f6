"""Collects from a running node and its peers what `fedpace.monitoring` reports."""
