"""The certificate files with which nodes and etcd members authenticate each other."""

import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

RELOAD_INTERVAL_SECONDS = 1.0


class TlsContents(NamedTuple):
    authority: bytes
    certificate: bytes
    key: bytes


@dataclass(frozen=True)
class TlsFiles:
    """`ca.pem`, `node.pem` and `node.key` in a node's credentials directory."""

    directory: Path

    @property
    def authority_path(self) -> Path:
        return self.directory / "ca.pem"

    @property
    def certificate_path(self) -> Path:
        return self.directory / "node.pem"

    @property
    def key_path(self) -> Path:
        return self.directory / "node.key"

    def read_contents(self) -> TlsContents:
        paths = self.authority_path, self.certificate_path, self.key_path
        return TlsContents(*(path.read_bytes() for path in paths))

    def create_context(self, purpose: ssl.Purpose) -> ssl.SSLContext:
        """Return a mutual-TLS context: CLIENT_AUTH for a server, SERVER_AUTH for a client."""
        context = ssl.create_default_context(purpose, cafile=self.authority_path)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_cert_chain(self.certificate_path, self.key_path)
        context.set_ecdh_curve("prime256v1")  # A system's P-384 costs eight times as much.
        return context


class ReloadingContext:
    """The TLS context of the newest valid files, so that a renewal needs no restart.

    Established connections keep their context. etcd reads its certificate for each handshake.
    """

    def __init__(self, files: TlsFiles, create_context: Callable[[], ssl.SSLContext]) -> None:
        self._files, self._create_context = files, create_context
        self.contents = files.read_contents()  # Those from which the context was built.
        self._context, self._is_expired = create_context(), False
        self.load_error: str | None = None  # Why the files on disk are not in use.
        self._check_time = time.monotonic() + RELOAD_INTERVAL_SECONDS

    def get_current(self) -> ssl.SSLContext:
        if (now := time.monotonic()) >= self._check_time:
            self._check_time = now + RELOAD_INTERVAL_SECONDS
            self._reload_files()
        return self._context

    def replace_context(self) -> None:
        """Build a new one even from unchanged files, as soon as they are valid."""
        self._is_expired = True
        self._reload_files()

    def _reload_files(self) -> None:
        try:
            if (contents := self._files.read_contents()) != self.contents or self._is_expired:
                self._context, self.contents = self._create_context(), contents
            self.load_error, self._is_expired = None, False
        except OSError as error:  # A copy may be in progress, so the next check tries again.
            self.load_error = str(error)
