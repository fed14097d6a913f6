"""The nodes of one scenario, restarted as a service manager would, and the log of their faults."""

import contextlib
import math
import random
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from tests.faults.checks.evidence import VOTER_COUNT
from tests.faults.history import Event, Run
from tests.faults.injection.isolation import Network
from tests.faults.injection.node import Node
from tests.faults.injection.operator import Operator
from tests.faults.injection.stored_payloads import StoredBytes
from tests.faults.node_logs import find_log_errors

_RECOVERY_TIMEOUT_SECONDS = 90.0
_PUBLISHER_TIMEOUT_SECONDS = 5.0
_PROGRESS_LOG_SECONDS = 3.0


class Cluster:
    def __init__(
        self, directory: Path, run: Run, operator: Operator, network: Network | None, seed: int
    ) -> None:
        self.run, self.operator, self._network = run, operator, network
        self.generator = random.Random(seed)
        self._control_directory = directory / "control"
        self._control_directory.mkdir()
        self._log_paths: list[Path] = []
        self._open_faults: list[Event] = []
        self._initial_oom_kill_count = _read_oom_kill_count()
        self.nodes = [self.create_node() for _ in range(run.node_count)]
        # No fault starts after this time.
        self.deadline = math.inf
        self.voters = self.nodes[:3]
        # Nodes whose disk fails writes. They may stop, but must recover afterwards.
        self.failing_nodes: set[Node] = set()
        # The running nodes' payload files by index, each time that a rebuild had to be over.
        self.disk_readings: list[dict[int, StoredBytes]] = []

    def create_node(self) -> Node:
        index = len(self._log_paths)
        prefix = self._network.get_prefix(index) if self._network else []
        directory = self.operator.directory / f"node{index + 1}"
        node = Node(index, directory, self._control_directory, prefix)
        node.log_path.touch()
        self._log_paths.append(node.log_path)
        return node

    def start_nodes(self) -> None:
        for node in self.nodes:
            node.start()

    def choose_node(self) -> Node:
        """Return the publisher in half of the cases, since it has the most to lose."""
        publisher, node = self.get_publisher(), self.generator.choice(self.nodes)
        return publisher if self.generator.random() < 0.5 else node

    def get_publisher(self) -> Node:
        """Return the first node only if no status names a publisher for a while."""
        deadline = time.monotonic() + _PUBLISHER_TIMEOUT_SECONDS
        while not (name := self.operator.get_any_status().get("publisher")):
            if time.monotonic() > deadline:
                break
            time.sleep(0.1)
        return next((node for node in self.nodes if node.directory.name == name), self.nodes[0])

    def find_etcd_leader(self) -> tuple[Node, int]:
        """Return the leader and its Raft term."""
        deadline = time.monotonic() + _PUBLISHER_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            terms = {node: node.read_leader_term() or 0 for node in self.nodes if node.process}
            if term := terms[leader := max(terms, key=terms.__getitem__)]:
                return leader, term
            time.sleep(0.1)
        raise TimeoutError(f"etcd had no leader for {_PUBLISHER_TIMEOUT_SECONDS} s")

    def shuffle_voters(self) -> list[Node]:
        return self.generator.sample(self.voters, len(self.voters))

    def list_spare_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node not in self.voters]

    @contextlib.contextmanager
    def record_fault(self, kind: str, *nodes: Node) -> Iterator[Event]:
        event = Event(kind, time.monotonic(), 0.0, [node.index for node in nodes])
        for node in self.nodes:
            node.write_log(f"{kind} starts on {event.node_indexes}")
        self._open_faults.append(event)
        try:
            yield event
        finally:
            self._open_faults.remove(event)
            event.end = time.monotonic()
            self.run.events.append(event)
            for node in self.nodes:
                node.write_log(f"{kind} ends")

    def record_damage(self, node: Node, file_names: list[str]) -> None:
        """Allow the node to report these files as corrupt, because of the innermost fault."""
        self._open_faults[-1].damaged_files += [(node.index, name) for name in file_names]

    def cut_links(
        self, links: list[tuple[Node, Node]], ports: Sequence[int] = ()
    ) -> contextlib.AbstractContextManager[None]:
        if self._network is None:
            raise RuntimeError("a partition needs a scenario with is_isolated=True")
        return self._network.drop_packets(
            [(first.index, second.index) for first, second in links], ports
        )

    def cut_off_node(self, node: Node) -> contextlib.AbstractContextManager[None]:
        return self.cut_off_nodes([node])

    def cut_off_nodes(self, nodes: list[Node]) -> contextlib.AbstractContextManager[None]:
        """They still reach each other."""
        links = [(node, other) for node in nodes for other in self.nodes if other not in nodes]
        return self.cut_links(links + [(other, node) for node, other in links])

    def wait_for_failpoint(
        self, name: str, trigger: Callable[[], object] = lambda: None, timeout_seconds: float = 20.0
    ) -> Node | None:
        """Arm a failpoint, call `trigger`, and return the node of which a process stopped there.

        The caller logs its fault, and only then kills or resumes the process. No check therefore
        needs an exemption for the time before the harness has noticed a failpoint.
        """
        armed_path = self._control_directory / f"armed.{name}"
        armed_path.touch()
        trigger()
        deadline = time.monotonic() + timeout_seconds
        while armed_path.exists() and time.monotonic() < deadline:
            time.sleep(0.01)
        armed_path.unlink(missing_ok=True)
        for path in self._control_directory.glob("fired.*"):
            node_index, process_id = map(int, path.name.split(".")[1:])
            path.unlink()
            self.nodes[node_index].wait_for_stopped_process(process_id)
            return self.nodes[node_index]
        return None

    def supervise_nodes(self, minimum_seconds: float = 0.3, maximum_seconds: float = 3.0) -> None:
        """Wait for a random time, and meanwhile report and restart any node that exits."""
        deadline = time.monotonic() + self.generator.uniform(minimum_seconds, maximum_seconds)
        while time.monotonic() < deadline:
            time.sleep(0.05)
            self._restart_exited_nodes()

    def wait_until_restored(self, *nodes: Node) -> None:
        """Wait until the nodes (default: all) serve, vote, and hold their copies of all data.

        The guarantees cover one lost disk at a time, so the next fault must not start earlier.
        """
        deadline = time.monotonic() + _RECOVERY_TIMEOUT_SECONDS
        for node in nodes or self.nodes:
            start_time = log_time = time.monotonic()
            while not _is_restored(status := self.operator.get_status(node.index)) or (
                not nodes and 0 < len(_get_voter_names(status)) < VOTER_COUNT
            ):
                storage = status and status["nodes"][status["node"]]["storage"]
                if time.monotonic() > deadline:
                    raise TimeoutError(
                        f"node {node.index} was not restored, and its log has the progress of "
                        f"the {deadline - start_time:.0f} s that were left for it: {storage=}"
                    )
                if time.monotonic() > log_time + _PROGRESS_LOG_SECONDS:
                    log_time = time.monotonic()
                    node.write_log(f"not restored: {storage or 'not ready, or no status'}")
                time.sleep(0.1)
                self._restart_exited_nodes()
            node.write_log("restored")
            if len(names := _get_voter_names(status)) == VOTER_COUNT:
                self.voters = [item for item in self.nodes if item.directory.name in names]

    def count_group_sums(self) -> int:
        path = self._control_directory / "group_sums"
        return path.stat().st_size if path.exists() else 0

    def stop_nodes(self) -> None:
        """Kill every node, and report the errors in the logs."""
        for node in self.nodes:
            node.stop()
        self.run.errors += find_log_errors(self._log_paths, self.run.events)

    def _restart_exited_nodes(self) -> None:
        for node in self.nodes:
            if node.process and (code := node.process.poll()) is not None:
                if node not in self.failing_nodes:
                    self.run.errors.append(
                        f"node {node.index} exited with code {code} at {time.monotonic():.2f}; "
                        f"oom_kill_count={_read_oom_kill_count() - self._initial_oom_kill_count}"
                    )
                node.start()


def _read_oom_kill_count() -> int:
    """Return how many processes of this machine the kernel has killed for lack of memory."""
    counts = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return int(counts["oom_kill"])


def _get_voter_names(status: dict[str, Any] | None) -> list[str]:
    """Return none for an embedded node or an earlier release."""
    return list(((status or {}).get("redundancy") or {}).get("voters", []))


def _is_restored(status: dict[str, Any] | None) -> bool:
    if status is None:
        return False
    storage = status["nodes"][status["node"]]["storage"]
    return not (storage["lost_count"] or storage["is_repairing"])
