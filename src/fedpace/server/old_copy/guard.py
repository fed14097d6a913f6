"""Collects evidence that an embedded node's data is an old copy, and then stops the node.

Such a node would publish version numbers again and accept revoked tokens. A cluster's node needs
no guard, because it catches up from its peers.
"""

import asyncio
import os
import secrets
import shlex
import time
from collections.abc import Container
from contextlib import suppress
from functools import partial

import msgspec

from fedpace.errors import FedpaceError, InputError, UnavailableError
from fedpace.protocol.admin_messages import Problem
from fedpace.protocol.tokens import Role
from fedpace.runtime.durability import replace_file
from fedpace.runtime.retries import retry_until_available
from fedpace.server.directory import NodeDirectory, lock_directory
from fedpace.server.old_copy import admin_state
from fedpace.server.old_copy.archived_state import read_later_metadata
from fedpace.server.old_copy.next_version import compute_unreachable_version
from fedpace.server.old_copy.offers import OfferFilter
from fedpace.server.old_copy.suspicion import Suspicion
from fedpace.server.replica.replica import Replica

_STATE_NAME, _MARKER_NAME = "old_copy.json", "copy_marker"
_POLL_SECONDS = 1.0
_ARCHIVE_RETRY_SECONDS = 60.0
_MINIMUM_CLOCK_JUMP_SECONDS = 5.0
_MINIMUM_DISTINCT_BYTE_COUNT = 20  # A SHA-256 has 30 on average; zeroed or erased memory has one.


class _StoredState(msgspec.Struct):
    suspicion: Suspicion = msgspec.field(default_factory=Suspicion)
    # The marker's inode number and change time, which no file-level copy preserves.
    marker_identity: tuple[int, int] | None = None


