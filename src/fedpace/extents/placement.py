"""Which nodes hold a file."""

import functools
from collections import Counter
from collections.abc import Callable, Iterable, Mapping

from fedpace.extents.checksum import compute_checksum
from fedpace.extents.names import FileKind, has_kind
from fedpace.extents.runs import ByteRange
from fedpace.ledger.records import Member

COPY_COUNT = 3


class Placement:
    """Immutable; a change of members makes a new one."""

    def __init__(self, members: Mapping[str, Member]) -> None:
        self.members = dict(members)
        self._domains = {name: member.failure_domain or name for name, member in members.items()}
        # Neighbors in the ring are in different failure domains as far as possible.
        domain_sizes: Counter[str] = Counter()
        ranks = {}
        for name in sorted(members):
            ranks[name] = domain_sizes[self._domains[name]]
            domain_sizes[self._domains[name]] += 1
        self._ring = sorted(members, key=lambda name: (ranks[name], self._domains[name]))
        self._find_holders = functools.lru_cache(maxsize=1024)(self._compute_holders)

    def list_successors(self, node_name: str) -> list[str]:
        """Return every member in ring order, from `node_name` on if it is one."""
        index = self._ring.index(node_name) if node_name in self.members else 0
        return self._ring[index:] + self._ring[:index]

    def choose_holders(
        self, kind: FileKind, writer: str, is_failing: Callable[[str], bool]
    ) -> tuple[str, ...]:
        """Return the holders of a new file.

        A payload file goes to its writer and the writer's next two working successors. Every node
        then receives from exactly two others, also while some nodes are down.
        """
        candidates = self.list_successors(writer)
        voters = [name for name in candidates if self.members[name].is_voter]
        if kind != "payload" and voters:
            return tuple(voters)
        return self._add_holders(candidates[:1], candidates, is_failing)

    def get_holders(self, extent: ByteRange) -> tuple[str, ...]:
        """Return the recorded holders that are members, filled up by rendezvous hashing."""
        return self._find_holders(extent.file_name, extent.holders)

    def _compute_holders(self, file_name: str, recorded: tuple[str, ...]) -> tuple[str, ...]:
        candidates = sorted(
            self.members, key=lambda name: compute_checksum(f"{file_name}/{name}".encode())
        )
        holders = self._add_holders(
            (name for name in recorded if name in self.members),
            candidates,
            lambda name: not (has_kind(file_name, "payload") or self.members[name].is_voter),
        )
        # A file that was written while the other domains were down gets a fourth copy.
        domains = {self._domains[name] for name in holders}
        if has_kind(file_name, "payload") and len(domains) == 1:
            holders += tuple(name for name in candidates if self._domains[name] not in domains)[:1]
        return holders

    def _add_holders(
        self, first_holders: Iterable[str], candidates: list[str], is_avoided: Callable[[str], bool]
    ) -> tuple[str, ...]:
        holders = list(first_holders)
        while len(holders) < min(COPY_COUNT, len(candidates)):
            used_domains = [self._domains[name] for name in holders]
            holders.append(
                min(
                    (name for name in candidates if name not in holders),
                    key=lambda name: (is_avoided(name), used_domains.count(self._domains[name])),
                )
            )
        return tuple(holders)
