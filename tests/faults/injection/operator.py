"""The operator: `fedpace` commands and the status endpoint, recorded in the history."""

import contextlib
import json
import math
import os
import random
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fedpace.deployment.connection import load_connection
from tests.faults.history import REVOCABLE_DEVICE_IDS, Event, Run

STATUS_TIMEOUT_SECONDS = 2.0
_PUBLICATION_TIMEOUT_SECONDS = 120.0


@dataclass(frozen=True, kw_only=True)
class Changes:
    """The values between which the operator switches `max_staleness` and `policy.name`."""

    low_bounds: Sequence[int] = (1, 5, 15)
    high_bounds: Sequence[int] = (25, 1000)
    policies: Sequence[str] = ()
    # This needs a workload with `follows_credentials`.
    retires_keys: bool = False


def prepend_python_path(directory: Path | str) -> str:
    return os.pathsep.join(filter(None, [str(directory), os.environ.get("PYTHONPATH")]))


def run_fedpace(
    *arguments: object, environment: Mapping[str, str] | None = None, timeout_seconds: float = 600
) -> str:
    """Return the standard output. Raise RuntimeError if the command fails or times out."""
    command = [sys.executable, "-m", "fedpace", *map(str, arguments)]
    try:
        result = subprocess.run(
            command,
            capture_output=True,
            text=True,
            env={**os.environ, **(environment or {})},
            timeout=timeout_seconds,
        )
    except subprocess.TimeoutExpired as error:
        raise RuntimeError(str(error)) from None
    if result.returncode:
        raise RuntimeError(f"{command[2:]} failed: {(result.stdout + result.stderr)[-3000:]}")
    return result.stdout


