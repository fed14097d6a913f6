"""Sockets, TLS, HTTP connections and peer calls."""
