"""A loopback TCP proxy that drops connections after a chosen number of bytes."""

import contextlib
import select
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from urllib.parse import urlsplit


class LossyProxy(socketserver.ThreadingTCPServer):
    """Each connection carries `get_byte_limit()` bytes, both directions together, then closes."""

    daemon_threads = True

    def __init__(self, target_url: str, get_byte_limit: Callable[[], int]) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self._target, self._get_byte_limit = urlsplit(target_url), get_byte_limit
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.on_drop: Callable[[], None] = lambda: None
        self.drop_count = self.byte_count = 0

    def finish_request(self, request, client_address) -> None:
        remaining_bytes = self._get_byte_limit()
        address = self._target.hostname, self._target.port
        with contextlib.suppress(OSError), socket.create_connection(address) as target:
            for connection in (request, target):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while remaining_bytes:
                source = select.select([request, target], [], [])[0][0]
                if not (data := source.recv(min(remaining_bytes, 65536))):
                    return
                self.byte_count += len(data)
                remaining_bytes -= len(data)
                (target if source is request else request).sendall(data)
            self.drop_count += 1
            self.on_drop()


@contextlib.contextmanager
def run_proxies(urls: list[str], get_byte_limit: Callable[[], int]) -> Iterator[list[LossyProxy]]:
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(LossyProxy(url, get_byte_limit)) for url in urls]
        for proxy in proxies:
            threading.Thread(target=proxy.serve_forever, args=(0.02,), daemon=True).start()
            stack.callback(proxy.shutdown)
        yield proxies
