"""A network namespace and a file system for each node. Needs root, iproute2 and e2fsprogs.

A scenario first enters private network, mount and PID namespaces, so that nothing here changes
the host, and the kernel removes all of it when the scenario ends.
"""

import contextlib
import fcntl
import functools
import itertools
import os
import shutil
import struct
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

from fedpace.runtime.durability import sync_path
from tests.faults.injection import link_delay

# The shell is the namespace's init process, and reaps the etcd processes of killed nodes.
UNSHARE_COMMAND = [
    *["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c"],
    'ip link set lo up && "$@"; exit $?',
    "sh",
]
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


@functools.cache
def is_isolation_available() -> bool:
    programs = ("unshare", "nsenter", "ip", "mkfs.ext4", "fsfreeze")
    return (
        os.geteuid() == 0
        and all(map(shutil.which, programs))
        and os.path.exists("/dev/loop-control")
        and subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode == 0
    )


def run_command(*arguments: object) -> None:
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL)


class Network:
    """The scenario's own namespace holds the devices and routes between the nodes."""

    def __init__(self, directory: Path, node_count: int) -> None:
        if os.getppid() != 1:
            raise RuntimeError("Network must be created in a process that UNSHARE_COMMAND started")
        self.hosts = [f"10.201.{index}.2" for index in range(node_count)]
        self._namespace_paths = [directory / f"namespace.{index}" for index in range(node_count)]
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for index, path in enumerate(self._namespace_paths):
            path.touch()
            run_command("unshare", f"--net={path}", "true")
            link, gateway, prefix = f"link{index}", f"10.201.{index}.1", self.get_prefix(index)
            run_command("ip", *f"link add {link} type veth peer name eth0 netns".split(), path)
            for command in (f"addr add {gateway}/24 dev {link}", f"link set {link} up"):
                run_command("ip", *command.split())
            for command in (
                f"addr add {self.hosts[index]}/24 dev eth0",
                "link set lo up",
                "link set eth0 up",
                f"route add default via {gateway}",
            ):
                run_command(*prefix, "ip", *command.split())

    def delay_links(self, domains: Sequence[str], round_trip_seconds: float) -> None:
        """Delay the packets between nodes of different domains, until the scenario ends."""
        device = link_delay.DEVICE_NAME
        for command in (
            f"tuntap add {device} mode tun",
            f"link set {device} txqueuelen 20000 up",
            f"route add default dev {device} table 7",
        ):
            run_command("ip", *command.split())
        for name in ("all", device):  # The packets return from another device than their route's.
            Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
        for (index, domain), (other, other_domain) in itertools.permutations(enumerate(domains), 2):
            if domain != other_domain:  # Later rules, which drop packets, take precedence.
                run_command(
                    "ip", *f"rule add iif link{index} to {self.hosts[other]} table 7".split()
                )
        self._relay = subprocess.Popen(
            [sys.executable, "-I", link_delay.__file__, str(round_trip_seconds / 2)]
        )

    def get_prefix(self, node_index: int) -> list[str]:
        return ["nsenter", f"--net={self._namespace_paths[node_index]}"]

    @contextlib.contextmanager
    def drop_packets(self, links: list[tuple[int, int]], ports: Sequence[int]) -> Iterator[None]:
        """Silently drop what the first node of each pair sends to the second's `ports`, or all."""
        selectors = [["ipproto", "tcp", "dport", str(port)] for port in ports] or [[]]
        rules = [
            ["from", self.hosts[source], "to", self.hosts[destination], *selector, "blackhole"]
            for source, destination in links
            for selector in selectors
        ]
        for rule in rules:
            run_command("ip", "rule", "add", *rule)
        try:
            yield
        finally:
            for rule in rules:
                run_command("ip", "rule", "del", *rule)


class Disk:
    """An ext4 file system in a sparse file, mounted on a node's data directory."""

    def __init__(self, directory: Path, size_bytes: int, image_path: Path | None = None) -> None:
        self._directory, self._image_path = directory, image_path or directory.with_suffix(".img")
        with self._image_path.open("wb") as image:
            image.truncate(size_bytes)
        run_command("mkfs.ext4", "-q", "-m", "0", "-d", directory, self._image_path)
        self.mount()

    def mount(self) -> None:
        run_command("mount", "-o", "loop,noinit_itable,discard", self._image_path, self._directory)

    def unmount(self) -> None:
        run_command("umount", self._directory)

    def close(self) -> None:
        self.unmount()

    def cut_power(self) -> None:
        """Fail every further write, and discard whatever has not been fsynced."""
        descriptor = os.open(self._directory, os.O_RDONLY)
        try:
            flags = struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def block_writes(self) -> Iterator[None]:
        run_command("fsfreeze", "--freeze", self._directory)
        try:
            yield
        finally:
            run_command("fsfreeze", "--unfreeze", self._directory)

    def limit_free_space(self, free_bytes: int) -> contextlib.AbstractContextManager[None]:
        return _fill_file_system(self._directory, free_bytes)


class ThinDisk(Disk):
    """A disk whose image is in a pool of memory, which can run out while the disk has space."""

    def __init__(self, directory: Path, size_bytes: int) -> None:
        self._pool_directory = directory.with_suffix(".pool")
        self._pool_directory.mkdir()
        options = f"size={size_bytes + (1 << 20)}"
        run_command("mount", "-t", "tmpfs", "-o", options, "none", self._pool_directory)
        super().__init__(directory, size_bytes, self._pool_directory / "disk.img")
        # The journal and the inode tables stay allocated, since fstrim releases only free blocks.
        run_command("fallocate", "--length", size_bytes, self._image_path)
        run_command("fstrim", directory)

    def close(self) -> None:
        super().close()
        run_command("umount", "--lazy", self._pool_directory)

    def fail_writes(self) -> contextlib.AbstractContextManager[None]:
        """A write to a new block fails with O_DIRECT, and otherwise at its fsync."""
        return _fill_file_system(self._pool_directory, 0)


@contextlib.contextmanager
def _fill_file_system(directory: Path, free_bytes: int) -> Iterator[None]:
    path = directory / "filler"
    with path.open("wb") as file:
        offset = 0
        for _ in range(3):  # The node may allocate or free blocks meanwhile.
            length = shutil.disk_usage(directory).free - free_bytes
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), offset, max(length, 1))
            offset += max(length, 1)
    try:
        yield
    finally:
        path.unlink()
        sync_path(directory)  # Otherwise a power loss brings the file back.
