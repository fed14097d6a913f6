"""Which release a check-in's failure `inference` counts against."""

from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from fedpace.ledger.settings import Settings
from fedpace.protocol.messages import CheckIn
from fedpace.protocol.reasons import RefusedError
from fedpace.server.activity import Activity
from fedpace.server.api.check_in import CheckInService
from fedpace.server.stale_data.guard import StaleDataGuard
from fedpace.server.stale_data.positions import PositionSigner
from fedpace.server.workers.calls import ANSWER_CHECK_IN, CheckInRequest
from fedpace.transport.channel import Channel
from tests.support.core import MemoryCoordinator
from tests.support.rollout import change_channels, change_settings, publish_update, store_labels

FAILURE = {"failure": "inference"}


class Node:
    def __init__(self, coordinator, *, is_embedded):
        self._coordinator, self._activity, self._channel = coordinator, Activity(), Channel()
        replica = SimpleNamespace(
            state=coordinator.state,
            clock=coordinator,
            is_embedded=is_embedded,
            needs_read_barrier=lambda: False,
        )
        guard = StaleDataGuard.__new__(StaleDataGuard)
        guard._replica, guard._evidence = replica, SimpleNamespace(signer=PositionSigner(b"key"))
        guard.check_check_in = Mock()
        services = SimpleNamespace(
            replica=replica, activity=self._activity, rate_limiter=Mock(), stale_data_guard=guard
        )
        CheckInService(services, Mock()).add_handlers(self._channel)

    async def check_in(self, headers):
        headers = {f"fedpace-{name}": str(value) for name, value in headers.items()}
        body = await self._channel.call(ANSWER_CHECK_IN, CheckInRequest("meter", "", headers))
        return msgspec.json.decode(body, type=CheckIn)

    def take_record(self):
        return self._activity.failures.take_record("first", 1, 0.0)

    async def is_charged(self, headers):
        await self.check_in(FAILURE | headers)
        return bool(self.take_record().failed_keys)


@pytest.fixture
def coordinator():
    """Version 1 waits for its release, and the training version is higher."""
    coordinator = MemoryCoordinator(Settings())
    change_settings(coordinator, "rollout.promotion=manual")
    store_labels(coordinator, {"meter": ("region=north",)})
    for _ in range(3):
        publish_update(coordinator)
    return coordinator


def start_stage(coordinator, region="north", version=1):
    change_channels(coordinator, "promote", version=version, stage=f"region={region}")


@pytest.mark.parametrize("is_embedded", [False, True])
async def test_failure_counts_only_against_the_version_that_it_names(coordinator, is_embedded):
    start_stage(coordinator)
    node = Node(coordinator, is_embedded=is_embedded)
    results = [await node.is_charged({"failed-version": version}) for version in range(3)]
    assert results == [False, True, False]


async def test_position_shows_every_node_whether_the_device_was_offered_the_release(coordinator):
    first, second = (Node(coordinator, is_embedded=False) for _ in range(2))
    store_labels(coordinator, {"other": ("region=south",)})
    start_stage(coordinator, "south")
    stable_position = (await first.check_in({"position": 0})).position
    start_stage(coordinator)
    canary_position = (await first.check_in({"position": 0})).position
    assert not await second.is_charged({"position": stable_position})
    assert await second.is_charged({"position": canary_position})


async def test_cluster_counts_a_failure_without_evidence_of_its_version(coordinator):
    node = Node(coordinator, is_embedded=False)
    start_stage(coordinator, version=2)
    assert await node.is_charged({})
    assert await node.is_charged({"highest-version": 2})
    assert not await node.is_charged({"highest-version": 1})


async def test_embedded_node_knows_which_devices_it_has_offered_the_release(coordinator):
    node = Node(coordinator, is_embedded=True)
    for _ in range(2):
        publish_update(coordinator)
        start_stage(coordinator, version=coordinator.state.version)
        assert [await node.is_charged({}) for _ in range(2)] == [False, True]
        assert await Node(coordinator, is_embedded=True).is_charged({})  # After a restart.
        change_channels(coordinator, "abort")


async def test_further_failures_count_once_each(coordinator):
    node = Node(coordinator, is_embedded=True)
    await node.check_in(FAILURE | {"further-failures": "no_data, inference,later_code,no_data"})
    counts = {code: count for label, code, count in node.take_record().counts if not label}
    assert counts == {"inference": 1, "no_data": 1, "other": 1}
    for headers in ({"further-failures": "No-Data"}, {"failed-version": "-1"}):
        with pytest.raises(RefusedError, match=next(iter(headers))):
            await node.check_in(FAILURE | headers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="released firmware names no version")
async def test_released_firmware_that_has_not_installed_its_offer_is_not_charged(coordinator):
    start_stage(coordinator)
    node = Node(coordinator, is_embedded=True)
    position = (await node.check_in({"position": 0})).position
    # It still predicts with version 0, and sends what a device that fails on version 1 sends.
    assert not await node.is_charged({"position": position})
