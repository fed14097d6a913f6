"""The scenarios of `make fault-test`, and the longer ones that run only when they are named."""

import functools
import signal
from collections.abc import Callable
from dataclasses import replace

import msgspec

from fedpace.released.gate.requests import MAX_TRIAL_COUNT
from tests.faults.checks import code_paths, learning, validation
from tests.faults.history import CHANNEL_GUARANTEE, PIN_GUARANTEE
from tests.faults.injection import (
    administrators,
    archive_faults,
    disk_faults,
    domain_faults,
    faults,
    firewalls,
    imports,
    membership,
    sequences,
    site_sequence,
    slow_nodes,
    unusable_voters,
    voter_faults,
    workers,
)
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.evaluation_hook import HOOK_SETTINGS
from tests.faults.injection.faults import Fault, find_failpoints, get_failpoint_faults
from tests.faults.injection.resources import accumulate_versions
from tests.faults.recording.devices import Workload
from tests.faults.recording.metrics import FALSE_ALARM_RATE
from tests.faults.report import Report
from tests.faults.scenario import (
    ARCHIVE_GUARANTEE,
    ARCHIVE_OUTAGE_GUARANTEE,
    AUDIT_GUARANTEE,
    COMMON_GUARANTEES,
    DATA_CAP_GUARANTEE,
    DOMAIN_GUARANTEE,
    ERASURE_GUARANTEE,
    EVALUATION_GUARANTEE,
    IMPORT_GUARANTEE,
    JOB_GUARANTEE,
    LIBRARY_GUARANTEE,
    METRIC_GUARANTEE,
    MINIMUM_DEVICE_GUARANTEE,
    OPERATOR_GUARANTEES,
    PARTITION_GUARANTEE,
    PRUNING_GUARANTEE,
    REBUILD_GUARANTEE,
    RESUMPTION_GUARANTEE,
    RETIREMENT_GUARANTEE,
    SIGNATURE_GUARANTEE,
    SLOW_NODE_GUARANTEE,
    THRESHOLD_GUARANTEE,
    VOTER_GUARANTEE,
    Scenario,
)

_FAILOVER_SECONDS, _PUBLICATION_MARGIN_SECONDS, _RESTART_SECONDS = 2.0, 5.0, 10.0
_FAILOVER_FAULT_SECONDS = 8.0
_INTERVAL_SECONDS = 1.0
_ERASURE_SECONDS = 40.0
_MAX_TRIAL_GAP_SECONDS = 60.0
_WITHOUT_ARCHIVE = (*COMMON_GUARANTEES, *OPERATOR_GUARANTEES, RESUMPTION_GUARANTEE)
_WITH_ARCHIVE = (*_WITHOUT_ARCHIVE, ARCHIVE_GUARANTEE)
# An export lacks pruned history, so only the checks that need none of it apply.
_WITHOUT_HISTORY = (3, 4, 10, 13, 15, 16, 19, RESUMPTION_GUARANTEE, 29, 30)
# Several versions per second, a seal every few seconds, and a validation trial about every second.
FAST_SETTINGS = (
    "minimum_interval_seconds=0.2",
    "seal_bytes=65536",
    "scheduling.deadline_seconds=30",
    "validation.report_timeout_seconds=3",
    "validation.max_reports_per_hour=1e7",
)
_POLICIES = ("fedpace", "fedbuff")
_FULL_SIZE_MODEL = ("--task", "autoencoder")
# Up to 6,000 open sessions. With this timeout, a device waits in the nodes' queues.
_OVERLOAD_WORKLOADS = (
    Workload(
        sessions_per_second=500,
        device_count=20_000,
        timeout_seconds=30,
        has_probes=False,
        library_fraction=0.02,
    ),
) * 6
# A quarter of what one core acknowledges.
_MINIMUM_OVERLOAD_RATE = 50


def fail_one_node(cluster: Cluster, kind: str) -> None:
    """Kill, pause or cut off a node for longer than the failover may take."""
    node = cluster.choose_node()
    with cluster.record_fault(kind, node):
        if kind == "partition_node":
            with cluster.cut_off_node(node):
                cluster.supervise_nodes(_FAILOVER_FAULT_SECONDS, _FAILOVER_FAULT_SECONDS)
            return
        node.stop() if kind == "kill_node" else node.send_signal(signal.SIGSTOP)
        cluster.supervise_nodes(_FAILOVER_FAULT_SECONDS, _FAILOVER_FAULT_SECONDS)
        node.start() if kind == "kill_node" else node.send_signal(signal.SIGCONT)


