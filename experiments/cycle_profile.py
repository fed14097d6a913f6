"""Divides a cycle's CPU time, with the kernel's, into parts. See journal/cycle-cpu.md.

As root, with `perf` and `openssl` installed:

    python experiments/cycle_profile.py --server-cpus 8 --processes 20 --concurrency 1000

The arguments are those of `benchmarks throughput`. It prints CPU-microseconds per cycle.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

_DURATION_SECONDS, _SAMPLE_RATE = 8, 997
# A kernel stack belongs to the first part that matches one of its frames.
_KERNEL_PARTS = {
    "fault": "exc_page_fault",
    "disk": "ext4_|blk_|iomap_|jbd2|virtblk",
    "tcp": "tcp_|inet_|net_rx|sock_",
    "wake": "futex|schedule|epoll|ep_poll|eventfd",
}
_LIBRARY_PARTS = {
    "ssl|crypto": "handshake",
    "numpy|blas|libm\\.": "numpy",
    "xxhash": "xxh3",
    "libc\\.": "libc",
}


def record_samples(options: list[str], command: list[str]) -> Iterator[tuple[str, list[list[str]]]]:
    """Yield each sample's process name and frames: address, symbol and library."""
    with tempfile.TemporaryDirectory() as directory:
        path = str(Path(directory) / "samples")
        record = ["perf", "record", "-qg", "-e", "cpu-clock", "-o", path, *options, "--", *command]
        subprocess.run(record, check=True, capture_output=True)
        script = ["perf", "script", "-i", path, "-F", "comm,ip,sym,dso"]
        text = subprocess.run(script, check=True, capture_output=True, text=True).stdout
    for sample in text.strip().split("\n\n"):
        name, *frames = sample.splitlines()
        if frames:
            yield name.strip(), [frame.split() for frame in frames]


def find_code_blocks(algorithm: str) -> set[int]:
    """libcrypto has no symbols, so return the 256-byte blocks that run `algorithm`."""
    command = ["openssl", "speed", "-seconds", "1", "-bytes", "16384", "-evp", algorithm]
    samples = record_samples(["-F", "4000"], command)
    blocks = Counter(int(top[0], 16) >> 8 for _, (top, *_) in samples if "crypto" in top[-1])
    return {block for block, count in blocks.items() if count > 10}


def classify_frames(frames: list[list[str]], code_blocks: dict[str, set[int]]) -> str:
    address, symbol, library = int(frames[0][0], 16), frames[0][1], frames[0][-1]
    if "kernel" in library:
        stack = " ".join(frame[1] for frame in frames)
        return next((part for part, key in _KERNEL_PARTS.items() if re.search(key, stack)), "sys")
    for part, blocks in code_blocks.items():
        if "libcrypto" in library and address >> 8 in blocks:
            return part
    if "memmove" in symbol or "memset" in symbol:
        return "copy"
    return next((part for key, part in _LIBRARY_PARTS.items() if re.search(key, library)), "python")


def profile_cycles(arguments: list[str]) -> None:
    code_blocks = {
        "sha256": find_code_blocks("sha256"),
        "aes": find_code_blocks("aes-128-gcm") | find_code_blocks("aes-256-gcm"),
    }
    cpu_count = int(arguments[arguments.index("--server-cpus") + 1])
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[-cpu_count:]))
    command = [sys.executable, "-m", "benchmarks", "throughput", "--audit-stride=20", *arguments]
    with subprocess.Popen(
        [*command, f"--duration={_DURATION_SECONDS}"], stdout=subprocess.PIPE
    ) as benchmark:
        children_path = Path(f"/proc/{benchmark.pid}/task/{benchmark.pid}/children")
        while benchmark.poll() is None and not any(
            b"spawn_main" in Path(f"/proc/{child}/cmdline").read_bytes()
            for child in children_path.read_text().split()
        ):
            time.sleep(0.5)
        time.sleep(6)  # The load's start delay and warm-up.
        options = ["-F", str(_SAMPLE_RATE), "-C", cpus]
        samples = list(record_samples(options, ["sleep", str(_DURATION_SECONDS - 1)]))
        report = json.loads(benchmark.communicate()[0].splitlines()[-1])
    parts: dict[str, Counter[str]] = {}
    for name, frames in samples:
        is_idle = name == "swapper" and "halt" in frames[0][1]
        group = name if re.match("fedpace|etcd|python", name) else "idle" if is_idle else "kernel"
        parts.setdefault(group, Counter())[classify_frames(frames, code_blocks)] += 1
    scale = cpu_count * 1e6 / report["cycles_per_second"] / len(samples)
    for group, counts in sorted(parts.items()):
        values = {part: round(count * scale) for part, count in counts.most_common()}
        print(group, round(counts.total() * scale), *(f"{k}={v}" for k, v in values.items() if v))
    compact_share = report.get("compact_download_count", 0) / report["acknowledged_count"]
    print(f"compact={compact_share:.2f} cpu_ms={report['cpu_ms_per_cycle']}", end=" ")
    print(f"load_ms={report['load_cpu_ms_per_cycle']} {report['cycles_per_second']} cycles/s")


if __name__ == "__main__":
    profile_cycles(sys.argv[1:])
