"""Which release a check-in's failure `inference` counts against."""

import itertools
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.records import encode_value
from fedpace.ledger.settings import Settings
from fedpace.log.ledger_log import MAX_RECORD_BYTES
from fedpace.protocol import labels
from fedpace.protocol.messages import CheckIn, FailureCode
from fedpace.protocol.reasons import RefusedError
from fedpace.rollout.failures import FailureTally
from fedpace.rollout.membership import compute_position
from fedpace.rollout.promotion import count_failed_devices, review_release
from fedpace.server.activity import Activity
from fedpace.server.api.check_in import CheckInService
from fedpace.server.workers.calls import ANSWER_CHECK_IN, CheckInRequest
from fedpace.transport.channel import Channel
from tests.support.core import MemoryCoordinator
from tests.support.installations import run_fedpace
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    create_payload,
    get_admin_json,
)
from tests.support.rollout import change_channels, change_settings, publish_update, store_labels
from tests.support.waiting import wait_until

FAILURE = {"failure": "inference"}


class Node:
    """`nodes` are the cluster's, by name. A value of None does not answer."""

    def __init__(self, coordinator, nodes=None, name="first"):
        self._activity, self._channel = Activity(), Channel()
        self._nodes = {} if nodes is None else nodes
        self._nodes[name] = self
        replica = SimpleNamespace(
            state=coordinator.state,
            clock=coordinator,
            node_name=name,
            needs_read_barrier=lambda: False,
        )
        services = SimpleNamespace(
            replica=replica, activity=self._activity, rate_limiter=Mock(), stale_data_guard=Mock()
        )
        service = CheckInService(services, Mock())
        service.add_handlers(self._channel)
        self._reports = service.failure_reports
        self._reports.register_query(self)

    def register_query(self, name, answer_query, *types, timeout_seconds):
        self.answer_query = answer_query
        return self.query_members

    async def query_members(self, query):
        return {name: node and await node.answer_query(query) for name, node in self._nodes.items()}

    async def check_in(self, headers):
        headers = {f"fedpace-{name}": str(value) for name, value in headers.items()}
        body = await self._channel.call(ANSWER_CHECK_IN, CheckInRequest("meter", "", headers))
        return msgspec.json.decode(body, type=CheckIn)

    def take_record(self):
        return self._activity.failures.take_record("first", 1, 0.0)

    async def is_charged(self, headers):
        await self.check_in(FAILURE | headers)
        if self._reports._query_task is not None:
            await self._reports._query_task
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


@pytest.mark.parametrize(("record_size", "stage_share"), [(700, 1), (700, 0.1), (10**6, 0.5)])
@pytest.mark.parametrize(
    ("failed_count", "max_share", "is_aborted"),
    [(1100, 0.05, False), (2700, 0.05, False), (3300, 0.05, True), (60_000, 1, False)],
)
def test_share_of_failures_holds_for_a_large_canary(
    coordinator, failed_count, max_share, is_aborted, record_size, stage_share
):
    change_settings(coordinator, f"rollout.max_failure_share={max_share}")
    start_stage(coordinator)
    tally, metadata = FailureTally(), coordinator.state.metadata
    fleet_keys = (compute_device_key(f"meter-{index}")[0] for index in itertools.count())
    canary_keys = (key for key in fleet_keys if compute_position(key) < stage_share)
    for start in range(0, failed_count, record_size):
        for key in itertools.islice(canary_keys, min(record_size, failed_count - start)):
            tally.charge_release(coordinator.state, 1, key)
        assert coordinator.apply_record(tally.take_record("first", 1, 0.0))
    (release := metadata.channels.release).device_count = 60_000
    assert (review_release(metadata, release, 0.0).action == "abort") == is_aborted
    assert count_failed_devices(release) == pytest.approx(failed_count, rel=0.09)