def check_failover_times(report: Report) -> list[str]:
    return [
        f"{kind}: {label} stalled for {max(values)} s, limit {limit} s"
        for kind, stalls in report.stalls.items()
        for label, values, limit in (
            ("acknowledgements", stalls.acknowledgement_seconds, _FAILOVER_SECONDS),
            (
                "publication",
                stalls.publication_seconds,
                _INTERVAL_SECONDS + _PUBLICATION_MARGIN_SECONDS,
            ),
        )
        if max(values) > limit
    ]


def check_restart_times(report: Report) -> list[str]:
    return [
        f"{kind}: the restart took {max(stalls.recovery_seconds)} s, limit {_RESTART_SECONDS} s"
        for kind, stalls in report.stalls.items()
        if max(stalls.recovery_seconds) > _RESTART_SECONDS
    ]


def check_trial_gap(report: Report) -> list[str]:
    if (seconds := report.trial_gap_seconds) > _MAX_TRIAL_GAP_SECONDS:
        return [f"no trial began for {seconds} s, limit {_MAX_TRIAL_GAP_SECONDS} s"]
    # A lost request matters again when its trial is the oldest that the ledger keeps.
    if (count := report.trial_count_after_lost_request) <= MAX_TRIAL_COUNT:
        return [f"{count} trials began after a lost request, expected over {MAX_TRIAL_COUNT}"]
    return []


def kill_overloaded_publisher(cluster: Cluster) -> None:
    """The queues first get time to fill."""
    cluster.supervise_nodes(10, 10)
    faults.keep_node_down(cluster, is_publisher=True)


def check_overload(report: Report) -> list[str]:
    """The load must exceed the capacity, and refusing nearly all of it must not pass."""
    rate = report.acknowledgements_per_second
    offered_rate = sum(workload.sessions_per_second for workload in _OVERLOAD_WORKLOADS)
    if not _MINIMUM_OVERLOAD_RATE <= rate <= offered_rate / 2:
        return [f"{rate} acknowledged/s, expected {_MINIMUM_OVERLOAD_RATE} to {offered_rate / 2}"]
    return []


