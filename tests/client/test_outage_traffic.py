"""A month of the default retries under a data cap, with scripted responses and virtual time."""

import random
from types import SimpleNamespace

import pytest

from fedpace.client import transport
from fedpace.client.device import AsyncDeviceClient
from fedpace.client.retry import TransientError
from fedpace.errors import UnavailableError
from fedpace.ledger.data_usage import REQUEST_RECEIVED_BYTES, REQUEST_SENT_BYTES
from tests.support.protocol_vectors import format_progress, format_response, format_vector

CAP_BYTES, MODEL_BYTES = 10_000_000, 100_000
MONTH_SECONDS = 31 * 86400
REQUEST_BYTES = REQUEST_SENT_BYTES + REQUEST_RECEIVED_BYTES
RETRY_INTERVAL_SECONDS = MONTH_SECONDS * REQUEST_BYTES / (0.1 * CAP_BYTES)
URLS = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]


class UploadOutage:
    """Every upload body fails, and every download is corrupt.

    A node answers an offset query if `offsets` has its URL.
    """

    def __init__(self):
        self.offsets, self.answers_check_ins = {}, True
        self.time_seconds = self.byte_count = 0

    async def advance_time(self, seconds):
        self.time_seconds += seconds

    async def send_request(self, url, exchange):
        exchange.sent_byte_count = len(exchange.request_body)
        self.byte_count += REQUEST_BYTES + exchange.sent_byte_count
        if "/versions/" in exchange.path:
            response = format_response(200, bytes(MODEL_BYTES))
            self.byte_count += MODEL_BYTES
        elif exchange.method == "GET" and self.answers_check_ins:
            response = format_vector(
                "train", length=MODEL_BYTES, retry_interval_seconds=RETRY_INTERVAL_SECONDS
            )
        elif url in self.offsets and not exchange.sent_byte_count:
            response = format_progress(self.offsets[url])
        else:
            raise TransientError("a proxy answered with status 502")
        exchange.status = int(response.split()[1])
        exchange.response_body += response.partition(b"\r\n\r\n")[2]

    async def measure_cap_share(self, call, cause="502"):
        """Repeat `call` for a month, with at least the longest pause of `run_device`."""
        while self.time_seconds < MONTH_SECONDS:
            with pytest.raises(UnavailableError, match=cause) as failure:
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


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    "offsets",
    [[], [0] * 3, [99_999] * 3, [99_997, 99_998, 99_999], [1, 2, 3]],
    ids=["no_offsets", "lost_bodies", "equal_offsets", "differing_offsets", "low_offsets"],
)
async def test_upload_retries_fit_the_check_in_share_and_the_reserve(outage, offsets, is_restarted):
    outage.offsets = dict(zip(URLS, offsets, strict=False))
    client = create_device_client()
    check_in = await client.check_in()
    if is_restarted:
        client = create_device_client()
    share = await outage.measure_cap_share(
        lambda: client.upload_payload(check_in, bytes(100_000), sample_count=1, resume=True)
    )
    assert share < 0.2


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_check_in_retries_fit_their_share_and_the_reserve(outage, is_restarted):
    client = create_device_client()
    await client.check_in()
    outage.answers_check_ins = False
    if is_restarted:
        client = create_device_client()
    assert await outage.measure_cap_share(client.check_in) < 0.2


async def test_restarted_client_returns_soon_after_a_short_outage(outage):
    client, outage.answers_check_ins = create_device_client(), False
    while outage.time_seconds < 6 * 3600:
        with pytest.raises(UnavailableError) as failure:
            await client.check_in()
        assert failure.value.retry_after_seconds < 60 + outage.time_seconds / 3
        outage.time_seconds += failure.value.retry_after_seconds


async def test_corrupt_downloads_fit_the_check_in_share_and_the_reserve(outage):
    client = create_device_client()
    check_in = await client.check_in()
    share = await outage.measure_cap_share(lambda: client.download_model(check_in), "has digest")
    assert share < 0.2


async def test_restart_in_an_outage_is_a_first_start_to_the_client(outage, monkeypatch):
    """A new device needs more attempts in a day than a restarted one can afford."""
    outage.answers_check_ins, histories = False, []

    async def record_request(_, url, exchange):
        histories[-1].append((outage.time_seconds, exchange.path, dict(exchange.request_headers)))
        await outage.send_request(url, exchange)

    monkeypatch.setattr(transport.Transport, "send_request", record_request)
    for _ in range(2):  # The second client follows a day of failures, and has no calendar.
        transport.random.Random().seed(0)
        client, outage.time_seconds = create_device_client(), 0
        histories.append([])
        while outage.time_seconds < 86400:
            with pytest.raises(UnavailableError) as failure:
                await client.check_in()
            outage.time_seconds += failure.value.retry_after_seconds
    assert histories[0] == histories[1]
    # The longest delays that `test_restarted_client_returns_soon_after_a_short_outage` allows.
    time_seconds, required_count = 0, 0
    while time_seconds < 86400:
        time_seconds, required_count = time_seconds + 60 + time_seconds / 3, required_count + 1
    assert 0.2 * CAP_BYTES / REQUEST_BYTES / 31 < required_count <= len(histories[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restart forgets the failures")
async def test_check_ins_of_a_client_that_restarts_daily_fit_their_share_and_the_reserve(outage):
    outage.answers_check_ins, clients = False, {}

    async def check_in():
        day = outage.time_seconds // 86400
        await clients.setdefault(day, create_device_client()).check_in()

    assert await outage.measure_cap_share(check_in) < 0.2
