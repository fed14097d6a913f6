"""Reserves ports for an installation that a subprocess creates.

With `--base-port 0`, the subprocess's reservations end when it exits, and a concurrent test can
then take a port before the node listens on it.
"""

from fedpace.deployment import ports

# Five nodes of four ports each, as `fedpace.deployment.layout` places them.
PORT_OFFSETS = [10 * node_index + index for node_index in range(5) for index in range(4)]


def reserve_base_port():
    for _ in range(100):
        [base_port] = ports.find_free_ports(1)
        other_ports = [base_port + offset for offset in PORT_OFFSETS[1:]]
        if all(ports._is_port_free(port) and ports._reserve_port(port) for port in other_ports):
            return base_port
    raise RuntimeError("found no free block of ports in 100 attempts")


def replace_base_port(arguments):
    """Return `arguments` as strings, with a reserved port in place of a `--base-port` of 0."""
    arguments = list(map(str, arguments))
    for index, argument in enumerate(arguments):
        if "--base-port=0" in (argument, f"{arguments[index - 1]}={argument}"):
            arguments[index] = f"{argument[:-1]}{reserve_base_port()}"
    return arguments
