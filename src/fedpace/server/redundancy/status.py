"""Reports which losses the cluster survives now, and how much data has too few copies."""

from collections.abc import Iterator, Mapping

from prometheus_client.core import GaugeMetricFamily, Metric

from fedpace.ledger.absences import list_absent_nodes
from fedpace.ledger.failure_domains import FailureDomains, LossOutcome
from fedpace.ledger.records import Member
from fedpace.ledger.state import Metadata
from fedpace.ledger.voters import is_minority_voter_required
from fedpace.protocol.admin_messages import NodeStatus, Problem
from fedpace.protocol.storage_status import CopyCounts, RedundancyStatus

_Nodes = Mapping[str, NodeStatus | None]

_COPY_COUNT_NAMES = ("no reachable copy", "1 reachable copy", "2 reachable copies")
_OUTCOME_DESCRIPTIONS = {
    LossOutcome.SERVICE_CONTINUES: "loses nothing, and service continues",
    LossOutcome.NEEDS_DECLARATION: (
        "loses nothing, but uploads are refused until it returns or `fedpace domain declare-lost`"
    ),
    LossOutcome.NEEDS_RECOVERY: (
        "loses no acknowledged update, but stops service until it returns or a disaster recovery"
    ),
    LossOutcome.DATA_IS_LOST: "loses acknowledged updates",
}


def describe_layout(members: Mapping[str, Member], lost_domains: list[str]) -> list[str]:
    """Return one sentence for each outcome that the loss of a failure domain can have."""
    domains = FailureDomains(members, lost_domains)
    if len(members) == 1:
        return ["Losing the node's disk loses acknowledged updates."]
    if not domains.are_declared and not lost_domains:
        return [
            "Losing any one node loses nothing, and service continues. No failure domains are "
            "declared, so losing a rack or a site may lose acknowledged updates."
        ]
    outcomes = domains.predict_loss_outcomes()
    sentences = [
        f"Losing domain {' or '.join(names)} {description}."
        for outcome, description in _OUTCOME_DESCRIPTIONS.items()
        if (names := [name for name in outcomes if outcomes[name] is outcome])
    ]
    if len(domains.minority_voters) == 1:
        sentences.append(
            f"Uploads are also refused while {domains.minority_voters[0].name} is down, "
            "until another node of its domain has its vote, since the other voters share a domain."
        )
    return sentences


def summarize_redundancy(metadata: Metadata, nodes: _Nodes) -> RedundancyStatus:
    rosters = (node.roster for node in nodes.values() if node and node.roster)
    domains = FailureDomains(metadata.members, metadata.lost_domains)
    return RedundancyStatus(
        node_domains=domains.by_node,
        loss_outcomes={key: str(value) for key, value in domains.predict_loss_outcomes().items()},
        description=describe_layout(metadata.members, metadata.lost_domains),
        lost_domains=metadata.lost_domains,
        absent_nodes=list_absent_nodes(metadata),
        copy_counts=_select_copy_counts(metadata, nodes),
        voters=max(rosters, default=(0, []))[1],
    )


def find_redundancy_problems(metadata: Metadata, nodes: _Nodes) -> Iterator[Problem]:
    domains = FailureDomains(metadata.members, metadata.lost_domains)
    for domain in metadata.lost_domains:
        yield Problem("domain_lost", f"domain {domain} is declared lost, so writes do not need it")
    up_names = {name for name, node in nodes.items() if node and node.has_quorum}
    voting_names = {name for name, node in nodes.items() if node and node.is_voting is not False}
    is_required = is_minority_voter_required(metadata, domains)
    minority_names = sorted(voter.name for voter in domains.minority_voters if is_required)
    if up_names and domains.count_domains(up_names) < domains.required_domain_count:
        domain_name = domains.by_node.get(min(up_names))
        causes = f"only domain {domain_name} has a running node, so a rollback fails too"
    elif up_names and minority_names and voting_names.isdisjoint(minority_names):
        causes = f"without {', '.join(minority_names)}, the ledger is in one domain"
    else:
        causes = ""
    if causes and domains.are_declared:
        yield Problem("domain_unreachable", f"uploads are refused: {causes}")
    counts = _select_copy_counts(metadata, nodes)
    if counts and (description := describe_copy_counts(counts, domains)):
        yield Problem("under_replicated", description)


def describe_copy_counts(counts: CopyCounts, domains: FailureDomains) -> str:
    """Return an empty string if all data has its copies."""
    parts = [
        f"{byte_count:,} bytes have {name}"
        for name, byte_count in zip(_COPY_COUNT_NAMES, counts.bytes_by_copy_count, strict=False)
        if byte_count
    ]
    has_domains = domains.are_declared and domains.count_domains(domains.by_node) > 1
    if counts.single_domain_bytes and has_domains:
        parts.append(f"{counts.single_domain_bytes:,} bytes are in only one failure domain")
    return "; ".join(parts)


def build_redundancy_metrics(metadata: Metadata, counts: CopyCounts | None) -> Iterator[Metric]:
    """Only the publisher has `counts`, and only while a node is down or restoring copies."""
    yield GaugeMetricFamily(
        "fedpace_absent_nodes",
        "Members whose copies belong on other nodes.",
        value=len(list_absent_nodes(metadata)),
    )
    yield GaugeMetricFamily(
        "fedpace_lost_domains", "Failure domains declared lost.", value=len(metadata.lost_domains)
    )
    if counts is None:
        return
    metric = GaugeMetricFamily(
        "fedpace_stored_bytes", "Retained data, by its reachable copies.", labels=["copies"]
    )
    for copy_count, byte_count in enumerate(counts.bytes_by_copy_count):
        metric.add_metric([str(copy_count)], byte_count)
    yield metric
    yield GaugeMetricFamily(
        "fedpace_single_domain_bytes",
        "Retained data whose reachable copies share a failure domain.",
        value=counts.single_domain_bytes,
    )


def _select_copy_counts(metadata: Metadata, nodes: _Nodes) -> CopyCounts | None:
    """Return the publisher's count, unless every node has confirmed all of its copies since."""
    publisher = nodes.get(metadata.publisher or "")
    if publisher is None or all(node and not node.storage.is_repairing for node in nodes.values()):
        return None
    return publisher.storage.copy_counts