class OldCopyGuard:
    """Create it once `replica` has caught up. It raises FedpaceError if the node must not serve."""

    def __init__(self, directory: NodeDirectory, replica: Replica, loaded_sequence: int) -> None:
        """`loaded_sequence` is that of the last record from before this start."""
        self._first_sequence = loaded_sequence + 1
        self._directory, self._replica = directory, replica
        self._stop_requested = asyncio.Event()
        self._state = _load_state(directory)
        self._suspicion, metadata = self._state.suspicion, replica.state.metadata
        self._admin_directory = admin_state.find_admin_directory(directory)
        if self._suspicion.stop_cause:
            raise self._create_stop_error()
        if self._admin_directory and (
            cause := admin_state.describe_later_state(self._admin_directory, metadata)
        ):
            raise self._create_error(cause, "delete that file")
        self._run_id, self._start_version = secrets.token_hex(8), metadata.version
        if self._admin_directory:
            self.check_position(admin_state.read_position(self._admin_directory))
        if self._suspicion.stop_cause:
            with suppress(OSError):  # It is stored, because each refused start appends a record.
                _save_state(directory, self._state)
            raise self._create_stop_error()
        self._start_seal = metadata.get_last_seal()
        self._reset_offers()
        now = time.time()
        self._suspicion.add_downtime(metadata, now - metadata.time_seconds, now)
        self._suspicion.is_copy |= self._state.marker_identity not in (None, self._read_identity())
        with suppress(OSError):  # A node with a full disk must still start.
            replace_file(directory.data_directory / _MARKER_NAME, b"")
            self._state.marker_identity = self._read_identity()
            _save_state(directory, self._state)

    def check_claim(self, device_id: str, version: int, digest: bytes | None = None) -> None:
        """Take an authenticated device's statement that it has received `version`."""
        state, suspicion = self._replica.state, self._suspicion
        entry = state.versions.get(version)
        is_withheld = False
        # A gateway may have relayed a version, and faulty firmware sends wrong digests. So a
        # reused version number is reported on two signs: a copy, `is_foreign`, another digest.
        is_foreign = not self._offers.may_have_offered(device_id, version)
        add_claim = partial(suspicion.add_claim, device_id, version, now := time.time())
        if version > state.version:
            is_withheld = add_claim(is_confirmed=True) and suspicion.is_copy
        elif digest is None:
            if is_foreign and suspicion.is_copy:
                add_claim(is_confirmed=False)
        elif entry is not None and digest == entry.training.digest:
            if self._offers.has_device(device_id):  # Otherwise it has only corrected its request.
                suspicion.add_correct_digest(device_id, now)
            elif version > self._last_shared_version and device_id not in suspicion.foreign_bases:
                self._offers.add_device(device_id, 0)  # A gateway relays this ledger's versions.
        elif entry is not None and sorted(digest) != sorted(entry.training.digest):  # Byte order.
            if is_foreign or (suspicion.is_copy and not self._offers.has_device(device_id)):
                add_claim(is_confirmed=False)
            if (
                is_foreign
                and suspicion.needs_digest(device_id, version, now)
                and self._is_unknown(digest)
            ):
                suspicion.add_foreign_digest(device_id, version, digest, now)
        if suspicion.stop_cause:
            self._stop_requested.set()
            raise UnavailableError("this node runs from an old copy of its data, and is stopping")
        if is_withheld:
            raise UnavailableError(
                f"this node runs from a copy of its data that lacks version={version}"
            )

    def check_highest_version(self, subject: str, device_id: str, header: str | None) -> None:
        """Take a check-in's Fedpace-Highest-Version. It is advisory, so a bad one is ignored."""
        held_version = 0
        if header and header.isascii() and header.isdigit() and len(header) < 20:
            version, is_command = int(header), device_id == admin_state.CHECK_DEVICE_ID
            if not (is_command and subject.startswith(Role.ADMINISTRATOR)):
                self.check_claim(device_id, version)
                # An upload on that version is still evidence. A later one is already a claim.
                held_version = version if version <= self._replica.state.version else 0
            elif version > self._replica.state.version:
                self._suspicion.stop_cause = f"an administrator's admin/ records version={version}"
                self._stop_requested.set()
        self._offers.add_device(device_id, held_version)

    def check_position(self, recorded: admin_state.Position | None) -> admin_state.Position:
        """Take the position that a copy of `admin/` has recorded, and return the current one."""
        position = self._build_position()
        if recorded is not None and (lost_count := position.count_lost_records(recorded)):
            self._suspicion.stop_cause = f"admin/ has seen {lost_count} later records"
            self._stop_requested.set()
        return position

    def find_problems(self) -> list[Problem]:
        description = self._suspicion.describe_claims()
        if description and time.time() < self._suspicion.end_time_seconds:
            return [Problem("old_copy_suspected", description)]
        return []

    async def run(self, own_tokens: Container[str]) -> None:
        archive_check = asyncio.create_task(self._check_archive(own_tokens))
        try:
            await self._run_until_stop()
        finally:
            archive_check.cancel()

    async def _check_archive(self, own_tokens: Container[str]) -> None:
        """After `confirm-current` it is skipped, since the other history stays in the archive."""
        if self._suspicion.dismissal_count:
            return
        read_metadata = partial(read_later_metadata, self._replica, self._start_seal, own_tokens)
        later = await retry_until_available(read_metadata, _ARCHIVE_RETRY_SECONDS)
        if later is None or later.version <= self._start_version:
            return
        if self._build_position().count_lost_records(admin_state.build_position(later, "", 0, 0)):
            self._suspicion.stop_cause = f"the archive has another version={later.version}"
            self._stop_requested.set()

    async def _run_until_stop(self) -> None:
        clock_offset = time.time() - time.monotonic()
        try:
            while not self._stop_requested.is_set():
                await asyncio.to_thread(self._record_version)
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._stop_requested.wait(), _POLL_SECONDS)
                previous_offset, clock_offset = clock_offset, time.time() - time.monotonic()
                # A virtual machine that is reverted with its memory has no other sign of it.
                if (jump_seconds := clock_offset - previous_offset) > _MINIMUM_CLOCK_JUMP_SECONDS:
                    metadata = self._replica.state.metadata
                    self._suspicion.add_downtime(metadata, jump_seconds, time.time())
                    self._reset_offers()
        finally:
            self._record_version()
            with suppress(OSError):
                _save_state(self._directory, self._state)
        raise self._create_stop_error()

    def _reset_offers(self) -> None:
        state = self._replica.state
        self._offers = OfferFilter(state.version)
        # From the same pending updates, an old copy can publish a lost version's digest again.
        self._last_shared_version = state.version + bool(state.updates.pending_count)

    def _is_unknown(self, digest: bytes) -> bool:
        """Return whether `digest` can be the SHA-256 of weights that this ledger lacks."""
        return len(set(digest)) >= _MINIMUM_DISTINCT_BYTE_COUNT and not any(
            digest == weights.digest or (weights.compact and digest == weights.compact.digest)
            for entry in reversed(self._replica.state.metadata.versions.values())
            for weights in (entry.training, entry.inference)
        )

    def _record_version(self) -> None:
        if self._admin_directory is not None:
            version = self._replica.state.version
            admin_state.raise_highest_version(self._admin_directory, version)
            admin_state.save_position(self._admin_directory, self._build_position())

    def _build_position(self) -> admin_state.Position:
        metadata, incarnation = self._replica.state.metadata, self._first_sequence
        return admin_state.build_position(metadata, self._run_id, incarnation, self._start_version)

    def _read_identity(self) -> tuple[int, int] | None:
        with suppress(OSError):
            status = (self._directory.data_directory / _MARKER_NAME).stat()
            return status.st_ino, status.st_ctime_ns
        return None

    def _create_stop_error(self) -> FedpaceError:
        path = shlex.quote(str(self._directory.root))
        return self._create_error(
            self._suspicion.stop_cause, f"run `fedpace node confirm-current {path}`"
        )

    def _create_error(self, cause: str, dismissal: str) -> FedpaceError:
        path, metadata = shlex.quote(str(self._directory.root)), self._replica.state.metadata
        source = shlex.quote(str(self._admin_directory or "ADMIN_DIRECTORY"))
        next_version = compute_unreachable_version(metadata, time.time())
        return FedpaceError(
            f"{path} is an old copy: it ends at version={metadata.version}, but {cause}. Start the "
            f"current directory if it exists. Otherwise run `fedpace export --offline {path} "
            f"backup`, then `fedpace import backup NEW_DIRECTORY --credentials-from {source} "
            f"--next-version {next_version or 'N'}` with the "
            f"layout options of `init`. If this directory is the current one, {dismissal}"
        )


def confirm_current_data(directory: NodeDirectory) -> None:
    """Let a stopped node start again, and need ten times as many devices to stop it next time."""
    with lock_directory(directory):
        state = _load_state(directory)
        if not (state.suspicion.stop_cause or state.suspicion.describe_claims()):
            raise InputError(f"no device or command has reported {directory.root} as an old copy")
        if (admin_directory := admin_state.find_admin_directory(directory)) is not None:
            (admin_directory / admin_state.POSITION_NAME).unlink(missing_ok=True)
        _save_state(directory, _StoredState(state.suspicion.dismiss_claims()))
        if os.geteuid() == 0:  # The service's user must still be able to read it.
            owner = directory.data_directory.stat()
            os.lchown(directory.data_directory / _STATE_NAME, owner.st_uid, owner.st_gid)


def _load_state(directory: NodeDirectory) -> _StoredState:
    with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeError):
        content = (directory.data_directory / _STATE_NAME).read_bytes()
        return msgspec.json.decode(content, type=_StoredState)
    return _StoredState()


def _save_state(directory: NodeDirectory, state: _StoredState) -> None:
    replace_file(directory.data_directory / _STATE_NAME, msgspec.json.encode(state))
