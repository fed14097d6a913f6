"""etcd keeps running while its node is paused, and so reads none of its output."""

import sys

import psutil

from fedpace.log.etcd.process import EtcdProcess
from tests.support.waiting import wait_until_async


async def test_unread_output_does_not_block_the_process(tmp_path, monkeypatch):
    monkeypatch.setattr(EtcdProcess, "_copy_output", lambda *_: None)
    process = EtcdProcess([sys.executable, "-c", "print('x' * 500_000)"], tmp_path / "etcd.log")
    try:
        await wait_until_async(lambda: psutil.Process(process.pid).status() == "zombie")
    finally:
        process.kill()
