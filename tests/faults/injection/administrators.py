"""Administrators who change channels, labels and jobs concurrently, at random times.

Each command has its own token, so the ledger's attribution identifies the record that it caused.
"""

import contextlib
import itertools
import json
import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from fedpace.deployment.connection import load_connection
from fedpace.protocol.tokens import Role
from tests.faults.history import (
    EXCLUDED_LABEL,
    RELEASE_STAGES,
    REVOCABLE_DEVICE_IDS,
    AuditEntry,
    Event,
    MetricSample,
    Run,
    draw_labels,
)
from tests.faults.injection.operator import Operator, run_fedpace

RELEASE_SETTINGS = (
    f"rollout.stages={list(RELEASE_STAGES)}",
    "rollout.stage_seconds=4",
    "rollout.report_count=4",
)
_REPEAT_TIMEOUT_SECONDS = 180.0
# Pruning keeps these versions, and the ledger their thresholds.
_RECENT_VERSION_COUNT = 10
# Most versions reach the first, a part of them the second, and hardly any the third.
_MINIMUM_DEVICE_COUNTS = (10, 100, 1000)


class Administrator:
    def __init__(
        self, operator: Operator, run: Run, name: str, seed: int, stop: threading.Event
    ) -> None:
        self.operator, self.run, self.generator = operator, run, random.Random(seed)
        self._names, self._stop = (f"{name}-{index}" for index in itertools.count()), stop
        self.directory = operator.directory.parent / "administrators" / name
        connection = load_connection(operator.directory)
        self.directory.mkdir(parents=True)
        for file_name in ("connection.toml", "ca.pem"):  # What a second operator gets.
            shutil.copy(connection.admin_directory / file_name, self.directory)
        self._issuer = connection.issuer

    def wait_randomly(self, minimum_seconds: float, maximum_seconds: float) -> bool:
        """Return False once the load has ended."""
        return not self._stop.wait(self.generator.uniform(minimum_seconds, maximum_seconds))

    def run_command(
        self,
        command: str,
        *arguments: object,
        value: int | str | None = None,
        is_change: bool = True,
        is_repeated: bool = False,
    ) -> bool:
        """Return whether it succeeded. With `is_repeated`, it is repeated after a failure."""
        name, start = next(self._names), time.monotonic()
        token = self._issuer.issue_token(Role.ADMINISTRATOR, name)
        (self.directory / "admin.token").write_text(token)
        deadline = start + is_repeated * _REPEAT_TIMEOUT_SECONDS
        words = command.split(), list(map(str, arguments))
        while not (is_confirmed := self.operator.try_command(*words, self.directory)):
            if time.monotonic() > deadline:
                break
            time.sleep(0.5)
        actor = f"administrator:{name}"
        self.run.events.append(
            Event(command, start, time.monotonic(), [], value, is_confirmed, [], actor, is_change)
        )
        if is_repeated and not is_confirmed:
            raise TimeoutError(f"{command=} failed for {_REPEAT_TIMEOUT_SECONDS} s")
        return is_confirmed


Task = Callable[[Administrator], None]


@contextlib.contextmanager
def run_administrators(
    operator: Operator, run: Run, tasks: Sequence[Task], seed: int
) -> Iterator[None]:
    stop = threading.Event()
    with ThreadPoolExecutor(len(tasks)) as executor:
        futures = [
            executor.submit(task, Administrator(operator, run, task.__name__, seed, stop))
            for task in tasks
        ]
        try:
            yield
        finally:
            stop.set()
    run.errors += [repr(error) for future in futures if (error := future.exception())]


def read_audit_entries(installation: Path) -> list[AuditEntry]:
    output = run_fedpace("audit", installation, "--json", "--count", 10**6)
    return msgspec.convert(json.loads(output), list[AuditEntry])


def release_versions(administrator: Administrator) -> None:
    """A command may find nothing to promote or to abort, and then fails."""
    for is_promoted in itertools.cycle([False, True, False]):
        if not administrator.wait_randomly(0, 2):
            return
        status = administrator.operator.get_any_status()
        if status.get("version") and not status["rollout"]["release"]:
            arguments = status["version"], "--to", "group=a", "--yes"
            administrator.run_command("rollout promote", *arguments, is_change=False)
        administrator.wait_randomly(0, 2)
        if is_promoted:
            administrator.run_command("rollout promote", "--to", "stable", is_change=False)
        else:
            administrator.run_command("rollout abort", "--no-pin", is_change=False)


