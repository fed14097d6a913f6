"""The state machine's transitions for absent members and lost failure domains.

They decide only where copies go and when a write counts. No version or receipt depends on them.
"""

from fedpace.errors import InputError
from fedpace.ledger.failure_domains import get_failure_domain
from fedpace.ledger.records import AbsenceRecord, DomainLossRecord
from fedpace.ledger.state import Metadata


def can_log_absences(metadata: Metadata) -> bool:
    """Return whether every member can read AbsenceRecord and DomainLossRecord."""
    return metadata.format_version >= 4


def list_absent_nodes(metadata: Metadata) -> list[str]:
    """Return the members whose copies belong on other nodes. A stopped one keeps its copies."""
    return sorted(name for name, reason in metadata.absences.items() if reason != "stopped")


def apply_absence(metadata: Metadata, record: AbsenceRecord) -> bool:
    if (
        record.node not in metadata.members
        or record.incarnation != metadata.incarnations.get(record.node, 0)
        or record.reason == metadata.absences.get(record.node)
    ):
        return False
    if record.reason is None:
        del metadata.absences[record.node]
    else:
        metadata.absences[record.node] = record.reason
    return True


def validate_domain_loss(metadata: Metadata, record: DomainLossRecord) -> None:
    """Raise InputError unless the domains that remain have a majority of the voters."""
    lost_domains = {*metadata.lost_domains, record.domain}
    voters = [member for member in metadata.members.values() if member.is_voter]
    names = [voter.name for voter in voters if get_failure_domain(voter) not in lost_domains]
    if record.is_lost and 2 * len(names) <= len(voters):
        raise InputError(
            f"domain={record.domain!r} cannot be declared lost: the voters that would remain, "
            f"{names}, are no majority"
        )


def apply_domain_loss(metadata: Metadata, record: DomainLossRecord) -> None:
    others = set(metadata.lost_domains) - {record.domain}
    metadata.lost_domains = sorted(others | {record.domain} if record.is_lost else others)


def discard_former_members(metadata: Metadata) -> None:
    """Forget the nodes and the domains that a change of members has removed."""
    domains = set(map(get_failure_domain, metadata.members.values()))
    metadata.lost_domains = [domain for domain in metadata.lost_domains if domain in domains]
    metadata.absences = {
        name: reason for name, reason in metadata.absences.items() if name in metadata.members
    }
