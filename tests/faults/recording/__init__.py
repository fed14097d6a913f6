"""Simulated devices that record every request and response."""
