"""Issues tokens from the root secret in an installation's `admin/` directory."""

import itertools
import secrets
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import filelock
import msgspec

from fedpace.deployment.private_files import write_private_file
from fedpace.errors import InputError
from fedpace.ledger.records import CredentialsRecord, convert_to_oldest_format
from fedpace.ledger.state import Metadata
from fedpace.protocol.messages import validate_device_id
from fedpace.protocol.reasons import RefusedError
from fedpace.protocol.tokens import (
    LINK_PREFIX,
    REVOCATION_PREFIX,
    ROOT_SECRET_BYTES,
    Claims,
    Role,
    create_token,
    format_subject,
    verify_token,
)
from fedpace.server.authentication import ROOT_SECRET_NAME, read_root_secret
from fedpace.server.stale_data.admin_state import TOKEN_STATE_NAME

# The name in the tokens that initialization generates.
DEFAULT_NAME = "default"
# The subject in the identifier of a key rotation, whose value is the new key_id.
KEY_SUBJECT = "key"
_LOCK_FILE_NAME = "token_state.lock"
# When an import replaced its export's root secret with this one.
_REPLACEMENT_TIME_NAME = "root_key_time"
# The generations that imports took from other root secrets, by installation and root secret.
_IMPORTED_GENERATIONS_NAME = "imported_generations.json"
_ImportedGenerations = dict[str, dict[str, int]]
TOKEN_FILE_NAMES = {
    Role.ADMINISTRATOR: "admin.token",
    Role.MONITOR: "monitor.token",
    Role.GATEWAY: "gateway.token",
}


class TokenIssuer:
    """`state` is the ledger's key identifiers and generations, as this directory last saw them."""

    def __init__(self, admin_directory: Path) -> None:
        self._directory = admin_directory
        self.root_secret = read_root_secret(admin_directory)
        self.state = self._read_state()
        self._lock = filelock.FileLock(admin_directory / _LOCK_FILE_NAME, mode=0o600)
        with suppress(OSError):  # Release 0.4.0 wrote a field that the earlier ones refuse.
            if b'"attribution":null' in (admin_directory / TOKEN_STATE_NAME).read_bytes():
                with self._lock:
                    self._write_state(self._read_state())

    def get_generation(self, role: Role, name: str) -> int:
        return self.state.minimum_generations.get(format_subject(role, name), 0)

    def issue_token(self, role: Role, name: str, generation: int | None = None) -> str:
        validate_name(name)
        if generation is None:
            generation = self.get_generation(role, name)
        key_id = self.state.current_key_id if role.is_rotated else 0
        return create_token(self.root_secret, Claims(role, name, key_id, generation))

    def read_replacement_time(self) -> float:
        """Return 0 if no import created this root secret."""
        with suppress(FileNotFoundError, ValueError):
            return float((self._directory / _REPLACEMENT_TIME_NAME).read_text())
        return 0.0

    def save_replacement_time(self, time_seconds: float) -> None:
        write_private_file(self._directory / _REPLACEMENT_TIME_NAME, f"{time_seconds!r}\n")

    def read_imported_generations(self) -> _ImportedGenerations:
        """Without a valid file, an import repeats every revocation."""
        with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeError):
            content = (self._directory / _IMPORTED_GENERATIONS_NAME).read_bytes()
            return msgspec.json.decode(content, type=_ImportedGenerations)
        return {}

    def save_imported_generations(self, generations: _ImportedGenerations) -> None:
        content = msgspec.json.encode(generations).decode()
        write_private_file(self._directory / _IMPORTED_GENERATIONS_NAME, content)

    def save_state(self, state: CredentialsRecord) -> None:
        """Merge `state` with what any other command has stored, and reissue the token files."""
        with self._lock:
            self.state = merge_token_states([self._read_state(), state])
            for role in TOKEN_FILE_NAMES:
                self.save_token_file(role, self.get_generation(role, DEFAULT_NAME))
            # Last, so that after a crash the next synchronization writes the token files again.
            self._write_state(self.state)

    def save_token_file(self, role: Role, generation: int) -> None:
        """Reissue the file's personal token, or write the default one if that was revoked.

        A higher generation in the file stays: another command is about to commit it.
        """
        path, name = self._directory / TOKEN_FILE_NAMES[role], DEFAULT_NAME
        with self._lock:
            with suppress(FileNotFoundError, UnicodeError):
                claims = verify_token(self.root_secret, path.read_text("ascii").strip())
                if claims is not None and claims.role == role:
                    if claims.name == DEFAULT_NAME:
                        generation = max(generation, claims.generation)
                    elif claims.generation >= self.get_generation(role, claims.name):
                        name, generation = claims.name, claims.generation
            write_private_file(path, f"{self.issue_token(role, name, generation)}\n")

    def _write_state(self, state: CredentialsRecord) -> None:
        """The import of any earlier release must be able to read the revocations."""
        content = msgspec.json.encode(convert_to_oldest_format(state)[1]).decode()
        write_private_file(self._directory / TOKEN_STATE_NAME, content)

    def _read_state(self) -> CredentialsRecord:
        path = self._directory / TOKEN_STATE_NAME
        try:
            return msgspec.json.decode(path.read_bytes(), type=CredentialsRecord)
        except FileNotFoundError:
            return CredentialsRecord()
        except (msgspec.DecodeError, UnicodeError) as error:
            raise InputError(
                f"{path} is invalid: {error}. It lists the revocations, so restore it from a copy, "
                "or delete it only if the nodes run and `fedpace fleet-key --refresh` follows"
            ) from error


