"""Authenticated HTTP requests to any node of a cluster, with retries and failover."""

import asyncio
import math
import os
import random
import ssl
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from typing import Any, TypeVar

import aiohttp
import msgspec
from yarl import URL

from fedpace.client.connections import (
    IsolatedResolver,
    get_system_ssl_context,
    normalize_url,
    select_proxy,
)
from fedpace.client.request_body import InputMonitor, Request, RequestBody, input_monitor
from fedpace.client.retry import (
    MAX_RETRY_AFTER_SECONDS,
    DataCapBackoff,
    RetryPolicy,
    RetrySchedule,
    TransientError,
)
from fedpace.errors import FedpaceError, InputError, UnavailableError
from fedpace.model.encoding import ByteBuffer
from fedpace.protocol.messages import Refusal
from fedpace.protocol.reasons import RETRYABLE_STATUSES, RefusedError

_Result = TypeVar("_Result")

_POLL_COUNT = 8  # The times that a body's send queue is read within the failover time.
_SELECTION_PROBE_COUNT, _SELECTION_INTERVAL_SECONDS = 5, 0.2
_NO_TIMEOUT = aiohttp.ClientTimeout()
# OpenSSL's X509_V_ERR_CERT_NOT_YET_VALID and X509_V_ERR_CERT_HAS_EXPIRED.
_CERTIFICATE_TIME_CODES = (9, 10)

# Sessions from before a fork. Finalizing one would close the parent's TLS connections.
_inherited_sessions: list[aiohttp.ClientSession] = []
# Readiness probes in progress, by session and node URL.
_probes: dict[tuple[aiohttp.ClientSession, str], asyncio.Task[bool]] = {}


class ProtocolError(FedpaceError):
    """The server's answer is not one that a coordinator gives."""


class _CertificateError(InputError):
    pass


@dataclass
class Exchange:
    """One request, and as much of its response as has arrived. `path` is percent-encoded."""

    method: str
    path: str
    request_headers: Mapping[str, str] = field(default_factory=dict)
    request_body: ByteBuffer = b""
    expect_continue: bool = False
    has_short_writes: bool = False  # See `RequestBody`.
    sent_byte_count: int = 0
    status: int = 0
    response_headers: Mapping[str, str] = field(default_factory=dict)
    response_body: bytearray = field(default_factory=bytearray)
    progress_seconds: float = field(default_factory=time.monotonic)
    input_monitor: InputMonitor = field(default_factory=InputMonitor)

    def record_write(self, byte_count: int) -> None:
        self.sent_byte_count, self.progress_seconds = byte_count, time.monotonic()

    def decode_response(self, response_type: type[_Result]) -> _Result:
        try:
            return msgspec.json.decode(self.response_body, type=response_type)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ProtocolError(
                f"{self.method} {self.path} returned status {self.status} with an unexpected "
                f"body {bytes(self.response_body[:200])!r}: {error}"
            ) from None


def create_session() -> aiohttp.ClientSession:
    """Return a session that many clients can share. Call it inside the event loop."""
    # Without limit=0, time in the connection pool's queue would look like a silent node.
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, resolver=IsolatedResolver()),
        cookie_jar=aiohttp.DummyCookieJar(),
        request_class=Request,
    )


