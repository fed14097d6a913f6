"""The ledger process's part of a check-in.

Every answer follows a read barrier that began after its request arrived. The check-ins of one
iteration of the event loop share it, and only one that needs a record of its own gets a task.
"""

import asyncio
from collections.abc import Coroutine, Mapping, Set
from contextlib import suppress
from typing import Any

import msgspec

from fedpace.errors import FedpaceError
from fedpace.ledger.census_updates import find_presence_key
from fedpace.ledger.check_in import (
    RequestedTrial,
    build_check_in,
    compute_wait_seconds,
    has_missed_rollback,
    replace_wait,
)
from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.records import JobRecord
from fedpace.policy.admission import JobAdmission
from fedpace.protocol.messages import (
    FAILURE_HEADER,
    FEATURES_HEADER,
    HIGHEST_VERSION_HEADER,
    INSTALLED_VERSION_HEADER,
    JOB_IN_PROGRESS_HEADER,
    POSITION_HEADER,
    CheckIn,
    Feature,
    parse_features,
)
from fedpace.protocol.reasons import RefusedError
from fedpace.protocol.signatures import encode_signed_fields
from fedpace.rollout import membership
from fedpace.rollout.state import Offer
from fedpace.rollout.withdrawals import find_abort_version
from fedpace.runtime.tasks import start_supervised_task
from fedpace.server.api.failure_reports import FailureReports
from fedpace.server.api.validation import ValidationService, parse_cohort
from fedpace.server.services import Services
from fedpace.server.workers.calls import ANSWER_CHECK_IN, CheckInRequest
from fedpace.transport.channel import Channel, Reply
from fedpace.transport.http.messages import parse_integer

_JSON_ENCODER = msgspec.json.Encoder()
_MAX_CACHED_REPLY_COUNT = 256

# The features, and whether the device waits, has missed a rollback, is in the canary channel and
# stores a position. Then the abort that concerns it.
_ReplyKey = tuple[frozenset[Feature], bool, bool, bool, bool, int | None]


