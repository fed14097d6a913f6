"""Damage one voter's etcd files at random, and check that no acknowledged record is lost or moved.

    python -m tests.faults.etcd_fuzzer --first-seed 1 --run-count 20

A seed fixes the choices, but not the timing or the page layout, so one pass is weak evidence. Each
wait is bounded by `tests.support.waiting.TIMEOUT_SECONDS`. See journal/etcd-snapshots.md.
"""

import argparse
import asyncio
import contextlib
import json
import mmap
import os
import random
import shutil
import signal
import sys
import tempfile
import time
import traceback
from dataclasses import dataclass
from pathlib import Path

from tests.faults.injection.faults import find_failpoints
from tests.support import etcd_damage
from tests.support.etcd_cluster import NAMES, EtcdCluster
from tests.support.etcd_damage import start_on_full_disk

FILE_DAMAGES = ("flip_bit", "flip_page_header", "overwrite", "truncate", "delete")
DISK_DAMAGES = ("old_disk", "empty_disk", "full_disk")
THIRD_STATES = ("current", "behind", "removed")
_FILE_PATTERNS = ("snap/db", "snap/db", "wal/*.wal", "snap/*.snap")
# A member that misses any entry may then receive the leader's database.
_ENVIRONMENT = {"TEST_SNAPSHOT_COUNT": "10"}
_FAILPOINTS = [name for name in find_failpoints() if name.startswith("gate.")]
_FAILPOINT_TIMEOUT_SECONDS = 10.0
# bbolt's page header, and the first elements after it.
_PAGE_HEADER_BYTES = 48


@dataclass(frozen=True)
class Plan:
    damage: str
    file_pattern: str
    # The damaged member runs, and may send its database to the third.
    is_running: bool
    third_state: str
    # The third voter crashes here once, if it gets here. Empty: no crash.
    failpoint: str
    record_count: int


def draw_plan(generator: random.Random) -> Plan:
    damage = generator.choice(FILE_DAMAGES * 2 + DISK_DAMAGES)
    return Plan(
        damage=damage,
        file_pattern=generator.choice(_FILE_PATTERNS),
        is_running=damage in FILE_DAMAGES and generator.random() < 0.5,
        third_state=generator.choice(THIRD_STATES),
        failpoint=generator.choice(["", generator.choice(_FAILPOINTS)]),
        record_count=generator.choice([20, 120]),
    )


def damage_file(path: Path, damage: str, generator: random.Random) -> None:
    """Change only bytes that are in use: most of each file is preallocated zeros."""
    data = path.read_bytes().rstrip(b"\0")
    offsets = [offset for offset, value in enumerate(data) if value]
    offset = generator.choice(offsets)
    if damage == "delete":
        path.unlink()
    elif damage == "truncate":
        os.truncate(path, generator.choice([offset, path.stat().st_size - 1]))
    else:
        if damage == "flip_page_header":
            page_offset = offset - offset % mmap.PAGESIZE
            offset = min(page_offset + generator.randrange(_PAGE_HEADER_BYTES), len(data) - 1)
        replacement = bytes([data[offset] ^ 1 << generator.randrange(8)])
        with path.open("r+b") as file:  # In place, since etcd may have the file mapped.
            file.seek(offset)
            file.write(generator.randbytes(16) if damage == "overwrite" else replacement)


async def run_plan(cluster: EtcdCluster, plan: Plan, generator: random.Random) -> None:
    """Raise AssertionError for a wrong record, and TimeoutError if the voters do not recover."""
    await cluster.initialize_log(**_ENVIRONMENT)
    await cluster.append_records(plan.record_count)
    third, damaged, healthy = await _prepare_third_voter(cluster, plan.third_state, generator)
    if plan.damage == "old_disk":
        cluster.save_running_disk(damaged)
    await etcd_damage.store_records(cluster, damaged)
    cluster.kill_nodes(*{third} & set(cluster.processes))
    if not plan.is_running:
        cluster.kill_nodes(damaged, healthy)

    if plan.damage == "old_disk":
        cluster.restore_disk(damaged)
    elif plan.damage == "empty_disk":
        cluster.erase_disk(damaged)
    elif plan.damage == "full_disk":
        start_on_full_disk(cluster, damaged)
    else:
        cluster.signal_nodes(signal.SIGSTOP, *{damaged} & set(cluster.processes))
        directory = cluster.get_directory(damaged).data_directory / "member"
        damage_file(max(directory.glob(plan.file_pattern)), plan.damage, generator)
        cluster.signal_nodes(signal.SIGCONT, *{damaged} & set(cluster.processes))

    cluster.start_nodes(*{damaged, healthy} - set(cluster.processes), **_ENVIRONMENT)
    if plan.failpoint:
        cluster.start_nodes(third, FEDPACE_FAILPOINT=plan.failpoint, **_ENVIRONMENT)
        await asyncio.to_thread(cluster.processes[third].join, _FAILPOINT_TIMEOUT_SECONDS)
        cluster.kill_nodes(third)
    cluster.start_nodes(third, **_ENVIRONMENT)
    await cluster.append_records(3)
    if plan.damage == "full_disk":
        cluster.kill_nodes(damaged)
        cluster.start_nodes(damaged, **_ENVIRONMENT)
    await cluster.verify_recovery()
    # Damage that a running member hides in its memory shows at the next start.
    cluster.kill_nodes(*NAMES)
    cluster.start_nodes(*NAMES, **_ENVIRONMENT)
    await cluster.verify_recovery()


async def _prepare_third_voter(
    cluster: EtcdCluster, state: str, generator: random.Random
) -> tuple[str, str, str]:
    """Return the names of the third voter, of the one to damage, and of the healthy one."""
    third = generator.choice(NAMES)
    if state == "behind":
        _, third, _ = await etcd_damage.pause_until_snapshot_is_needed(cluster)
        cluster.kill_nodes(third)
    elif state == "removed":
        cluster.kill_nodes(third)
        await cluster.crash_at_failpoint(third, "gate.after_remove")
    damaged, healthy = generator.sample([name for name in NAMES if name != third], 2)
    return third, damaged, healthy


async def run_seed(seed: int, directory: Path) -> None:
    generator = random.Random(seed)
    async with contextlib.aclosing(EtcdCluster(directory)) as cluster:
        await run_plan(cluster, draw_plan(generator), generator)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--run-count", type=int, default=20)
    arguments, failed_seeds = parser.parse_args(), []
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.run_count):
        directory = Path(tempfile.mkdtemp(prefix=f"fedpace-fuzzer-{seed}-"))
        start, result = time.monotonic(), "passed"
        try:
            asyncio.run(run_seed(seed, directory))
            shutil.rmtree(directory)
        except Exception:
            failed_seeds.append(seed)
            result = f"FAILED, logs in {directory}\n{traceback.format_exc()}"
        plan = draw_plan(random.Random(seed))
        print(f"seed {seed}, {time.monotonic() - start:.0f} s, {plan}: {result}", flush=True)
    print(json.dumps({"run_count": arguments.run_count, "failed_seeds": failed_seeds}))
    return int(bool(failed_seeds))


if __name__ == "__main__":
    sys.exit(main())
