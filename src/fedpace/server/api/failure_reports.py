"""The failures that a check-in reports, and which version the code `inference` refers to.

Firmware of release 0.4.0 names no version. Its failure counts against a release unless every node
confirms that it has not offered the device that release, since a false abort is safer than a false
promotion. The device's own headers prove nothing, because a crash can restore earlier values.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

from fedpace.ledger.devices import compute_device_key
from fedpace.protocol.messages import FAILED_VERSION_HEADER, FailureCode, parse_failure_codes
from fedpace.rollout.membership import find_release
from fedpace.runtime.tasks import start_supervised_task
from fedpace.server.replica.broadcast import Broadcast
from fedpace.server.replica.deferred_jobs import DeferredJobs
from fedpace.server.services import Services
from fedpace.serving.check_ins import build_refusal_record
from fedpace.transport.http.messages import parse_integer

# Twice a fleet of 120,000, in about 17 MB. Beyond it, every device counts as offered.
_MAX_OFFERED_DEVICE_COUNT = 250_000
# Of one query. A failure that finds it full counts at once.
_MAX_QUERY_KEY_COUNT = 4096
_QUERY_TIMEOUT_SECONDS = 10.0  # No check-in waits for it, and a late answer can cause an abort.

_Query = tuple[int, list[int]]  # A release's version, and the first halves of devices' keys.


class FailureReports:
    def __init__(self, services: Services) -> None:
        self._services, self._replica = services, services.replica
        # The devices that this node has offered the release of `_release_version`. None: unknown,
        # as for a release that began before this process.
        self._offered_keys: set[int] | None = None
        self._release_version = self._replica.state.metadata.get_highest_served_version()
        self._query_members: Callable[[_Query], Awaitable[dict[str, list[int] | None]]] | None = (
            None
        )
        self._diverged_jobs = DeferredJobs(self._replica)
        self._member_names = set(self._replica.state.members)  # Any may have offered the release.
        self._unresolved_keys: dict[int, set[int]] = {}  # By the release's version.
        self._query_task: asyncio.Task[None] | None = None

    def register_query(self, broadcast: Broadcast) -> None:
        self._query_members = broadcast.register_query(
            "unoffered_devices",
            self._answer_query,
            tuple[int, list[int]],
            list[int],
            timeout_seconds=_QUERY_TIMEOUT_SECONDS,
        )

    def observe_members(self) -> None:
        """Call it whenever a check-in finds a new state."""
        if self._replica.state.metadata.channels.release is None:
            self._member_names.clear()
        self._member_names.update(self._replica.state.members)

    def record_canary_offer(self, version: int, device_key: int) -> None:
        if version != self._release_version:
            self._release_version, self._offered_keys = version, set()
        if self._offered_keys is not None:
            self._offered_keys.add(device_key)
            if len(self._offered_keys) > _MAX_OFFERED_DEVICE_COUNT:
                self._offered_keys = None

    def add_failures(self, device_id: str, headers: Mapping[str, str]) -> None:
        """Call it before `record_canary_offer`. `headers` must have FAILURE_HEADER."""
        state, activity = self._replica.state, self._services.activity
        codes, failed_version = parse_failure_codes(headers), None
        if (text := headers.get(FAILED_VERSION_HEADER)) is not None:
            failed_version = parse_integer(FAILED_VERSION_HEADER, text)
        if codes != {FailureCode.INFERENCE}:
            now_seconds = self._replica.clock.get_time()
            activity.failed_jobs.record_failure(state.metadata, device_id, now_seconds)
        if FailureCode.DIVERGED in codes and (
            record := build_refusal_record(state, device_id, None, self._replica.clock.get_time())
        ):
            self._diverged_jobs.add_record(record)
        key, is_other_version = compute_device_key(device_id), False
        if FailureCode.INFERENCE in codes and (release := find_release(state, key)):
            version = release.offer.version
            is_other_version = failed_version not in (None, version)
            # A removed member cannot confirm anything.
            can_confirm = failed_version is None and self._member_names <= state.members.keys()
            if can_confirm and not self._may_have_offered(version, key[0]):
                is_other_version = True  # Unless a peer has offered it.
                self._ask_peers(version, key[0])
        for code in codes:
            activity.failures.add_failure(state, device_id, code, is_other_version=is_other_version)

    def _may_have_offered(self, version: int, device_key: int) -> bool:
        if version != self._release_version:
            return version < self._release_version
        return self._offered_keys is None or device_key in self._offered_keys

    async def _answer_query(self, query: _Query) -> list[int]:
        """Return the keys of the devices that this node has certainly not offered the release."""
        version, keys = query
        return [key for key in keys if not self._may_have_offered(version, key)]

    def _ask_peers(self, version: int, device_key: int) -> None:
        if self._query_members is None or len(self._replica.state.members) == 1:
            return
        if len(keys := self._unresolved_keys.setdefault(version, set())) < _MAX_QUERY_KEY_COUNT:
            keys.add(device_key)
        else:
            self._services.activity.failures.charge_release(
                self._replica.state, version, device_key
            )
        if self._query_task is None or self._query_task.done():
            self._query_task = start_supervised_task("failure reports", self._resolve_failures())

    async def _resolve_failures(self) -> None:
        while self._unresolved_keys and self._query_members is not None:
            version, keys = self._unresolved_keys.popitem()
            answers = await self._query_members((version, list(keys)))
            # This node has offered the release since, with its answer to the report.
            answers.pop(self._replica.node_name, None)
            for key in keys - keys.intersection(*(answer or () for answer in answers.values())):
                self._services.activity.failures.charge_release(self._replica.state, version, key)
