"""The receiving process's part of a check-in: the credential. The ledger process answers."""

from fedpace.model.schema import ModelSchema
from fedpace.protocol.messages import validate_device_id
from fedpace.server.authentication import Authenticator
from fedpace.server.replica.view import ViewReader
from fedpace.server.schema_digest import validate_schema_digest
from fedpace.server.workers.calls import ANSWER_CHECK_IN, CheckInRequest
from fedpace.transport.channel import Channel
from fedpace.transport.http.messages import Request, Response, build_response
from fedpace.transport.transfer_window import TransferWindow

# Follows the model's prefix. Its group is the device.
CHECK_IN_PATTERN = "/check-in/(.*)"


class CheckInEndpoint:
    """It runs in a worker process, or in the ledger process of a node without workers."""

    def __init__(
        self,
        schema: ModelSchema,
        authenticator: Authenticator,
        reader: ViewReader,
        ledger: Channel,
        window: TransferWindow,
    ) -> None:
        self._schema, self._authenticator = schema, authenticator
        self._reader, self._ledger, self._window = reader, ledger, window

    async def handle_check_in(self, request: Request, device_id: str) -> Response:
        validate_device_id(device_id)
        view, subject = await self._reader.authorize_device(
            self._authenticator, request.headers.get("authorization"), device_id
        )
        validate_schema_digest(self._schema, request.headers, view.format_version)
        headers = {name: value for name, value in request.headers.items() if name[:8] == "fedpace-"}
        message = CheckInRequest(
            device_id, subject, headers, self._window.compute_job_wait_seconds()
        )
        body = await self._ledger.call(ANSWER_CHECK_IN, message)
        return build_response("application/json", body)