class Transport:
    """Starts at a random node and stays with it until an attempt fails."""

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        session: aiohttp.ClientSession | None = None,
        ssl_context: ssl.SSLContext | None = None,
        retry_policy: RetryPolicy | None = None,
        on_retry: Callable[[TransientError], None] | None = None,
        proxy: str | bool = False,
    ) -> None:
        self._urls = [normalize_url(url) for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._urls:
            raise InputError("urls must name at least one node")
        if not (token.isascii() and token.isprintable()):
            raise InputError("token must be printable ASCII without a line break")
        self._authorization = f"Bearer {token}"
        self._session, self._owns_session = session, session is None
        self._process_id = os.getpid()
        self._proxies = {url: select_proxy(url, proxy) for url in self._urls}
        uses_tls = any(url.startswith("https:") for url in self._urls)
        self._ssl = ssl_context or (get_system_ssl_context() if uses_tls else True)
        self._policy = retry_policy or RetryPolicy()
        # A slow link looks like a dead node: TLS delivers only whole records of up to 16 KB, and a
        # probe queues behind them. So failovers double this, and each fast exchange halves it.
        self._failover_seconds = self._policy.failover_seconds
        self._failover_count = 0  # Since the last answer or doubling.
        # Set once a coordinator has answered at these URLs; see `is_outage`.
        self.has_reached_coordinator = False
        # From the latest check-in. 0: there is no data cap. None: there may be one.
        self.retry_interval_seconds: float | None = 0.0
        # Separate, since check-ins can succeed while transfers fail.
        self._check_in_backoff = DataCapBackoff(self._policy, len(self._urls))
        self.transfer_backoff = DataCapBackoff(self._policy, len(self._urls))
        self._on_retry = on_retry
        # Half of the clients rotate backwards, or one node would get a dead node's whole share.
        is_reversed, self._node_index = divmod(
            random.randrange(2 * len(self._urls)), len(self._urls)
        )
        if is_reversed:
            self._urls.reverse()

    async def close(self) -> None:
        """Close the connections, unless the session belongs to the caller."""
        self._discard_inherited_session()
        if self._owns_session and self._session is not None:
            # A probe can outlast the request that started it.
            probes = [probe for url in self._urls if (probe := _probes.get((self._session, url)))]
            for probe in probes:
                probe.cancel()
            await asyncio.gather(*probes, return_exceptions=True)
            await self._session.close()
            self._session = None

    async def select_ready_node(self) -> None:
        """Probe one more node in each interval, and continue at the first that is ready, if any."""
        node_count = len(self._urls)
        indexes = random.sample(range(node_count), min(node_count, _SELECTION_PROBE_COUNT))
        probes: dict[asyncio.Task[bool], int] = {}
        try:
            for index in indexes if node_count > 1 else ():
                probes[asyncio.create_task(self._check_readiness(self._urls[index]))] = index
                finished, _ = await asyncio.wait(
                    probes, timeout=_SELECTION_INTERVAL_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                for probe in finished:
                    finished_index = probes.pop(probe)
                    if probe.result():
                        self._node_index = finished_index
                        return
        finally:
            for probe in probes:
                probe.cancel()

    def is_outage(self, error: FedpaceError) -> bool:
        """A foreign answer or certificate at URLs that have worked is one, as behind a portal."""
        return isinstance(error, UnavailableError) or (
            self.has_reached_coordinator and isinstance(error, ProtocolError | _CertificateError)
        )

    async def request_json(
        self, method: str, path: str, response_type: type[_Result], body: Any = None
    ) -> _Result:
        """Send an idempotent request, with `body` as JSON, until a node answers it."""
        headers = {} if body is None else {"content-type": "application/json"}
        payload = b"" if body is None else msgspec.json.encode(body)

        async def attempt_request(url: str) -> _Result:
            exchange = Exchange(method, path, headers, payload)
            await self.send_request(url, exchange)
            return exchange.decode_response(response_type)

        return await self.run_with_retries(attempt_request)

    async def run_with_retries(
        self,
        attempt: Callable[[str], Awaitable[_Result]],
        get_offset: Callable[[], int] = lambda: 0,
        *,
        transfer_path: str = "",
        is_check_in: bool = False,
        should_retry: bool = True,
    ) -> _Result:
        """Call `attempt` with node URLs until it does not raise TransientError.

        Raises UnavailableError at the deadline; an attempt may have taken effect even then. The
        deadline and the backoff start again whenever `get_offset` returns a new maximum.
        ProtocolError and an untrusted certificate are raised once every node has given one.
        """
        start_seconds, node_index = time.monotonic(), self._node_index
        schedule, highest_offset, unusable_urls = None, 0, set()
        deadline_seconds = self._policy.deadline_seconds if should_retry else 0.0
        cap_backoff = self._check_in_backoff if is_check_in else self.transfer_backoff
        while True:
            url = self._urls[node_index]
            try:
                result = await attempt(url)
                cap_backoff.record_answer()
                return result
            except RefusedError:
                cap_backoff.record_answer()
                raise
            except (TransientError, ProtocolError, _CertificateError) as failure:
                if isinstance(failure, TransientError):
                    error = failure
                else:
                    unusable_urls.add(url)
                    if unusable_urls == set(self._urls):
                        raise
                    error = TransientError(str(failure))
                if (offset := get_offset()) > highest_offset:
                    schedule, highest_offset, start_seconds = None, offset, time.monotonic()
                minimum_seconds = (
                    0.0
                    if cap_backoff.record_offset(transfer_path, offset)
                    else cap_backoff.record_failure(
                        self.retry_interval_seconds, error.request_count
                    )
                )
                if error.corrupt_byte_count:
                    corruption_seconds = cap_backoff.record_corrupt_download(
                        self.retry_interval_seconds, error.corrupt_byte_count
                    )
                    minimum_seconds = max(minimum_seconds, corruption_seconds)
                schedule = schedule or RetrySchedule(self._policy, len(self._urls), random.Random())
                elapsed_seconds = time.monotonic() - start_seconds
                node_index, delay_seconds = schedule.schedule_retry(
                    node_index, error, elapsed_seconds, minimum_seconds
                )
                self._node_index = node_index
                if elapsed_seconds + delay_seconds >= deadline_seconds:
                    unavailable = UnavailableError(
                        f"no attempt succeeded within deadline_seconds={deadline_seconds}"
                        f"; attempt {schedule.failure_count}, to {self._describe_route(url)}, "
                        f"failed with: {error}"
                    )
                    unavailable.retry_after_seconds = min(
                        delay_seconds, max(MAX_RETRY_AFTER_SECONDS, minimum_seconds)
                    )
                    raise unavailable from error
                if self._on_retry is not None:
                    self._on_retry(error)
            await asyncio.sleep(delay_seconds)

    async def send_request(self, url: str, exchange: Exchange) -> None:
        """Make one attempt, and fill in `exchange` even if it fails halfway.

        Raises RefusedError for a permanent refusal, and TransientError if a retry may succeed.
        """
        start_seconds, content = time.monotonic(), exchange.request_body
        body = None
        if len(content):
            body = RequestBody(
                content, exchange.record_write, has_short_writes=exchange.has_short_writes
            )
        try:
            async with asyncio.timeout(None) as timeout:
                watchdog = asyncio.create_task(self._expire_when_idle(url, exchange, body, timeout))
                token = input_monitor.set(exchange.input_monitor)
                try:
                    await self._transfer_exchange(url, exchange, body)
                finally:
                    input_monitor.reset(token)
                    watchdog.cancel()
        except TimeoutError:
            idle_seconds = time.monotonic() - exchange.progress_seconds
            raise TransientError(f"no data for {idle_seconds:.1f} s") from None
        except aiohttp.ClientConnectorCertificateError as error:
            raise _convert_certificate_error(url, error.certificate_error) from None
        except aiohttp.ClientHttpProxyError as error:
            # Not str(error), which can include the proxy's password.
            raise TransientError(f"the proxy answered CONNECT with status {error.status}") from None
        except aiohttp.ClientConnectorError as error:
            raise TransientError(f"cannot connect: {error.os_error}") from None
        except (aiohttp.ClientError, OSError) as error:
            # Not repr(error), which can include the Authorization header.
            raise TransientError(f"{type(error).__name__}: {error}") from None
        self._failover_count = 0
        if time.monotonic() - start_seconds < self._policy.failover_seconds:
            self._failover_seconds = max(self._failover_seconds / 2, self._policy.failover_seconds)
        if exchange.status >= 300:
            raise _convert_failure(exchange)

    def _describe_route(self, url: str) -> str:
        proxy = self._proxies[url]
        return url if proxy is None else f"{url} through the proxy {proxy.origin()}"

    def _discard_inherited_session(self) -> None:
        if self._process_id != os.getpid():
            self._process_id = os.getpid()
            if self._owns_session and self._session is not None:
                _inherited_sessions.append(self._session)
                self._session = None

    def _get_session(self) -> aiohttp.ClientSession:
        self._discard_inherited_session()
        if self._session is None:
            self._session = create_session()
        return self._session

    async def _transfer_exchange(
        self, url: str, exchange: Exchange, body: RequestBody | None
    ) -> None:
        headers = {"authorization": self._authorization, **exchange.request_headers}
        async with self._get_session().request(
            exchange.method,
            URL(url + exchange.path, encoded=True),
            headers=headers,
            data=body,
            expect100=exchange.expect_continue and body is not None,
            allow_redirects=False,
            skip_auto_headers=("accept", "accept-encoding", "user-agent"),
            proxy=self._proxies[url],
            ssl=self._ssl,
            timeout=_NO_TIMEOUT,
        ) as response:
            exchange.status, exchange.response_headers = response.status, response.headers
            exchange.progress_seconds = time.monotonic()
            async for chunk in response.content.iter_any():
                exchange.response_body += chunk
                exchange.progress_seconds = time.monotonic()

    async def _expire_when_idle(
        self, url: str, exchange: Exchange, body: RequestBody | None, timeout: asyncio.Timeout
    ) -> None:
        """Expire `timeout` once the exchange is idle for too long, or its node is not ready."""
        policy, failover_seconds = self._policy, self._failover_seconds
        checked_seconds = 0.0
        poll_seconds = failover_seconds / _POLL_COUNT if body else math.inf

        def get_progress_time() -> float:
            has_sent = body is not None and body.poll_progress()
            if exchange.input_monitor.poll_progress() or has_sent:
                exchange.progress_seconds = time.monotonic()
            return exchange.progress_seconds

        while True:
            progress_seconds, now_seconds = get_progress_time(), time.monotonic()
            expiry_seconds = progress_seconds + policy.idle_timeout_seconds
            check_seconds = max(progress_seconds, checked_seconds) + failover_seconds
            if now_seconds >= expiry_seconds:
                break
            if now_seconds < check_seconds:
                await asyncio.sleep(
                    min(min(expiry_seconds, check_seconds) - now_seconds, poll_seconds)
                )
                continue
            is_ready = len(self._urls) == 1 or await self._check_readiness(url)
            if not is_ready and get_progress_time() == progress_seconds:
                self._record_failover(failover_seconds)
                break
            checked_seconds = time.monotonic()
        timeout.reschedule(0)
        if body is not None:
            body.discard_queued_bytes()

    def _record_failover(self, failover_seconds: float) -> None:
        """A lost site silences up to half of the nodes, which is no evidence of a slow link."""
        self._failover_count += 1
        if self._failover_count >= len(self._urls) // 2:
            self._failover_count = 0
            self._failover_seconds = min(2 * failover_seconds, self._policy.idle_timeout_seconds)

    async def _check_readiness(self, url: str) -> bool:
        """Clients with one session share a probe, or a slow node would get one per request."""
        session = self._get_session()
        if (probe := _probes.get((session, url))) is None:
            probe = _probes[session, url] = asyncio.create_task(self._probe_node(session, url))
            probe.add_done_callback(lambda _: _probes.pop((session, url)))
        return await asyncio.shield(probe)

    async def _probe_node(self, session: aiohttp.ClientSession, url: str) -> bool:
        timeout = aiohttp.ClientTimeout(total=self._failover_seconds)
        try:
            async with session.get(
                url + "/ready",
                proxy=self._proxies[url],
                ssl=self._ssl,
                timeout=timeout,
                allow_redirects=False,
            ) as response:
                return response.status < 500
        except (aiohttp.ClientError, OSError):
            return False


def _parse_retry_after(headers: Mapping[str, str]) -> float:
    """Return the delay in seconds (RFC 9110, 10.2.3), or 0 if the field is absent or invalid.

    A date counts from the response's Date field where there is one: the local clock may be wrong.
    """
    value = headers.get("retry-after", "")
    if value.isdecimal():
        return float(value)
    if (retry_time := _parse_http_date(value)) is None:
        return 0.0
    return max(0.0, retry_time - (_parse_http_date(headers.get("date", "")) or time.time()))


def _parse_http_date(value: str) -> float | None:
    """Return the Unix time, or None if `value` is invalid. Every form of HTTP-date is in UTC."""
    try:
        return parsedate_to_datetime(value).replace(tzinfo=UTC).timestamp()
    except (ValueError, OverflowError):
        return None


def _convert_failure(exchange: Exchange) -> Exception:
    retry_after_seconds = _parse_retry_after(exchange.response_headers)
    try:
        refusal = exchange.decode_response(Refusal)
    except ProtocolError as error:
        if exchange.status < 400:
            return error
        # A proxy reports a missing route, a timeout or an unreachable node with any status.
        return TransientError(str(error), retry_after_seconds=retry_after_seconds)
    if exchange.status not in RETRYABLE_STATUSES and exchange.status < 500:
        return RefusedError(refusal.reason, refusal.message, refusal.current_version)
    return TransientError(
        f"{refusal.reason}: {refusal.message}",
        reason=refusal.reason,
        retry_after_seconds=refusal.retry_after_seconds or retry_after_seconds,
    )


def _convert_certificate_error(url: str, error: Exception) -> InputError:
    if getattr(error, "verify_code", None) in _CERTIFICATE_TIME_CODES:
        clock = datetime.now(UTC).isoformat(timespec="minutes")
        return _CertificateError(f"{url}: {error}; check this device's clock, which shows {clock}")
    return _CertificateError(f"{url}: {error}; check ssl_context")
