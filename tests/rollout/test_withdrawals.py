"""An abort ends the interval between inference downloads only for the devices that it concerns."""

import pytest

from fedpace.ledger.settings import Settings
from fedpace.rollout import withdrawals
from tests.server.test_failure_reports import Node
from tests.support.core import MemoryCoordinator
from tests.support.rollout import change_channels, change_settings, publish_update, store_labels

DAY_SECONDS = 86400


@pytest.fixture
def coordinator():
    coordinator = MemoryCoordinator(Settings())
    change_settings(coordinator, "rollout.promotion=manual")
    store_labels(coordinator, {"meter": ("region=north",), "other": ("region=south",)})
    return coordinator


def abort_release(coordinator, region, labels=None):
    """Return the aborted version, and the one that replaces it."""
    publish_update(coordinator)
    version = coordinator.state.version
    change_channels(coordinator, "promote", version=version, stage=f"region={region}")
    if labels:
        store_labels(coordinator, {"meter": labels})
    change_channels(coordinator, "abort")
    return version, coordinator.state.inference_version


async def get_minimum_version(coordinator, installed_version=None):
    headers = {"features": "compact", "highest-version": 0}
    if installed_version is not None:
        headers["installed-version"] = installed_version
    answer = await Node(coordinator).check_in(headers)
    is_concerned = answer.minimum_inference_version is not None
    assert answer.inference_interval_seconds == (0 if is_concerned else DAY_SECONDS)
    return answer.minimum_inference_version


async def test_device_without_the_header_hears_of_the_aborts_of_its_stages(coordinator):
    abort_release(coordinator, "south")
    assert await get_minimum_version(coordinator) is None
    _, version = abort_release(coordinator, "north")
    abort_release(coordinator, "south")
    assert await get_minimum_version(coordinator) == version


@pytest.mark.parametrize("is_during_release", [False, True])
async def test_change_of_labels_does_not_hide_an_abort(coordinator, is_during_release):
    labels = ("region=east",)
    _, version = abort_release(coordinator, "north", labels if is_during_release else None)
    assert await get_minimum_version(coordinator) == version
    store_labels(coordinator, {"meter": labels})
    assert await get_minimum_version(coordinator) == version


async def test_installed_version_selects_its_own_abort(coordinator):
    aborts = [abort_release(coordinator, "north") for _ in range(2)]
    for aborted_version, version in aborts:
        assert await get_minimum_version(coordinator, aborted_version) == version
    assert await get_minimum_version(coordinator, 0) is None
    assert await get_minimum_version(coordinator, "text") == aborts[-1][1]


async def test_forgotten_abort_concerns_every_device(coordinator, monkeypatch):
    monkeypatch.setattr(withdrawals, "_MAX_WITHDRAWAL_COUNT", 2)
    aborts = [abort_release(coordinator, region) for region in ("north", "south", "south")]
    assert len(coordinator.state.metadata.channels.withdrawals) == 2
    for installed_version in (None, aborts[0][0]):
        assert await get_minimum_version(coordinator, installed_version) == aborts[1][1]


async def test_abort_from_before_the_upgrade_concerns_every_device(coordinator):
    aborted_version, version = abort_release(coordinator, "north")
    coordinator.state.metadata.channels.withdrawals = []  # As format 4 leaves it.
    for _ in range(2):
        assert await get_minimum_version(coordinator, aborted_version) == version
        abort_release(coordinator, "south")
