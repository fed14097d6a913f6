"""A worker's part of a check-in: the credential. The ledger process answers, a batch at a time."""

from dataclasses import dataclass
from typing import NoReturn

from fedpace.model.schema import ModelSchema
from fedpace.protocol.messages import validate_device_id
from fedpace.server.authentication import Authenticator
from fedpace.server.replica.batching import Batcher
from fedpace.server.replica.view import ViewReader
from fedpace.server.schema_digest import validate_schema_digest
from fedpace.server.workers import calls
from fedpace.server.workers.calls import CheckInRequest
from fedpace.server.workers.forwarding import Forwarder
from fedpace.transport.channel import Channel
from fedpace.transport.http.messages import Request, Response, build_response

# Follows the model's prefix. Its group is the device.
CHECK_IN_PATTERN = "/check-in/(.*)"
_INTERVAL_SECONDS = 0.003
_MAX_BATCH_SIZE = 256
# Enough that the batches of an outage wait in the ledger process, whose barrier times out.
_MAX_CONCURRENT_BATCHES = 4096


@dataclass(slots=True)
class _CheckIn:
    request: CheckInRequest
    body: bytes | None = None


class CheckInBatcher:
    """Keep `run` running."""

    def __init__(
        self,
        schema: ModelSchema,
        authenticator: Authenticator,
        reader: ViewReader,
        ledger: Channel,
        forwarder: Forwarder,
    ) -> None:
        self._schema, self._authenticator, self._reader = schema, authenticator, reader
        self._ledger, self._forwarder = ledger, forwarder
        self._batcher = Batcher(
            self._send_batch,
            max_batch_size=_MAX_BATCH_SIZE,
            max_concurrent_batches=_MAX_CONCURRENT_BATCHES,
            get_interval_seconds=lambda: _INTERVAL_SECONDS,
        )

    async def run(self) -> NoReturn:
        await self._batcher.run()

    async def handle_check_in(self, request: Request, device_id: str) -> Response:
        validate_device_id(device_id)
        view = await self._reader.read_view()
        subject = self._authenticator.authorize_device(
            view, request.headers.get("authorization"), device_id
        )
        validate_schema_digest(self._schema, request.headers, view.format_version)
        headers = {name: value for name, value in request.headers.items() if name[:8] == "fedpace-"}
        await self._batcher.submit(
            check_in := _CheckIn(CheckInRequest(device_id, subject, headers))
        )
        if check_in.body is None:
            return await self._forwarder.call_endpoint(request)
        return build_response("application/json", check_in.body)

    async def _send_batch(self, check_ins: list[_CheckIn]) -> None:
        requests = [check_in.request for check_in in check_ins]
        bodies = await self._ledger.call(calls.ANSWER_CHECK_INS, requests)
        for check_in, body in zip(check_ins, bodies, strict=True):
            check_in.body = body
