"""Samples a Linux machine's cumulative counters, and prints one line of JSON per sample.

    python -m benchmarks.timing.sampler STOP_TIME [NODE_PROCESS_ID] > machine.jsonl

`cpu:KIND` and `queue:KIND` are the seconds for which the processes of one name ran, and for which
their main threads were runnable without a core. NODE_PROCESS_ID gets the name `ledger`.
"""

import json
import os
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

_INTERVAL_SECONDS = 0.5
_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
_KERNEL_THREAD_FLAG = 0x00200000
_TCP_COUNTERS = {"OutSegs", "RetransSegs", "ListenOverflows", "TCPTimeouts", "PassiveOpens"}


def read_machine_counters() -> dict[str, float]:
    times, disk = psutil.cpu_times(), psutil.disk_io_counters()
    # A tunnel's traffic also passes its underlying interface.
    interfaces = [item for name, item in psutil.net_io_counters(True).items() if name != "lo"]
    counters = {name: getattr(times, name) for name in ("softirq", "steal", "idle", "iowait")}
    counters |= {
        "busy": times.user + times.nice + times.system + times.irq + times.softirq,
        "system": times.system,
        "sent_mb": max((item.bytes_sent for item in interfaces), default=0) / 1e6,
        "received_mb": max((item.bytes_recv for item in interfaces), default=0) / 1e6,
        "written_mb": disk.write_bytes / 1e6,
        "read_mb": disk.read_bytes / 1e6,
        "write_count": disk.write_count,
        "disk_busy": max(item.busy_time for item in psutil.disk_io_counters(True).values()) / 1e3,
        "used_memory_mib": psutil.virtual_memory().used / 2**20,  # Not cumulative.
    }
    for name in ("snmp", "netstat"):
        lines = Path("/proc/net", name).read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith("Tcp"))
        pairs = zip(names, values, strict=True)
        counters |= {name: int(value) for name, value in pairs if name in _TCP_COUNTERS}
    return counters


def read_process_seconds(node_process_id: int) -> dict[tuple[int, str], tuple[str, float]]:
    """Return the kind and the seconds, by process and counter."""
    result = {}
    for process_id in psutil.pids():
        with suppress(OSError):
            head, tail = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)
            fields, kind = tail.split(), head.split("(", 1)[1].removeprefix("fedpace-")
            if int(fields[6]) & _KERNEL_THREAD_FLAG:
                kind = "kernel"
            kind = {node_process_id: "ledger", os.getpid(): "sampler"}.get(process_id, kind)
            result[process_id, "cpu"] = kind, sum(map(int, fields[11:13])) / _TICKS_PER_SECOND
            if kind != "kernel":
                seconds = Path(f"/proc/{process_id}/schedstat").read_text().split()
                result[process_id, "main"] = kind, int(seconds[0]) / 1e9
                result[process_id, "queue"] = kind, int(seconds[1]) / 1e9
    return result


def print_samples(stop_time: float, node_process_id: int = 0) -> None:
    totals, previous = Counter[str](), read_process_seconds(node_process_id)
    while (now := time.time()) < stop_time:
        current = read_process_seconds(node_process_id)
        for key, (kind, seconds) in current.items():
            totals[f"{key[1]}:{kind}"] += seconds - previous.get(key, (kind, 0.0))[1]
        sample, previous = {"time": now, **read_machine_counters(), **+totals}, current
        print(json.dumps({name: round(value, 2) for name, value in sample.items()}), flush=True)
        time.sleep(-time.time() % _INTERVAL_SECONDS)


if __name__ == "__main__":
    print_samples(float(sys.argv[1]), *map(int, sys.argv[2:]))
