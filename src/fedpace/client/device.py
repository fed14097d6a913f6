"""The device client: check in, download, upload and look up receipts.

Every method retries across nodes. It raises RefusedError for a permanent refusal, and
UnavailableError at the deadline of its RetryPolicy.
"""

import itertools
import ssl
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Protocol, Self, TypedDict, Unpack
from urllib.parse import quote

import aiohttp
import msgspec
import numpy as np

from fedpace.client import payloads
from fedpace.client.blocking import LoopThread, make_blocking
from fedpace.client.device_transfers import Download, Upload
from fedpace.client.payloads import WeightsKind as WeightsKind
from fedpace.client.payloads import WeightsOffer
from fedpace.client.retry import RetryPolicy, TransientError
from fedpace.client.transport import Exchange, ProtocolError, Transport
from fedpace.errors import FedpaceError, InputError
from fedpace.model.encoding import (
    ByteBuffer,
    Encoding,
    compute_digest,
    decode_vector,
    encode_vector,
    get_payload_length,
)
from fedpace.model.schema import ModelSchema, Vector
from fedpace.protocol import messages, metrics, validation
from fedpace.protocol.messages import CheckIn, EncodingName, FailureCode, Feature, Receipt
from fedpace.protocol.reasons import Reason, RefusedError


class OutdatedVersionError(FedpaceError):
    """The client has already returned a newer model than the requested one."""


class BaseVersion(Protocol):
    """The version that an update was trained from: a Model or a CheckIn."""

    @property
    def version(self) -> int: ...

    @property
    def digest(self) -> str: ...


@dataclass(frozen=True)
class Model:
    """Verified weights. They are read-only, because an update is the difference from them.

    After a compact download `weights` are the decoded values, and `digest` still identifies the
    float32 original.
    """

    version: int
    digest: str
    weights: Vector
    upload_encoding: EncodingName | None = None  # What the check-in recommended for the update.


class DeviceOptions(TypedDict, total=False):
    # Trusts the installation's certificate authority. Default: the system's authorities.
    ssl_context: ssl.SSLContext | None
    # A forward proxy's URL, or False for none. True (default) follows `http_proxy`, `https_proxy`
    # and `no_proxy`.
    proxy: str | bool
    retry_policy: RetryPolicy  # The timeouts and backoff.
    # Called before each retry, for logs and counters.
    on_retry: Callable[[TransientError], None]
    # The largest body of one request or response. Default: a whole model.
    chunk_bytes: int | None
    # True (default) costs a round trip, and saves the body of an upload that headers decide.
    expect_continue: bool
    # A group, such as a firmware generation, for which validation must not find a worse model.
    cohort: str | None
    # The tensor layout that the caller uses. The coordinator refuses it unless it is the model's.
    # Default: the client requests the model's schema, and the caller finds its tensors by name.
    schema: ModelSchema | None
    # The output of `fedpace model key`. A check-in then counts only if its inference weights are
    # signed with that key, and so does a requested schema. Default: the client trusts whoever
    # answers.
    model_key: str | None
    training_version: int  # The training version that was installed before a restart.
    inference_version: int  # The same for the served version.
    # The client's `position` before the device restarted.
    position: str


