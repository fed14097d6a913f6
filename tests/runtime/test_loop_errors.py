from unittest.mock import Mock

import aiohttp
import pytest

from fedpace.runtime.loop_errors import log_loop_error


@pytest.mark.parametrize(
    ("error", "is_logged"),
    [
        (RuntimeError("unable to perform operation on <TCP>; the handler is closed"), False),
        (ConnectionResetError(), False),
        (aiohttp.ClientConnectionResetError(), False),
        (RuntimeError("a defect"), True),
        (OSError("no space left on device"), True),
        (None, True),
    ],
)
def test_only_errors_of_lost_connections_are_not_logged(error, is_logged):
    log_loop_error(loop := Mock(), {"exception": error})
    assert loop.default_exception_handler.called == is_logged
