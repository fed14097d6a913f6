"""A join polls the metrics port, and each search for it parses every TCP socket of the machine."""

import sys

import psutil

from fedpace.log.etcd.process import EtcdProcess
from tests.support.waiting import wait_until_async

LISTENER = "import signal, socket; server = socket.create_server(('127.0.0.1', 0)); signal.pause()"


async def test_metrics_port_is_cached_until_the_process_exits(tmp_path, monkeypatch):
    process = EtcdProcess([sys.executable, "-c", LISTENER], tmp_path / "etcd.log")
    try:
        await wait_until_async(lambda: process.find_metrics_url(()))
        url = process.find_metrics_url(())
        with monkeypatch.context() as patch:
            patch.setattr(psutil.Process, "net_connections", lambda *_: [])
            assert process.find_metrics_url(()) == url
    finally:
        process.kill()
        await process.wait_for_exit()
    assert process.find_metrics_url(()) is None
