"""`deploy/peer-routes.sh`, in a private network namespace."""

import subprocess

import pytest

from tests.support.protocol_vectors import REPOSITORY_DIRECTORY

_UNSHARE_COMMAND = "unshare", "--net", "--map-root-user", "sh", "-ec"
_SETUP_SCRIPT = """
ip link add first type veth peer name second
ip link set first up
ip link set second up
ip address add 192.0.2.10/24 dev first
ip route add default via 192.0.2.1
ip route add 198.51.100.8 via 192.0.2.8
"""
_SCRIPT = """
sh "$0" 198.51.100.7 198.51.100.8
ip route replace default via 192.0.2.2
sh "$0" 198.51.100.7 198.51.100.8
ip -oneline route show 198.51.100.7
ip -oneline route show 198.51.100.8
"""


def test_second_run_follows_the_gateway_and_keeps_an_operators_route():
    if subprocess.run([*_UNSHARE_COMMAND, _SETUP_SCRIPT], capture_output=True).returncode:
        pytest.skip("this machine has no `ip` or allows no network namespace")
    command = [*_UNSHARE_COMMAND, _SETUP_SCRIPT + _SCRIPT]
    output = subprocess.check_output([*command, REPOSITORY_DIRECTORY / "deploy/peer-routes.sh"])
    routes = output.decode().splitlines()
    assert [route.split()[2] for route in routes] == ["192.0.2.2", "192.0.2.8"]
    assert all("rto_min" in route for route in routes)
