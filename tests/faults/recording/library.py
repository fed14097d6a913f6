"""Sessions through the shipped Python client, with one history line per call.

The client has its default RetryPolicy, and is the only one that retries.
"""

import random
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from fedpace.client.device import AsyncDeviceClient, Model
from fedpace.client.retry import TransientError
from fedpace.model.encoding import Encoding
from fedpace.protocol.messages import CheckIn
from fedpace.protocol.reasons import HTTP_STATUS, Reason, RefusedError
from tests.faults.history import (
    INDETERMINATE,
    LIBRARY_NODE_INDEX,
    Request,
    RequestKind,
    Response,
    Update,
)
from tests.faults.recording.client import RecordingClient, describe_model
from tests.faults.recording.payloads import encode_payload

_Result = TypeVar("_Result")


class LibrarySession:
    """One device that has just started. Any exception but a refusal ends the recorder."""

    def __init__(
        self,
        recorder: RecordingClient,
        device_id: str,
        generator: random.Random,
        features: tuple[str, ...],
    ) -> None:
        self._features = features
        self._recorder, self._device_id = recorder, device_id
        self._chunk_bytes = generator.choice([None, sum(recorder.tensor_sizes)])
        self._retry_count = 0
        self._create_client()

    async def run_cycle(self, create_update: Callable[[str, int], Update]) -> None:
        try:
            if (check_in := await self._record_call("check_in", 0, self._check_in)) is None:
                return
            model = await self._record_call(
                "download",
                check_in.version,
                lambda: self._client.download_model(check_in),
                compact_digest=getattr(check_in, "compact_digest", None),
            )
            if model is not None:
                await self._upload_update(model, create_update(self._device_id, model.version))
        finally:
            await self._client.close()

    def _create_client(self) -> None:
        connection = self._recorder.connection
        self._token = connection.get_device_token(self._device_id)
        self._client = AsyncDeviceClient(
            connection.urls,
            connection.model_name,
            self._device_id,
            self._token,
            ssl_context=self._recorder.ssl_context,
            chunk_bytes=self._chunk_bytes,
            on_retry=self._count_retry,
        )

    def _count_retry(self, error: TransientError) -> None:
        self._retry_count += 1

    async def _check_in(self) -> CheckIn:
        # The client of release 0.1.0 takes no argument.
        check_in = await self._client.check_in(*filter(None, [self._features]))
        self._recorder.digests[check_in.version] = check_in.digest
        return check_in

    async def _upload_update(self, base: Model, update: Update) -> None:
        payload = encode_payload(update, self._recorder.tensor_sizes)
        encoding = Encoding[update.encoding.upper()]
        await self._record_call(
            "upload",
            base.version,
            lambda: self._client.upload_payload(
                base, payload, sample_count=update.sample_count, encoding=encoding
            ),
            update,
        )

    async def _record_call(
        self,
        kind: RequestKind,
        version: int,
        call: Callable[[], Awaitable[_Result]],
        update: Update | None = None,
        compact_digest: str | None = None,
    ) -> _Result | None:
        """Return None after a refusal. A call that is cancelled is recorded as indeterminate."""
        start, self._retry_count = time.monotonic(), 0
        status, response = INDETERMINATE, Response()
        try:
            result = await self._call_with_current_token(call)
            status, response = 200, _convert_result(result, "<f2" if compact_digest else "<f4")
            return result
        except RefusedError as error:
            status = HTTP_STATUS[error.reason]
            response = Response("refused", error.reason, current_version=error.current_version)
            return None
        finally:
            end, device_id = time.monotonic(), self._device_id
            request = Request(
                kind, LIBRARY_NODE_INDEX, start, end, device_id, version, status, response, update
            )
            request.is_retried, request.retry_count = True, self._retry_count
            request.features = self._features
            if compact_digest:
                request.kind, request.requested_digest = "digest_download", compact_digest
            self._recorder.record_request(request)

    async def _call_with_current_token(self, call: Callable[[], Awaitable[_Result]]) -> _Result:
        """A call can outlast its token's key. The device then repeats it with its new token."""
        while True:
            try:
                return await call()
            except RefusedError as error:
                token = self._recorder.connection.get_device_token(self._device_id)
                if error.reason != Reason.UNAUTHENTICATED or token == self._token:
                    raise
            await self._client.close()
            self._create_client()


def _convert_result(result: object, dtype: str) -> Response:
    if isinstance(result, Model):
        return describe_model(result.weights.astype(dtype).tobytes(), result.weights.size)
    return msgspec.convert(msgspec.to_builtins(result), Response)
