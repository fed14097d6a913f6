"""Decides which version devices are served. No I/O; time is an argument."""
