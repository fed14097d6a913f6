from collections import Counter

import pytest

from fedpace.extents.placement import Placement
from fedpace.ledger.records import Extent, Member


def _create_members(count: int, domain_count: int = 0) -> dict[str, Member]:
    """Consecutive nodes share a failure domain, so name order alone would not spread copies."""
    members = [
        Member(
            f"node{index:02d}",
            "127.0.0.1",
            0,
            0,
            etcd_peer_port=1 if index < 3 else None,
            failure_domain=f"rack{index * domain_count // count}" if domain_count else "",
        )
        for index in range(count)
    ]
    return {member.name: member for member in members}


@pytest.mark.parametrize("count", [3, 4, 6, 12, 24])
@pytest.mark.parametrize("domain_count", [0, 1])
def test_every_node_holds_the_files_of_three_writers(count: int, domain_count: int) -> None:
    placement = Placement(_create_members(count, domain_count))
    holders = [
        placement.choose_holders("payload", name, lambda _: False) for name in placement.members
    ]
    assert [names[0] for names in holders] == list(placement.members)
    assert set(Counter(name for names in holders for name in names).values()) == {3}


@pytest.mark.parametrize("domain_count", [3, 4])
def test_copies_are_in_different_domains_and_evenly_spread(domain_count: int) -> None:
    members = _create_members(24, domain_count)
    holders = [
        Placement(members).choose_holders("payload", name, lambda _: False) for name in members
    ]
    assert {len({members[name].failure_domain for name in names}) for names in holders} == {3}
    assert set(Counter(name for names in holders for name in names).values()) == {3}


def test_load_stays_even_with_a_failing_node() -> None:
    placement, counts = Placement(_create_members(24)), Counter[str]()
    for name in set(placement.members) - {"node07"}:
        counts.update(placement.choose_holders("payload", name, "node07".__eq__))
    assert "node07" not in counts
    assert set(counts.values()) == {3}


def test_removed_holder_is_replaced_by_many_different_nodes() -> None:
    members = _create_members(24)
    del members["node07"]
    placement, replacements = Placement(members), set()
    for number in range(200):
        extent = Extent(f"payload-node06-1-ab-{number}", 0, 1, 0, ("node06", "node07", "node08"))
        *kept, replacement = placement.get_holders(extent)
        assert kept == ["node06", "node08"]
        replacements.add(replacement)
    assert replacements == set(members) - {"node06", "node08"}


def test_checkpoint_from_an_import_is_held_by_the_voters() -> None:
    holders = Placement(_create_members(24)).get_holders(Extent("model-a-0-ab-0", 0, 1, 0, ("a",)))
    assert sorted(holders) == ["node00", "node01", "node02"]


def test_file_within_one_domain_gets_a_copy_in_another() -> None:
    domains = {"node1": "a", "node2": "a", "node3": "b", "node4": "a"}
    placement = Placement(
        {name: Member(name, "", 0, 0, failure_domain=domain) for name, domain in domains.items()}
    )
    holders = ("node1", "node2", "node4")
    extent = Extent("payload-node1-1-0-0", 0, 1, 0, holders)
    assert placement.get_holders(extent) == (*holders, "node3")
