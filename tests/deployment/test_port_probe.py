"""A node behind a slow link counts as listening."""

import socket

from fedpace.deployment.ports import is_port_listening


def test_probe_outlasts_a_long_round_trip(monkeypatch):
    def connect_over_satellite(_, timeout_seconds):
        if timeout_seconds <= 1.5:
            raise TimeoutError
        return socket.socket()

    monkeypatch.setattr(socket, "create_connection", connect_over_satellite)
    assert is_port_listening("localhost", 8700)
