"""Which served model `run_device` holds, and when it downloads and installs another."""

import math
import time
from collections.abc import Awaitable, Callable

from fedpace.client.device import AsyncDeviceClient, Model
from fedpace.client.payloads import WeightsOffer, select_offer
from fedpace.protocol.messages import CheckIn

# Receives a model and its threshold, and returns whether the device now predicts with them.
InstallFunction = Callable[[Model, float | None], Awaitable[bool]]

# The share of `inference_interval_seconds` that a device without a usable model waits for, by the
# number of downloads that it has failed to install. The data cap's reserve covers the first three.
_INTERVAL_SHARES = (0.0, 0.0, 1 / 64, 1 / 8, 1.0)


class ModelInstaller:
    """A model counts as installed only after a success. A failure is repeated from memory."""

    def __init__(
        self, client: AsyncDeviceClient, install: InstallFunction | None, *, has_threshold: bool
    ) -> None:
        self._client, self._install, self._has_threshold = client, install, has_threshold
        # The served model and the last candidate, which becomes the served one if it is accepted.
        self._held_models: list[tuple[WeightsOffer, Model]] = []
        self._installed_digest, self._installed_version = "", -1
        self._installed_threshold: float | None = None
        self._selection_seconds = -math.inf  # When the last model was selected for installation.
        self._failed_model: tuple[Model, float | None] | None = None  # With its threshold.
        self._failed_model_count = 0  # Since the last installation.
        self._attempted_check_in: CheckIn | None = None

    async def get_served_model(self, check_in: CheckIn) -> Model:
        model = self._find_served_model(check_in)
        model = model or await self._client.download_inference_model(check_in)
        self._held_models[:1] = [(select_offer(check_in, "inference"), model)]
        return model

    async def download_candidate(self, check_in: CheckIn) -> Model:
        """Call it after `get_served_model`."""
        model = await self._client.download_candidate_model(check_in)
        self._held_models[1:] = [(select_offer(check_in, "candidate"), model)]
        return model

    def get_installed_version(self) -> int | None:
        """Return None without a model, and after a failure that may have replaced it."""
        return (
            self._installed_version if self._installed_digest and not self._failed_model else None
        )

    def is_withdrawn(self, check_in: CheckIn) -> bool:
        """Return whether a rollback or an abort has withdrawn the installed model."""
        return 0 <= self._installed_version < (check_in.minimum_inference_version or 0)

    async def install_due_model(self, check_in: CheckIn) -> None:
        """It makes at most one attempt for each `check_in`."""
        if self._install is None or check_in is self._attempted_check_in:
            return
        if (selection := await self._select_model(check_in)) is None:
            return
        self._attempted_check_in = check_in
        model, threshold = selection
        is_new = self._failed_model is None or self._failed_model[0].digest != model.digest
        if is_new and model.digest != self._installed_digest:
            self._selection_seconds = time.monotonic()
        if await self._install(model, threshold):
            self._installed_digest, self._installed_version = model.digest, model.version
            self._installed_threshold = threshold
            self._failed_model, self._failed_model_count = None, 0
        else:
            self._failed_model = selection
            self._failed_model_count += is_new

    async def _select_model(self, check_in: CheckIn) -> tuple[Model, float | None] | None:
        threshold = check_in.inference_threshold if self._has_threshold else None
        digest, failed = check_in.inference_digest, self._failed_model
        if failed is not None and failed[0].digest == digest:
            return Model(check_in.inference_version, digest, failed[0].weights), threshold
        # A failed installation may have overwritten the earlier weights.
        if failed is None and digest == self._installed_digest:
            self._installed_version = check_in.inference_version  # An abort renumbers them.
            if threshold == self._installed_threshold:
                return None
        elif not (self._find_served_model(check_in) or self._is_download_due(check_in)):
            minimum_version = check_in.minimum_inference_version or 0
            return failed if failed and failed[0].version >= minimum_version else None
        return await self.get_served_model(check_in), threshold

    def _is_download_due(self, check_in: CheckIn) -> bool:
        interval_seconds = check_in.inference_interval_seconds or 0.0
        if check_in.retry_interval_seconds:  # The data cap's interval allows for one request.
            length = max(select_offer(check_in, "inference").payload_length, 1)
            interval_seconds *= 1 + self._client.compute_range_overhead(length) / length
        if not self._installed_digest or self.is_withdrawn(check_in):
            index = min(self._failed_model_count, len(_INTERVAL_SHARES) - 1)
            interval_seconds *= _INTERVAL_SHARES[index]
        return time.monotonic() >= self._selection_seconds + interval_seconds

    def _find_served_model(self, check_in: CheckIn) -> Model | None:
        offer = select_offer(check_in, "inference")
        return next((model for held, model in self._held_models if held == offer), None)
