"""Removes the check of device credentials, only to measure its cost. The product has no such mode.

PYTHONPATH=benchmarks/no_credentials python -m benchmarks throughput
"""

from fedpace.server.authentication import Authenticator

Authenticator.authorize_device = lambda *_: "gateway:benchmark"  # type: ignore[method-assign]
