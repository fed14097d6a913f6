"""Checks requests, `admin/` and the archive for records that this ledger lacks, and acts on them.

A ledger that has lost records would publish version numbers again and accept revoked tokens. An
embedded node stops on proof of that. A cluster can have lost records only if every voter was
restored or its import was incomplete, and then continues above the lost version numbers.
"""

import asyncio
import os
import secrets
import shlex
import time
from collections.abc import Container, Mapping
from contextlib import suppress
from functools import partial

import structlog

from fedpace.errors import FedpaceError, InputError, UnavailableError
from fedpace.ledger.records import SkipVersionsRecord
from fedpace.protocol.admin_messages import Problem
from fedpace.protocol.messages import HIGHEST_VERSION_HEADER, POSITION_HEADER
from fedpace.protocol.tokens import Role
from fedpace.runtime.retries import retry_until_available
from fedpace.server.authentication import read_root_secret
from fedpace.server.directory import NodeDirectory, lock_directory
from fedpace.server.replica.replica import Replica
from fedpace.server.stale_data import admin_state, stored_state
from fedpace.server.stale_data.archived_state import read_later_metadata
from fedpace.server.stale_data.evidence import StaleDataEvidence
from fedpace.server.stale_data.next_version import compute_skip_version, compute_unreachable_version

_POLL_SECONDS = 1.0
_ARCHIVE_RETRY_SECONDS = 60.0
# The command that brought the evidence gets its answer. Devices are refused meanwhile.
_STOP_DELAY_SECONDS = 0.5
_COPY_DESCRIPTION = (
    "the node's files were copied or changed owner since its previous start; if they were restored "
    "from a backup, it has lost the later updates and revocations"
)

_logger = structlog.get_logger()