_WRITE_FAILPOINTS = (
    "upload.",
    "publication.",
    "seal.",
    "extent.after_write",
    "extent.after_quorum",
)
_CLEANUP_FAILPOINTS = ("archive.", "extent.after_delete")
_CRASHES = get_failpoint_faults(faults.crash_at_failpoint, *_WRITE_FAILPOINTS) + (
    get_failpoint_faults(faults.crash_during_cleanup, *_CLEANUP_FAILPOINTS)
)
_WORKLOAD = Workload(sessions_per_second=300, validator_fraction=0.15)
_FOLLOWING_WORKLOAD = msgspec.structs.replace(_WORKLOAD, follows_credentials=True)
_BASE = Scenario(
    faults=[],
    settings=FAST_SETTINGS,
    # Small files, so that local copies are deleted soon after they are archived.
    node_settings=("storage.max_file_bytes=1000000",),
    policies=_POLICIES,
    has_archive=True,
    maximum_interval_seconds=_INTERVAL_SECONDS,
    workloads=(_WORKLOAD,),
    guarantees=_WITH_ARCHIVE,
)
_UNARCHIVED = replace(_BASE, has_archive=False, guarantees=_WITHOUT_ARCHIVE)
# Without the operator, whose pauses would hide a stall of publication.
_FIREWALLED = replace(
    _UNARCHIVED,
    is_isolated=True,
    has_operator=False,
    guarantees=(*COMMON_GUARANTEES, PARTITION_GUARANTEE),
)
_EVALUATED = replace(
    _BASE,
    settings=(*FAST_SETTINGS, *HOOK_SETTINGS),
    workloads=(Workload(sessions_per_second=300, follows_credentials=True),),
    guarantees=(*_WITH_ARCHIVE, RETIREMENT_GUARANTEE, EVALUATION_GUARANTEE),
)
_PRUNING = replace(
    _UNARCHIVED,
    prune_after_versions=20,
    faults=[faults.kill_node, faults.kill_all_nodes, *disk_faults.DATA_LOSS_FAULTS],
    guarantees=(*_WITHOUT_HISTORY, PRUNING_GUARANTEE),
)
_ADMINISTERED = replace(
    _UNARCHIVED,
    settings=(
        *FAST_SETTINGS,
        *administrators.RELEASE_SETTINGS,
        "validation.mode=required",
        f"detection.false_alarm_rate={FALSE_ALARM_RATE}",
    ),
    workloads=(
        Workload(
            sessions_per_second=150,
            validator_fraction=0.5,
            further_features=("configuration", "signature"),
            reports_metrics=True,
        ),
    ),
    has_operator=False,
    administrator_tasks=(
        administrators.override_releases,
        administrators.change_labels,
        administrators.control_jobs,
        administrators.inspect_and_revoke_devices,
        administrators.sample_metrics,
    ),
    guarantees=(
        *_WITHOUT_ARCHIVE,
        CHANNEL_GUARANTEE,
        JOB_GUARANTEE,
        MINIMUM_DEVICE_GUARANTEE,
        AUDIT_GUARANTEE,
        SIGNATURE_GUARANTEE,
        THRESHOLD_GUARANTEE,
        METRIC_GUARANTEE,
    ),
)
_CAPPED = replace(
    _BASE,
    settings=(
        *FAST_SETTINGS,
        "scheduling.monthly_data_cap_bytes=300000",
        "scheduling.job_rate_per_second=0",
    ),
    workloads=(msgspec.structs.replace(_WORKLOAD, metered_fraction=0.3),),
    faults=[
        faults.kill_node,
        faults.kill_all_nodes,
        faults.jump_clock,
        disk_faults.erase_disk,
        disk_faults.restore_old_disk,
    ],
    guarantees=(*_WITH_ARCHIVE, DATA_CAP_GUARANTEE),
)
_FAILOVER = Scenario(
    faults=[
        functools.partial(fail_one_node, kind=kind)
        for kind in ("kill_node", "pause_all", "partition_node")
    ],
    is_isolated=True,
    has_operator=False,
    maximum_interval_seconds=_INTERVAL_SECONDS,
    # About 90% of the sessions end in an acknowledged update. Six processes, so that each can
    # reconnect all of its sessions within the timeout.
    workloads=(
        Workload(
            sessions_per_second=77,
            device_count=20_000,
            timeout_seconds=1,
            tls_curve="",
            has_probes=False,
        ),
    )
    * 6,
    guarantees=(*COMMON_GUARANTEES, PARTITION_GUARANTEE),
    exclusive_core_count=8,
    check_report=check_failover_times,
)
# Without the operator, since no command may be needed, and no pause may hide a stall.
_LOSING_NODES = Scenario(
    faults=[],
    settings=FAST_SETTINGS,
    node_settings=("storage.max_file_bytes=1000000",),
    has_operator=False,
    worker_count=1,
    workloads=(Workload(sessions_per_second=60),),
    exclusive_core_count=6,
    guarantees=(*COMMON_GUARANTEES, REBUILD_GUARANTEE),
)
_LOSING_VOTERS = replace(
    _LOSING_NODES,
    is_isolated=True,
    status_timeout_seconds=5,
    exclusive_core_count=4,
    guarantees=(*COMMON_GUARANTEES, VOTER_GUARANTEE),
)
_TRAINING = Scenario(
    faults=faults.PROCESS_FAULTS + faults.CLUSTER_PROCESS_FAULTS,
    settings=FAST_SETTINGS,
    has_operator=False,
    workloads=(Workload(sessions_per_second=100, is_training=True),),
    # The recorder's model of compact weights has no tensor of constants.
    guarantees=tuple(number for number in COMMON_GUARANTEES if number != 30),
    further_checks=(learning.check_served_models,),
    seconds=120,
)
# Blocks of the device table that a fleet of a few thousand fills, and of which a seal reuses most.
_SMALL_BLOCKS = (
    "fedpace.history.sealing.DEVICE_BLOCK_ROW_COUNT=128",
    "fedpace.history.table_blocks._REWRITE_FACTOR=1",
)
_MEMORY = Scenario(
    faults=[functools.partial(accumulate_versions, version_count=100_000)],
    round_count=1,
    settings=("minimum_interval_seconds=0", "seal_bytes=262144"),
    maximum_interval_seconds=0.001,
    has_operator=False,
    # Memory may grow with the number of devices, so this fleet is fixed.
    workloads=(Workload(sessions_per_second=150, device_count=500, new_device_fraction=0),),
    guarantees=(*COMMON_GUARANTEES, 17),
    seconds=150,
    check_report=check_restart_times,
)


