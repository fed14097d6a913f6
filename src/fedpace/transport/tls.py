"""The certificate files with which nodes and etcd members authenticate each other."""

import ssl
from dataclasses import dataclass
from pathlib import Path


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

    def create_context(self, purpose: ssl.Purpose) -> ssl.SSLContext:
        """Return a mutual-TLS context: CLIENT_AUTH for a server, SERVER_AUTH for a client."""
        context = ssl.create_default_context(purpose, cafile=self.authority_path)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_cert_chain(self.certificate_path, self.key_path)
        if purpose is ssl.Purpose.SERVER_AUTH:
            context.set_ecdh_curve("prime256v1")  # A system's P-384 costs eight times as much.
        return context
