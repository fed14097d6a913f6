"""Record and check a history of an installation on other machines, whose faults you inject.

    python -m tests.faults.external record INSTALLATION OUTPUT --seconds 300
    python -m tests.faults.external check OUTPUT faults.csv
    python -m tests.faults.external check-logs faults.csv node[123].log

The installation must be new. SIGUSR1 ends the load early. Evaluations are checked if the nodes have
evaluation.hook=tests.faults.injection.evaluation_hook:score_model. With --administrators, they need
the settings of the scenario `administration.nodes`.

Each line of faults.csv is `kind,node indexes,start,end[,damaged files]`, with indexes from 0 and
Unix times. Spaces separate the items of a list. A partition's kind contains "partition", and an
"archive_outage" lists every node. The kinds "lose_voter" and "lose_domain" add their guarantees. A
node may report a corrupt copy only in the damaged files of its faults. Give one log per node, in
the order of the indexes.
"""

import argparse
import contextlib
import csv
import itertools
import json
import signal
import sys
import threading
from pathlib import Path

import msgspec

from fedpace.deployment.connection import load_connection
from tests.faults.checks.evidence import VOTER_LOSS_KIND, Evidence
from tests.faults.checks.redundancy import DOMAIN_LOSS_KIND
from tests.faults.collection import collect_evidence, read_settings, record_load, run_operator
from tests.faults.history import Event, Run, load_history, write_run
from tests.faults.injection.administrators import read_audit_entries, run_administrators
from tests.faults.injection.evaluation_hook import HOOK_SETTINGS
from tests.faults.injection.operator import Changes, Operator, run_fedpace
from tests.faults.node_logs import find_log_errors
from tests.faults.recording.devices import Workload
from tests.faults.report import create_report, format_report
from tests.faults.scenario import (
    ARCHIVE_GUARANTEE,
    ARCHIVE_OUTAGE_GUARANTEE,
    COMMON_GUARANTEES,
    DEADLINE_MARGIN_SECONDS,
    DOMAIN_GUARANTEE,
    EVALUATION_GUARANTEE,
    GATE_GUARANTEE,
    LIBRARY_GUARANTEE,
    OPERATOR_GUARANTEES,
    PARTITION_GUARANTEE,
    RESUMPTION_GUARANTEE,
    RETIREMENT_GUARANTEE,
    VOTER_GUARANTEE,
)
from tests.faults.suite import SCENARIOS

_ADMINISTERED = SCENARIOS["administration.nodes"]
# A fault whose kind contains the key adds the guarantee.
_FAULT_GUARANTEES = {
    "partition": PARTITION_GUARANTEE,
    "archive_outage": ARCHIVE_OUTAGE_GUARANTEE,
    DOMAIN_LOSS_KIND: DOMAIN_GUARANTEE,
    VOTER_LOSS_KIND: VOTER_GUARANTEE,
}
# A status asks every node, and waits 3.5 s for one that is silent.
_STATUS_TIMEOUT_SECONDS = 5.0


def record_run(arguments: argparse.Namespace) -> int:
    installation, directory = arguments.installation, arguments.directory
    connection = load_connection(installation)
    has_operator = arguments.operator and not arguments.administrators
    run = Run(
        node_count=len(connection.urls),
        failure_domains=arguments.failure_domains,
        initial_max_staleness=0,
        resolution_deadline_seconds=DEADLINE_MARGIN_SECONDS,
        guarantees=[*COMMON_GUARANTEES, RESUMPTION_GUARANTEE],
    )
    settings = read_settings(installation, run)
    run.initial_max_staleness = settings["max_staleness"]
    run.resolution_deadline_seconds += (
        arguments.maximum_interval_seconds or settings["maximum_interval_seconds"]
    )
    if arguments.validator_fraction:
        run.guarantees.append(GATE_GUARANTEE)
    if run.resolution_deadline_seconds > arguments.seconds / 2:
        sys.exit(
            f"a stall of resolution_deadline_seconds={run.resolution_deadline_seconds} could not "
            f"show in --seconds={arguments.seconds}; pass --maximum-interval-seconds"
        )
    if has_operator:
        run.guarantees += [*OPERATOR_GUARANTEES, RETIREMENT_GUARANTEE]
    if arguments.administrators:
        run.guarantees = sorted(
            {*run.guarantees, *_ADMINISTERED.guarantees} - {PARTITION_GUARANTEE}
        )
        run.model_name = connection.model_name
        run.model_key = run_fedpace("model", "key", installation).strip()
    if f"evaluation.hook={settings['evaluation']['hook']}" in HOOK_SETTINGS:
        run.guarantees.append(EVALUATION_GUARANTEE)
    if settings["retention"]["archive_url"]:
        run.guarantees.append(ARCHIVE_GUARANTEE)
    if arguments.library_fraction:
        run.guarantees.append(LIBRARY_GUARANTEE)
    directory.mkdir(parents=True)
    workload = msgspec.structs.replace(
        _ADMINISTERED.workloads[0] if arguments.administrators else Workload(),
        sessions_per_second=arguments.sessions_per_second / arguments.processes,
        device_count=arguments.device_count // arguments.processes,
        timeout_seconds=arguments.timeout_seconds,
        tls_curve="",
        follows_credentials=not arguments.administrators,
        library_fraction=arguments.library_fraction,
        validator_fraction=arguments.validator_fraction,
    )
    workloads, seed = [workload] * arguments.processes, arguments.seed
    if arguments.old_source:
        workloads.append(
            msgspec.structs.replace(
                workload,
                sessions_per_second=arguments.sessions_per_second * arguments.library_fraction,
                library_fraction=1.0,
                has_probes=False,
                source_directory=str(arguments.old_source.resolve()),
            )
        )
    stop = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: stop.set())
    with contextlib.ExitStack() as stack:
        stack.enter_context(record_load(directory, installation, run, workloads, seed))
        print("the load has started", flush=True)
        operator = Operator(installation, run, seed, _STATUS_TIMEOUT_SECONDS)
        if arguments.administrators:
            tasks = _ADMINISTERED.administrator_tasks
            stack.enter_context(run_administrators(operator, run, tasks, seed))
        if has_operator:
            changes = Changes(
                low_bounds=arguments.low_bounds,
                high_bounds=arguments.high_bounds,
                policies=arguments.policies,
                retires_keys=True,
            )
            stack.enter_context(run_operator(operator, changes))
        stop.wait(arguments.seconds)
    if arguments.administrators:
        run.audit_entries = read_audit_entries(installation)
    collect_evidence(directory, installation, run, replay_count=1)
    write_run(directory, run)
    return 0


