"""The device, administration and status endpoints."""
