"""One run on this machine: create an installation, load it, inject faults, and check it."""

import contextlib
import itertools
import os
import shutil
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from fedpace.deployment.connection import load_connection
from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.collection import collect_evidence, read_settings, record_load, run_operator
from tests.faults.history import MAX_FAILURE_FRACTION, Run, write_run
from tests.faults.injection import archive_faults
from tests.faults.injection.administrators import Task, read_audit_entries, run_administrators
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.faults import Fault, crash_at_failpoint, ensure_partition
from tests.faults.injection.isolation import Disk, Network, ThinDisk
from tests.faults.injection.operator import STATUS_TIMEOUT_SECONDS, Changes, Operator, run_fedpace
from tests.faults.injection.stored_payloads import read_stored_bytes, search_copies, search_payloads
from tests.faults.recording.devices import Workload
from tests.faults.recording.task import write_initial_model
from tests.faults.report import Report, create_report

# 14 needs a partition, and 17 a long run without restarts.
COMMON_GUARANTEES = (*range(1, 14), 15, 16, 29, 30)
PARTITION_GUARANTEE, RESUMPTION_GUARANTEE, ARCHIVE_GUARANTEE, PRUNING_GUARANTEE = 14, 20, 21, 22
OPERATOR_GUARANTEES = (18, 19)
RETIREMENT_GUARANTEE, EVALUATION_GUARANTEE, IMPORT_GUARANTEE = 23, 24, 25
LIBRARY_GUARANTEE, ARCHIVE_OUTAGE_GUARANTEE = 26, 27
GATE_GUARANTEE, DATA_CAP_GUARANTEE, ERASURE_GUARANTEE = 28, 31, 32
DOMAIN_GUARANTEE, REBUILD_GUARANTEE = 33, 34
SLOW_NODE_GUARANTEE, VOTER_GUARANTEE = 36, 37
JOB_GUARANTEE, MINIMUM_DEVICE_GUARANTEE, AUDIT_GUARANTEE = 39, 40, 41
SIGNATURE_GUARANTEE, THRESHOLD_GUARANTEE, METRIC_GUARANTEE = 42, 43, 44
PROBE_GUARANTEE = 45
INITIAL_MAX_STALENESS = 20
# The resolution deadline is maximum_interval_seconds plus this.
DEADLINE_MARGIN_SECONDS = 15.0
_DISK_BYTES, _THIN_DISK_BYTES = 8 << 30, 2 << 30
# The policy whose weights and steps the checks recompute.
_FORMULA_POLICY = "fedbuff"


@dataclass(frozen=True, kw_only=True)
class Scenario:
    """`faults` repeat in shuffled order, `round_count` times or until the run's time is over."""

    faults: list[Fault]
    round_count: int | None = None
    # A node crashes here during the first start.
    first_failpoint: str = ""
    # It is a violation if no node crashed at one of these.
    required_failpoints: tuple[str, ...] = ()
    node_count: int = 3
    # One for each node. The first three must be those that `init` makes the voters.
    failure_domains: tuple[str, ...] = ()
    round_trip_seconds: float = 0.0  # Between those domains. It needs `is_isolated`.
    worker_count: int = 2
    # Arguments of `fedpace init`.
    model_arguments: tuple[str, ...] = ("--parameter-count", "256")
    settings: tuple[str, ...] = ()
    node_settings: tuple[str, ...] = ()
    maximum_interval_seconds: float = 1.0
    has_archive: bool = False
    # A light load continues until a version is archived, which guarantee 21 needs as evidence.
    waits_for_archive: bool = False
    prune_after_versions: int = 0
    # Each node gets its own network namespace and file system.
    is_isolated: bool = False
    # Those file systems are in memory, and their writes can fail.
    has_thin_disks: bool = False
    # If above 0, the nodes share this many cores, and the recorders get the others.
    node_core_count: int = 0
    workloads: tuple[Workload, ...] = field(default_factory=lambda: (Workload(),))
    # Rollbacks, pauses and changes of settings, including to each of `policies`.
    has_operator: bool = True
    policies: tuple[str, ...] = ()
    # They run concurrently, in place of that operator.
    administrator_tasks: tuple[Task, ...] = ()
    guarantees: tuple[int, ...] = COMMON_GUARANTEES
    max_failure_fraction: float = MAX_FAILURE_FRACTION
    status_timeout_seconds: float = STATUS_TIMEOUT_SECONDS
    replay_count: int = 1
    # No fault starts after this time, unless `--seconds` overrides it.
    seconds: float = 75.0
    # If above 0, the scenario needs this many cores that no other scenario uses.
    exclusive_core_count: int = 0
    required_programs: tuple[str, ...] = ()
    # Integer constants of the product that the nodes replace, as `module.NAME=VALUE`. It brings
    # the code of large installations within reach of one machine.
    constants: tuple[str, ...] = ()
    # Checks of the history besides those of the guarantees.
    further_checks: tuple[Callable[[Evidence], Verdict], ...] = ()
    # Returns further violations, such as a missed failover time.
    check_report: Callable[[Report], list[str]] = lambda report: []


