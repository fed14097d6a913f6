"""The lowest int8 and int16 mark a value that is not finite, only if the device says so."""

import numpy as np
import pytest

from tests.support.raw_device import RawDevice, assert_refusal


@pytest.mark.parametrize("marker_headers", [{}, {"fedpace-nan-marker": "1"}])
def test_minimum_integer_is_refused_only_as_a_marker(start_cluster, marker_headers):
    connection = start_cluster().connection

    def upload_integer(encoding, dtype, integer):
        payload = np.float32(1e-5).tobytes() + np.array([0] * 63 + [integer], dtype).tobytes()
        device = RawDevice(connection)
        headers = {"fedpace-encoding": encoding} | marker_headers
        return device.upload_payload(device.check_in(), payload, headers)

    for encoding, dtype in {"int8": "i1", "mixed_int8": "i1", "int16": "<i2"}.items():
        assert upload_integer(encoding, dtype, -np.iinfo(dtype).max).status == 200
        response = upload_integer(encoding, dtype, np.iinfo(dtype).min)
        if marker_headers:
            assert_refusal(response, "non_finite")
        else:
            assert response.status == 200