class AsyncDeviceClient:
    """One device. It retains no weights, so thousands can share a process and a `session`."""

    def __init__(
        self,
        urls: str | Sequence[str],
        model_name: str,
        device_id: str,
        token: str,
        *,
        session: aiohttp.ClientSession | None = None,
        **options: Unpack[DeviceOptions],
    ) -> None:
        if unknown_names := options.keys() - DeviceOptions.__annotations__.keys():
            raise TypeError(f"unexpected keyword arguments: {sorted(unknown_names)}")
        messages.validate_device_id(device_id)
        self.device_id = device_id
        self._transport = Transport(
            urls,
            token,
            session=session,
            ssl_context=options.get("ssl_context"),
            retry_policy=options.get("retry_policy"),
            on_retry=options.get("on_retry"),
            proxy=options.get("proxy", True),
        )
        self._transport.retry_interval_seconds = None
        self._model_path = f"/v1/models/{quote(model_name, safe='')}"
        self._quoted_id = quote(device_id, safe="")
        self._chunk_bytes = options.get("chunk_bytes")
        if self._chunk_bytes is not None and self._chunk_bytes < 1:
            raise InputError(f"chunk_bytes must be positive, got {self._chunk_bytes}")
        self._expect_continue = options.get("expect_continue", True)
        self._installed_versions: dict[WeightsKind, int] = {
            "training": options.get("training_version", 0),
            "inference": options.get("inference_version", 0),
        }
        self._offered_versions = dict(self._installed_versions)
        self._schema = options.get("schema")
        # The digest of a requested schema would only confirm the coordinator's own.
        self._layout_headers = (
            {} if self._schema is None else {messages.SCHEMA_DIGEST_HEADER: self._schema.digest}
        )
        # It proves to a node that was restored from an old copy what that node has lost.
        self.position = options.get("position") or messages.NO_POSITION
        self._cohort = options.get("cohort")
        if self._cohort is not None:
            validation.validate_cohort(self._cohort)
        self._verifier = None
        if (model_key := options.get("model_key")) is not None:
            from fedpace.protocol.signatures import ModelVerifier  # Its dependency is optional.

            self._verifier = ModelVerifier(model_name, model_key)
        # For the next check-in: each code with the number of its latest report.
        self._failure_numbers: dict[FailureCode, int] = {}
        self._failure_counter = itertools.count()
        self._failed_version: int | None = None  # Of FailureCode.INFERENCE.
        # The inference version that the caller last requested. Not the one from before a restart,
        # which a later model may have caused.
        self._requested_version: int | None = None
        self._requested_digests: dict[str, str] = {}  # The last "inference" and "candidate".
        self._downloaded_bytes = 0  # Since the last acknowledged upload.

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._transport.close()

    def is_outage(self, error: FedpaceError) -> bool:
        """Return whether the call that raised `error` may succeed later, without any change."""
        return self._transport.is_outage(error)

    def compute_range_overhead(self, length: int) -> int:
        """Return the bytes that `chunk_bytes` adds to a transfer of `length` bytes."""
        range_count = max(length - 1, 0) // self._chunk_bytes if self._chunk_bytes else 0
        return range_count * messages.RANGE_REQUEST_BYTES

    async def get_schema(self) -> ModelSchema:
        """Return the names, shapes and roles of the tensors in the flat vector."""
        if self._schema is None:
            self._schema = await self._transport.run_with_retries(self._attempt_schema_request)
        return self._schema

    async def _attempt_schema_request(self, url: str) -> ModelSchema:
        exchange = Exchange("GET", f"{self._model_path}/schema")
        await self._transport.send_request(url, exchange)
        schema = exchange.decode_response(ModelSchema)
        signature = exchange.response_headers.get(messages.SCHEMA_SIGNATURE_HEADER, "")
        if self._verifier is not None and not self._verifier.is_schema_signed(schema, signature):
            raise TransientError(
                "the schema is not signed with model_key; nodes before release 0.5.0 do not sign "
                "it, so pass the option `schema` for those"
            )
        return schema

    async def check_in(
        self,
        features: Iterable[Feature | str] = (),
        *,
        installed_version: int | None = None,
        should_retry: bool = True,
        has_job: bool = False,
    ) -> CheckIn:
        """Return the current version. A response that a newer one has overtaken is discarded.

        `features` names what the caller supports: "compact", "configuration", "deadline" and
        "validation". `installed_version` is the one that the device predicts with; an abort of
        another version then does not raise `minimum_inference_version`. Without `should_retry`,
        the call makes one attempt. With `has_job`, the coordinator expects no update for a "train".
        """
        headers = dict(self._layout_headers)
        signature = {Feature.SIGNATURE} if self._verifier else set()
        if feature_names := sorted(parse_features(features) | signature):
            headers[messages.FEATURES_HEADER] = ",".join(feature_names)
        if self._cohort is not None:
            headers[validation.COHORT_HEADER] = self._cohort
        if installed_version is not None:
            headers[messages.INSTALLED_VERSION_HEADER] = str(installed_version)
        if has_job:
            headers[messages.JOB_IN_PROGRESS_HEADER] = "1"
        sent_numbers = dict(self._failure_numbers)
        headers |= messages.format_failure_headers(sent_numbers.keys(), self._failed_version)
        check_in = await self._transport.run_with_retries(
            partial(self._attempt_check_in, headers), is_check_in=True, should_retry=should_retry
        )
        for code, number in sent_numbers.items():
            if self._failure_numbers.get(code) == number:  # It was not reported again meanwhile.
                del self._failure_numbers[code]
        return check_in

    def report_failure(self, code: FailureCode | str, version: int | None = None) -> None:
        """Tell the coordinator with the next check-in. Each code is kept until one is answered.

        `version` is the model that "inference" refers to. Default: the last served model that this
        client downloaded, even as a candidate. Of several versions, the highest is kept.
        """
        if version is not None and not 0 <= version < 2**63:
            raise InputError(f"version must be from 0 to 2**63 - 1, got {version}")
        failure_code = parse_failure_code(code)
        if failure_code is FailureCode.INFERENCE:
            versions = [self._requested_version if version is None else int(version)]
            if failure_code in self._failure_numbers:
                versions.append(self._failed_version)
            self._failed_version = max(
                (item for item in versions if item is not None), default=None
            )
        self._failure_numbers[failure_code] = next(self._failure_counter)

    async def _attempt_check_in(self, headers: dict[str, str], url: str) -> CheckIn:
        headers[messages.POSITION_HEADER] = self.position
        if version := max(*self._offered_versions.values(), *self._installed_versions.values()):
            headers[messages.HIGHEST_VERSION_HEADER] = str(version)
        exchange = Exchange("GET", f"{self._model_path}/check-in/{self._quoted_id}", headers)
        await self._transport.send_request(url, exchange)
        check_in = exchange.decode_response(CheckIn)
        if self._verifier is not None and not self._verifier.is_signed(check_in):
            # Another node or path may be honest, or already run a release that signs.
            raise TransientError(
                f"inference_version={check_in.inference_version} is not signed with model_key"
            )
        self._transport.has_reached_coordinator = True
        versions: dict[WeightsKind, int] = {
            "training": check_in.version,
            "inference": check_in.inference_version,
        }
        for kind, version in versions.items():
            known_version = max(self._offered_versions[kind], self._installed_versions[kind])
            if version < known_version:
                raise TransientError(f"{kind} version {version} is older than {known_version}")
        self._offered_versions = versions
        if check_in.inference_digest in self._requested_digests.values():  # It needs no download.
            self._requested_version = check_in.inference_version
        self.position = check_in.position or self.position
        self._transport.retry_interval_seconds = check_in.retry_interval_seconds or 0.0
        return check_in

    async def download_model(self, check_in: CheckIn) -> Model:
        """Return the training weights. Raises OutdatedVersionError instead of going back."""
        model = await self._install_model("training", check_in)
        return replace(model, upload_encoding=check_in.upload_encoding)

    async def download_inference_model(self, check_in: CheckIn) -> Model:
        """Return the weights to predict with. Raises OutdatedVersionError instead of going back."""
        return await self._install_model("inference", check_in)

    async def download_candidate_model(self, check_in: CheckIn) -> Model:
        """Return the weights that `check_in` asks to validate. Never predict with them."""
        offer = payloads.select_offer(check_in, "candidate")
        self._requested_digests["candidate"] = offer.digest
        return await self._download_weights(offer)

    async def download_version(self, version: int, kind: WeightsKind = "inference") -> Model:
        """Return any published version, for tools. It does not count as installed."""

        async def attempt_first_byte(url: str) -> Exchange:
            # Not HEAD, whose refusals have no body to give the reason.
            exchange = Exchange("GET", path, {"range": "bytes=0-0"})
            await self._transport.send_request(url, exchange)
            return exchange

        path = f"{self._model_path}/versions/{version}/{kind}"
        headers = (await self._transport.run_with_retries(attempt_first_byte)).response_headers
        digest, length = headers.get("etag", "").strip('"'), 4 * (await self.get_schema()).size
        offer = payloads.create_float32_offer(kind, version, digest, length)
        return await self._download_weights(offer)

    async def _install_model(self, kind: WeightsKind, check_in: CheckIn) -> Model:
        offer = payloads.select_offer(check_in, kind)
        self._validate_version(kind, offer.version)
        if kind == "inference":
            self._requested_version, self._requested_digests[kind] = offer.version, offer.digest
        model = await self._download_weights(offer)
        # A concurrent download of a newer version may have finished first.
        self._validate_version(kind, offer.version)
        self._installed_versions[kind] = offer.version
        return model

    async def _download_weights(self, offer: WeightsOffer) -> Model:
        download = Download(
            self._transport,
            f"{self._model_path}/{offer.path}",
            digest=offer.payload_digest,
            length=offer.payload_length,
            chunk_bytes=self._chunk_bytes,
        )
        try:
            content = await self._transport.run_with_retries(
                download.attempt_transfer, download.get_offset, transfer_path=offer.path
            )
        finally:
            self._downloaded_bytes += download.received_byte_count
        if offer.encoding == Encoding.FLOAT32:
            weights = np.frombuffer(memoryview(content).toreadonly(), "<f4")
            return Model(offer.version, offer.digest, weights)
        schema = await self.get_schema()
        if len(content) != (length := get_payload_length(schema, offer.encoding)):
            raise ProtocolError(f"{offer.path} has {len(content)} bytes; the schema gives {length}")
        weights = decode_vector(schema, content, offer.encoding)
        weights.flags.writeable = False
        return Model(offer.version, offer.digest, weights)

    def _validate_version(self, kind: WeightsKind, version: int) -> None:
        if version < (installed_version := self._installed_versions[kind]):
            raise OutdatedVersionError(
                f"{kind} version {version} is older than installed version {installed_version}"
            )

    async def report_validation(
        self,
        check_in: CheckIn,
        served_loss: float,
        candidate_loss: float,
        *,
        sample_count: int,
        served_metrics: metrics.ModelMetrics = metrics.NO_METRICS,
        candidate_metrics: metrics.ModelMetrics = metrics.NO_METRICS,
    ) -> bool:
        """Report the losses of the served and the candidate weights on the same held-out rows.

        Return whether the report is durable. False: the trial has expired. The metrics come from
        `ValidationResult.build_metrics`.
        """
        if check_in.validation_trial is None:
            raise InputError("check_in requests no validation: validation_trial is None")
        path = f"{self._model_path}/validations/{check_in.validation_trial}/{self._quoted_id}"
        headers = {
            validation.SERVED_LOSS_HEADER: repr(float(served_loss)),
            validation.CANDIDATE_LOSS_HEADER: repr(float(candidate_loss)),
            messages.SAMPLE_COUNT_HEADER: str(sample_count),
            **metrics.format_headers([served_metrics, candidate_metrics]),
        }

        async def attempt_report(url: str) -> bool:
            exchange = Exchange("PUT", path, headers)
            await self._transport.send_request(url, exchange)
            return exchange.decode_response(validation.ValidationReceipt).status == "recorded"

        return await self._transport.run_with_retries(attempt_report)

    async def upload_update(
        self,
        base: BaseVersion,
        delta: Vector,
        *,
        sample_count: int,
        training_loss: float | None = None,
        work_fraction: float = 1.0,
        encoding: Encoding | str | None = None,
        resume: bool = False,
    ) -> Receipt:
        """Upload `delta`, the trained minus the base weights, and return its durable receipt.

        `training_loss` is the loss of the base weights on the device's data, before training.
        `work_fraction` is the part of the usual job that the device did before its deadline.
        `encoding` defaults to the one that the check-in of `base` recommended, or float32.

        After UnavailableError the update may have been accepted: call again with the same
        `delta`, and with `resume=True` to skip the bytes that the coordinator already holds.
        """
        recommended_encoding = getattr(base, "upload_encoding", None) or Encoding.FLOAT32
        used_encoding = payloads.parse_encoding(
            recommended_encoding if encoding is None else encoding
        )
        if payloads.needs_schema(used_encoding):
            schema = await self.get_schema()
            if delta.size != schema.size:
                raise InputError(f"delta has {delta.size} values, expected {schema.size}")
        else:
            schema = payloads.create_flat_schema(delta.size)
        delta = payloads.convert_delta(delta)
        if encoding is None:
            payload, used_encoding = payloads.encode_recommended(schema, delta, used_encoding)
        elif payloads.is_below_range(schema, delta, used_encoding):
            raise InputError(f"delta underflows encoding={used_encoding.name.lower()}; use float32")
        else:
            with np.errstate(all="ignore"):  # The coordinator refuses a non-finite result.
                payload = encode_vector(schema, delta, used_encoding)
        return await self.upload_payload(
            base,
            payload,
            sample_count=sample_count,
            training_loss=training_loss,
            work_fraction=work_fraction,
            encoding=used_encoding,
            resume=resume,
        )

    async def upload_payload(
        self,
        base: BaseVersion,
        payload: ByteBuffer,
        *,
        sample_count: int,
        training_loss: float | None = None,
        work_fraction: float = 1.0,
        encoding: Encoding | str = Encoding.FLOAT32,
        resume: bool = False,
    ) -> Receipt:
        """Like `upload_update`, for a delta that is already in `encoding`."""
        if not 0 < work_fraction <= 1:
            raise InputError(f"work_fraction must be above 0 and at most 1, got {work_fraction}")
        digest = compute_digest(payload).hex()
        headers = {
            **self._layout_headers,
            messages.POSITION_HEADER: self.position,
            messages.DIGEST_HEADER: digest,
            messages.BASE_DIGEST_HEADER: base.digest,
            messages.SAMPLE_COUNT_HEADER: str(sample_count),
            messages.ENCODING_HEADER: payloads.parse_encoding(encoding).name.lower(),
        }
        if training_loss is not None:
            headers[messages.TRAINING_LOSS_HEADER] = repr(float(training_loss))
        if work_fraction < 1:
            headers[messages.WORK_FRACTION_HEADER] = repr(float(work_fraction))
        # Without the header, as after a restart, the coordinator assumes one float32 download.
        downloaded_bytes, length = self._downloaded_bytes, memoryview(payload).nbytes
        if (range_bytes := self.compute_range_overhead(length)) or downloaded_bytes:
            reported_bytes = (downloaded_bytes or length + range_bytes) + range_bytes
            headers[messages.DOWNLOADED_BYTES_HEADER] = str(reported_bytes)
        path = self._get_update_path(base.version)
        upload = Upload(
            self._transport,
            path,
            headers,
            memoryview(payload).cast("B"),
            chunk_bytes=self._chunk_bytes,
            expect_continue=self._expect_continue,
            resume=resume,
        )
        try:
            receipt = await self._transport.run_with_retries(
                upload.attempt_transfer, upload.get_offset, transfer_path=path
            )
        except RefusedError:
            self._downloaded_bytes += upload.sent_byte_count
            raise
        if (receipt.base_version, receipt.digest) != (base.version, digest):
            raise ProtocolError(
                f"expected a receipt for base_version={base.version} and digest={digest}, "
                f"got {receipt}"
            )
        self._downloaded_bytes = max(self._downloaded_bytes - downloaded_bytes, 0)
        self.position = receipt.position or self.position
        return msgspec.structs.replace(receipt, position=None)  # Retries then compare equal.

    async def get_receipt(self, base_version: int) -> Receipt | None:
        """Return the receipt of this device's update, or None if none was acknowledged."""
        try:
            path = self._get_update_path(base_version)
            return await self._transport.request_json("GET", path, Receipt)
        except RefusedError as error:
            if error.reason != Reason.NOT_FOUND:
                raise
            return None

    def _get_update_path(self, base_version: int) -> str:
        return f"{self._model_path}/updates/{base_version}/{self._quoted_id}"


