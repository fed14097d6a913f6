"""Decides which voter to remove and which node to promote. No I/O.

Any choice is safe: `fedpace.log.etcd.voter_changes` enforces the protocol. These rules decide how
soon the cluster tolerates another loss, and keep a flapping link from causing endless changes.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from fedpace.ledger.failure_domains import FailureDomains, get_failure_domain
from fedpace.ledger.records import VOTER_COUNT, Member
from fedpace.log.etcd.roster import VoterState

# A node whose process has ended rejoins with an empty member anyway, so its removal costs nothing.
_STOPPED_TIMEOUT_SECONDS = 5.0
# A node that is only cut off loses its data with its vote, and cannot stand in for a second voter.
_UNREACHABLE_TIMEOUT_SECONDS = 15.0
# Without a successor, its removal only lets the other two restart after a crash. If it returns in
# this time instead, as after most pauses and partitions, it can stand in for either at once.
_NO_SUCCESSOR_TIMEOUT_SECONDS = 300.0
# Uploads wait for the only voter outside the domain of the other two, if it is stopped or silent.
_AWAITED_STOPPED_TIMEOUT_SECONDS, _AWAITED_UNREACHABLE_TIMEOUT_SECONDS = 0.4, 2.0
# A voter that shuts down removes an absent one first, or it could not restart without that one.
_SHUTDOWN_TIMEOUT_SECONDS = 2.0
# For a node that answers, but whose member does not vote. A join that progresses may take longer.
NOT_VOTING_TIMEOUT_SECONDS = 45.0
# An absent node's vote is kept for it during `rebuild_after_seconds`, as its copies are, at most:
_MAX_RESERVATION_SECONDS = 60.0
# Each removal of the last day multiplies the time for which a node must answer without a gap.
_FIRST_DELAY_SECONDS, _DELAY_FACTOR, _REMOVAL_MEMORY_SECONDS = 0.5, 4.0, 86_400.0
_MAX_DELAY_SECONDS = 600.0
# Until a domain without a voter gets one, the loss of another domain stops the service. So its node
# must answer only briefly, however often it has been removed. Only failed moves delay the next.
_RETURN_DELAY_SECONDS = 1.0
# A second voter in one domain must be replaced later, and until then that domain's loss stops the
# service. So a vacant vote waits for the other domains: for this many invitations of their nodes,
# of at most 10 s each, and for a node that answers and becomes eligible within this time.
_MAX_DOMAIN_INVITATION_COUNT, _MAX_DOMAIN_WAIT_SECONDS = 4, 10.0


class Observation(NamedTuple):
    """How long a node has been in each condition without a gap, as one voter sees it."""

    answering_seconds: float = 0.0
    absent_seconds: float = 0.0
    not_voting_seconds: float = 0.0
    is_stopped: bool = False  # Its host refuses connections.
    invitation_count: int = 0  # Since the cluster last had three voters.
    full_seconds: float = 0.0  # Without space above its disk's reserve.
    awaits_first_vote: bool = False  # It was seen outside the roster, and has not voted since.


class Removal(NamedTuple):
    name: str
    reason: str
    # A voter that answers is removed only if one of these can take over. None: it is absent.
    successors: list[str] | None = None
    delays_return: bool = True
    target_domain: str = ""  # The failure domain without a voter that is to get this vote.
    spares_join: bool = False  # It does not apply to a node whose join is progressing.


def _build_move_key(domain: str) -> str:
    """Return a key of `VoterState.removal_times` that is no node's name."""
    return f"domain:{domain}"


