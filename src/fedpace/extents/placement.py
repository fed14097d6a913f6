"""Which nodes hold a file."""

import functools
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping

from fedpace.extents.checksum import compute_checksum
from fedpace.extents.names import FileKind, has_kind
from fedpace.extents.runs import ByteRange
from fedpace.ledger.failure_domains import FailureDomains
from fedpace.ledger.records import Member

COPY_COUNT = 3


class Placement:
    """Immutable; a change of members, of `absent_nodes` or of `lost_domains` makes a new one."""

    def __init__(
        self,
        members: Mapping[str, Member],
        absent_nodes: Collection[str] = (),
        lost_domains: Collection[str] = (),
    ) -> None:
        self.members, self.absent_nodes = dict(members), frozenset(absent_nodes)
        self.lost_domains = frozenset(lost_domains)
        self.domains = FailureDomains(members, lost_domains)
        self.present_nodes = members.keys() - self.absent_nodes
        # Neighbors in the ring are in different failure domains as far as possible.
        domain_sizes: Counter[str] = Counter()
        ring_keys = {}
        for name, domain in sorted(self.domains.by_node.items()):
            ring_keys[name] = domain_sizes[domain], domain
            domain_sizes[domain] += 1
        self._ring = sorted(members, key=ring_keys.__getitem__)
        self._find_holders = functools.lru_cache(maxsize=1024)(self._compute_holders)

    def list_successors(self, node_name: str) -> list[str]:
        """Return every member in ring order, from `node_name` on if it is one."""
        index = self._ring.index(node_name) if node_name in self.members else 0
        return self._ring[index:] + self._ring[:index]

    def choose_holders(
        self,
        kind: FileKind,
        writer: str,
        is_failing: Callable[[str], bool],
        exempt_names: Collection[str] = (),
    ) -> tuple[str, ...]:
        """Return the holders of a new file.

        A payload file goes to its writer and the writer's next two working successors. Every node
        then receives from exactly two others, also while some nodes are down. Other files go to
        the voters, which publish. More holders are added where a write could not count otherwise.
        The nodes `exempt_names` get no file.
        """

        def is_avoided(name: str) -> bool:
            return name in self.absent_nodes or is_failing(name)

        candidates = [name for name in self.list_successors(writer) if name not in exempt_names]
        is_durable = self.domains.is_durable
        preferred = candidates[:1] if kind == "payload" else self._select_voters(candidates)
        holders = self._fill_holders(preferred, candidates, is_avoided)
        working = [name for name in holders if not is_avoided(name)]
        spares = [name for name in candidates if name not in holders and not is_avoided(name)]
        while not is_durable(working) and is_durable([*working, *spares]):
            spare = max(spares, key=lambda name: self.domains.count_domains([*working, name]))
            spares.remove(spare)
            working.append(spare)
            holders.append(spare)
        if not is_durable(holders):  # The write then succeeds as soon as that node returns.
            holders += [name for name in candidates if is_durable([*holders, name])][:1]
        return tuple(holders)

    def get_holders(self, extent: ByteRange) -> tuple[str, ...]:
        """Return the present members that should hold the extent, in two domains if possible.

        The recorded holders come first, and rendezvous hashing spreads the rest over the cluster.
        """
        return self._find_holders(extent.file_name, extent.holders)

    def _compute_holders(self, file_name: str, recorded: tuple[str, ...]) -> tuple[str, ...]:
        candidates = sorted(
            self.present_nodes, key=lambda name: compute_checksum(f"{file_name}/{name}".encode())
        )
        voters = [] if has_kind(file_name, "payload") else self._select_voters(candidates)
        holders = self._fill_holders([*recorded, *voters], candidates, lambda _: False)
        count_domains = self.domains.count_domains
        if count_domains(holders) == 1:
            holders += [name for name in candidates if count_domains([*holders, name]) > 1][:1]
        return tuple(holders)

    def _select_voters(self, names: list[str]) -> list[str]:
        return [name for name in names if self.members[name].is_voter]

    def _fill_holders(
        self, preferred: Iterable[str], candidates: list[str], is_avoided: Callable[[str], bool]
    ) -> list[str]:
        """Add candidates to the present ones of `preferred`, from the least used domains."""
        holders = [name for name in dict.fromkeys(preferred) if name in self.present_nodes]
        domains = self.domains.by_node
        while len(holders) < min(COPY_COUNT, len(candidates)):
            used_domains = [domains[name] for name in holders if not is_avoided(name)]
            holders.append(
                min(
                    (name for name in candidates if name not in holders),
                    key=lambda name: (is_avoided(name), used_domains.count(domains[name])),
                )
            )
        return holders
