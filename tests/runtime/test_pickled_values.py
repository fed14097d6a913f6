import multiprocessing
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedpace.runtime.pickled_values import receive_value, send_value


def test_arrays_of_any_size_and_layout_keep_their_values():
    matrix = np.random.default_rng(0).normal(size=(700, 500))
    rows = np.frombuffer(matrix.tobytes(), [("key", "<i8"), ("digest", "V32")])
    arrays = [matrix, matrix.T, matrix[::2, 1:], matrix[0], matrix[:0], rows]
    sender, receiver = multiprocessing.Pipe()
    with sender, receiver, ThreadPoolExecutor(1) as thread:
        for _ in range(2):  # The first value must leave nothing in the connection.
            thread.submit(send_value, sender, {"arrays": arrays})
            received_arrays = receive_value(receiver)["arrays"]
            for received, expected in zip(received_arrays, arrays, strict=True):
                assert (received.shape, received.dtype) == (expected.shape, expected.dtype)
                assert received.tobytes() == expected.tobytes()
            assert received_arrays[0].flags.writeable


def test_sender_that_ends_within_an_array_raises():
    sender, receiver = multiprocessing.Pipe()
    with receiver:
        with sender:
            sender.send([1 << 20])
            sender.send_bytes(b"pickle")
            sender.send_bytes(b"the start of the array")
        with pytest.raises(EOFError, match="within an array"):
            receive_value(receiver)
