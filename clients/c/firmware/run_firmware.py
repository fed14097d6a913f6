"""Run the reference firmware, act as its modem, and print its events. See README.md.

The modem only relays TCP: TLS ends in the firmware. modem.c describes the serial protocol.
"""

import argparse
import contextlib
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Generator
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
from numpy.typing import ArrayLike

from fedpace.deployment.connection import load_connection

IDLE_TIMEOUT_SECONDS = 60
# These three match board.h and mps2.ld.
RECORD_ADDRESS, RECORD_BYTES = 0x40000, 64 * 1024
TEXT_BYTES = {"host": 128, "model_name": 128, "device_id": 128, "token": 256, "authority_pem": 2048}


def encode_device_record(
    *, model_key: str, fragment_bytes: int, readings: ArrayLike, **texts: str
) -> bytes:
    """Return a `device_record`. `texts` has the keys of TEXT_BYTES."""
    record, days = b"", np.asarray(readings, "<f4")
    for name, size in TEXT_BYTES.items():
        if len(text := texts[name].encode()) >= size:
            raise ValueError(f"{name} must have under {size} bytes, got {len(text)}")
        record += text.ljust(size, b"\0")
    if days.shape[1:] != (96,):
        raise ValueError(f"readings must have the shape (day_count, 96), got {days.shape}")
    record += struct.pack("<65s3xII", bytes.fromhex(model_key), fragment_bytes, len(days))
    if len(record) + days.nbytes > RECORD_BYTES:
        raise ValueError(f"day_count={len(days)} exceeds the record's {RECORD_BYTES} bytes")
    return record + days.tobytes()


class Modem:
    def __init__(self) -> None:
        self._socket: socket.socket | None = None

    def close(self) -> None:
        if self._socket:
            self._socket.close()
        self._socket = None

    def run_command(self, command: str, argument: int, data: bytes) -> bytes:
        """Return the response. Its first word is 0 after a network error."""
        with contextlib.suppress(OSError):
            if command == "C":
                name, _, port = data.decode().rpartition(":")
                self._socket = socket.create_connection((name, int(port)), IDLE_TIMEOUT_SECONDS)
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            elif command == "S" and self._socket:
                self._socket.sendall(data)
            elif command == "R" and self._socket:
                received = self._socket.recv(argument)
                return struct.pack("<I", len(received)) + received
            elif command == "D":
                self.close()
            elif command == "W":
                time.sleep(argument / 1000)
            return struct.pack("<I", 1)
        return bytes(4)


def format_command(program: Path, record_path: Path) -> list[str]:
    if program.suffix != ".elf":
        return [str(program.resolve()), str(record_path)]
    return [
        *("qemu-system-arm", "-machine", "mps2-an386", "-nodefaults", "-display", "none"),
        *("-nic", "hubport,hubid=0", "-semihosting-config", "enable=on,target=native"),
        *("-kernel", str(program), "-device", f"loader,file={record_path},addr={RECORD_ADDRESS}"),
    ]


def run_firmware(
    program: Path, record: bytes, modem: Modem | None = None
) -> Generator[tuple[str, int]]:
    """Yield each event's name and value. The firmware is suspended until the next is requested."""
    modem = modem or Modem()
    with tempfile.NamedTemporaryFile() as record_file, contextlib.closing(modem):
        record_file.write(record)
        record_file.flush()
        arguments = format_command(program, Path(record_file.name))
        with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdin
            assert process.stdout
            try:
                while header := process.stdout.read(12):
                    code, argument, length = struct.unpack("<III", header)
                    data = process.stdout.read(length)
                    if chr(code) == "L":
                        yield data.decode(), argument
                    process.stdin.write(modem.run_command(chr(code), argument, data))
                    process.stdin.flush()
                yield "stopped", process.wait()
            finally:
                process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="meter.elf, or the sanitized host program")
    parser.add_argument("directory", type=Path, help="an installation that uses TLS")
    parser.add_argument("readings", type=Path, help="a .npy file with 96 readings for each day")
    parser.add_argument("--model-key", required=True, help="the output of `fedpace model key`")
    parser.add_argument("--device-id", default="meter-1")
    parser.add_argument("--host", help="NAME:PORT; default: localhost and the first node's port")
    parser.add_argument("--fragment-bytes", type=int, default=2048)
    arguments = parser.parse_args()
    connection = load_connection(arguments.directory)
    if connection.authority_path is None:
        parser.error(f"{arguments.directory} has no certificate authority; use `init --tls on`")
    record = encode_device_record(
        host=arguments.host or f"localhost:{urlsplit(connection.urls[0]).port}",
        model_name=connection.model_name,
        device_id=arguments.device_id,
        token=connection.get_device_token(arguments.device_id),
        authority_pem=connection.authority_path.read_text(),
        model_key=arguments.model_key,
        fragment_bytes=arguments.fragment_bytes,
        readings=np.load(arguments.readings),
    )
    with contextlib.suppress(KeyboardInterrupt):
        for name, value in run_firmware(arguments.program, record):
            print(name, value, flush=True)


if __name__ == "__main__":
    main()
