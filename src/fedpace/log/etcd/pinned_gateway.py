"""A gateway that uses only the etcd cluster that first committed a request for it.

A recovery creates a new cluster, which can have the old one's certificate authority and addresses.
A node that was cut off meanwhile must neither read that log nor append to it. A request cannot name
its cluster, so none is sent to a server until its certificate is known to belong to the right one.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from typing import Any

import aiohttp
import msgspec
import structlog
from aiohttp.connector import Connection
from yarl import URL

from fedpace.errors import UnavailableError
from fedpace.log.etcd.gateway import Gateway, RangeResponse, decode_response
from fedpace.log.etcd.keyspace import BARRIER_REQUEST
from fedpace.transport.tls import TlsFiles

_VERIFICATION_QUERY = "verification"  # etcd ignores it.

_logger = structlog.get_logger()


class PinnedGateway(Gateway):
    def __init__(self, tls: TlsFiles, *, verifies_numbering: bool) -> None:
        super().__init__(tls, verifies_numbering=verifies_numbering)
        self.cluster_id: int | None = None
        self._refused_origins: defaultdict[int, set[URL]] = defaultdict(set)  # By cluster_id.
        # Another cluster has committed at two voters' addresses, so this one has no quorum left.
        self.superseded = asyncio.Event()

    def _create_connector(self, **options: Any) -> aiohttp.TCPConnector:
        return _VerifyingConnector(self._verify_cluster, **options)

    async def _verify_cluster(self, url: URL) -> None:
        """It commits a barrier, since a leftover member of the old cluster answers reads too."""
        url = url.with_path("/v3/kv/deleterange").with_query(_VERIFICATION_QUERY)
        data = await self.send_request("POST", url, msgspec.json.encode(BARRIER_REQUEST))
        cluster_id = decode_response(data, RangeResponse).header.cluster_id
        if self.cluster_id not in (None, cluster_id):
            message = (
                f"etcd at {url.origin()} has cluster_id={cluster_id:x}, expected "
                f"{self.cluster_id:x}; if the installation was recovered, stop this node"
            )
            if url.origin() not in (origins := self._refused_origins[cluster_id]):
                origins.add(url.origin())
                _logger.error("refusing another etcd cluster", cause=message)
            if len(origins) >= 2:
                self.superseded.set()
            raise UnavailableError(message)
        self.cluster_id = cluster_id


class _VerifyingConnector(aiohttp.TCPConnector):
    """Calls `verify_server` until it passes for a certificate. An import issues new ones."""

    def __init__(self, verify_server: Callable[[URL], Awaitable[None]], **options: Any) -> None:
        super().__init__(**options)
        self._verify_server = verify_server
        self._verified_certificates: set[bytes] = set()

    async def connect(self, req: aiohttp.ClientRequest, *args: Any, **kwargs: Any) -> Connection:
        while True:
            connection = await super().connect(req, *args, **kwargs)
            if (transport := connection.transport) is None or transport.is_closing():
                connection.close()
                raise aiohttp.ServerDisconnectedError
            certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
            if certificate in self._verified_certificates or _VERIFICATION_QUERY in req.url.query:
                return connection
            connection.release()  # The verification can use it.
            await self._verify_server(req.url)
            self._verified_certificates.add(certificate)
