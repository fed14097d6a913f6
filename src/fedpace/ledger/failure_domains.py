"""The one rule for when copies count as durable, and which losses a layout survives.

A failure domain is the unit of loss, so two copies in one domain count as one. A member that
declares no domain is its own. Where only one domain exists, or an operator has declared all others
lost, copies count by node.
"""

import enum
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from fedpace.ledger.records import Member

DURABLE_COPY_COUNT = 2


class LossOutcome(enum.StrEnum):
    """What follows the loss of every disk in one domain."""

    SERVICE_CONTINUES = "service_continues"
    NEEDS_DECLARATION = "needs_declaration"  # Nothing is lost, but uploads wait for an operator.
    NEEDS_RECOVERY = "needs_recovery"  # Nothing acknowledged is lost, but the ledger has no quorum.
    DATA_IS_LOST = "data_is_lost"


def get_failure_domain(member: Member) -> str:
    return member.failure_domain or member.name


class FailureDomains:
    """Immutable. `lost_domains` are those that an operator has declared lost."""

    def __init__(self, members: Mapping[str, Member], lost_domains: Collection[str] = ()) -> None:
        self.by_node = {name: get_failure_domain(member) for name, member in members.items()}
        self.are_declared = any(member.failure_domain for member in members.values())
        self._remaining_domains = set(self.by_node.values()).difference(lost_domains)
        self.required_count = min(DURABLE_COPY_COUNT, len(members))
        self.required_domain_count = min(DURABLE_COPY_COUNT, len(self._remaining_domains))
        self._voters = [member for member in members.values() if member.is_voter]
        self._voter_counts = Counter(map(get_failure_domain, self._voters))
        # If one domain holds a majority of the voters, a commit alone does not leave that domain.
        # One of these voters must then also have a record before a device learns of it.
        self.minority_voters = [
            voter
            for voter in self._voters
            for domain, count in self._voter_counts.items()
            if self._is_majority(count)
            and get_failure_domain(voter) in self._remaining_domains - {domain}
        ]

    def count_domains(self, node_names: Iterable[str]) -> int:
        return len({self.by_node[name] for name in node_names if name in self.by_node})

    def is_durable(self, node_names: Iterable[str]) -> bool:
        """Return whether data that these nodes have fsynced may be confirmed."""
        member_names = self.by_node.keys() & node_names
        return (
            len(member_names) >= self.required_count
            and self.count_domains(member_names) >= self.required_domain_count
        )

    def predict_loss_outcomes(self) -> dict[str, LossOutcome]:
        """Return the outcome for each domain that is not lost already."""
        return {name: self._predict_loss_outcome(name) for name in sorted(self._remaining_domains)}

    def _predict_loss_outcome(self, domain: str) -> LossOutcome:
        other_domains = self._remaining_domains - {domain}
        other_voter_count = sum(self._voter_counts[name] for name in other_domains)
        if not other_voter_count:
            return LossOutcome.DATA_IS_LOST
        if not self._is_majority(other_voter_count):
            return LossOutcome.NEEDS_RECOVERY
        minority_domains = set(map(get_failure_domain, self.minority_voters))
        if len(other_domains) < DURABLE_COPY_COUNT or minority_domains == {domain}:
            return LossOutcome.NEEDS_DECLARATION
        return LossOutcome.SERVICE_CONTINUES

    def _is_majority(self, voter_count: int) -> bool:
        return 2 * voter_count > len(self._voters)
