"""Which tensors an update's norm covers, and which `max_update_norm` applies to it."""

import asyncio
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from fedpace.ledger.records import SettingsRecord
from fedpace.ledger.segments import build_segment_records
from fedpace.ledger.settings import Settings
from fedpace.ledger.snapshot import are_states_equal, decode_snapshot, encode_snapshot
from fedpace.ledger.updates import Outcome
from fedpace.model.encoding import compute_digest
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.server.config import Limits
from fedpace.server.ingest import calls
from fedpace.server.ingest.upload_request import parse_upload_request
from fedpace.server.ingest.uploads import Ingest
from fedpace.server.replica.view import SharedValues, View
from tests.support.core import MemoryCoordinator


class MemoryIngest(MemoryCoordinator):
    """The store, view and ledger of an `Ingest`. Only a read barrier updates the view."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.shared, self.view = SharedValues(), self._build_view()
        self.writer = self
        space = SimpleNamespace(check_free_space=None)
        self.locations = SimpleNamespace(disk=SimpleNamespace(space=space))

    def _build_view(self):
        return View(format_version=3, max_update_norm=self.state.settings.max_update_norm)

    async def read_view(self):
        return self.view

    async def append(self, kind, parts, on_local_copy):
        return self.store_bytes(b"".join(parts))

    async def call(self, call, value):
        if call is calls.RESOLVE_UPLOAD:
            self.view = self._build_view()
        if call is not calls.COMMIT_SEGMENT:
            return None
        incarnation, segments = self.state.incarnations["first"], [(value.extent, value.headers)]
        self.apply_record(*build_segment_records("first", incarnation, 0.0, segments))
        return [None] * len(value.headers)

    def set_max_norm(self, norm):
        settings = msgspec.structs.replace(self.state.settings, max_update_norm=norm)
        assert self.apply_record(SettingsRecord(self.state.control_epoch, settings))

    async def upload_rows(self, rows):
        ingest = Ingest(self.schema, Limits(), None, self, self, None, self)
        task = asyncio.create_task(ingest.run())
        try:
            await asyncio.gather(*(self._upload_row(ingest, *item) for item in enumerate(rows)))
        finally:
            task.cancel()
            await asyncio.wait([task])

    async def _upload_row(self, ingest, index, row):
        payload = np.asarray(row, "<f4").tobytes()
        headers = {
            "content-length": str(len(payload)),
            "fedpace-digest": compute_digest(payload).hex(),
            "fedpace-base-digest": self.state.inference.digest.hex(),
            "fedpace-sample-count": "16",
        }
        request = parse_upload_request(self.schema, f"meter-{index}", 0, headers)
        await ingest._commit_payload(request, payload)


@pytest.mark.parametrize("update_count", [8, 24])
@pytest.mark.parametrize("role", ["variance", "constant"])
async def test_large_delta_outside_the_parameters_does_not_lower_the_weight(role, update_count):
    schema = ModelSchema((TensorSpec("buffer", (1,), role), TensorSpec("weight", (4,))))
    node = MemoryIngest(Settings().resolve_defaults(3), schema, np.ones(5, np.float32))
    await node.upload_rows([[500] + [0.01] * 4] + [[0.01] * 5] * (update_count - 1))
    assert are_states_equal(decode_snapshot(b"".join(encode_snapshot(node.state))), node.state)
    node.publish_version()
    weights = [node.get_update(f"meter-{index}", 0)["weight"] for index in range(2)]
    assert weights == pytest.approx([1 / update_count] * 2)
    assert not node.state.timeline.suspects
    assert node.read_checkpoint().training[0] < 1.05


@pytest.mark.parametrize("update_count", [2, 24])
async def test_ledger_ignores_an_update_above_a_lowered_bound(update_count):
    node = MemoryIngest()
    node.set_max_norm(10)
    await node.upload_rows([[500] * 4] + [[1] * 4] * (update_count - 1))
    assert [node.get_outcome(f"meter-{index}", 0) for index in range(2)] == [None, Outcome.PENDING]


async def test_lagging_node_accepts_an_update_within_a_raised_bound():
    node = MemoryIngest(Settings(max_update_norm=10))
    node.set_max_norm(1e6)
    await node.upload_rows([[500] * 4])
    assert node.get_outcome("meter-0", 0) == Outcome.PENDING
