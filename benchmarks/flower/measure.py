"""Measures Flower's cycles per second: one download and one upload per client and round."""

import os
import re
import socket
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import psutil

from benchmarks.load.results import CheckFailedError
from benchmarks.resources import measure_cpu_seconds, pin_to_cpus, split_cpus

_ENVIRONMENT = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_DISABLE_UPDATE_CHECK": "1",
    "FLWR_LOG_LEVEL": "ERROR",
}
_ROUND_PATTERN = re.compile(rb"^(\d+\.\d+) (\d+)$", re.MULTILINE)
_START_TIMEOUT_SECONDS = 60.0
_WARM_UP_SECONDS = 3.0


def measure_flower(
    python: Path,
    *,
    server_cpu_count: int,
    parameter_count: int,
    duration_seconds: float,
    process_count: int,
    client_count: int,
) -> dict[str, float]:
    """Run the server with the interpreter `python`, against `client_count` persistent streams."""
    server_cpus, load_cpus = split_cpus(server_cpu_count)
    clients_per_process, directory = client_count // process_count, Path(__file__).parent
    with socket.create_server(("127.0.0.1", 0)) as listener:
        host, port = listener.getsockname()
    address, deadline = f"{host}:{port}", time.monotonic() + _START_TIMEOUT_SECONDS
    with ExitStack() as stack:
        log = stack.enter_context(tempfile.NamedTemporaryFile(mode="ab"))

        def start_script(name: str, cpus: tuple[int, ...], *arguments: int) -> psutil.Popen:
            command = [str(python), "-P", str(directory / name), address, *map(str, arguments)]
            with pin_to_cpus(cpus):
                process = psutil.Popen(
                    command, stdout=log, stderr=log, env=os.environ | _ENVIRONMENT
                )
            stack.callback(process.wait)
            stack.callback(process.kill)
            return process

        def read_rounds() -> list[tuple[float, int]]:
            matches = _ROUND_PATTERN.findall(Path(log.name).read_bytes())
            return [(float(end_time), int(count)) for end_time, count in matches]

        def wait_until(is_done: Callable[[], object]) -> None:
            while not is_done():
                if time.monotonic() > deadline or server.poll() is not None:
                    raise CheckFailedError(f"Flower did not start: {Path(log.name).read_text()}")
                time.sleep(0.1)

        server = start_script(
            "server.py", server_cpus, clients_per_process * process_count, parameter_count
        )
        wait_until(server.net_connections)
        for _ in range(process_count):
            start_script("client.py", load_cpus, clients_per_process)
        wait_until(read_rounds)
        time.sleep(_WARM_UP_SECONDS)
        start_time, start_cpu_seconds = time.time(), measure_cpu_seconds([server.pid])
        time.sleep(duration_seconds)
        cpu_seconds = measure_cpu_seconds([server.pid]) - start_cpu_seconds
        rounds = [entry for entry in read_rounds() if entry[0] >= start_time]
    rate = sum(count for _, count in rounds[1:]) / (rounds[-1][0] - rounds[0][0])
    return {
        "peer_cycles_per_second": round(rate, 1),
        "peer_cpu_ms_per_cycle": round(1000 * cpu_seconds / duration_seconds / rate, 3),
    }
