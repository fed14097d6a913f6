"""Collects the status of this node and of the cluster. It works without a quorum."""

import asyncio
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import suppress

import numpy as np

from fedpace.errors import UnavailableError
from fedpace.ledger.records import RefusalRecord
from fedpace.ledger.timeline.machine import count_unlogged_refusals
from fedpace.log.etcd.supervisor import EtcdSupervisor
from fedpace.monitoring.detection import summarize_detection
from fedpace.monitoring.history import get_timeline
from fedpace.monitoring.problems import (
    find_clock_problems,
    find_ledger_problems,
    find_storage_problems,
    get_pin_status,
)
from fedpace.monitoring.rollout import summarize_rollout
from fedpace.monitoring.wall_times import compute_version_age, convert_to_wall_times
from fedpace.protocol.admin_messages import ClusterStatus, NodeStatus, Problem, StalenessSummary
from fedpace.protocol.reasons import Reason
from fedpace.protocol.storage_status import ScanScope
from fedpace.server.redundancy.status import find_redundancy_problems, summarize_redundancy
from fedpace.server.replica.broadcast import SILENT_TIMEOUT_SECONDS
from fedpace.server.services import Services
from fedpace.server.status.quality import QualityCollector
from fedpace.server.status.scheduling import summarize_scheduling

# A follower's barrier can wait for the previous one: five round trips, of up to 0.4 s each.
_QUORUM_TIMEOUT_SECONDS = 2.5
_QUERY_TIMEOUT_SECONDS = 3.5
_LINK_TIMEOUT_SECONDS = 2.0


def _find_down_nodes(nodes: Mapping[str, NodeStatus | None]) -> Iterator[Problem]:
    """Yield each lack of redundancy that no node's own problems explain."""
    voting_names = {name for name, node in nodes.items() if node and node.is_voting is not False}
    for name, node in nodes.items():
        if node is None:
            yield Problem("node_down", f"{name} is down, cut off or catching up")
        elif name in voting_names:
            for other_name in sorted(voting_names.intersection(node.unreachable_voters)):
                yield Problem("node_down", f"{name} cannot reach {other_name}")
        elif node.has_quorum and all(item.code != "etcd_waiting" for item in node.problems):
            yield Problem("node_down", f"{name} does not vote: its etcd member does not commit")


def _list_silent_names(nodes: list[NodeStatus]) -> set[str]:
    """Return the nodes that none of the voters among `nodes` reaches."""
    reports = [set(node.silent_nodes) for node in nodes if node.silent_nodes is not None]
    return set.intersection(*reports) if reports else set()


