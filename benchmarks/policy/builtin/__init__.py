"""The checks on the built-in tasks: the original 24 cases, and the stability checks."""