class Operator:
    def __init__(
        self,
        directory: Path,
        run: Run,
        seed: int,
        status_timeout_seconds: float = STATUS_TIMEOUT_SECONDS,
    ) -> None:
        self.directory, self._run = directory, run
        self._status_timeout_seconds = status_timeout_seconds
        self._connection = load_connection(directory)
        self._generator = random.Random(seed)
        # Settings and rollbacks are serialized, so that their order in the ledger is known.
        self._lock = threading.Lock()
        # Each is held during a command, by `run_commands` and by `change_credentials`.
        self._commands_lock, self.credentials_lock = threading.Lock(), threading.Lock()

    def reload_connection(self) -> None:
        self._connection = load_connection(self.directory)

    def get_status(self, node_index: int) -> dict[str, Any] | None:
        """Return the status of a node that is ready, or None."""
        url, connection = self._connection.urls[node_index], self._connection
        request = urllib.request.Request(
            f"{url}/v1/models/{connection.model_name}/admin/status",
            headers={"Authorization": f"Bearer {connection.admin_token}"},
        )
        opener = connection.create_url_opener()
        with contextlib.suppress(OSError):
            if self.is_ready(node_index):
                with opener.open(request, timeout=self._status_timeout_seconds) as response:
                    return dict(json.load(response))
        return None

    def is_ready(self, node_index: int) -> bool:
        url = f"{self._connection.urls[node_index]}/ready"
        with contextlib.suppress(OSError):
            # The shipped clients leave a node whose probe takes longer.
            self._connection.create_url_opener().open(url, timeout=2).close()
            return True
        return False

    def get_any_status(self) -> dict[str, Any]:
        statuses = map(self.get_status, range(self._run.node_count))
        return next(filter(None, statuses), {})

    def set_max_staleness(self, value: int) -> None:
        self._change_setting("set_max_staleness", "max_staleness", value)

    def set_policy(self, name: str) -> None:
        self._change_setting("set_policy", "policy.name", name)

    def publish_under_policy(self, name: str, version_count: int) -> None:
        """Switch to policy `name` for at least `version_count` versions, then switch back."""
        settings = json.loads(run_fedpace("config", "show", self.directory, "--json"))
        self.set_policy(name)
        deadline, last_version = time.monotonic() + _PUBLICATION_TIMEOUT_SECONDS, math.inf
        while (version := self.get_any_status().get("version")) is None or version < last_version:
            if version is not None:
                last_version = min(last_version, version + version_count)
            if time.monotonic() > deadline:
                raise TimeoutError(f"policy={name} reached version={version} of {last_version}")
            time.sleep(0.1)
        self.set_policy(settings["policy"]["name"])

    def roll_back(self) -> None:
        """It does not pin, so the checks of the gate and the hook apply to all later versions."""
        if version := self.get_any_status().get("version"):
            target = self._generator.randrange(version)
            with self._lock:
                self._record_command("rollback", target, ["rollback"], [str(target), "--no-pin"])

    @contextlib.contextmanager
    def hold_pin(self) -> Iterator[None]:
        """Roll back as the command does by default, and release that pin after the block."""
        target = self._generator.randrange(self.get_any_status()["version"])
        if not self._record_command("rollback", target, ["rollback"], [str(target)]):
            raise RuntimeError(f"the rollback to version={target} failed")
        start = time.monotonic()
        yield
        self._run.events.append(Event("confirmed_pin", start, time.monotonic(), [], target))
        run_fedpace("unpin", self.directory)

    def revoke_device(self, device_id: str) -> None:
        """The caller holds `credentials_lock`."""
        self._record_command("revoke", device_id, ["revoke"], [device_id])

    def pause_uploads(self) -> None:
        start = time.monotonic()
        is_confirmed = self.try_command(["pause"], ["--yes"])
        paused_time = time.monotonic()
        time.sleep(self._generator.uniform(0, 2))
        if is_confirmed:
            self._run.events.append(Event("confirmed_pause", paused_time, time.monotonic()))
        self._resume_uploads(start)

    @contextlib.contextmanager
    def hold_pause(self) -> Iterator[None]:
        """Keep uploads paused during the block, with no rollback or change of settings."""
        with self._commands_lock:
            start = time.monotonic()
            try:
                run_fedpace("pause", self.directory, "--yes")
                yield
            finally:
                self._resume_uploads(start)

    def run_commands(self, stop: threading.Event, changes: Changes) -> None:
        """Change the running system until `stop`, at times independent of the faults."""
        generator = self._generator
        commands = [
            lambda: self.set_max_staleness(generator.choice(changes.low_bounds)),
            lambda: self.set_max_staleness(generator.choice(changes.high_bounds)),
            self.roll_back,
            self.pause_uploads,
        ]
        if changes.policies:
            commands.append(lambda: self.set_policy(generator.choice(changes.policies)))
        while True:
            for command in generator.sample(commands, len(commands)):
                if stop.wait(generator.uniform(2, 10)):
                    return
                with self._commands_lock:
                    command()

    def change_credentials(self, stop: threading.Event, changes: Changes) -> None:
        """Revoke one device after another, and sometimes rotate or retire keys, until `stop`.

        A retirement comes 10 s after a confirmed rotation, when no request with an earlier key
        is still waiting for its response.
        """
        is_rotated = False
        for index, device_id in enumerate(REVOCABLE_DEVICE_IDS):
            if stop.wait(10 if index else 1):
                return
            with self.credentials_lock:
                self.revoke_device(device_id)
                if index % 4 == 1:
                    is_rotated = self._record_command("rotate_key", None, ["rotate-key"], [])
                elif is_rotated and changes.retires_keys:
                    key_id = load_connection(self.directory).issuer.state.current_key_id
                    is_rotated = not self._record_command(
                        "retire_keys", key_id, ["rotate-key"], ["--retire"]
                    )

    def _resume_uploads(self, pause_time: float) -> None:
        start, deadline = time.monotonic(), time.monotonic() + 180
        while not self.try_command(["resume"], []) and time.monotonic() < deadline:
            time.sleep(0.5)
        self._run.events.append(Event("resume_uploads", start, time.monotonic()))
        self._run.events.append(Event("pause_uploads", pause_time, time.monotonic()))

    def _record_command(
        self, kind: str, value: int | str | None, command: list[str], arguments: list[str]
    ) -> bool:
        start = time.monotonic()
        is_confirmed = self.try_command(command, [*arguments, "--yes"])
        self._run.events.append(Event(kind, start, time.monotonic(), [], value, is_confirmed))
        return is_confirmed

    def _change_setting(self, kind: str, key: str, value: int | str) -> None:
        with self._lock:
            self._record_command(kind, value, ["config", "set"], [f"{key}={value}"])

    def try_command(
        self, command: list[str], arguments: list[str], directory: Path | None = None
    ) -> bool:
        """A command may fail during a fault, but not with a traceback or a usage error."""
        start = time.monotonic()
        try:
            run_fedpace(*command, directory or self.directory, *arguments, timeout_seconds=90)
        except RuntimeError as error:
            failure = Event("failed_command", start, time.monotonic(), [], str(error), False)
            self._run.events.append(failure)
            if "Traceback" in str(error) or "Usage:" in str(error):
                self._run.errors.append(str(error))
            return False
        return True
