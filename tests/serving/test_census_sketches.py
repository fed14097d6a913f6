"""Sketches keep the angles between updates, and replay recomputes the logged ones."""

import hashlib

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.aggregation.replay import replay_publication, select_logged_updates
from fedpace.errors import CorruptionError
from fedpace.ledger.census_updates import decode_sketches
from fedpace.ledger.records import FORMAT_VERSION
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.serving.census import panel
from fedpace.serving.census.sketch import VIEW_SIZE, compute_sketch
from fedpace.serving.census.state import Census
from tests.support.core import SCHEMA, MemoryCoordinator


@pytest.mark.parametrize("size", [3, 1000, 50_000])
def test_sketch_keeps_the_cosine_of_two_updates_at_any_scale(size):
    schema, generator = ModelSchema((TensorSpec("weight", (size,)),)), np.random.default_rng(0)
    errors = []
    for _ in range(20):
        updates = generator.standard_normal((2, size)) + generator.standard_normal(size)
        updates /= np.linalg.norm(updates, axis=1, keepdims=True)
        scaled = np.float32(updates * [[1e-20], [1e20]])
        sketches = np.array([compute_sketch(schema, update) for update in scaled])
        first, second = panel.normalize_rows(sketches[:, :VIEW_SIZE])
        errors.append(first @ second - updates[0] @ updates[1])
    assert abs(np.mean(errors)) < 0.1 and np.std(errors) < 0.2


def test_second_view_shows_which_values_an_update_uses():
    schema, generator = ModelSchema((TensorSpec("table", (1000,)),)), np.random.default_rng(0)
    is_used = np.arange(1000) // 500 == np.array([[0], [0], [1]])
    updates = np.float32(is_used * generator.standard_normal((3, 1000)))
    sketches = np.array([compute_sketch(schema, update) for update in updates])
    first, same, other = panel.normalize_rows(sketches[:, VIEW_SIZE:])
    assert first @ same > 0.7 and abs(first @ other) < 0.4


def test_sketch_has_the_bits_that_stored_histories_hold():
    schema = ModelSchema((TensorSpec("weight", (50_000,)),))
    sketch = compute_sketch(schema, np.float32(1) / np.arange(1, 50_001, dtype=np.float32))
    assert hashlib.sha256(sketch).hexdigest()[:16] == "796a4da9a61bd035"


def test_running_statistics_count_only_without_a_change_of_parameters():
    schema = ModelSchema((TensorSpec("weight", (2,)), TensorSpec("mean", (2,), "statistic")))
    sketches = [
        compute_sketch(schema, np.float32(values)).tolist()
        for values in ([1, 2, 0, 0], [1, 2, 900, 0], [0, 0, 1, 2], [0, 0, 0, 0])
    ]
    assert sketches[0] == sketches[1] == sketches[2] != sketches[3] == [0] * 64


def prepare_version(format_version=FORMAT_VERSION):
    """Two segments hold three updates."""
    coordinator = MemoryCoordinator(format_version=format_version)
    coordinator.upload_updates(("a", 0, [1, 0, 0, 0]), ("b", 0, [0, 1, 0, 0]))
    coordinator.upload_updates(("c", 0, [0, 0, 1, 2]))
    return coordinator, coordinator.prepare_publication()


def test_version_logs_a_sketch_of_each_panel_device():
    coordinator, record = prepare_version()
    numbers, sketches = decode_sketches(record)
    updates = np.float32([[1, 0, 0, 0], [0, 1, 0, 0], [0, 0, 1, 2]])
    assert numbers.tolist() == [0, 1, 2]
    assert np.array_equal(sketches["sketch"], [compute_sketch(SCHEMA, item) for item in updates])
    assert coordinator.apply_record(record)
    assert (
        panel.get_rows(coordinator.state.metadata.census)["signature"].any(axis=(1, 2)).sum() == 3
    )


def test_format_3_has_no_census():
    coordinator, record = prepare_version(3)
    assert coordinator.apply_record(record)
    assert (record.sketches, coordinator.state.metadata.census) == (b"", Census())


async def test_replay_refuses_a_wrong_sketch():
    coordinator, record = prepare_version()

    async def compute_totals(plan):
        return coordinator.compute_totals(plan)

    async def replay_record(record):
        selection = select_logged_updates(coordinator.state, record)
        await replay_publication(selection, record, coordinator.read_checkpoint(), compute_totals)

    await replay_record(record)
    with pytest.raises(CorruptionError, match=r"in: sketches$"):
        await replay_record(replace(record, sketches=record.sketches[:-1] + b"\x01"))
