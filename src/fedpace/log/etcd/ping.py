"""A blocking request to this node's etcd member, whose duration shows whether it gets CPU time."""

import http.client
import ssl
from collections.abc import Callable

from yarl import URL

from fedpace.transport.tls import ReloadingContext, TlsFiles

_TIMEOUT_SECONDS = 1.0


class MemberPing:
    """Only one thread may use it. `get_url` returns None while the member does not run."""

    def __init__(self, tls: TlsFiles, get_url: Callable[[], URL | None]) -> None:
        self._context = ReloadingContext(tls, lambda: tls.create_context(ssl.Purpose.SERVER_AUTH))
        self._get_url = get_url
        self._connection: http.client.HTTPSConnection | None = None

    def send_request(self) -> None:
        """Return after an answer, an error or the timeout. The request needs no quorum."""
        if (url := self._get_url()) is None:
            return self._close_connection()
        try:
            self._connection = self._connection or http.client.HTTPSConnection(
                url.raw_host or "",
                url.port,
                timeout=_TIMEOUT_SECONDS,
                context=self._context.get_current(),
            )
            self._connection.request("GET", "/version")
            self._connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            self._close_connection()

    def _close_connection(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None
