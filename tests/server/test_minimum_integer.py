"""The lowest int8 and int16 mark a value that is not finite, unless the operator allows them."""

import numpy as np
import pytest

from tests.support.raw_device import RawDevice, assert_refusal


@pytest.mark.parametrize("is_allowed", [False, True])
def test_minimum_integer_is_refused_unless_allowed(start_cluster, is_allowed):
    assignments = ["limits.allow_minimum_integer=true"] if is_allowed else []
    connection = start_cluster(node_assignments=assignments).connection

    def upload_integer(encoding, dtype, integer):
        payload = np.float32(1e-5).tobytes() + np.array([0] * 63 + [integer], dtype).tobytes()
        device = RawDevice(connection)
        return device.upload_payload(device.check_in(), payload, {"fedpace-encoding": encoding})

    for encoding, dtype in {"int8": "i1", "mixed_int8": "i1", "int16": "<i2"}.items():
        assert upload_integer(encoding, dtype, -np.iinfo(dtype).max).status == 200
        response = upload_integer(encoding, dtype, np.iinfo(dtype).min)
        if is_allowed:
            assert response.status == 200
        else:
            assert_refusal(response, "non_finite")