def run_scenario(
    name: str, scenario: Scenario, directory: Path, *, seed: int, seconds: float
) -> Report:
    """Leave the history and the node logs in `directory`, and after a violation the data too."""
    cluster = create_cluster(scenario, directory, seed)
    run, installation = cluster.run, cluster.operator.directory
    directories = [directory / "archive", *(node.data_directory for node in cluster.nodes)]
    try:
        if scenario.first_failpoint:
            crash_at_failpoint(cluster, scenario.first_failpoint, cluster.start_nodes)
        else:
            cluster.start_nodes()
        cluster.wait_until_restored()
        read_settings(installation, run)
        if SIGNATURE_GUARANTEE in scenario.guarantees:
            run.model_name = load_connection(installation).model_name
            run.model_key = run_fedpace("model", "key", installation).strip()
        with contextlib.ExitStack() as stack:
            workloads = list(scenario.workloads)
            stack.enter_context(record_load(directory, installation, run, workloads, seed))
            try:
                if scenario.has_operator:
                    _start_operator(stack, cluster, scenario)
                if tasks := scenario.administrator_tasks:
                    stack.enter_context(run_administrators(cluster.operator, run, tasks, seed))
                sequence = (
                    archive_faults.read_sequence(cluster) if scenario.waits_for_archive else 0
                )
                _inject_faults(cluster, scenario, seconds)
                # The time can end before the shuffled order reaches a fault that a check needs.
                if PARTITION_GUARANTEE in scenario.guarantees:
                    ensure_partition(cluster)
                if ARCHIVE_OUTAGE_GUARANTEE in scenario.guarantees:
                    archive_faults.ensure_archive_outage(cluster)
                if scenario.waits_for_archive:
                    archive_faults.wait_for_archived_version(cluster, sequence)
            except Exception:  # The history so far is still evidence.
                run.errors.append(traceback.format_exc(limit=-3))
            if ERASURE_GUARANTEE in scenario.guarantees:  # After the export, all may have expired.
                stored_under_load = read_stored_bytes(directories)
        if AUDIT_GUARANTEE in scenario.guarantees:
            run.audit_entries = read_audit_entries(installation)
        evidence = collect_evidence(directory, installation, run, scenario.replay_count)
        if ERASURE_GUARANTEE in scenario.guarantees:
            for stored in (stored_under_load, read_stored_bytes(directories)):
                run.payload_searches += search_payloads(evidence, stored)
        run.group_sum_count = cluster.count_group_sums()
        for disks in cluster.disk_readings:
            run.copy_searches += search_copies(evidence, disks)
    finally:
        cluster.stop_nodes()
        write_run(directory, run)
        for node in cluster.nodes:
            if node.disk:
                node.disk.close()
    report = create_report(name, evidence)
    violations = scenario.check_report(report) + [
        f"no node crashed at failpoint={name}"
        for name in scenario.required_failpoints
        if f"crash_at:{name}" not in report.event_counts
    ]
    violations += [item for check in scenario.further_checks for item in check(evidence).violations]
    report.violations += violations
    report.violation_count += len(violations)
    if not report.violation_count:
        shutil.rmtree(installation)
        shutil.rmtree(directory / "archive", ignore_errors=True)
    return report


