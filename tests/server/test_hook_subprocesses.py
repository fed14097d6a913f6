"""The processes that an evaluation hook starts end with it."""

import asyncio
import multiprocessing
import os
import time
from contextlib import suppress

import psutil
import pytest

from fedpace.log.etcd.process import has_terminated
from fedpace.server.publication.hook_process import HookError, HookProcess
from tests.support.core import SCHEMA
from tests.support.waiting import wait_until


def fork_sleeping_process(tensors):
    """Return the new process's identifier as the loss. With non-zero weights, crash instead."""
    if tensors["weights"].any():
        os._exit(1)
    if (process_id := os.fork()) == 0:
        time.sleep(600)
        os._exit(0)
    return process_id


@pytest.mark.parametrize("has_crash", [False, True])
async def test_subprocess_ends_with_the_hook(has_crash):
    hook_process, hook = HookProcess(), "tests.server.test_hook_subprocesses:fork_sleeping_process"
    scores = await hook_process.score_weights(hook, SCHEMA, bytes(16))
    subprocess = psutil.Process(int(scores["loss"]))
    try:
        if has_crash:
            with pytest.raises(HookError, match="died"):
                await asyncio.wait_for(hook_process.score_weights(hook, SCHEMA, b"1" * 16), 30)
        hook_process.stop_worker()
        wait_until(lambda: has_terminated(subprocess), 30)
    finally:
        hook_process.stop_worker()
        with suppress(psutil.NoSuchProcess):
            subprocess.kill()


async def test_group_is_not_signalled_once_its_identifier_can_have_been_reused(monkeypatch):
    hook_process, signalled_groups = HookProcess(), []
    scores = await hook_process.score_weights(f"{__name__}:get_process_id", SCHEMA, bytes(16))
    worker = psutil.Process(int(scores["loss"]))
    worker.kill()
    # The start of any other `multiprocessing` child collects it in the same way.
    wait_until(lambda: worker.pid not in {item.pid for item in multiprocessing.active_children()})
    monkeypatch.setattr(os, "killpg", lambda group_id, _: signalled_groups.append(group_id))
    hook_process.stop_worker()
    assert not signalled_groups


def get_process_id(tensors):
    return os.getpid()