class StaleDataGuard:
    """Create it once `replica` has caught up. It raises FedpaceError if the node must not serve."""

    def __init__(self, directory: NodeDirectory, replica: Replica, loaded_sequence: int) -> None:
        """`loaded_sequence` is that of the last record from before this start."""
        self._directory, self._replica, metadata = directory, replica, replica.state.metadata
        self._first_sequence, self._start_version = loaded_sequence + 1, metadata.version
        self._run_id, self._start_seal = secrets.token_hex(8), metadata.get_last_seal()
        self._action_requested = asyncio.Event()
        self._state = stored_state.load_state(directory.data_directory)
        self._suspicion = self._state.suspicion
        self._evidence = StaleDataEvidence(
            read_root_secret(directory.credentials_directory),
            metadata,
            self._suspicion.dismissal_count,
            replica.clock.get_time(),
        )
        self._evidence.stop_cause = self._suspicion.stop_cause
        self._admin_directory = None
        if replica.is_embedded and (admin := admin_state.find_admin_directory(directory)):
            self._admin_directory = admin
            if not self._suspicion.stop_cause:
                if cause := admin_state.describe_later_state(admin, metadata):
                    raise self._create_error(cause, "delete that file")
                self.check_position(admin_state.read_position(admin))
        self._raise_if_stopped()
        if replica.is_embedded:
            # A restore that includes admin/ leaves no other evidence unless devices send positions.
            if stored_state.is_file_copy(directory.data_directory, self._state):
                self._suspicion.copy_time_seconds = metadata.time_seconds
                _logger.warning(_COPY_DESCRIPTION)
            stored_state.renew_marker(directory.data_directory, self._state)
            self._evidence.copy_time_seconds = self._suspicion.copy_time_seconds

    def sign_position(self) -> str:
        return self._evidence.signer.sign_position(self._replica.state.metadata)

    def check_check_in(self, subject: str, device_id: str, headers: Mapping[str, str]) -> None:
        """Call it after a read barrier. Both headers are advisory, so a bad one is ignored."""
        self._check_signed_position(device_id, headers.get(POSITION_HEADER))
        text, metadata = headers.get(HIGHEST_VERSION_HEADER, ""), self._replica.state.metadata
        if not (text.isascii() and text.isdigit() and len(text) < 20):
            return
        if (version := int(text)) <= metadata.version:
            return
        if device_id == admin_state.CHECK_DEVICE_ID and subject.startswith(Role.ADMINISTRATOR):
            self._request_stop(f"an administrator's admin/ records version={version}")
        elif self._evidence.add_version(
            metadata, device_id, version, self._replica.clock.get_time()
        ):
            raise UnavailableError(
                f"{HIGHEST_VERSION_HEADER}={version} is above the current "
                f"version={metadata.version}, and a device is never given a lower one"
            )

    def check_upload(
        self, device_id: str, base_version: int, base_digest: bytes, position: str | None
    ) -> None:
        """An upload passes no read barrier, so only an embedded node can judge it."""
        if self._replica.is_embedded:
            self._check_signed_position(device_id, position)
            metadata = self._replica.state.metadata
            entry = metadata.versions.get(base_version)
            if entry is not None and entry.training.digest == base_digest:
                return
            now_seconds = self._replica.clock.get_time()
            self._evidence.add_version(metadata, device_id, base_version, now_seconds)
            self._evidence.add_digest(metadata, device_id, base_version, base_digest, now_seconds)

    def check_position(self, recorded: admin_state.Position | None) -> admin_state.Position:
        """Take the position that a copy of `admin/` has recorded, and return the current one."""
        position = self._build_position()
        if recorded is not None and (lost_count := position.count_lost_records(recorded)):
            self._request_stop(f"admin/ has seen {lost_count} later records")
        return position

    def find_problems(self) -> list[Problem]:
        metadata, now_seconds = self._replica.state.metadata, self._replica.clock.get_time()
        description = self._evidence.describe_evidence(metadata, now_seconds)
        if self._evidence.is_recent_copy(now_seconds):
            description = description or _COPY_DESCRIPTION
        return [Problem("old_copy_suspected", description)] if description else []

    async def run(self, own_tokens: Container[str]) -> None:
        archive_check = asyncio.create_task(self._check_archive(own_tokens))
        try:
            while not self._evidence.stop_cause:
                await asyncio.to_thread(self._record_version)
                await self._skip_versions_if_due()
                with suppress(TimeoutError):
                    async with asyncio.timeout(_POLL_SECONDS):
                        await self._action_requested.wait()
            await asyncio.sleep(_STOP_DELAY_SECONDS)
        finally:
            archive_check.cancel()
            self._record_version()
            self._raise_if_stopped()

    def _check_signed_position(self, device_id: str, text: str | None) -> None:
        is_lost = text and self._evidence.add_position(
            self._replica.state.metadata, device_id, text, self._replica.clock.get_time()
        )
        if self._evidence.stop_cause:
            self._action_requested.set()
            raise UnavailableError("this node runs from an old copy of its data, and is stopping")
        if is_lost:
            raise UnavailableError("this ledger lacks versions that the device holds")

    def _request_stop(self, cause: str) -> None:
        if self._replica.is_embedded:
            self._evidence.stop_cause = cause
            self._action_requested.set()

    async def _skip_versions_if_due(self) -> None:
        """Format 3 has no such record, so there the evidence is only reported."""
        metadata, now_seconds = self._replica.state.metadata, self._replica.clock.get_time()
        if cause := self._evidence.get_skip_cause(metadata):
            version = compute_skip_version(metadata, now_seconds)
            record = SkipVersionsRecord(now_seconds, metadata.control_epoch, version, cause)
            with suppress(FedpaceError):  # The next pass retries.
                if await self._replica.commit_record(record):
                    _logger.warning("skipped version numbers", version=version, cause=cause)

    async def _check_archive(self, own_tokens: Container[str]) -> None:
        """After `confirm-current` it is skipped, since the other history stays in the archive."""
        if self._suspicion.dismissal_count or not self._replica.is_embedded:
            return
        read_metadata = partial(read_later_metadata, self._replica, self._start_seal, own_tokens)
        later = await retry_until_available(read_metadata, _ARCHIVE_RETRY_SECONDS)
        if later is None or later.version <= self._start_version:
            return
        if self._build_position().count_lost_records(admin_state.build_position(later, "", 0, 0)):
            self._request_stop(f"the archive has another version={later.version}")

    def _record_version(self) -> None:
        if self._admin_directory is not None and not self._evidence.stop_cause:
            version = self._replica.state.version
            admin_state.raise_highest_version(self._admin_directory, version)
            admin_state.save_position(self._admin_directory, self._build_position())

    def _build_position(self) -> admin_state.Position:
        metadata, incarnation = self._replica.state.metadata, self._first_sequence
        return admin_state.build_position(metadata, self._run_id, incarnation, self._start_version)

    def _raise_if_stopped(self) -> None:
        if not (cause := self._evidence.stop_cause):
            return
        self._suspicion.stop_cause = cause
        with suppress(OSError):
            stored_state.save_state(self._directory.data_directory, self._state)
        path = shlex.quote(str(self._directory.root))
        raise self._create_error(cause, f"run `fedpace node confirm-current {path}`")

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
    """Dismiss the report of a file copy, and the cause for which the node has stopped.

    Only the second invalidates the devices' positions, so they still reveal an old copy.
    """
    data_directory = directory.data_directory
    with lock_directory(directory):
        suspicion = (state := stored_state.load_state(data_directory)).suspicion
        if suspicion.stop_cause:
            suspicion.dismissal_count += 1
            if (admin_directory := admin_state.find_admin_directory(directory)) is not None:
                (admin_directory / admin_state.POSITION_NAME).unlink(missing_ok=True)
        elif suspicion.copy_time_seconds is None and not stored_state.is_file_copy(
            data_directory, state
        ):
            raise InputError(f"{directory.root} was neither copied nor stopped as an old copy")
        suspicion.stop_cause, suspicion.copy_time_seconds, state.marker_identity = "", None, None
        stored_state.save_state(data_directory, state)
        if os.geteuid() == 0:  # The service's user must still be able to read it.
            owner = data_directory.stat()
            os.lchown(data_directory / stored_state.STATE_NAME, owner.st_uid, owner.st_gid)
