"""Replaces an installation's certificates with ones that expire early."""

import datetime
from pathlib import Path
from unittest.mock import patch

from fedpace.deployment import certificates
from fedpace.deployment.node_files import load_node_config, write_certificate
from fedpace.server.directory import NodeDirectory


def issue_certificate(node_directory: Path, lifetime_seconds: float) -> None:
    """A negative `lifetime_seconds` gives an expired certificate."""
    node, admin_directory = NodeDirectory(node_directory), node_directory.with_name("admin")
    with patch.object(certificates, "NODE_LIFETIME", datetime.timedelta(seconds=lifetime_seconds)):
        write_certificate(node, load_node_config(node), admin_directory, keeps_key=True)