def merge_token_states(states: Sequence[CredentialsRecord | Metadata]) -> CredentialsRecord:
    """Return the maximum of each key identifier and generation. Links stay in their ledger."""
    generations: dict[str, int] = {}
    for state in states:
        for subject, generation in state.minimum_generations.items():
            if not subject.startswith(LINK_PREFIX):
                generations[subject] = max(generations.get(subject, 0), generation)
    return CredentialsRecord(
        max(state.current_key_id for state in states),
        max(state.minimum_key_id for state in states),
        generations,
    )


def get_revoked_subject(key: str) -> str:
    """Return the subject in the key of a revocation's identifier, or any other key unchanged."""
    return key.split(":", 2)[-1] if key.startswith(REVOCATION_PREFIX) else key


def build_conflict_revocation(
    own: CredentialsRecord, other: CredentialsRecord
) -> CredentialsRecord:
    """Revoke again each subject whose tokens of `own` would survive a revocation new to `own`.

    Installations that revoke one subject separately count from the same generation. Separate
    rotations likewise derive the same key, so the key is then rotated again.
    """
    own_generations, other_generations = own.minimum_generations, other.minimum_generations
    generations, key_id = {}, 0
    for key in other_generations.keys() - own_generations.keys():
        subject = get_revoked_subject(key)
        if subject == KEY_SUBJECT and own.current_key_id >= other.current_key_id:
            key_id = own.current_key_id + 1
        elif (
            (generation := own_generations.get(subject, 0)) >= other_generations.get(subject, 0) > 0
        ):
            generations[subject] = generation + 1
    return CredentialsRecord(key_id, minimum_generations=generations)


def build_unidentified_conflicts(*states: CredentialsRecord) -> CredentialsRecord:
    """As `build_conflict_revocation`, for an earlier release's changes, which lack identifiers.

    Those are revocations before format 3, and rotations before format 4. Nothing shows whether two
    ledgers share such a change, so it counts as separate.
    """
    counters = [state.minimum_generations | {KEY_SUBJECT: state.current_key_id} for state in states]
    raised = {}
    for own, other in itertools.permutations(counters):
        identified = {
            (get_revoked_subject(key), value)
            for key, value in own.items()
            if key.startswith(REVOCATION_PREFIX)
        }
        for key, value in own.items() - identified:
            if key.partition(":")[0] in (*Role, KEY_SUBJECT) and other.get(key, 0) >= value > 0:
                raised[key] = other[key] + 1
    return CredentialsRecord(raised.pop(KEY_SUBJECT, 0), minimum_generations=raised)


def describe_conflicts(revocation: CredentialsRecord) -> str:
    messages = []
    if names := sorted(revocation.minimum_generations):
        messages.append(
            "Separate revocations of the same names were merged, so their reissued tokens are "
            f"revoked too. Issue new ones for {', '.join(map(repr, names))}."
        )
    if revocation.current_key_id:
        messages.append(
            f"Separate rotations had derived the same key, so key {revocation.current_key_id} is "
            "now current. Distribute its tokens before the next `fedpace rotate-key --retire`."
        )
    return " ".join(messages)


def validate_name(name: str) -> None:
    """Raise InputError unless `name` follows the rules for a device_id."""
    try:
        validate_device_id(name)
    except RefusedError as error:
        raise InputError(error.message) from error


def create_credentials(admin_directory: Path, source: TokenIssuer | None = None) -> None:
    """Write a root secret and the default tokens: new ones, or those of `source`."""
    secret = source.root_secret if source else secrets.token_bytes(ROOT_SECRET_BYTES)
    write_root_secret(admin_directory, secret)
    issuer = TokenIssuer(admin_directory)
    issuer.save_state(source.state if source else CredentialsRecord())
    if source and (time_seconds := source.read_replacement_time()):
        issuer.save_replacement_time(time_seconds)
        issuer.save_imported_generations(source.read_imported_generations())


def write_root_secret(directory: Path, secret: bytes) -> None:
    write_private_file(directory / ROOT_SECRET_NAME, f"{secret.hex()}\n")
