"""Counts each simulated device's bytes, with the protocol's overhead."""

import enum
from array import array

import numpy as np

from fedpace.ledger.data_usage import REQUEST_RECEIVED_BYTES, REQUEST_SENT_BYTES, add_framing
from fedpace.simulation.virtual.results import Traffic

_REQUEST_BYTES = REQUEST_SENT_BYTES + REQUEST_RECEIVED_BYTES


class RequestKind(enum.IntEnum):
    CHECK_IN = 0
    INFERENCE = 1
    TRAINING = 2  # A job's download.
    PROBE = 3  # The download of a job whose weights are a probe.
    UPLOAD = 4
    VALIDATION = 5  # Its downloads, and its report, which has no body.


class TrafficMeter:
    def __init__(self, device_count: int) -> None:
        # By device. The last has the downloads since its last accepted update.
        self._request_counts, self._body_bytes, self._unreported_bytes = (
            array("q", [0]) * device_count for _ in range(3)
        )
        self._kind_counts, self._kind_bytes = [0] * len(RequestKind), [0] * len(RequestKind)

    @property
    def uploaded_bytes(self) -> int:
        return self._kind_bytes[RequestKind.UPLOAD]

    def add_request(self, device_index: int, kind: RequestKind, body_bytes: int = 0) -> None:
        self._request_counts[device_index] += 1
        self._kind_counts[kind] += 1
        if body_bytes:
            self._body_bytes[device_index] += body_bytes
            self._kind_bytes[kind] += body_bytes
            if kind is not RequestKind.UPLOAD:
                self._unreported_bytes[device_index] += body_bytes

    def get_unreported_bytes(self, device_index: int) -> int:
        """Return the value of the device's next Fedpace-Downloaded-Bytes header."""
        return self._unreported_bytes[device_index]

    def clear_unreported_bytes(self, device_index: int) -> None:
        self._unreported_bytes[device_index] = 0

    def summarize_traffic(self) -> Traffic:
        counts, bodies = (np.asarray(item) for item in (self._request_counts, self._body_bytes))
        totals = counts * _REQUEST_BYTES + add_framing(bodies)
        request_count = sum(self._kind_counts)
        downloaded_bytes = sum(self._kind_bytes) - self.uploaded_bytes
        kinds = list(zip(RequestKind, self._kind_counts, self._kind_bytes, strict=True))
        return Traffic(
            check_in_count=self._kind_counts[RequestKind.CHECK_IN],
            sent_bytes=add_framing(self.uploaded_bytes) + request_count * REQUEST_SENT_BYTES,
            received_bytes=add_framing(downloaded_bytes) + request_count * REQUEST_RECEIVED_BYTES,
            downloaded_bytes=downloaded_bytes,
            max_device_bytes=int(totals.max()),
            request_counts={kind.name.lower(): count for kind, count, _ in kinds},
            kind_bytes={
                kind.name.lower(): count * _REQUEST_BYTES + add_framing(body_bytes)
                for kind, count, body_bytes in kinds
            },
        )
