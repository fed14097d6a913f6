"""The fault suite's network, with a namespace for the devices and tail-drop queues at the nodes."""

import contextlib
import ctypes
import json
import os
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from benchmarks.links.cases import Case
from tests.faults.injection.isolation import Network, run_command

_CLONE_NEWNET = 0x40000000


class CappedNetwork(Network):
    """The last host is that of all devices. Its link has no cap."""

    def __init__(self, directory: Path, case: Case) -> None:
        super().__init__(directory, case.node_count + 1)
        self.device_index, self._case = case.node_count, case
        # The direction, the start of a `tc` command, and the interface.
        self._queues: list[tuple[str, list[str], str]] = []
        for index, host in enumerate(self.hosts):
            route = f"default via {host[:-1]}1 congctl {case.congestion_control}"
            run_command(*self.get_prefix(index), "ip", "route", "replace", *route.split())
        if case.loss_percent:
            self._drop_random_packets()
        if case.distant_hosts != "none":
            domains = {
                "nodes": self.hosts[:-1],
                "devices": ["nodes"] * case.node_count + ["devices"],
                "all": self.hosts,
            }
            self.delay_links(domains[case.distant_hosts], case.round_trip_ms / 1000)
            # On busy cores, the relay's own wait would look like a full link.
            os.setpriority(os.PRIO_PROCESS, self._relay.pid, -20)
        if size := case.device_buffer_bytes:
            with self.enter_namespace(self.device_index):
                for name in ("tcp_rmem", "tcp_wmem"):
                    Path("/proc/sys/net/ipv4", name).write_text(f"{size} {size} {size}")

    @contextlib.contextmanager
    def cap_links(self) -> Iterator[None]:
        case = self._case
        for index, megabits in enumerate(case.list_link_megabits()):
            # Tokens for at least 2 ms, since timers are late on busy cores.
            burst_bytes = max(32 << 10, round(250 * megabits))
            queue = f"root tbf rate {megabits}mbit burst {burst_bytes} latency {case.queue_ms}ms"
            outbound = ("out", [*self.get_prefix(index), "tc"], "eth0")
            if case.outbound_queue == "network":
                outbound = ("out", ["tc"], _redirect_ingress(index))
            for direction, command, interface in (("in", ["tc"], f"link{index}"), outbound):
                if case.capped_directions in ("both", direction):
                    run_command(*command, "qdisc", "add", "dev", interface, *queue.split())
                    self._queues.append((direction, command, interface))
        yield
        while self._queues:
            _, command, interface = self._queues.pop()
            run_command(*command, "qdisc", "delete", "dev", interface, "root")

    def read_counters(self) -> Counter[str]:
        """Return the bytes of each direction, and the sent and dropped packets of all queues."""
        counters = Counter[str]()
        for direction, command, interface in self._queues:
            arguments = [*command, "-s", "-j", "qdisc", "show", "dev", interface, "root"]
            [queue] = json.loads(subprocess.check_output(arguments))
            counters.update(packets=queue["packets"], drops=queue["drops"])
            counters[direction] += queue["bytes"]
        return counters

    @contextlib.contextmanager
    def enter_namespace(self, index: int) -> Iterator[None]:
        """Move this thread, and for their whole life the processes that it starts, to a host."""
        with (
            open("/proc/thread-self/ns/net", "rb") as own_file,
            self._namespace_paths[index].open("rb") as host_file,
        ):
            _set_namespace(host_file)
            try:
                yield
            finally:
                _set_namespace(own_file)

    def close(self) -> None:
        run_command("umount", *self._namespace_paths)

    def _drop_random_packets(self) -> None:
        for index in range(len(self.hosts)):  # Or one drop would hit up to 44 segments.
            run_command(*self.get_prefix(index), "ip", "link", "set", "eth0", "gso_max_segs", 1)
        # A delayed packet is forwarded twice, and only once from a link.
        rule = f'iifname "link*" numgen random mod 10000 < {round(100 * self._case.loss_percent)}'
        chain = f"chain loss {{ type filter hook forward priority 0; {rule} drop; }}"
        run_command("nft", f"table ip links {{ {chain}; }}")


def _redirect_ingress(index: int) -> str:
    """Return a new interface whose queue holds what node `index` has sent."""
    link, interface = f"link{index}", f"queue{index}"
    for command in (
        f"ip link add {interface} txqueuelen 20000 up type ifb",
        f"tc qdisc add dev {link} ingress",
        f"tc filter add dev {link} ingress protocol ip u32 match u32 0 0"
        f" action mirred egress redirect dev {interface}",
    ):
        run_command(*command.split())
    return interface


def _set_namespace(file: BinaryIO) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), _CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), f"setns failed for path={file.name}")
