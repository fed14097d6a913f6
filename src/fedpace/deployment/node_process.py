"""Prepares this process to be a node, and runs the node."""

import os
import signal
import sys
import threading
from pathlib import Path

from threadpoolctl import threadpool_limits

from fedpace.deployment.bind_address import resolve_bind_host
from fedpace.deployment.limits import raise_open_file_limit
from fedpace.deployment.logs import configure_logging, ignore_standard_error_failures
from fedpace.deployment.node_files import find_node_directory, load_node_config, sync_node_files
from fedpace.runtime.allocator import configure_allocator
from fedpace.server.node import run_node

# The event loop releases the GIL for each TLS record of 16 KB. Beside a busy thread it waits this
# long to get it back, and Python's default is 5 ms. See journal/publisher-event-loop.md.
_SWITCH_INTERVAL_SECONDS = 0.0003


def run_node_process(path: Path, *, log_level: str, stop_with_parent: bool) -> None:
    """Serve the node at `path` until SIGTERM or SIGINT."""
    configure_allocator()
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    os.umask(0o077)  # A directory archive is outside the node's private directory.
    directory = find_node_directory(path)
    config = load_node_config(directory)
    sync_node_files(directory)
    ignore_standard_error_failures()
    configure_logging(config.name, log_level)
    raise_open_file_limit()
    if stop_with_parent:
        _watch_parent()
    # Idle BLAS threads spin, and would take cores from ingest.
    with threadpool_limits(1):
        run_node(directory, resolve_bind_host(config))


def _watch_parent() -> None:
    """Send SIGTERM to this process when standard input, a pipe from the parent, is closed."""

    def wait_for_parent() -> None:
        while os.read(sys.stdin.fileno(), 4096):
            pass
        os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=wait_for_parent, daemon=True).start()
