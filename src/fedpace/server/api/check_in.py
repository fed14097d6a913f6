"""Answers check-ins, singly or in the batches that workers send.

Every answer follows a read barrier that began after its request arrived.
"""

from collections.abc import Mapping, Set
from contextlib import suppress

import msgspec

from fedpace.errors import FedpaceError
from fedpace.ledger.census_updates import find_presence_key
from fedpace.ledger.check_in import build_check_in, compute_wait_seconds, has_missed_rollback
from fedpace.ledger.devices import compute_device_key
from fedpace.protocol.messages import (
    FAILURE_HEADER,
    FEATURES_HEADER,
    HIGHEST_VERSION_HEADER,
    POSITION_HEADER,
    CheckIn,
    FailureCode,
    Feature,
    parse_failure_code,
    parse_features,
)
from fedpace.protocol.reasons import RefusedError
from fedpace.protocol.signatures import encode_signed_fields
from fedpace.rollout import membership
from fedpace.rollout.state import Offer
from fedpace.server.api.validation import ValidationService, parse_cohort
from fedpace.server.services import Services
from fedpace.server.workers.calls import CheckInRequest
from fedpace.transport.http.messages import parse_integer

_JSON_ENCODER = msgspec.json.Encoder()
_MAX_CACHED_REPLY_COUNT = 256


class CheckInService:
    def __init__(self, services: Services, validation: ValidationService) -> None:
        self._services, self._replica, self._validation = services, services.replica, validation
        self._reply_sequence = -1
        self._replies: dict[tuple[frozenset[Feature], float, bool, bool, bool], bytes] = {}

    async def answer_request(
        self, device_id: str, subject: str, headers: Mapping[str, str]
    ) -> CheckIn:
        """The caller has checked the credential of `subject`, and the rate limit."""
        await self._replica.run_read_barrier()
        self._services.stale_data_guard.check_check_in(subject, device_id, headers)
        features, trial = parse_features(headers.get(FEATURES_HEADER)), None
        failure_code = _parse_failure_code(headers)
        if Feature.VALIDATION in features:
            cohort = parse_cohort(headers)
            trial = await self._validation.request_validation(device_id, cohort, features)
        if failure_code:
            self._services.activity.failures.add_failure(
                self._replica.state, device_id, failure_code
            )
        wait_seconds = self._compute_wait_seconds(device_id, features)
        reply = build_check_in(
            self._replica.state,
            features,
            wait_seconds,
            trial,
            is_rollback_new=self._is_rollback_new(headers),
            canary=self._find_canary_offer(device_id),
        )
        if not wait_seconds and (
            job := self._validation.build_job_record(device_id, headers, features)
        ):
            await self._validation.log_jobs([job])
        return self._add_signatures(reply, features, headers)

    async def answer_batch(self, requests: list[CheckInRequest]) -> list[bytes | None]:
        """Return each body, or None for a request that is refused or needs a record of its own.

        The worker forwards those unchanged.
        """
        await self._replica.run_read_barrier()
        state, bodies = self._replica.state, list[bytes | None]()
        jobs, has_canary = [], state.metadata.channels.release is not None
        has_rollback = has_missed_rollback(state.metadata, 0)  # Otherwise no header need be parsed.
        # Only a record changes the state, so until the next one equal arguments give equal replies.
        if state.sequence != self._reply_sequence or len(self._replies) > _MAX_CACHED_REPLY_COUNT:
            self._reply_sequence, self._replies = state.sequence, {}
        encoded_replies = self._replies
        for request in requests:
            features = parse_features(request.headers.get(FEATURES_HEADER))
            if not self._can_answer_at_once(request, features):
                bodies.append(None)
                continue
            wait_seconds = self._compute_wait_seconds(request.device_id, features)
            is_rollback_new = has_rollback and self._is_rollback_new(request.headers)
            canary = self._find_canary_offer(request.device_id) if has_canary else None
            key = (
                features,
                wait_seconds,
                is_rollback_new,
                POSITION_HEADER in request.headers,
                not canary,
            )
            if key not in encoded_replies:
                reply = build_check_in(
                    state, features, wait_seconds, is_rollback_new=is_rollback_new, canary=canary
                )
                encoded_replies[key] = _JSON_ENCODER.encode(
                    self._add_signatures(reply, features, request.headers)
                )
            bodies.append(encoded_replies[key])
            if not wait_seconds and (
                job := self._validation.build_job_record(
                    request.device_id, request.headers, features
                )
            ):
                jobs.append(job)
        await self._validation.log_jobs(jobs)
        return bodies

    def _can_answer_at_once(self, request: CheckInRequest, features: Set[Feature]) -> bool:
        device_id, headers = request.device_id, request.headers
        try:
            if Feature.VALIDATION in features and self._validation.should_ask_device(
                device_id, parse_cohort(headers), features
            ):
                return False
            failure_code = _parse_failure_code(headers) if FAILURE_HEADER in headers else None
            self._services.rate_limiter.count_request(device_id)
            self._services.stale_data_guard.check_check_in(request.subject, device_id, headers)
        except FedpaceError:
            return False
        if failure_code:
            self._services.activity.failures.add_failure(
                self._replica.state, device_id, failure_code
            )
        return True

    def _find_canary_offer(self, device_id: str) -> Offer | None:
        release = membership.find_release(self._replica.state, compute_device_key(device_id))
        return release.offer if release else None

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

    def _is_rollback_new(self, headers: Mapping[str, str]) -> bool:
        if (text := headers.get(HIGHEST_VERSION_HEADER)) is not None:
            with suppress(RefusedError):
                version = parse_integer(HIGHEST_VERSION_HEADER, text)
                return has_missed_rollback(self._replica.state.metadata, version)
        return False

    def _compute_wait_seconds(self, device_id: str, features: Set[Feature]) -> float:
        state, activity = self._replica.state, self._services.activity
        device, now_seconds = state.find_device(device_id), self._replica.clock.get_time()
        is_excluded = bool(state.metadata.settings.jobs.excluded) and membership.is_excluded(
            state, compute_device_key(device_id)
        )
        seconds = compute_wait_seconds(
            state,
            activity.admission,
            device,
            features,
            now_seconds,
            is_excluded=is_excluded,
            device_id=device_id,
        )
        if seconds and device and (key := find_presence_key(state, device_id, now_seconds)):
            activity.presence_keys.add(key)
        return seconds


def _parse_failure_code(headers: Mapping[str, str]) -> FailureCode | None:
    return parse_failure_code(text) if (text := headers.get(FAILURE_HEADER)) is not None else None
