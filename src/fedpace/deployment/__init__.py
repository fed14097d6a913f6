"""Initialization, credentials and the local launcher."""
