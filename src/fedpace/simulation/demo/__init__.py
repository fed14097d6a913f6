"""The demo: an installation, a fleet, a failure and a replay, in one command."""
