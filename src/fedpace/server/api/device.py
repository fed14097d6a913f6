"""The endpoints that devices call.

A read barrier, started after the request arrived, precedes every answer that names the current
version or says that something does not exist.
"""

import functools
from urllib.parse import parse_qs

from fedpace.errors import CorruptionError
from fedpace.ledger.records import StoredWeights
from fedpace.protocol.messages import SCHEMA_SIGNATURE_HEADER, validate_device_id
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.protocol.tokens import Role, format_subject
from fedpace.runtime.handler_errors import report_handler_error
from fedpace.server.api.check_in import CheckInService
from fedpace.server.api.validation import ValidationService, parse_report
from fedpace.server.authentication import DeviceRevokedError
from fedpace.server.http.deadline import add_deadline
from fedpace.server.http.downloads import build_download_response
from fedpace.server.http.routing import Route, get_model_prefix
from fedpace.server.ingest.uploads import UPDATE_PATTERN
from fedpace.server.replica.failed_job_exchange import FailedJobExchange
from fedpace.server.replica.receipts import build_receipt, find_update
from fedpace.server.replica.view import ViewReader
from fedpace.server.services import Services
from fedpace.server.workers.check_ins import CHECK_IN_PATTERN, CheckInEndpoint
from fedpace.transport.channel import Channel
from fedpace.transport.http.messages import Request, Response, build_json_response, parse_integer

_DEVICE_SUBJECT_PREFIX = format_subject(Role.DEVICE, "")


class DeviceApi:
    def __init__(self, services: Services, reader: ViewReader, channel: Channel) -> None:
        self._services, self._replica = services, services.replica
        self._rate_limiter = services.rate_limiter
        self._validation = ValidationService(services.replica)
        self.check_ins = CheckInService(services, self._validation)
        self.check_ins.failure_reports.register_query(services.broadcast)
        jobs = services.activity.failed_jobs
        jobs.on_change = FailedJobExchange(services.replica, services.broadcast, jobs).queue_history
        self._check_in_endpoint = CheckInEndpoint(
            services.replica.state.schema, services.authenticator, reader, channel, services.window
        )

    def get_routes(self) -> list[Route]:
        prefix = get_model_prefix(self._replica.state.model_name)
        return [
            Route(
                "check_in",
                prefix + CHECK_IN_PATTERN,
                {"GET": self._check_in_endpoint.handle_check_in},
            ),
            Route(
                "update",
                prefix + UPDATE_PATTERN,
                {
                    "PUT": self._services.ingest.handle_upload,
                    "GET": add_deadline(self._get_receipt),
                },
            ),
            Route(
                "download",
                f"{prefix}/versions/([^/]*)/(training|inference)",
                {"GET": add_deadline(self._download_weights)},
                is_immutable=True,
            ),
            Route(
                "weights",
                f"{prefix}/weights/([^/]*)/([0-9a-f]{{64}})",
                {"GET": add_deadline(self._download_by_digest)},
                is_immutable=True,
            ),
            Route("validation", f"{prefix}/validations/([^/]*)/(.*)", {"PUT": self._report_losses}),
            Route("authorization", f"{prefix}/authorization", {"GET": self._check_authorization}),
            Route("schema", f"{prefix}/schema", {"GET": self._get_schema}),
        ]

    async def _report_losses(self, request: Request, trial_text: str, device_id: str) -> Response:
        try:
            self._admit_request(request, device_id)
        except DeviceRevokedError:
            await self._replica.run_read_barrier()
            self._admit_request(request, device_id)
        report = parse_report(trial_text, device_id, request.headers)
        return build_json_response(await self._validation.accept_report(report))

    async def _download_weights(self, request: Request, version_text: str, kind: str) -> Response:
        self._admit_request(request, None)
        version, state = parse_integer("version", version_text), self._replica.state
        weights = state.list_live_inference().get(version) if kind == "inference" else None
        if weights is None:
            entry = await self._services.versions.get_entry(version)
            weights = entry.training if kind == "training" else entry.inference
        return await self._send_weights(request, version, weights, weights.digest)

    async def _download_by_digest(
        self, request: Request, version_text: str, digest_text: str
    ) -> Response:
        self._admit_request(request, None)
        version, digest = parse_integer("version", version_text), bytes.fromhex(digest_text)
        weights = await self._services.versions.find_weights(version, digest)
        return await self._send_weights(request, version, weights, digest)

    async def _send_weights(
        self, request: Request, version: int, weights: StoredWeights, digest: bytes
    ) -> Response:
        """`digest` is that of `weights`, or of their compact form."""
        versions, is_compact = self._services.versions, digest != weights.digest
        try:
            content = await versions.read_weights(version, weights, is_compact=is_compact)
        except CorruptionError as error:
            self._refuse_obsolete_version(version, error)
            raise
        response = build_download_response(request, digest, content)
        release_body = versions.retain_weights(version, weights, content, is_compact=is_compact)
        return response._replace(release_body=release_body) if release_body else response

    def _refuse_obsolete_version(self, version: int, error: CorruptionError) -> None:
        """Released firmware repeats a download after every 503, and so would miss a rollback."""
        state = self._replica.state
        if version < state.minimum_base_version and version not in state.list_live_inference():
            report_handler_error("download", error)
            raise RefusedError(
                Reason.TOO_STALE,
                f"version={version} is below minimum_base_version={state.minimum_base_version}, "
                f"and its weights have no intact copy: {str(error)[:500]}",
                state.version,
            )

    async def _check_authorization(self, request: Request) -> Response:
        self._admit_request(request, None)
        for text in parse_qs(request.query_string).get("version", ()):
            self._services.versions.check_not_pruned(parse_integer("version", text))
        return build_json_response({"status": "ok"})

    async def _get_receipt(self, request: Request, version_text: str, device_id: str) -> Response:
        self._admit_request(request, device_id, read_only=True)
        base_version = parse_integer("base_version", version_text)
        await self._replica.run_read_barrier()
        state = self._replica.state
        device = state.find_device(device_id)
        row = await find_update(state, self._services.seal_reader, device, base_version)
        if row is None:
            raise RefusedError(
                Reason.NOT_FOUND,
                f"this device has no accepted update for base_version={base_version}",
                state.version,
            )
        receipt = build_receipt(row, state)
        await self._replica.confirm_applied_records()
        return build_json_response(receipt)

    async def _get_schema(self, request: Request) -> Response:
        self._admit_request(request, None)
        response = build_json_response(self._replica.state.schema)
        # A header, since released clients refuse a schema with an unknown field.
        response.headers.append((SCHEMA_SIGNATURE_HEADER, self._schema_signature))
        return response

    @functools.cached_property
    def _schema_signature(self) -> str:
        state = self._replica.state
        return self._services.authenticator.model_signer.sign_schema(state.model_name, state.schema)

    def _admit_request(
        self, request: Request, device_id: str | None, *, read_only: bool = False
    ) -> None:
        """Check the identifier, the credential and the rate limit."""
        if device_id is not None:
            validate_device_id(device_id)
        subject = self._services.authenticator.authorize_device(
            self._replica.state.metadata,
            request.headers.get("authorization"),
            device_id,
            read_only=read_only,
        )
        if device_id is not None:
            self._rate_limiter.count_request(device_id)
        elif subject.startswith(_DEVICE_SUBJECT_PREFIX):
            self._rate_limiter.count_request(subject.removeprefix(_DEVICE_SUBJECT_PREFIX))
