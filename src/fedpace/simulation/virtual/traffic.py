"""Counts each simulated device's bytes, with the protocol's overhead."""

from array import array

import numpy as np

from fedpace.ledger.data_usage import REQUEST_RECEIVED_BYTES, REQUEST_SENT_BYTES, add_framing
from fedpace.simulation.virtual.results import Traffic


class TrafficMeter:
    def __init__(self, device_count: int) -> None:
        # By device. The last has the downloads since its last accepted update.
        self._request_counts, self._body_bytes, self._unreported_bytes = (
            array("q", [0]) * device_count for _ in range(3)
        )
        self.uploaded_bytes = self._downloaded_bytes = self._inference_bytes = 0
        self._check_in_count = 0

    def add_check_in(self, device_index: int) -> None:
        self._request_counts[device_index] += 1
        self._check_in_count += 1

    def add_download(self, device_index: int, byte_count: int) -> None:
        self._add_request(device_index, byte_count)
        self._unreported_bytes[device_index] += byte_count
        self._downloaded_bytes += byte_count

    def add_inference_download(self, device_index: int, byte_count: int) -> None:
        self.add_download(device_index, byte_count)
        self._inference_bytes += byte_count

    def add_upload(self, device_index: int, byte_count: int) -> None:
        self._add_request(device_index, byte_count)
        self.uploaded_bytes += byte_count

    def get_unreported_bytes(self, device_index: int) -> int:
        """Return the value of the device's next Fedpace-Downloaded-Bytes header."""
        return self._unreported_bytes[device_index]

    def clear_unreported_bytes(self, device_index: int) -> None:
        self._unreported_bytes[device_index] = 0

    def summarize_traffic(self) -> Traffic:
        counts, bodies = (np.asarray(item) for item in (self._request_counts, self._body_bytes))
        totals = counts * (REQUEST_SENT_BYTES + REQUEST_RECEIVED_BYTES) + add_framing(bodies)
        request_count = int(counts.sum())
        return Traffic(
            check_in_count=self._check_in_count,
            sent_bytes=add_framing(self.uploaded_bytes) + request_count * REQUEST_SENT_BYTES,
            received_bytes=add_framing(self._downloaded_bytes)
            + request_count * REQUEST_RECEIVED_BYTES,
            downloaded_bytes=self._downloaded_bytes,
            inference_bytes=self._inference_bytes,
            max_device_bytes=int(totals.max()),
        )

    def _add_request(self, device_index: int, byte_count: int) -> None:
        self._request_counts[device_index] += 1
        self._body_bytes[device_index] += byte_count
