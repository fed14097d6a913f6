"""An installation's `admin/` directory: where its nodes are, and how to authenticate to them."""

import contextlib
import http.client
import ssl
import urllib.parse
import urllib.request
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Annotated

import msgspec
import tomli_w

from fedpace.client.connections import create_ssl_context
from fedpace.deployment.credentials import TOKEN_FILE_NAMES, TokenIssuer
from fedpace.deployment.ports import is_any_port_listening
from fedpace.deployment.private_files import write_private_file
from fedpace.errors import InputError
from fedpace.files.toml_files import read_toml
from fedpace.protocol.admin_messages import OPERATOR_PROTOCOL
from fedpace.protocol.tokens import Role
from fedpace.server.authentication import ROOT_SECRET_NAME
from fedpace.server.links import CONNECTION_FILE_NAME
from fedpace.server.stale_data.admin_state import ADMIN_DIRECTORY_NAME
from fedpace.transport.tls import TlsFiles

__all__ = ["ADMIN_DIRECTORY_NAME", "Connection", "create_directory_error", "load_connection"]

_Url = Annotated[str, msgspec.Meta(pattern=r"^https?://[^\s/@?#]+$")]


class _ConnectionFile(msgspec.Struct, forbid_unknown_fields=True):
    model_name: str
    nodes: Annotated[dict[str, _Url], msgspec.Meta(min_length=1)]
    linked_models: frozenset[str] = frozenset()


@dataclass(frozen=True)
class Connection:
    """Secrets are read on first use, so a copy of `admin/` needs only those that it uses."""

    admin_directory: Path
    model_name: str
    node_urls: dict[str, str]
    # A ledger lacks the links that were created while its nodes were down.
    linked_models: frozenset[str] = frozenset()

    @property
    def urls(self) -> list[str]:
        return list(self.node_urls.values())

    @property
    def installation_directory(self) -> Path:
        return self.admin_directory.resolve().parent

    @property
    def authority_path(self) -> Path:
        return TlsFiles(self.admin_directory).authority_path

    @cached_property
    def ssl_context(self) -> ssl.SSLContext:
        """Trusts the certificates in `ca.pem` only. Append a proxy's authority to that file."""
        return create_ssl_context(self.authority_path)

    @cached_property
    def operator_ssl_context(self) -> ssl.SSLContext:
        """As `ssl_context`, for connections that an overloaded node must not refuse."""
        context = create_ssl_context(self.authority_path)
        context.set_alpn_protocols(["http/1.1", OPERATOR_PROTOCOL])
        return context

    @cached_property
    def issuer(self) -> TokenIssuer:
        return TokenIssuer(self.admin_directory)

    def find_issuer(self) -> TokenIssuer | None:
        """Return None for a second operator's directory, which has no root secret."""
        return self.issuer if (self.admin_directory / ROOT_SECRET_NAME).exists() else None

    @property
    def admin_token(self) -> str:
        return self._read_token(Role.ADMINISTRATOR)

    @property
    def monitor_token(self) -> str:
        return self._read_token(Role.MONITOR)

    @property
    def gateway_token(self) -> str:
        return self._read_token(Role.GATEWAY)

    def select_token(self, role: Role) -> str:
        """Return the token of `role`, or the administrator's if the directory has only that."""
        paths = [
            self.admin_directory / TOKEN_FILE_NAMES[item] for item in (role, Role.ADMINISTRATOR)
        ]
        has_only_admin_token = not paths[0].exists() and paths[1].exists()
        return self._read_token(Role.ADMINISTRATOR if has_only_admin_token else role)

    def get_device_token(self, device_id: str) -> str:
        return self.issuer.issue_token(Role.DEVICE, device_id)

    def create_url_opener(self) -> urllib.request.OpenerDirector:
        """Return an opener that connects directly, as every command does."""
        return urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=self.operator_ssl_context),
        )

    def is_node_ready(self, name: str) -> bool:
        try:
            self.create_url_opener().open(f"{self.node_urls[name]}/ready", timeout=5).close()
        except (OSError, http.client.HTTPException):
            return False
        return True

    def list_addresses(self) -> list[tuple[str, int]]:
        """Return the host and port of each well-formed URL."""
        addresses = []
        for url in map(urllib.parse.urlsplit, self.urls):
            with contextlib.suppress(ValueError):
                port = url.port or (443 if url.scheme == "https" else 80)
                addresses.append((url.hostname or "", port))
        return addresses

    def is_any_node_listening(self) -> bool:
        return is_any_port_listening(self.list_addresses())

    def save_file(self) -> None:
        content: dict[str, object] = {"model_name": self.model_name, "nodes": self.node_urls}
        if self.linked_models:
            content["linked_models"] = sorted(self.linked_models)
        write_private_file(self.admin_directory / CONNECTION_FILE_NAME, tomli_w.dumps(content))

    def _read_token(self, role: Role) -> str:
        path = self.admin_directory / TOKEN_FILE_NAMES[role]
        token = path.read_text(encoding="ascii", errors="replace").strip()
        if not (token.isascii() and token.isprintable() and token.startswith(f"{role}.")):
            raise InputError(f"{path} must hold one token with role={role}")
        return token


def load_connection(directory: Path) -> Connection:
    """`directory` is what `fedpace init` wrote, or its `admin/` subdirectory."""
    for admin_directory in (directory / ADMIN_DIRECTORY_NAME, directory):
        if (path := admin_directory / CONNECTION_FILE_NAME).is_file():
            content = read_toml(path, _ConnectionFile)
            return Connection(
                admin_directory, content.model_name, content.nodes, content.linked_models
            )
    raise create_directory_error(directory, f"{ADMIN_DIRECTORY_NAME}/{CONNECTION_FILE_NAME}")


def create_directory_error(directory: Path, file_name: str) -> InputError:
    """Return the error for a `directory` without `file_name`, with any installation nearby."""
    if not directory.is_dir():
        return InputError(f"{directory} is not a directory; name one that `fedpace init` wrote")
    pattern = f"{ADMIN_DIRECTORY_NAME}/{CONNECTION_FILE_NAME}"
    paths = [*directory.resolve().parent.glob(pattern), *sorted(directory.glob(f"*/{pattern}"))]
    suggestion = " or ".join(str(path.parent.parent) for path in paths[:3])
    return InputError(
        f"{directory} has no {file_name}; name a directory that `fedpace init` wrote"
        + (f", such as {suggestion}" if paths else "")
    )
