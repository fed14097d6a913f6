"""A month of the default retries under a data cap, with scripted responses and virtual time."""

import random
from types import SimpleNamespace

import pytest

from fedpace.client import transport
from fedpace.client.device import AsyncDeviceClient
from fedpace.client.retry import TransientError
from fedpace.errors import UnavailableError
from fedpace.ledger.data_usage import REQUEST_RECEIVED_BYTES, REQUEST_SENT_BYTES
from tests.support.protocol_vectors import format_progress, format_vector

CAP_BYTES = 10_000_000
MONTH_SECONDS = 31 * 86400
REQUEST_BYTES = REQUEST_SENT_BYTES + REQUEST_RECEIVED_BYTES
RETRY_INTERVAL_SECONDS = MONTH_SECONDS * REQUEST_BYTES / (0.1 * CAP_BYTES)
URLS = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]


class UploadOutage:
    """Every upload body fails. A node answers an offset query if `offsets` has its URL."""

    def __init__(self):
        self.offsets, self.answers_check_ins = {}, True
        self.time_seconds = self.byte_count = 0

    async def advance_time(self, seconds):
        self.time_seconds += seconds

    async def send_request(self, url, exchange):
        exchange.sent_byte_count = len(exchange.request_body)
        self.byte_count += REQUEST_BYTES + exchange.sent_byte_count
        if exchange.method == "GET" and self.answers_check_ins:
            response = format_vector("train", retry_interval_seconds=RETRY_INTERVAL_SECONDS)
        elif url in self.offsets and not exchange.sent_byte_count:
            response = format_progress(self.offsets[url])
        else:
            raise TransientError("a proxy answered with status 502")
        exchange.status = int(response.split()[1])
        exchange.response_body += response.partition(b"\r\n\r\n")[2]

    async def measure_cap_share(self, call):
        """Repeat `call` for a month, with at least the longest pause of `run_device`."""
        while self.time_seconds < MONTH_SECONDS:
            with pytest.raises(UnavailableError, match="502") as failure:
                await call()
            self.time_seconds += max(failure.value.retry_after_seconds, 3600)
        return self.byte_count / CAP_BYTES


@pytest.fixture
def outage(monkeypatch):
    outage, generator = UploadOutage(), random.Random(0)
    for name, attributes in {
        "time": {"monotonic": lambda: outage.time_seconds},
        "asyncio": {"sleep": outage.advance_time},
        "random": {"Random": lambda: generator, "randrange": generator.randrange},
    }.items():
        monkeypatch.setattr(transport, name, SimpleNamespace(**attributes))
    monkeypatch.setattr(transport.Transport, "send_request", outage.send_request)
    return outage


def create_device_client():
    return AsyncDeviceClient(URLS, "model", "meter", "secret")


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    "offsets",
    [
        pytest.param([], id="no_offsets"),
        pytest.param([0] * 3, id="lost_bodies", marks=expect_failure("the backoff ignores bytes")),
        pytest.param(
            [99_999] * 3,
            id="equal_offsets",
            marks=expect_failure("each interval has two attempts of two requests"),
        ),
        pytest.param(
            [99_997, 99_998, 99_999],
            id="differing_offsets",
            marks=expect_failure("another node's offset counts as progress"),
        ),
    ],
)
async def test_upload_retries_fit_the_check_in_share_and_the_reserve(outage, offsets):
    outage.offsets = dict(zip(URLS, offsets, strict=False))
    client = create_device_client()
    check_in = await client.check_in()
    share = await outage.measure_cap_share(
        lambda: client.upload_payload(check_in, bytes(100_000), sample_count=1, resume=True)
    )
    assert share < 0.2


@pytest.mark.parametrize(
    "is_restarted",
    [False, pytest.param(True, marks=expect_failure("only a check-in gives the retry interval"))],
)
async def test_check_in_retries_fit_their_share_and_the_reserve(outage, is_restarted):
    client = create_device_client()
    await client.check_in()
    outage.answers_check_ins = False
    if is_restarted:
        client = create_device_client()
    assert await outage.measure_cap_share(client.check_in) < 0.2
