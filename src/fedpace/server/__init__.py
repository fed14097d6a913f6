"""One coordinator node."""