def parse_failure_code(code: FailureCode | str) -> FailureCode:
    try:
        return FailureCode(code)
    except ValueError:
        raise InputError(f"code must be one of {', '.join(FailureCode)}, got {code!r}") from None


class JobFailedError(Exception):
    """Raise it in a function of `run_device`, which reports `code` and continues."""

    def __init__(self, code: FailureCode | str = FailureCode.OTHER) -> None:
        self.code = parse_failure_code(code)
        super().__init__(self.code.value)


def parse_features(features: Iterable[Feature | str]) -> frozenset[Feature]:
    try:
        return frozenset(map(Feature, [features] if isinstance(features, str) else features))
    except ValueError:
        raise InputError(f"features must be among {', '.join(Feature)}, got {features!r}") from None


class DeviceClient:
    """AsyncDeviceClient with blocking methods."""

    def __init__(
        self,
        urls: str | Sequence[str],
        model_name: str,
        device_id: str,
        token: str,
        **options: Unpack[DeviceOptions],
    ) -> None:
        self._client = AsyncDeviceClient(urls, model_name, device_id, token, **options)
        self._loop_thread = LoopThread()
        self.device_id = device_id

    @property
    def position(self) -> str:
        return self._client.position

    def report_failure(self, code: FailureCode | str, version: int | None = None) -> None:
        """See `AsyncDeviceClient.report_failure`."""
        self._client.report_failure(code, version)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls in progress on other threads raise ClientClosedError."""
        self._loop_thread.close(self._client.close)

    get_schema = make_blocking(AsyncDeviceClient.get_schema)
    check_in = make_blocking(AsyncDeviceClient.check_in)
    download_model = make_blocking(AsyncDeviceClient.download_model)
    download_inference_model = make_blocking(AsyncDeviceClient.download_inference_model)
    download_candidate_model = make_blocking(AsyncDeviceClient.download_candidate_model)
    report_validation = make_blocking(AsyncDeviceClient.report_validation)
    download_version = make_blocking(AsyncDeviceClient.download_version)
    upload_update = make_blocking(AsyncDeviceClient.upload_update)
    upload_payload = make_blocking(AsyncDeviceClient.upload_payload)
    get_receipt = make_blocking(AsyncDeviceClient.get_receipt)
