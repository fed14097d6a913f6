"""Issues tokens from the root secret in an installation's `admin/` directory."""

import secrets
from pathlib import Path

import msgspec

from fedpace.deployment.private_files import write_private_file
from fedpace.errors import InputError
from fedpace.ledger.records import CredentialsRecord
from fedpace.protocol.messages import validate_device_id
from fedpace.protocol.reasons import RefusedError
from fedpace.protocol.tokens import ROOT_SECRET_BYTES, Claims, Role, create_token, format_subject
from fedpace.server.authentication import ROOT_SECRET_NAME, read_root_secret
from fedpace.server.old_copy.admin_state import TOKEN_STATE_NAME

# The name in the tokens that initialization generates.
DEFAULT_NAME = "default"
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
        self.state = CredentialsRecord()
        if (path := admin_directory / TOKEN_STATE_NAME).exists():
            try:
                self.state = msgspec.json.decode(path.read_bytes(), type=CredentialsRecord)
            except msgspec.DecodeError as error:
                raise InputError(f"{path} is invalid and can be deleted: {error}") from error

    def get_generation(self, role: Role, name: str) -> int:
        return self.state.minimum_generations.get(format_subject(role, name), 0)

    def issue_token(self, role: Role, name: str, generation: int | None = None) -> str:
        validate_name(name)
        if generation is None:
            generation = self.get_generation(role, name)
        key_id = self.state.current_key_id if role.is_rotated else 0
        return create_token(self.root_secret, Claims(role, name, key_id, generation))

    def save_state(self, state: CredentialsRecord) -> None:
        """Store `state`, and reissue the token files under it."""
        self.state, content = state, msgspec.json.encode(state).decode()
        write_private_file(self._directory / TOKEN_STATE_NAME, content)
        for role in TOKEN_FILE_NAMES:
            self.save_token_file(role)

    def save_token_file(self, role: Role, generation: int | None = None) -> None:
        token = self.issue_token(role, DEFAULT_NAME, generation)
        write_private_file(self._directory / TOKEN_FILE_NAMES[role], f"{token}\n")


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
    TokenIssuer(admin_directory).save_state(source.state if source else CredentialsRecord())


def write_root_secret(directory: Path, secret: bytes) -> None:
    write_private_file(directory / ROOT_SECRET_NAME, f"{secret.hex()}\n")
