"""A network namespace and a file system for each node. Needs root, iproute2 and e2fsprogs.

A scenario first enters private network, mount and PID namespaces, so that nothing here changes
the host, and the kernel removes all of it when the scenario ends.
"""

import contextlib
import fcntl
import functools
import os
import shutil
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from fedpace.runtime.durability import sync_path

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

    def get_prefix(self, node_index: int) -> list[str]:
        return ["nsenter", f"--net={self._namespace_paths[node_index]}"]

    @contextlib.contextmanager
    def drop_packets(self, links: list[tuple[int, int]]) -> Iterator[None]:
        """Silently drop what the first node of each pair sends to the second."""
        rules = [
            ["from", self.hosts[source], "to", self.hosts[destination], "blackhole"]
            for source, destination in links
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

    def __init__(self, directory: Path, size_bytes: int) -> None:
        self._directory, self._image_path = directory, directory.with_suffix(".img")
        with self._image_path.open("wb") as image:
            image.truncate(size_bytes)
        run_command("mkfs.ext4", "-q", "-m", "0", "-d", directory, self._image_path)
        self.mount()

    def mount(self) -> None:
        run_command("mount", "-o", "loop,noinit_itable,discard", self._image_path, self._directory)

    def unmount(self) -> None:
        run_command("umount", self._directory)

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

    @contextlib.contextmanager
    def limit_free_space(self, free_bytes: int) -> Iterator[None]:
        path = self._directory / "filler"
        with path.open("wb") as file:
            offset = 0
            for _ in range(3):  # The node may allocate or free blocks meanwhile.
                length = shutil.disk_usage(self._directory).free - free_bytes
                with contextlib.suppress(OSError):
                    os.posix_fallocate(file.fileno(), offset, max(length, 1))
                offset += max(length, 1)
        try:
            yield
        finally:
            path.unlink()
            sync_path(self._directory)  # Otherwise a power loss brings the file back.
