"""A large step runs in a child process, on which its result must not depend."""

import asyncio
from collections import Counter
from contextlib import closing

import numpy as np
import psutil
import pytest

from fedpace.aggregation.checkpoint import encode_policy
from fedpace.aggregation.selection import select_updates
from fedpace.aggregation.step import finish_step, plan_step
from fedpace.ledger.settings import Settings
from fedpace.runtime.child_process import start_process
from fedpace.server.publication import step_process
from tests.support.core import SCHEMA, MemoryCoordinator


def encode_publication(publication):
    checkpoint = publication.checkpoint
    weights = checkpoint.training.tobytes(), checkpoint.inference.tobytes()
    return weights, encode_policy(checkpoint.policy), publication.encode_resolutions()


@pytest.mark.parametrize("inject_fault", [None, psutil.Process.kill, psutil.Process.suspend])
async def test_step_has_the_bits_of_a_thread_even_if_the_child_fails(monkeypatch, inject_fault):
    monkeypatch.setattr(step_process, "_TIMEOUT_SECONDS", 1e6)
    coordinator, children = MemoryCoordinator(Settings()), []
    values = np.random.default_rng(0).normal(size=(2, 1000, SCHEMA.size))
    for version in range(2):
        if version:
            coordinator.publish_version()
        uploads = ((f"meter-{index}", version, row) for index, row in enumerate(values[version]))
        coordinator.upload_updates(*uploads)
    selection = select_updates(coordinator.state, coordinator.get_time())
    parent = coordinator.add_served_weights(selection, coordinator.read_checkpoint())

    def start_child(*arguments):
        children.append(start_process(*arguments))
        return children[-1]

    with closing(step_process.StepProcess(start_child)) as process:
        plan = await process.run_function(selection, plan_step, selection, parent)
        (child,) = children
        if inject_fault:
            monkeypatch.setattr(step_process, "_TIMEOUT_SECONDS", 0.5)
            inject_fault(psutil.Process(child.process_id))
        totals = coordinator.compute_totals(plan)
        publication = await process.run_function(selection, finish_step, plan, totals)
    assert (publication.selection is plan.selection) == (inject_fault is not None)
    expected = finish_step(plan_step(selection, parent), totals)
    assert encode_publication(publication) == encode_publication(expected)


async def test_late_child_is_not_replaced_for_the_next_call(monkeypatch):
    monkeypatch.setattr(step_process, "_TIMEOUT_SECONDS", 0.01)
    coordinator, call_counts = MemoryCoordinator(Settings()), Counter()
    coordinator.upload_updates(*((f"meter-{index}", 0, 1.0) for index in range(200)))
    selection, process = select_updates(coordinator.state, 0.0), step_process.StepProcess(print)

    async def call_late_child(*_):
        call_counts["child"] += 1
        await asyncio.Event().wait()

    process._call_child = call_late_child
    for _ in range(3):
        await process.run_function(selection, call_counts.update, ["thread"])
    assert call_counts == {"child": 1, "thread": 3}