def test_failures_of_every_label_during_an_import_are_logged_in_records_that_fit():
    """A partial import has twice the limit on labels."""
    tally = FailureTally()
    state = SimpleNamespace(find_labels=lambda device_id: (device_id,))
    for index, code in itertools.product(range(2 * labels.MAX_LABEL_COUNT), FailureCode):
        label = f"{'n' * labels.MAX_NAME_BYTES}={index:0{labels.MAX_VALUE_BYTES}}"
        tally.add_failure(state, label, code, is_other_version=True)
    logged = list(iter(lambda: tally.take_record("first", 1, 0.0), None))
    assert max(len(encode_value(record)) for record in logged) < MAX_RECORD_BYTES
    counts = [count for record in logged for label, _, count in record.counts if label]
    assert counts == [1] * (2 * labels.MAX_LABEL_COUNT * len(FailureCode))


async def test_failure_counts_only_against_the_version_that_it_names(coordinator):
    node = Node(coordinator)
    start_stage(coordinator)
    results = [await node.is_charged({"failed-version": version}) for version in range(3)]
    assert results == [False, True, False]


@pytest.mark.parametrize("headers", [{}, {"highest-version": 0}], ids=["none", "restored"])
async def test_failure_without_a_version_counts_once_the_release_was_offered(coordinator, headers):
    node = Node(coordinator)
    for _ in range(2):
        publish_update(coordinator)
        start_stage(coordinator, version=coordinator.state.version)
        assert [await node.is_charged(headers) for _ in range(2)] == [False, True]
        assert await Node(coordinator).is_charged(headers)  # After a restart.
        change_channels(coordinator, "abort")


@pytest.mark.parametrize("peer_state", ["idle", "offered", "silent", "restarted", "removed"])
async def test_failure_is_discarded_only_if_no_peer_can_have_offered_the_release(
    coordinator, peer_state
):
    members, nodes = coordinator.state.metadata.members, {}
    members["second"] = members["third"] = members["first"]
    first, second, _ = (Node(coordinator, nodes, name) for name in ("first", "second", "third"))
    start_stage(coordinator)
    if peer_state == "offered":
        await second.check_in({})
    elif peer_state == "removed":
        del members["second"], nodes["second"]
    elif peer_state == "silent":
        nodes["second"] = None
    elif peer_state == "restarted":
        Node(coordinator, nodes, "second")
    assert await first.is_charged({}) == (peer_state != "idle")


def test_real_nodes_answer_each_other(start_cluster):
    settings = [*IMMEDIATE_PUBLICATION, "rollout.promotion=manual"]
    cluster = start_cluster(node_count=3, settings=settings)
    connection = cluster.connection
    RawDevice(connection).publish_update(create_payload())
    run_fedpace("rollout", "promote", cluster.directory, 1, "--to", "100%", "--yes")
    RawDevice(connection, "offered", node_name="node2").check_in()
    for name in ("new", "offered"):  # The first has been resolved once the second is.
        RawDevice(connection, name).send_request(
            f"check-in/{name}", {"fedpace-failure": "inference"}
        )
    expected_key = compute_device_key("offered")[0]

    def get_failed_keys():
        keys = get_admin_json(connection, "metadata")["channels"]["release"]["failed_keys"]
        return expected_key in keys and keys

    assert wait_until(get_failed_keys) == [expected_key]


async def test_further_failures_count_once_each(coordinator):
    node = Node(coordinator)
    await node.check_in(FAILURE | {"further-failures": "no_data, inference,later_code,no_data"})
    counts = {code: count for label, code, count in node.take_record().counts if not label}
    assert counts == {"inference": 1, "no_data": 1, "other": 1}
    for headers in ({"further-failures": "No-Data"}, {"failed-version": "-1"}):
        with pytest.raises(RefusedError, match=next(iter(headers))):
            await node.check_in(FAILURE | headers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="released firmware names no version")
async def test_released_firmware_that_has_not_installed_its_offer_is_not_charged(coordinator):
    node = Node(coordinator)
    start_stage(coordinator)
    await node.check_in({})
    # It still predicts with version 0, and sends what a device that fails on version 1 sends.
    assert not await node.is_charged({})