class StatusCollector:
    def __init__(self, services: Services) -> None:
        self._services, self._replica = services, services.replica
        self.quality = QualityCollector(services)
        self._query_nodes = services.broadcast.register_query(
            "status",
            self._answer_query,
            type(None),
            NodeStatus,
            timeout_seconds=_QUERY_TIMEOUT_SECONDS,
            list_silent_names=_list_silent_names,
        )
        self._request_scans = services.broadcast.register_query(
            "scan_copies", self._request_scan, bool, bool
        )

    async def _request_scan(self, is_full: bool) -> bool:
        self._services.store.repair_queue.request_scan(is_full=is_full)
        return True

    async def _check_quorum(self) -> bool:
        with suppress(UnavailableError, TimeoutError):
            await asyncio.wait_for(self._replica.run_read_barrier(), _QUORUM_TIMEOUT_SECONDS)
            return True
        return False

    def _get_voter_supervisor(self) -> EtcdSupervisor | None:
        return self._services.supervisor if self._replica.is_voter() else None

    async def _check_voting(self) -> bool | None:
        if (supervisor := self._get_voter_supervisor()) is None:
            return None
        with suppress(TimeoutError):
            async with asyncio.timeout(_QUORUM_TIMEOUT_SECONDS):
                return (
                    supervisor.get_status().is_running and await supervisor.check_member_commits()
                )
        return False

    async def _list_unreachable_voters(self) -> list[str]:
        def get_timeout(name: str) -> float:
            is_reachable = self._services.monitor.is_reachable(name)
            return _LINK_TIMEOUT_SECONDS if is_reachable else SILENT_TIMEOUT_SECONDS

        supervisor = self._get_voter_supervisor()
        return await supervisor.list_unreachable_voters(get_timeout) if supervisor else []

    def _build_node_status(self, *, has_quorum: bool) -> NodeStatus:
        services, state = self._services, self._replica.state
        storage = services.store.get_status()
        problems = list(
            find_storage_problems(storage, has_free_space=services.store.has_free_space())
        )
        supervisor = self._get_voter_supervisor()
        etcd = supervisor.get_status() if supervisor else None
        roster = supervisor.rosters.newest if supervisor else None
        if not has_quorum:
            problems.append(Problem("no_quorum", "the ledger does not answer"))
        if etcd is not None and not etcd.is_running:
            problems.append(Problem("etcd_waiting", f"{etcd.phase}: {etcd.reason}"))
        if any(
            state.members.get(voter.name, voter).peer_address != voter.peer_address
            for voter in services.config.get_voters()
        ):
            message = "node.toml lists an old address of a voter; update it before the next start"
            problems.append(Problem("config_outdated", message))
        problems += find_clock_problems(self._replica.state, self._replica.clock.get_time())
        problems += services.stale_data_guard.find_problems()
        if services.certificates is not None:
            problems += services.certificates.find_problems()
        if services.slowness is not None:
            problems += services.slowness.find_problems()
        if (failure := services.leadership.get_failure()) is not None:
            problems.append(Problem("publication_failing", failure))
        for job, error in services.leadership.job_errors.items():
            problems.append(Problem("maintenance_failing", f"{job}: {error}"))
        return NodeStatus(
            version=state.version,
            sequence=state.sequence,
            has_quorum=has_quorum,
            problems=problems,
            refusal_counts=dict(services.activity.refusal_counts),
            delay_refusal_counts=list(services.activity.delay_refusal_counts),
            spool_bytes=services.spool.used_bytes,
            etcd_database_bytes=etcd.database_bytes if etcd else None,
            roster=(roster.epoch, roster.voter_names) if roster else None,
            has_outdated_roster=bool(supervisor and supervisor.rosters.is_outdated(state.members)),
            storage=storage,
            first_incarnation=services.refusal_log.first_incarnation,
        )

    def _find_ledger_problems(self) -> list[Problem]:
        return list(find_ledger_problems(self._replica.state, self._replica.clock.get_time()))

    async def collect_node_status(self) -> tuple[NodeStatus, list[Problem]]:
        """Return this node's status, and its problems together with those of the ledger."""
        node = self._build_node_status(has_quorum=await self._check_quorum())
        return node, [*node.problems, *self._find_ledger_problems()]

    async def find_down_nodes(self) -> list[Problem]:
        nodes, metadata = await self._query_nodes(None), self._replica.state.metadata
        return [*_find_down_nodes(nodes), *find_redundancy_problems(metadata, nodes)]

    async def collect_cluster_status(self, *, scan_scope: ScanScope | None = None) -> ClusterStatus:
        """A node that missed the request for a scan counts as down."""
        scans = await self._request_scans(scan_scope == "all") if scan_scope else {}
        nodes, (quality, quality_problems) = await asyncio.gather(
            self._query_nodes(None), self.quality.collect_quality()
        )
        nodes = {name: node if scans.get(name, True) else None for name, node in nodes.items()}
        state, own_status = self._replica.state, nodes.get(self._replica.node_name)
        problems = [*self._find_ledger_problems(), *quality_problems, *_find_down_nodes(nodes)]
        problems += find_redundancy_problems(state.metadata, nodes)
        for name, node in nodes.items():
            if node is not None:
                problems += [
                    Problem(item.code, f"{name}: {item.message}") for item in node.problems
                ]
        age_seconds = compute_version_age(state, self._replica.clock.get_time())
        return ClusterStatus(
            node=self._replica.node_name,
            model_name=state.model_name,
            has_quorum=own_status is not None and own_status.has_quorum,
            problems=problems,
            publisher=state.publisher,
            is_paused=state.is_paused,
            format_version=state.format_version,
            version=state.version,
            version_age_seconds=round(age_seconds, 3),
            inference_version=state.inference_version,
            policy=state.settings.policy.name,
            device_count=len(state.devices),
            pending_count=state.updates.pending_count,
            buffer_size=state.get_pace().buffer_size,
            max_staleness=state.settings.max_staleness,
            staleness=self.summarize_staleness(),
            outcome_counts=dict(state.outcome_counts),
            refusal_counts=self._count_refusals(nodes),
            nodes=nodes,
            redundancy=summarize_redundancy(state.metadata, nodes),
            scheduling=summarize_scheduling(self._services),
            quality=convert_to_wall_times(state.metadata.clock, quality),
            pin=get_pin_status(state),
            detection=convert_to_wall_times(
                state.metadata.clock, summarize_detection(state.metadata)
            ),
            rollout=convert_to_wall_times(
                state.metadata.clock, summarize_rollout(state, self._replica.clock.get_time())
            ),
        )

    def _count_refusals(self, nodes: Mapping[str, NodeStatus | None]) -> dict[Reason, int]:
        """Return the logged refusals, plus those that the running nodes have yet to log."""
        timeline = get_timeline(self._replica.state)
        counts = Counter(timeline.refusal_counts)
        for name, node in nodes.items():
            if node is not None:
                reason_counts = {key.value: count for key, count in node.refusal_counts.items()}
                record = RefusalRecord(name, 0, 0.0, node.first_incarnation, reason_counts, {})
                counts.update(count_unlogged_refusals(timeline, record)[0])
        return {Reason(name): count for name, count in sorted(counts.items())}

    def summarize_staleness(self) -> StalenessSummary | None:
        if len(staleness := self._services.activity.get_recent_staleness()) == 0:
            return None
        return StalenessSummary(*map(int, np.percentile(staleness, [50, 99, 100])))

    async def _answer_query(self, _: None) -> NodeStatus:
        has_quorum, is_voting, unreachable_voters = await asyncio.gather(
            self._check_quorum(), self._check_voting(), self._list_unreachable_voters()
        )
        status = self._build_node_status(has_quorum=has_quorum)
        status.is_voting, status.unreachable_voters = is_voting, unreachable_voters
        if is_voting is not None:
            monitor, names = self._services.monitor, self._replica.state.members
            status.silent_nodes = [name for name in names if not monitor.is_reachable(name)]
        return status