class CheckInService:
    def __init__(self, services: Services, validation: ValidationService) -> None:
        self._services, self._replica, self._validation = services, services.replica, validation
        self.failure_reports = FailureReports(services)
        self._reply_sequence = -1
        self._replies: dict[_ReplyKey, tuple[CheckIn, bytes]] = {}
        self._waiting: list[tuple[CheckInRequest, Reply[bytes]]] = []
        self._tasks: set[asyncio.Task[None]] = set()

    def add_handlers(self, channel: Channel) -> None:
        channel.add_deferred_handler(ANSWER_CHECK_IN, self._receive_request)

    def _receive_request(self, request: CheckInRequest, reply: Reply[bytes]) -> None:
        self._services.rate_limiter.count_request(request.device_id)
        if not self._replica.needs_read_barrier():
            self._answer_request(request, reply)
            return
        if not self._waiting:
            self._start_task(self._answer_waiting_requests())
        self._waiting.append((request, reply))

    async def _answer_waiting_requests(self) -> None:
        requests, self._waiting = self._waiting, []
        try:
            await self._replica.run_read_barrier()
        except FedpaceError as error:
            for _, reply in requests:
                # A shared exception object would accumulate every waiter's traceback.
                reply(type(error)(*error.args))
            return
        for request, reply in requests:
            try:
                self._answer_request(request, reply)
            except Exception as error:
                reply(error)

    def _answer_request(self, request: CheckInRequest, reply: Reply[bytes]) -> None:
        """Raise, or reply now or later. The request must have passed a read barrier."""
        device_id, headers = request.device_id, request.headers
        self._services.stale_data_guard.check_check_in(request.subject, device_id, headers)
        features = parse_features(headers.get(FEATURES_HEADER))
        needs_request_record = Feature.VALIDATION in features and (
            self._validation.should_ask_device(device_id, parse_cohort(headers), features)
        )
        if FAILURE_HEADER in headers:
            self.failure_reports.add_failures(device_id, headers)
        if needs_request_record:
            self._start_task(self._request_validation(request, features, reply))
        else:
            self._send_answer(request, features, None, reply)

    async def _request_validation(
        self, request: CheckInRequest, features: frozenset[Feature], reply: Reply[bytes]
    ) -> None:
        try:
            cohort = parse_cohort(request.headers)
            trial = await self._validation.request_validation(request.device_id, cohort, features)
            self._send_answer(request, features, trial, reply)
        except Exception as error:
            reply(error)

    def _send_answer(
        self,
        request: CheckInRequest,
        features: frozenset[Feature],
        trial: RequestedTrial | None,
        reply: Reply[bytes],
    ) -> None:
        device_id, validation = request.device_id, self._validation
        wait_seconds = self._compute_wait_seconds(request, features)
        body = self._encode_answer(request, features, wait_seconds, trial)
        job = None
        if not wait_seconds and not _has_job(request):
            job = validation.build_job_record(device_id, request.headers, features)
        if job is None or validation.defer_job(job):
            reply(body)
        else:
            self._start_task(self._reply_after_job(job, body, reply))

    async def _reply_after_job(self, job: JobRecord, body: bytes, reply: Reply[bytes]) -> None:
        await self._validation.log_jobs([job])
        reply(body)

    def _encode_answer(
        self,
        request: CheckInRequest,
        features: frozenset[Feature],
        wait_seconds: float,
        trial: RequestedTrial | None,
    ) -> bytes:
        state, headers = self._replica.state, request.headers
        # Only a record changes the state, so until the next one equal keys give equal replies.
        if state.sequence != self._reply_sequence or len(self._replies) > _MAX_CACHED_REPLY_COUNT:
            self._reply_sequence, self._replies = state.sequence, {}
            self.failure_reports.observe_members()
        abort_version = None
        if state.metadata.channels.withdrawals and Feature.COMPACT in features:
            installed_version = _parse_version(INSTALLED_VERSION_HEADER, headers)
            abort_version = find_abort_version(state, request.device_id, installed_version)
        is_rollback_new = self._is_rollback_new(headers, abort_version)
        canary = self._select_canary_offer(request.device_id)
        flags = wait_seconds > 0, is_rollback_new, bool(canary), POSITION_HEADER in headers
        key = features, *flags, abort_version
        if trial is not None or (cached := self._replies.get(key)) is None:
            answer = build_check_in(
                state,
                features,
                wait_seconds,
                trial,
                is_rollback_new=is_rollback_new,
                canary=canary,
                abort_version=abort_version,
            )
            answer = self._add_signatures(answer, features, headers)
            cached = answer, _JSON_ENCODER.encode(answer)
            if trial is None:
                self._replies[key] = cached
        if wait_seconds:
            return _JSON_ENCODER.encode(replace_wait(cached[0], wait_seconds))
        return cached[1]

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := start_supervised_task("check-in", coroutine))
        task.add_done_callback(self._tasks.discard)

    def _select_canary_offer(self, device_id: str) -> Offer | None:
        if self._replica.state.metadata.channels.release is None:
            return None
        key = compute_device_key(device_id)
        if (release := membership.find_release(self._replica.state, key)) is None:
            return None
        self.failure_reports.record_canary_offer(release.offer.version, key[0])
        return release.offer

    def _add_signatures(
        self, reply: CheckIn, features: Set[Feature], headers: Mapping[str, str]
    ) -> CheckIn:
        """Sign the inference weights and the log position, if the device has asked for that."""
        if Feature.SIGNATURE in features:
            fields = encode_signed_fields(self._replica.state.model_name, reply)
            r, s = self._services.authenticator.model_signer.sign_fields(fields)
            reply = msgspec.structs.replace(reply, signature_r=r, signature_s=s)
        if POSITION_HEADER not in headers:
            return reply
        position = self._services.stale_data_guard.sign_position()
        return msgspec.structs.replace(reply, position=position)

    def _is_rollback_new(self, headers: Mapping[str, str], abort_version: int | None) -> bool:
        metadata = self._replica.state.metadata
        # Without any rollback, no parsing is needed.
        if HIGHEST_VERSION_HEADER in headers and has_missed_rollback(metadata, 0, abort_version):
            version = _parse_version(HIGHEST_VERSION_HEADER, headers)
            return version is not None and has_missed_rollback(metadata, version, abort_version)
        return False

    def _compute_wait_seconds(self, request: CheckInRequest, features: Set[Feature]) -> float:
        state, activity, device_id = self._replica.state, self._services.activity, request.device_id
        device, now_seconds = state.find_device(device_id), self._replica.clock.get_time()
        is_excluded = bool(state.metadata.settings.jobs.excluded) and membership.is_excluded(
            state, compute_device_key(device_id)
        )
        seconds = compute_wait_seconds(
            state,
            JobAdmission() if _has_job(request) else activity.admission,
            device,
            features,
            now_seconds,
            is_excluded=is_excluded,
            device_id=device_id,
            failures=activity.failed_jobs.find_history(device_id),
            link_wait_seconds=request.link_wait_seconds,
        )
        if not seconds and not _has_job(request):
            activity.failed_jobs.record_job(device_id)
        if seconds and device and (key := find_presence_key(state, device_id, now_seconds)):
            activity.presence_keys.add(key)
        activity.unlogged_check_in_count += 1
        return seconds


def _has_job(request: CheckInRequest) -> bool:
    """Such a check-in starts no job, so it takes no admission and no place in a trial."""
    return request.headers.get(JOB_IN_PROGRESS_HEADER) == "1"


def _parse_version(name: str, headers: Mapping[str, str]) -> int | None:
    """The header is optional and advisory, so a malformed one is ignored."""
    with suppress(KeyError, RefusedError):
        return parse_integer(name, headers[name])
    return None
