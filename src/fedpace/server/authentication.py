"""Checks a request's Authorization header against the root secret and the ledger's revocations.

No message repeats any part of a token that has not been verified, or any signature.
"""

import base64
import functools
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from fedpace.errors import InputError
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.protocol.signatures import ModelSigner
from fedpace.protocol.tokens import (
    ROOT_SECRET_BYTES,
    Claims,
    Role,
    format_readmission_subject,
    format_subject,
    verify_token,
)

ROOT_SECRET_NAME = "root.key"
# A check-in and the ranges of its download follow each other closely.
_CACHED_HEADER_COUNT = 4096


class DeviceRevokedError(RefusedError):
    """A readmission ends it, so only a state from after a read barrier proves it."""


class Revocations(Protocol):
    """The ledger's metadata, or a worker's view of it."""

    @property
    def minimum_key_id(self) -> int: ...

    @property
    def minimum_generations(self) -> Mapping[str, int]: ...


def read_root_secret(credentials_directory: Path) -> bytes:
    path = credentials_directory / ROOT_SECRET_NAME
    try:
        secret = bytes.fromhex(path.read_text(encoding="ascii"))
    except ValueError:
        secret = b""
    if len(secret) != ROOT_SECRET_BYTES:
        raise InputError(f"{path} must hold {2 * ROOT_SECRET_BYTES} hexadecimal digits")
    return secret


class Authenticator:
    """Both methods raise RefusedError with UNAUTHENTICATED or FORBIDDEN."""

    def __init__(self, credentials_directory: Path) -> None:
        self._root_secret = read_root_secret(credentials_directory)
        self.model_signer = ModelSigner(self._root_secret)
        # Only signatures are cached, and only valid ones. Revocation is checked on every request.
        self._verify_header = functools.lru_cache(_CACHED_HEADER_COUNT)(self._verify_signature)

    def authorize_device(
        self,
        metadata: Revocations,
        header: str | None,
        device_id: str | None,
        *,
        read_only: bool = False,
    ) -> str:
        """Return the subject of a credential that may act for `device_id` (None: any device).

        With `read_only`, a gateway or an administrator may also name a revoked device.
        """
        _check_not_basic(header)
        claims, subject = self._authenticate_header(metadata, header)
        if claims.role is Role.DEVICE:
            if device_id is not None and device_id != claims.name:
                raise RefusedError(
                    Reason.FORBIDDEN,
                    f"the token of device {claims.name!r} cannot act for device_id={device_id!r}",
                )
        elif claims.role is Role.MONITOR:
            raise RefusedError(Reason.FORBIDDEN, "a monitor token cannot use the device API")
        elif device_id is not None and not read_only and is_device_revoked(metadata, device_id):
            raise DeviceRevokedError(
                Reason.FORBIDDEN,
                f"device_id={device_id!r} is revoked; only its own new token can act for it, "
                "until `fedpace readmit`",
            )
        return subject

    def authorize_administrator(
        self, metadata: Revocations, header: str | None, *, read_only: bool = False
    ) -> str:
        """Return the subject of an administrator token, or with `read_only` of a monitor token."""
        if not read_only:
            _check_not_basic(header)
        claims, subject = self._authenticate_header(metadata, header)
        role = claims.role
        if role is not Role.ADMINISTRATOR and not (read_only and role is Role.MONITOR):
            expected = "administrator or monitor" if read_only else "administrator"
            raise RefusedError(
                Reason.FORBIDDEN, f"this endpoint needs an {expected} token, got role={role}"
            )
        return subject

    def identify_administrator(self, header: str | None) -> Claims | None:
        """Return the claims of an administrator token, even a revoked one. It permits nothing."""
        with suppress(RefusedError):
            _check_not_basic(header)
            claims, _ = self._verify_header(header or "")
            return claims if claims.role is Role.ADMINISTRATOR else None
        return None

    def _authenticate_header(self, metadata: Revocations, header: str | None) -> tuple[Claims, str]:
        if not header:
            raise RefusedError(
                Reason.UNAUTHENTICATED, "the header 'Authorization: Bearer TOKEN' is missing"
            )
        claims, subject = self._verify_header(header)
        # key_id has no upper bound: a node that has yet to apply a rotation accepts its tokens.
        if claims.key_id < metadata.minimum_key_id and claims.role.is_rotated:
            raise RefusedError(
                Reason.UNAUTHENTICATED,
                f"the token's key_id={claims.key_id} is retired; "
                f"minimum_key_id={metadata.minimum_key_id}",
            )
        if claims.generation < metadata.minimum_generations.get(subject, 0):
            raise RefusedError(
                Reason.UNAUTHENTICATED,
                f"the token of {subject!r} with generation={claims.generation} is revoked",
            )
        return claims, subject

    def _verify_signature(self, header: str) -> tuple[Claims, str]:
        if (claims := verify_token(self._root_secret, _extract_token(header))) is None:
            raise RefusedError(
                Reason.UNAUTHENTICATED, "the token is malformed or belongs to another installation"
            )
        return claims, format_subject(claims.role, claims.name)


def _check_not_basic(header: str | None) -> None:
    """A browser adds remembered Basic credentials even to a request that another site causes."""
    if header and header[:6].lower() == "basic ":
        raise RefusedError(
            Reason.UNAUTHENTICATED, "this endpoint needs 'Authorization: Bearer TOKEN'"
        )


def is_device_revoked(metadata: Revocations, device_id: str) -> bool:
    generations = metadata.minimum_generations
    generation = generations.get(format_subject(Role.DEVICE, device_id), 0)
    return generation > generations.get(format_readmission_subject(device_id), 0)


def _extract_token(header: str) -> str:
    """Return a Bearer token, or the password of Basic authentication, or an empty string."""
    scheme, _, value = header.partition(" ")
    match scheme.lower():
        case "bearer":
            return value.strip()
        case "basic":
            try:
                return base64.b64decode(value).partition(b":")[2].decode().strip()
            except ValueError:
                return ""
    return ""
