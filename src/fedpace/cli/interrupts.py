"""Signal handling for commands that start other processes."""

import signal


def interrupt_on_sigterm() -> None:
    """Make SIGTERM raise KeyboardInterrupt, so that the command stops its child processes."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
