"""Reports when a node's certificate and its authority's expire."""

import ssl
import time
from collections.abc import Iterator

from cryptography import x509

from fedpace.protocol.admin_messages import Problem
from fedpace.transport.tls import ReloadingContext, TlsFiles

_WARNING_SECONDS = 30 * 86400


class CertificateMonitor:
    def __init__(self, files: TlsFiles) -> None:
        self._context = ReloadingContext(
            files, lambda: files.create_context(ssl.Purpose.CLIENT_AUTH)
        )
        # etcd reads the authority only at its start, so only a restart completes that renewal.
        self._authority_expiry_time = _read_expiry_time(self._context.contents.authority)

    def get_remaining_seconds(self) -> dict[str, float]:
        """Return the wall time until each certificate in use expires, negative afterwards."""
        self._context.get_current()
        now = time.time()
        return {
            "node": _read_expiry_time(self._context.contents.certificate) - now,
            "authority": self._authority_expiry_time - now,
        }

    def find_problems(self) -> Iterator[Problem]:
        for name, seconds in self.get_remaining_seconds().items():
            date = time.strftime("%F %R UTC", time.gmtime(time.time() + seconds))
            if seconds <= 0:
                yield Problem("certificate_expired", f"the {name} certificate expired on {date}")
            elif seconds <= _WARNING_SECONDS:
                yield Problem("certificate_expiring", f"the {name} certificate expires on {date}")
        if error := self._context.load_error:
            yield Problem("certificate_invalid", f"the changed TLS files do not load: {error}")


def _read_expiry_time(content: bytes) -> float:
    """Return the Unix time for the first certificate. A proxy's authority may follow it."""
    return x509.load_pem_x509_certificate(content).not_valid_after_utc.timestamp()