def override_releases(administrator: Administrator) -> None:
    """Interrupt the publisher's own releases with promotions, aborts, pins and rollbacks."""
    generator, run_command = administrator.generator, administrator.run_command
    while True:
        for command in generator.sample(["rollout promote", "rollout abort", "pin", "rollback"], 4):
            status = {}
            while not status.get("version") or (
                command.startswith("rollout") and not status["rollout"]["release"]
            ):
                if not administrator.wait_randomly(1, 3):
                    return
                status = administrator.operator.get_any_status()
            version = max(status["version"] - generator.randrange(_RECENT_VERSION_COUNT), 0)
            if command == "rollout promote":
                run_command(command, is_change=False)
                continue
            if command == "rollback":
                is_pinned = run_command(command, version, "--yes", value=version)
            elif command == "pin" and generator.random() < 0.5:
                is_pinned = run_command(command, version, "--yes")
            else:
                is_pinned = run_command(command)
            administrator.wait_randomly(1, 4)
            run_command("unpin", is_change=is_pinned, is_repeated=True)
            administrator.wait_randomly(4, 8)


def roll_back_versions(administrator: Administrator) -> None:
    """Another administrator may have removed the pin, so `unpin` need not change anything."""
    while administrator.wait_randomly(5, 12):
        if version := administrator.operator.get_any_status().get("version"):
            version = max(version - administrator.generator.randrange(_RECENT_VERSION_COUNT), 0)
            administrator.run_command("rollback", version, "--yes", value=version)
            administrator.run_command("unpin", is_change=False, is_repeated=True)


def pin_versions(administrator: Administrator) -> None:
    while administrator.wait_randomly(1, 5):
        administrator.run_command("pin", is_change=False)
        administrator.run_command("unpin", is_change=False, is_repeated=True)


def change_labels(administrator: Administrator) -> None:
    path = administrator.directory / "labels.csv"
    while administrator.wait_randomly(0, 1):
        seed = administrator.generator.getrandbits(32)
        rows = (
            f"{device_id},{labels['group']},{labels['firmware']}\n"
            for device_id, labels in draw_labels(seed).items()
        )
        path.write_text("device_id,group,firmware\n" + "".join(rows))
        administrator.run_command("label import", path, value=seed)


def control_jobs(administrator: Administrator) -> None:
    """Each command is repeated until it succeeds, so each changes the settings once."""

    def change_setting(command: str, prefix: str, value: int | str) -> None:
        administrator.wait_randomly(1, 3)
        administrator.run_command(command, f"{prefix}{value}", value=value, is_repeated=True)

    for number, count in enumerate(itertools.cycle(_MINIMUM_DEVICE_COUNTS), 1):
        if not administrator.wait_randomly(0, 0):
            return
        change_setting("jobs configure", "epoch_count=", number)
        change_setting("jobs exclude", "", EXCLUDED_LABEL)
        change_setting("config set", "minimum_device_count=", count)
        change_setting("config set", "minimum_device_count=", 3)
        change_setting("jobs include", "", EXCLUDED_LABEL)


def inspect_and_revoke_devices(administrator: Administrator) -> None:
    for device_id in REVOCABLE_DEVICE_IDS:
        if not administrator.wait_randomly(4, 10):
            return
        administrator.run_command("receipt", device_id, value=device_id)
        administrator.run_command("revoke", device_id, "--yes", value=device_id)


def sample_metrics(administrator: Administrator) -> None:
    """Keep each distinct set of sums that any node reports."""
    run, keys = administrator.run, set()
    while administrator.wait_randomly(0.5, 1.5):
        status = administrator.operator.get_status(
            administrator.generator.randrange(run.node_count)
        )
        for model in ((status or {}).get("detection") or {}).get("models", []):
            for sums in model["labels"][:1]:
                sample = MetricSample(model["version"], sums["report_count"], sums["counters"])
                if (key := msgspec.json.encode(sample)) not in keys:
                    keys.add(key)
                    run.metric_samples.append(sample)
