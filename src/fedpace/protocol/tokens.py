"""Bearer tokens, derived from an installation's root secret. Nothing is stored per device.

    role_key = HMAC-SHA256(root_secret, "{role}.{key_id}")
    claims   = "{role}.{key_id}.{generation}.{base64url(name)}"
    token    = "{claims}.{hex of the first 16 bytes of HMAC-SHA256(role_key, claims)}"

The role key of the devices is the fleet key. It cannot produce a token of another role or key_id.
"""

import base64
import enum
import functools
import hmac
import re
from typing import NamedTuple

ROOT_SECRET_BYTES = 32
_SIGNATURE_BYTES = 16
# Keys of the ledger's `minimum_generations` that are no credential's subject.
# "revocation:{random identifier}:{subject}" tells apart two revocations of the same generation.
REVOCATION_PREFIX = "revocation:"
# "link:{model name}" is odd while that model's installation is linked to this ledger's.
LINK_PREFIX = "link:"


class Role(enum.StrEnum):
    DEVICE = "device"  # Acts for the device that it names.
    GATEWAY = "gateway"  # Acts for any device.
    MONITOR = "monitor"  # Reads status, metrics and the dashboard.
    ADMINISTRATOR = "administrator"

    @property
    def is_rotated(self) -> bool:
        """Whether key rotation applies. It must not lock out the operator who performs it."""
        return self is Role.DEVICE or self is Role.GATEWAY


_ROLES = {role.value: role for role in Role}
_TOKEN_PATTERN = re.compile(
    rf"(({'|'.join(Role)})\.([0-9]{{1,9}})\.([0-9]{{1,9}})\.([A-Za-z0-9_-]+))\.([0-9a-f]+)"
)


class Claims(NamedTuple):
    role: Role
    name: str
    key_id: int = 0
    generation: int = 0


def format_readmission_subject(device_id: str) -> str:
    """Its generation is the device's when gateways were last allowed to act for that device."""
    return f"readmitted:{device_id}"


def format_subject(role: Role, name: str) -> str:
    """Return the key of a credential in the ledger's `minimum_generations`."""
    return f"{role}:{name}"


def derive_role_key(root_secret: bytes, role: Role, key_id: int) -> bytes:
    return hmac.digest(root_secret, f"{role}.{key_id}".encode(), "sha256")


def create_token(root_secret: bytes, claims: Claims) -> str:
    encoded_name = base64.urlsafe_b64encode(claims.name.encode()).rstrip(b"=").decode()
    text = f"{claims.role}.{claims.key_id}.{claims.generation}.{encoded_name}"
    return f"{text}.{_sign_text(root_secret, claims.role, claims.key_id, text)}"


def verify_token(root_secret: bytes, token: str) -> Claims | None:
    """Return the claims of an authentic token, or None. The caller checks for revocation."""
    if (match := _TOKEN_PATTERN.fullmatch(token)) is None:
        return None
    text, role_name, key_text, generation_text, encoded_name, signature = match.groups()
    role, key_id = _ROLES[role_name], int(key_text)
    if not hmac.compare_digest(signature, _sign_text(root_secret, role, key_id, text)):
        return None
    try:
        name = base64.urlsafe_b64decode(encoded_name + "==").decode()
    except ValueError:  # Signed with the fleet key by a faulty provisioning system.
        return None
    return Claims(role, name, key_id, int(generation_text))


def _sign_text(root_secret: bytes, role: Role, key_id: int, text: str) -> str:
    signer = _create_signer(root_secret, role, key_id).copy()
    signer.update(text.encode())
    return signer.digest()[:_SIGNATURE_BYTES].hex()


@functools.lru_cache(maxsize=64)
def _create_signer(root_secret: bytes, role: Role, key_id: int) -> hmac.HMAC:
    """A copy avoids OpenSSL's lookup of the algorithm, which costs more than the hashing."""
    return hmac.new(derive_role_key(root_secret, role, key_id), digestmod="sha256")