@dataclass(frozen=True)
class VoterPlanner:
    state: VoterState
    members: Mapping[str, Member]  # Of the ledger.
    lost_domains: Collection[str]
    leaving_names: Collection[str]
    observations: Mapping[str, Observation]
    rebuild_after_seconds: float
    now_seconds: float

    def plan_removal(self, *, is_shutting_down: bool = False) -> Removal | None:
        names = self.state.roster.voter_names
        if len(names) < VOTER_COUNT:
            return None
        for name in names:
            node = self._get_observation(name)
            if node.absent_seconds >= self._get_removal_timeout(name, is_shutting_down):
                is_early = (
                    self._is_awaited_by_uploads(name)
                    and node.absent_seconds < _UNREACHABLE_TIMEOUT_SECONDS
                )
                return Removal(
                    name, "it is absent", delays_return=not (node.is_stopped or is_early)
                )
        if is_shutting_down:
            return None
        idle_names = [name for name in names if self._get_observation(name).not_voting_seconds]
        # The last name goes first in a tie, since the first voter by name makes these changes.
        for name in reversed(idle_names or names):
            removal = self._plan_replacement(name, [other for other in names if other != name])
            if removal is not None and removal.successors:
                return removal
        return None

    def plan_invitations(self) -> list[str]:
        """Return the nodes that may become the third voter now, the best first."""
        pair, former = self.state.roster.voter_names, self.state.former_voter
        if len(pair) == VOTER_COUNT:
            return []
        names = self._rank_vacancy_candidates(pair)
        if former is not None and self._is_reserved_for(former.name):
            return [
                name for name in names if self._compute_domain_gain(pair, former.name, name) > 0
            ]
        if awaited_names := self._list_awaited_nodes(pair):
            return [name for name in names if name in awaited_names]
        return names

    def build_removal_times(self, removal: Removal) -> dict[str, list[float]]:
        """Return the times by node, and those of the moves that have not succeeded by domain."""
        domains = FailureDomains(self.members).by_node
        keys = [*self.members, *map(_build_move_key, domains.values())]
        times = {key: self._list_removal_times(key) for key in keys}
        if removal.delays_return and removal.name in times:
            times[removal.name].append(self.now_seconds)
        if removal.target_domain:
            times[_build_move_key(removal.target_domain)].append(self.now_seconds)
        elif removal.name in domains and not self._get_observation(removal.name).awaits_first_vote:
            del times[_build_move_key(domains[removal.name])]  # The domain has had a voter since.
        return {name: items for name, items in times.items() if items}

    def _get_removal_timeout(self, name: str, is_shutting_down: bool) -> float:
        if is_shutting_down:
            return _SHUTDOWN_TIMEOUT_SECONDS
        pair = [other for other in self.state.roster.voter_names if other != name]
        has_successor = bool(self._rank_vacancy_candidates(pair))
        is_stopped = self._get_observation(name).is_stopped
        if has_successor and self._is_awaited_by_uploads(name):
            return (
                _AWAITED_STOPPED_TIMEOUT_SECONDS
                if is_stopped
                else _AWAITED_UNREACHABLE_TIMEOUT_SECONDS
            )
        if is_stopped:
            return min(_STOPPED_TIMEOUT_SECONDS, self.rebuild_after_seconds)
        if has_successor:
            return min(_UNREACHABLE_TIMEOUT_SECONDS, self.rebuild_after_seconds)
        return _NO_SUCCESSOR_TIMEOUT_SECONDS

    def _plan_replacement(self, name: str, pair: list[str]) -> Removal | None:
        if name in self.leaving_names or name not in self.members:
            return Removal(name, "it is leaving", self._rank_candidates(pair), delays_return=False)
        # A working or joining voter is replaced to reach one more domain.
        domain_gains = {
            item: self._compute_domain_gain(pair, name, item)
            for item in self._rank_candidates(pair, _MAX_DELAY_SECONDS)
            if self._is_move_due(item)
        }
        if successors := [item for item, gain in domain_gains.items() if gain > 0]:
            reason = "another failure domain can have a voter"
            domain = get_failure_domain(self.members[successors[0]])
            return Removal(name, reason, successors, delays_return=False, target_domain=domain)
        if seconds := self._get_observation(name).not_voting_seconds:
            if seconds < NOT_VOTING_TIMEOUT_SECONDS:
                return None
            return Removal(name, "it does not vote", self._rank_candidates(pair), spares_join=True)
        full_seconds = min(self._get_observation(name).full_seconds, self._get_stable_seconds(name))
        if full_seconds <= self.rebuild_after_seconds * self._compute_delay_factor(name):
            return None
        successors = [
            item
            for item, gain in domain_gains.items()
            if gain == 0 and not self._get_observation(item).full_seconds
        ]
        return Removal(name, "its disk is full", successors)

    def _compute_domain_gain(self, pair: list[str], name: str, successor: str) -> int:
        count_domains = FailureDomains(self.members).count_domains
        return count_domains([*pair, successor]) - count_domains([*pair, name])

    def _is_move_due(self, candidate: str) -> bool:
        """Return whether `candidate` may take the vote of a working voter now."""
        if self._get_stable_seconds(candidate) < _RETURN_DELAY_SECONDS:
            return False
        # Each earlier move to this domain has failed, and left two voters for a time.
        times = self._list_removal_times(
            _build_move_key(get_failure_domain(self.members[candidate]))
        )
        retry_seconds = self.rebuild_after_seconds * _DELAY_FACTOR ** (len(times) - 1)
        return all(self.now_seconds - item >= retry_seconds for item in times)

    def _list_awaited_nodes(self, pair: list[str]) -> list[str]:
        """Return the nodes of domains without a voter, while one of them may soon take the vote."""
        domains = FailureDomains(self.members)
        names = [
            name
            for name in self.members
            if domains.count_domains([*pair, name]) > domains.count_domains(pair)
            and name not in self.leaving_names
        ]
        invitation_count = sum(self._get_observation(name).invitation_count for name in names)
        is_expected = any(
            self._get_observation(name).answering_seconds > 0
            and self._compute_delay(name, pair)
            <= self._get_stable_seconds(name) + _MAX_DOMAIN_WAIT_SECONDS
            for name in names
        )
        return names if is_expected and invitation_count < _MAX_DOMAIN_INVITATION_COUNT else []

    def _is_reserved_for(self, name: str) -> bool:
        """Return whether the absent node may soon return, and uploads do not wait for it."""
        limit_seconds = min(self.rebuild_after_seconds, _MAX_RESERVATION_SECONDS)
        return (
            0 < self._get_observation(name).absent_seconds < limit_seconds
            and name not in self.leaving_names
            and not self._is_awaited_by_uploads(name)
        )

    def _is_awaited_by_uploads(self, name: str) -> bool:
        minority_voters = FailureDomains(self.members, self.lost_domains).minority_voters
        return any(voter.name == name for voter in minority_voters)

    def _rank_vacancy_candidates(self, pair: list[str]) -> list[str]:
        """While uploads wait for the third vote, even a flapping node is better than none."""
        is_awaited = any(self._is_awaited_by_uploads(name) for name in self.members.keys() - pair)
        return self._rank_candidates(
            pair, _RETURN_DELAY_SECONDS if is_awaited else _MAX_DELAY_SECONDS
        )

    def _rank_candidates(
        self, pair: list[str], max_delay_seconds: float = float("inf")
    ) -> list[str]:
        domains = FailureDomains(self.members)
        pair_domains = Counter(domains.by_node.get(name) for name in pair)
        # Acknowledgements wait for a voter in a second domain. Without one, they would not.
        listed_names = [name for name, member in self.members.items() if member.is_voter]
        staying = {key: item for key, item in self.members.items() if key not in self.leaving_names}
        domain_count = min(
            FailureDomains(staying, self.lost_domains).required_domain_count,
            domains.count_domains(listed_names),
        )
        former_name = self.state.former_voter.name if self.state.former_voter else None

        def is_eligible(name: str) -> bool:
            delay_seconds = self._compute_delay(name, pair)
            return (
                name not in (*self.state.roster.voter_names, *self.leaving_names)
                and self._get_stable_seconds(name) >= min(delay_seconds, max_delay_seconds)
                and domains.count_domains([*pair, name]) >= domain_count
            )

        return sorted(
            filter(is_eligible, self.members),
            key=lambda name: (
                self._get_observation(name).invitation_count,
                pair_domains[domains.by_node[name]],
                self._get_observation(name).full_seconds > 0,
                len(self._list_removal_times(name)),
                name != former_name,
                name,
            ),
        )

    def _get_stable_seconds(self, name: str) -> float:
        ages = (self.now_seconds - item for item in self._list_removal_times(name))
        return min([self._get_observation(name).answering_seconds, *ages])

    def _compute_delay(self, name: str, pair: list[str]) -> float:
        """Return for how long `name` must answer before it votes beside `pair`."""
        seconds = _FIRST_DELAY_SECONDS * self._compute_delay_factor(name)
        pair_domains = {
            get_failure_domain(self.members[item]) for item in self.members.keys() & pair
        }
        domain = self.members[name].failure_domain
        is_needed = domain and domain not in pair_domains
        return min(seconds, _RETURN_DELAY_SECONDS) if is_needed else seconds

    def _compute_delay_factor(self, name: str) -> float:
        return _DELAY_FACTOR ** len(self._list_removal_times(name))

    def _list_removal_times(self, name: str) -> list[float]:
        start_seconds = self.now_seconds - _REMOVAL_MEMORY_SECONDS
        return [item for item in self.state.removal_times.get(name, ()) if item > start_seconds]

    def _get_observation(self, name: str) -> Observation:
        return self.observations.get(name, Observation())
