"""Devices that train `recording.task` on the downloaded weights, and report their real losses."""

import asyncio
import hashlib
import math
import random
import zlib

import msgspec
import numpy as np

from tests.faults.history import TEMPORARY_STATUSES, Report, Response, Update
from tests.faults.recording import task
from tests.faults.recording.client import RecordingClient
from tests.faults.recording.devices import Fleet, Workload

# One device in this many gets faulty firmware, once a served model has reached TARGET_LOSS.
_FAULTY_MODULUS = 5
_PLAIN_MAGNITUDE = 2.0**-6
_VALIDATION_SAMPLE_COUNT, _MAX_VALIDATION_SECONDS = 16, 1.0


class TrainingFleet(Fleet):
    def __init__(
        self, client: RecordingClient, workload: Workload, name: str, generator: random.Random
    ) -> None:
        super().__init__(client, workload, name, generator)
        client.records_weights = True
        self._weights: dict[str | None, task.Weights] = {}  # By digest.
        self._has_faulty_devices = False

    async def _check_in(self, device_id: str, features: tuple[str, ...] = ()) -> int | None:
        """Also return None if a download fails."""
        client = self._client
        request = await client.check_in(device_id, client.choose_node(), features=features)
        if request.http_status != 200:
            return None
        if features:
            await self._download_new_weights(request)
        for version, digest, _ in request.response.list_weights():
            if digest not in self._weights:
                _, model = await client.download_model(device_id, version, digest=digest)
                if not model:
                    return None
                self._weights[digest] = np.frombuffer(model, "<f4")
        served_loss = task.compute_fleet_loss(self._weights[request.response.inference_digest])
        self._has_faulty_devices |= served_loss <= task.TARGET_LOSS
        if request.response.validation_trial is not None:
            await self._validate_candidate(device_id, request.response)
        return request.response.version

    async def _validate_candidate(self, device_id: str, offer: Response) -> None:
        target = task.draw_target(device_id, self._generator.getrandbits(63))
        served_loss, candidate_loss = (
            task.compute_loss(self._weights[digest], target)
            for digest in (offer.inference_digest, offer.candidate_digest)
        )
        report = Report(served_loss, candidate_loss, _VALIDATION_SAMPLE_COUNT)
        trial = offer.validation_trial or 0
        # Some reports thus arrive during a pause that began after their request.
        await asyncio.sleep(self._generator.uniform(0, _MAX_VALIDATION_SECONDS))
        while True:
            request = await self._client.send_report(device_id, trial, report, {})
            if request.http_status not in TEMPORARY_STATUSES:
                return
            await asyncio.sleep(self._generator.uniform(0, 0.5))

    def _create_update(
        self, device_id: str, base_version: int, defect: str = "", *, is_plain: bool = False
    ) -> Update:
        """With `is_plain`, only the gradient's signs are sent."""
        update = super()._create_update(device_id, base_version, defect, is_plain=is_plain)
        if defect:
            return update
        weights = self._weights[self._client.digests[base_version]]
        target = task.draw_target(device_id, update.seed)
        is_faulty = (
            self._has_faulty_devices and zlib.adler32(device_id.encode()) % _FAULTY_MODULUS == 0
        )
        delta = task.compute_delta(weights, target, is_faulty=is_faulty)
        if is_plain:
            delta = np.sign(delta) * np.float32(_PLAIN_MAGNITUDE)
        return msgspec.structs.replace(
            update,
            digest=hashlib.sha256(delta).hexdigest(),
            magnitude=math.sqrt(np.mean(delta.astype(np.float64) ** 2)),
            encoding="float32",
            payload=delta.tobytes(),
            training_loss=task.compute_loss(weights, target),
        )