def _run_once(base: Scenario, *fault_list: Fault) -> Scenario:
    """Inject every fault, however long that takes on this machine."""
    return replace(base, faults=list(fault_list), round_count=1, seconds=1200)


def _require_crashes(action: Callable[[Cluster, str], object], *prefixes: str) -> Scenario:
    scenario = _run_once(_BASE, *get_failpoint_faults(action, *prefixes))
    return replace(scenario, required_failpoints=tuple(find_failpoints(*prefixes)))


def _return_former_voters(*, old_disk_count: int, is_cut_off: bool) -> Scenario:
    fault = functools.partial(
        voter_faults.return_former_voters, old_disk_count=old_disk_count, is_cut_off=is_cut_off
    )
    guarantees = (*_LOSING_VOTERS.guarantees, REBUILD_GUARANTEE)
    return replace(_run_once(_LOSING_VOTERS, fault), node_count=6, guarantees=guarantees)


DEFAULT_SCENARIOS = {
    # With the default settings, a damaged record is not trimmed before a node needs it.
    **{
        f"unusable_voters.{name}": replace(
            _UNARCHIVED,
            settings=(),
            node_settings=(),
            is_isolated=True,
            faults=group,
            round_count=1,
            seconds=1200,
            required_failpoints=unusable_voters.RECOVERY_FAILPOINTS if name == "full_disk" else (),
        )
        for name, group in unusable_voters.SEQUENCE_GROUPS.items()
    },
    "memory": _MEMORY,
    "archive": replace(
        _BASE,
        faults=[archive_faults.interrupt_archive, archive_faults.replace_archive],
        round_count=1,
        guarantees=(*_WITH_ARCHIVE, ARCHIVE_OUTAGE_GUARANTEE),
    ),
    "embedded": replace(_BASE, node_count=1, faults=faults.PROCESS_FAULTS + _CRASHES),
    "embedded_disk": replace(
        _BASE, node_count=1, is_isolated=True, faults=disk_faults.DEVICE_FAULTS
    ),
    "processes": replace(
        _BASE,
        faults=[*faults.PROCESS_FAULTS, *faults.CLUSTER_PROCESS_FAULTS, faults.keep_node_down],
    ),
    "failpoints": replace(
        _BASE, faults=_CRASHES + get_failpoint_faults(faults.pause_at_failpoint, *_WRITE_FAILPOINTS)
    ),
    "start_gate": replace(
        _BASE,
        first_failpoint="gate.during_bootstrap",
        faults=get_failpoint_faults(sequences.crash_in_start_gate, "gate.after", "gate.before")
        + get_failpoint_faults(
            sequences.interrupt_rejoin, "gate.after_remove", "gate.after_add", "gate.before_promote"
        ),
    ),
    "every_failpoint.writes": _require_crashes(faults.crash_at_failpoint, *_WRITE_FAILPOINTS),
    "every_failpoint.cleanup": _require_crashes(faults.crash_during_cleanup, *_CLEANUP_FAILPOINTS),
    "every_failpoint.gate": replace(
        _require_crashes(
            functools.partial(sequences.crash_in_start_gate, timeout_seconds=30),
            "gate.after",
            "gate.before",
        ),
        first_failpoint="gate.during_bootstrap",
        required_failpoints=tuple(find_failpoints("gate.after", "gate.before", "gate.during_boot")),
    ),
    "failed_writes.embedded": _run_once(
        replace(_BASE, node_count=1, is_isolated=True, has_thin_disks=True),
        *disk_faults.WRITE_FAILURES,
    ),
    "failed_writes.cluster": _run_once(
        replace(_UNARCHIVED, is_isolated=True, has_thin_disks=True),
        *disk_faults.WRITE_FAILURES,
        disk_faults.erase_disks_after_node_wait,
    ),
    "node_wait": _run_once(_UNARCHIVED, disk_faults.erase_disks_after_node_wait),
    # Validators keep accepting versions, so only the pin holds the served model.
    "pin": replace(
        _run_once(_UNARCHIVED, *[sequences.restart_pinned_nodes] * 2),
        has_operator=False,
        guarantees=(*COMMON_GUARANTEES, 18, PIN_GUARANTEE),
    ),
    "channels": replace(
        _UNARCHIVED,
        faults=faults.PROCESS_FAULTS + faults.CLUSTER_PROCESS_FAULTS,
        settings=(*FAST_SETTINGS, *administrators.RELEASE_SETTINGS),
        has_operator=False,
        administrator_tasks=(administrators.release_versions, administrators.change_labels),
        guarantees=(*COMMON_GUARANTEES, CHANNEL_GUARANTEE),
    ),
    "administration.nodes": _run_once(
        replace(_ADMINISTERED, is_isolated=True),
        *faults.PROCESS_FAULTS,
        *faults.CLUSTER_PROCESS_FAULTS,
        *faults.PARTITIONS[:3],
        *get_failpoint_faults(faults.crash_at_failpoint, "publication.", "seal."),
        faults.keep_node_down,
        disk_faults.erase_disk,
        disk_faults.restore_old_disk,
        functools.partial(disk_faults.cut_power, is_total=True),
    ),
    # Three administrators change the served versions at once, and pauses delay their commands.
    "administration.concurrent": replace(
        _UNARCHIVED,
        settings=(*FAST_SETTINGS, *administrators.RELEASE_SETTINGS),
        has_operator=False,
        seconds=120,
        faults=[
            faults.kill_node,
            *(functools.partial(faults.pause_node, part=part) for part in ("server", "etcd")),
        ],
        workloads=(Workload(sessions_per_second=100, validator_fraction=0.5),),
        administrator_tasks=(
            administrators.release_versions,
            administrators.roll_back_versions,
            administrators.pin_versions,
            administrators.change_labels,
        ),
        guarantees=(*COMMON_GUARANTEES, 18, CHANNEL_GUARANTEE, AUDIT_GUARANTEE),
    ),
    "administration.voters": replace(
        _run_once(_ADMINISTERED, voter_faults.lose_voters_in_turn),
        node_count=5,
        worker_count=1,
        status_timeout_seconds=5,
        exclusive_core_count=6,
        guarantees=(*_ADMINISTERED.guarantees, REBUILD_GUARANTEE, VOTER_GUARANTEE),
    ),
    # The models of channels and jobs need the pruned records, and the audit must not.
    "administration.pruning": replace(
        _PRUNING,
        has_operator=False,
        administrator_tasks=(
            administrators.change_labels,
            administrators.control_jobs,
            administrators.inspect_and_revoke_devices,
        ),
        workloads=_ADMINISTERED.workloads,
        guarantees=(*_PRUNING.guarantees, AUDIT_GUARANTEE, SIGNATURE_GUARANTEE),
    ),
    # Once a good model is served, a fifth of the devices gets faulty firmware.
    "training.losses": replace(
        _TRAINING, further_checks=(*_TRAINING.further_checks, code_paths.check_loss_acceptances)
    ),
    "training.validators": replace(
        _TRAINING,
        has_operator=True,
        workloads=(Workload(sessions_per_second=100, is_training=True, validator_fraction=1),),
        guarantees=(*_TRAINING.guarantees, *OPERATOR_GUARANTEES),
        further_checks=(*_TRAINING.further_checks, validation.check_requested_reports),
    ),
    "incremental_seals.archive": replace(
        _BASE,
        constants=_SMALL_BLOCKS,
        workloads=(Workload(sessions_per_second=150, validator_fraction=0.15),),
        faults=[
            faults.kill_node,
            faults.kill_all_nodes,
            *get_failpoint_faults(faults.crash_at_failpoint, "seal."),
            *disk_faults.DATA_LOSS_FAULTS,
        ],
        further_checks=(code_paths.check_incremental_seals,),
    ),
    "incremental_seals.pruning": replace(
        _PRUNING,
        constants=_SMALL_BLOCKS,
        workloads=(Workload(sessions_per_second=150, validator_fraction=0.15),),
        further_checks=(code_paths.check_incremental_seals,),
    ),
    "sum_tree": replace(
        _UNARCHIVED,
        node_count=7,
        worker_count=0,
        constants=("fedpace.server.publication.sum_tree.MINIMUM_HOLDER_COUNT=4",),
        workloads=(Workload(sessions_per_second=60, validator_fraction=0.15),),
        faults=[*faults.PROCESS_FAULTS, *faults.SUM_PROCESS_FAULTS, disk_faults.erase_disk],
        further_checks=(code_paths.check_group_sums,),
    ),
    "full_log_disk": _run_once(_BASE, disk_faults.fill_log_disk),
    "firewalls.ports": _run_once(_FIREWALLED, *firewalls.PORT_PARTITIONS),
    "firewalls.coordinator": _run_once(_FIREWALLED, firewalls.restart_firewalled_coordinator),
    # Without an archive, only the other nodes have the lost data.
    "lost_disks": replace(
        _UNARCHIVED,
        node_settings=(),
        faults=disk_faults.DATA_LOSS_FAULTS + sequences.SEQUENCES,
    ),
    **{
        f"sites.{name}": replace(
            _run_once(_LOSING_NODES, functools.partial(domain_faults.lose_domain, domain="b")),
            node_count=len(domains),
            failure_domains=tuple(domains),
            is_isolated=True,
            guarantees=(*_LOSING_NODES.guarantees, DOMAIN_GUARANTEE),
        )
        for name, domains in (("two", "aababb"), ("three", "acbabc"))
    },
    "sites.distant": replace(
        _run_once(
            _LOSING_NODES,
            *(
                functools.partial(domain_faults.lose_site, is_publisher=is_publisher)
                for is_publisher in (False, True)
            ),
        ),
        node_count=6,
        failure_domains=tuple("abcabc"),
        round_trip_seconds=0.08,
        is_isolated=True,
        # A status asks every node, and waits 3.5 s for one that is silent.
        status_timeout_seconds=5,
        guarantees=(*_LOSING_NODES.guarantees, DOMAIN_GUARANTEE),
    ),
    "sites.sequence": replace(
        _run_once(_LOSING_NODES, site_sequence.run_site_sequence),
        node_count=6,
        failure_domains=tuple("abcabc"),
        round_trip_seconds=0.08,
        is_isolated=True,
        status_timeout_seconds=5,
        workloads=(Workload(sessions_per_second=75, library_fraction=0.1),) * 2,
        guarantees=(
            *COMMON_GUARANTEES,
            PARTITION_GUARANTEE,
            LIBRARY_GUARANTEE,
            DOMAIN_GUARANTEE,
            VOTER_GUARANTEE,
        ),
    ),
    "slow_nodes": replace(
        _run_once(
            _LOSING_NODES,
            *(
                functools.partial(
                    slow_nodes.slow_down_node, slowdown=slowdown, is_publisher=is_publisher
                )
                for slowdown in (slow_nodes.delay_fsyncs, slow_nodes.throttle_cpu)
                for is_publisher in (False, True)
            ),
            slow_nodes.slow_down_all_nodes,
        ),
        workloads=(Workload(sessions_per_second=100),),
        status_timeout_seconds=5,
        required_programs=("strace",),
        guarantees=(*COMMON_GUARANTEES, SLOW_NODE_GUARANTEE),
    ),
    # Its nodes without a vote read the log in batches, instead of watching it.
    "twelve_nodes": replace(
        _UNARCHIVED,
        node_count=12,
        worker_count=0,
        workloads=(Workload(sessions_per_second=60, validator_fraction=0.15),),
        exclusive_core_count=6,
        faults=[*faults.PROCESS_FAULTS, *faults.CLUSTER_PROCESS_FAULTS, disk_faults.erase_disk],
    ),
    "voters.six_losses": replace(
        _run_once(_LOSING_VOTERS, voter_faults.lose_voters_in_turn),
        node_count=9,
        exclusive_core_count=_LOSING_NODES.exclusive_core_count,
        guarantees=(*_LOSING_VOTERS.guarantees, REBUILD_GUARANTEE),
    ),
    "voters.with_operator": replace(
        _run_once(_LOSING_VOTERS, voter_faults.lose_voters_in_turn, faults.kill_all_nodes),
        node_count=4,
        has_operator=True,
        guarantees=(*_LOSING_VOTERS.guarantees, *OPERATOR_GUARANTEES, REBUILD_GUARANTEE),
    ),
    "voters.restart": _run_once(_LOSING_VOTERS, voter_faults.restart_beside_dead_voter),
    "voters.one_old_disk": _return_former_voters(old_disk_count=1, is_cut_off=True),
    "voters.two_old_disks": _return_former_voters(old_disk_count=2, is_cut_off=False),
    "cut_off_old_disks": _return_former_voters(old_disk_count=2, is_cut_off=True),
    **{
        f"voters.flapping_{name}": replace(
            _run_once(
                _LOSING_VOTERS,
                functools.partial(voter_faults.flap_link, is_whole_node=is_whole_node),
            ),
            node_count=node_count,
        )
        for name, is_whole_node, node_count in (
            ("node", True, 3),
            ("node_with_spare", True, 4),
            ("link", False, 5),
        )
    },
    "successive_losses": replace(
        _run_once(_LOSING_NODES, domain_faults.lose_nodes_in_turn), node_count=7
    ),
    "membership": replace(
        _UNARCHIVED,
        faults=[
            membership.replace_node,
            membership.add_and_remove_node,
            membership.restart_nodes_in_turn,
        ],
    ),
    # Isolated nodes also use TLS on the device port.
    "certificates": _run_once(
        replace(_UNARCHIVED, is_isolated=True), membership.renew_certificates
    ),
    "network_and_power": replace(
        _BASE,
        is_isolated=True,
        faults=[*faults.PARTITIONS, *disk_faults.DEVICE_FAULTS, sequences.run_lagging_survivor],
        guarantees=(*_WITH_ARCHIVE, PARTITION_GUARANTEE),
    ),
    # Without the operator, whose pauses and rollbacks would hide a stall of publication.
    "slow_disks": replace(
        _UNARCHIVED,
        faults=disk_faults.DISK_DELAYS,
        has_operator=False,
        guarantees=COMMON_GUARANTEES,
    ),
    "full_size": replace(
        _BASE,
        model_arguments=_FULL_SIZE_MODEL,
        workloads=(Workload(sessions_per_second=20, device_count=200, validator_fraction=0.5),),
        waits_for_archive=True,
        faults=faults.PROCESS_FAULTS
        + faults.CLUSTER_PROCESS_FAULTS
        + faults.SUM_PROCESS_FAULTS
        + disk_faults.DATA_LOSS_FAULTS,
    ),
    "five_nodes": replace(
        _BASE,
        node_count=5,
        faults=[*faults.PROCESS_FAULTS, disk_faults.erase_disk, sequences.kill_two_payload_nodes],
    ),
    # Every device soon has contributed to the current version, or had its update rejected.
    "small_fleet": replace(
        _BASE,
        workloads=(
            Workload(
                sessions_per_second=100,
                device_count=3,
                new_device_fraction=0,
                validator_fraction=0.5,
            ),
        ),
        waits_for_archive=True,
        faults=[faults.kill_node, sequences.change_settings_during_publication],
    ),
    "pruning": _PRUNING,
    "workers.cluster": replace(_BASE, faults=workers.FAULTS),
    "workers.embedded": replace(_BASE, node_count=1, worker_count=3, faults=workers.FAULTS),
    "workers.pruning": replace(
        _PRUNING,
        faults=workers.SIGNAL_FAULTS + get_failpoint_faults(faults.pause_at_failpoint, "upload."),
    ),
    # As on a machine with one or two cores.
    "no_workers": replace(
        _BASE,
        worker_count=0,
        faults=[*faults.PROCESS_FAULTS, *faults.CLUSTER_PROCESS_FAULTS, disk_faults.erase_disk],
    ),
    "evaluation": replace(
        _EVALUATED,
        faults=[
            *faults.PROCESS_FAULTS,
            *faults.CLUSTER_PROCESS_FAULTS,
            faults.kill_hook,
            disk_faults.erase_disk,
            disk_faults.restore_old_disk,
        ],
    ),
    "import": replace(
        _EVALUATED,
        workloads=(_FOLLOWING_WORKLOAD,),
        faults=imports.IMPORTS,
        guarantees=(*_EVALUATED.guarantees, IMPORT_GUARANTEE),
    ),
    # A crash loses validation requests, which must not stop the trials for the default 900 s.
    "lost_validations": replace(
        _BASE,
        settings=tuple(item for item in FAST_SETTINGS if "report_timeout" not in item),
        faults=[faults.kill_node, faults.kill_all_nodes],
        seconds=180,
        check_report=check_trial_gap,
    ),
    "data_cap": _CAPPED,
    # Nothing is 30 days old, no validator has been silent for a week, and no month has ended.
    "future_clock.cluster": replace(
        _CAPPED,
        settings=(*_CAPPED.settings, "retention.erase_after_days=30"),
        faults=[faults.start_with_future_clock],
    ),
    "future_clock.embedded": replace(
        _BASE,
        node_count=1,
        settings=(*FAST_SETTINGS, "retention.erase_after_days=30"),
        faults=[faults.start_with_future_clock],
    ),
    "erasure": replace(
        _BASE,
        settings=(*FAST_SETTINGS, f"retention.erase_after_days={_ERASURE_SECONDS / 86400}"),
        faults=[
            faults.kill_node,
            faults.kill_all_nodes,
            workers.pause_worker,
            disk_faults.erase_disk,
            disk_faults.restore_old_disk,
        ],
        guarantees=(*_WITHOUT_HISTORY, ERASURE_GUARANTEE),
        seconds=120,
    ),
    "moved_voters": replace(
        _UNARCHIVED,
        workloads=(_FOLLOWING_WORKLOAD,),
        faults=[*[membership.move_voter] * 2, faults.kill_node, faults.kill_all_nodes],
    ),
    # Without the operator, whose pauses would lift the time limit of most slow calls.
    "client_library": replace(
        _BASE,
        model_arguments=_FULL_SIZE_MODEL,
        is_isolated=True,
        has_operator=False,
        workloads=(Workload(sessions_per_second=60, device_count=200, library_fraction=0.7),),
        faults=[
            *faults.PROCESS_FAULTS,
            *faults.PARTITIONS,
            *get_failpoint_faults(faults.crash_at_failpoint, "upload."),
            faults.kill_all_nodes,
            faults.keep_node_paused,
            disk_faults.fill_disk,
        ],
        guarantees=(*COMMON_GUARANTEES, PARTITION_GUARANTEE, LIBRARY_GUARANTEE),
    ),
    "failover": _FAILOVER,
    "overload": Scenario(
        faults=[kill_overloaded_publisher],
        round_count=2,
        seconds=120,
        model_arguments=_FULL_SIZE_MODEL,
        maximum_interval_seconds=_INTERVAL_SECONDS,
        node_core_count=1,
        workloads=_OVERLOAD_WORKLOADS,
        has_operator=False,
        exclusive_core_count=8,
        # That of one attempt of `fedpace status`. Nothing faster is promised under overload.
        status_timeout_seconds=10,
        # The load is the fault. `check_overload` requires a minimum rate instead.
        max_failure_fraction=1,
        check_report=check_overload,
    ),
}
SCENARIOS = DEFAULT_SCENARIOS | {
    "erasure_with_small_blocks": replace(DEFAULT_SCENARIOS["erasure"], constants=_SMALL_BLOCKS),
    "old_disk_hard_case": replace(
        _UNARCHIVED, faults=[sequences.run_old_disk_hard_case], round_count=20, seconds=3600
    ),
    **{
        f"full_disk_cold_start.{name}": replace(
            _UNARCHIVED,
            is_isolated=True,
            faults=[
                functools.partial(unusable_voters.fill_disk_at_cold_start, keeps_vote=keeps_vote)
            ],
            round_count=3,
            seconds=300,
        )
        for name, keeps_vote in (("killed", False), ("with_vote", True))
    },
    # A lighter load than that of `memory`, to publish 100,000 versions sooner.
    "long_history": replace(
        _MEMORY,
        settings=("minimum_interval_seconds=0",),
        seconds=7200,
        workloads=(Workload(sessions_per_second=90, device_count=500, new_device_fraction=0),),
    ),
}
# CI runs one of these for each commit. They need no root, and fit on two cores.
ROTATING_SCENARIOS = (
    "embedded",
    "processes",
    "failpoints",
    "start_gate",
    "lost_disks",
    "membership",
    "slow_disks",
    "small_fleet",
    "pruning",
    "evaluation",
    "import",
    "archive",
    "moved_voters",
    "workers.cluster",
    "data_cap",
)