def create_cluster(scenario: Scenario, directory: Path, seed: int) -> Cluster:
    installation = directory / "installation"
    network = Network(directory, scenario.node_count) if scenario.is_isolated else None
    if network and scenario.round_trip_seconds:
        network.delay_links(scenario.failure_domains, scenario.round_trip_seconds)
    settings = [
        f"max_staleness={INITIAL_MAX_STALENESS}",
        f"maximum_interval_seconds={scenario.maximum_interval_seconds}",
        f"retention.prune_after_versions={scenario.prune_after_versions}",
        *scenario.settings,
    ]
    if scenario.has_archive:
        (directory / "archive").mkdir()
        settings.append(f"retention.archive_url={directory / 'archive'}")
    model_arguments = scenario.model_arguments
    if is_training := any(item.is_training for item in scenario.workloads):
        write_initial_model(directory / "model.npz")
        model_arguments = ("--model", str(directory / "model.npz"))
    run_fedpace(
        *("init", installation, "--nodes", scenario.node_count, *model_arguments),
        *(("--hosts", ",".join(network.hosts)) if network else ("--base-port", 0)),
        f"--failure-domains={','.join(scenario.failure_domains)}",
        *(f"--set={setting}" for setting in settings),
        f"--node-set=worker_count={scenario.worker_count}",
        *(f"--node-set={setting}" for setting in scenario.node_settings),
    )
    run = Run(
        node_count=scenario.node_count,
        initial_max_staleness=INITIAL_MAX_STALENESS,
        resolution_deadline_seconds=scenario.maximum_interval_seconds + DEADLINE_MARGIN_SECONDS,
        max_failure_fraction=scenario.max_failure_fraction,
        guarantees=list(scenario.guarantees),
        failure_domains=list(scenario.failure_domains),
        prune_after_versions=scenario.prune_after_versions,
    )
    # As 7 does, it needs the whole history.
    if any(item.validator_fraction for item in scenario.workloads) and 7 in run.guarantees:
        if not is_training:  # That check derives the reported losses from the digests.
            run.guarantees.append(GATE_GUARANTEE)
    elif 7 in run.guarantees and not scenario.has_operator:  # It would change the policy.
        run.guarantees.append(PROBE_GUARANTEE)
    operator = Operator(installation, run, seed, scenario.status_timeout_seconds)
    cluster = Cluster(directory, run, operator, network, seed)
    for node in cluster.nodes:
        node.replace_constants(scenario.constants)
    if scenario.is_isolated:
        for node in cluster.nodes:
            node.data_directory.mkdir(exist_ok=True)
            node.disk = (
                ThinDisk(node.data_directory, _THIN_DISK_BYTES)
                if scenario.has_thin_disks
                else Disk(node.data_directory, _DISK_BYTES)
            )
    if core_count := scenario.node_core_count:
        cores = sorted(os.sched_getaffinity(0))
        for node in cluster.nodes:
            node.pin_to_core(cores[node.index % core_count])
        os.sched_setaffinity(0, cores[core_count:])
    return cluster


def _start_operator(stack: contextlib.ExitStack, cluster: Cluster, scenario: Scenario) -> None:
    operator = cluster.operator
    # The operator's random commands may never select FedBuff, whose steps guarantee 8 recomputes.
    if _FORMULA_POLICY in scenario.policies:
        operator.publish_under_policy(_FORMULA_POLICY, version_count=3)
        cluster.run.required_policies.append(_FORMULA_POLICY)
    changes = Changes(
        policies=scenario.policies, retires_keys=RETIREMENT_GUARANTEE in scenario.guarantees
    )
    stack.enter_context(run_operator(operator, changes))


def _inject_faults(cluster: Cluster, scenario: Scenario, seconds: float) -> None:
    cluster.deadline = time.monotonic() + seconds
    cluster.supervise_nodes(2, 2)
    for _ in itertools.islice(itertools.count(), scenario.round_count):
        for fault in cluster.generator.sample(scenario.faults, len(scenario.faults)):
            if time.monotonic() > cluster.deadline:
                return
            fault(cluster)
            cluster.wait_until_restored()
            cluster.supervise_nodes(0.5, 1.5)