def read_faults(path: Path, clock_offset_seconds: float = 0.0) -> list[Event]:
    events = []
    with path.open(newline="") as file:
        for kind, nodes, start, end, *files in csv.reader(file):
            indexes = [int(index) for index in nodes.split()]
            times = float(start) - clock_offset_seconds, float(end) - clock_offset_seconds
            damaged_files = list(itertools.product(indexes, " ".join(files).split()))
            events.append(Event(kind, *times, indexes, damaged_files=damaged_files))
    return events


def check_logs(arguments: argparse.Namespace) -> int:
    errors = find_log_errors(arguments.node_logs, read_faults(arguments.fault_log))
    print(*errors, json.dumps({"violation_count": len(errors)}), sep="\n")
    return int(bool(errors))


def check_run(arguments: argparse.Namespace) -> int:
    history = load_history(arguments.directory)
    run = history.run
    for event in read_faults(arguments.fault_log, run.clock_offset_seconds):
        if not run.load_start < event.start < event.end < run.load_end:
            run.errors.append(f"a fault lies outside the recorded load: {event}")
        run.events.append(event)
    for kind, guarantee in _FAULT_GUARANTEES.items():
        if any(kind in event.kind for event in run.events):
            run.guarantees.append(guarantee)
    report = create_report(arguments.directory.name, Evidence(history))
    (arguments.directory / "report.json").write_bytes(msgspec.json.encode(report))
    print(format_report(report))
    keys = ("fault_count", "acknowledged_count", "violation_count")
    print(json.dumps({key: getattr(report, key) for key in keys}))
    return int(report.violation_count > 0)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record")
    record.set_defaults(function=record_run)
    record.add_argument("installation", type=Path)
    record.add_argument("directory", type=Path)
    record.add_argument("--seconds", type=float, required=True)
    record.add_argument("--sessions-per-second", type=float, default=460)
    record.add_argument("--device-count", type=int, default=120_000)
    record.add_argument("--timeout-seconds", type=float, default=3)
    record.add_argument(
        "--maximum-interval-seconds", type=float, help="if the policy has a lower one"
    )
    record.add_argument(
        "--library-fraction", type=float, default=0.05, help="sessions of the Python client"
    )
    record.add_argument(
        "--old-source", type=Path, help="`src` of an earlier release, whose client also runs"
    )
    record.add_argument("--validator-fraction", type=float, default=0.03)
    record.add_argument("--processes", type=int, default=2)
    record.add_argument("--seed", type=int, default=1)
    record.add_argument("--operator", action=argparse.BooleanOptionalAction, default=True)
    record.add_argument(
        "--administrators", action="store_true", help="instead of the operator, for checks 38 to 44"
    )
    record.add_argument("--failure-domains", nargs="+", default=[], help="one for each node")
    for option in ("low_bounds", "high_bounds"):
        record.add_argument(
            f"--{option.replace('_', '-')}",
            type=int,
            nargs="+",
            default=getattr(Changes(), option),
            help="values of max_staleness that the operator sets",
        )
    record.add_argument("--policies", nargs="+", default=(), help="that the operator sets")
    check = commands.add_parser("check")
    check.set_defaults(function=check_run)
    check.add_argument("directory", type=Path)
    check.add_argument("fault_log", type=Path)
    logs = commands.add_parser("check-logs")
    logs.set_defaults(function=check_logs)
    logs.add_argument("fault_log", type=Path)
    logs.add_argument("node_logs", type=Path, nargs="+")
    arguments = parser.parse_args()
    return int(arguments.function(arguments))


if __name__ == "__main__":
    sys.exit(main())
