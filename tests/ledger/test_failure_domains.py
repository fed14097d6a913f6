"""The rule for durable copies, the outcomes of a domain's loss, and the records of absences."""

import pytest

from fedpace.errors import InputError
from fedpace.ledger.absences import list_absent_nodes, validate_domain_loss
from fedpace.ledger.failure_domains import FailureDomains
from fedpace.ledger.records import (
    AbsenceRecord,
    DomainLossRecord,
    Member,
    MemberRecord,
    RestoreRecord,
    StartRecord,
)
from tests.support.core import MemoryCoordinator


def create_members(layout):
    """Each letter is a node's domain, in upper case for a voter. Nodes are named by their index."""
    return {
        str(index): Member(
            str(index),
            "",
            0,
            0,
            etcd_peer_port=1 if letter.isupper() else None,
            failure_domain=letter.lower(),
        )
        for index, letter in enumerate(layout)
    }


@pytest.mark.parametrize(
    ("layout", "lost_domains", "node_names", "expected"),
    [
        ("AABa", "", "013", False),
        ("AABa", "", "02", True),
        ("AABa", "", "2", False),
        ("AABa", "", "09", False),  # A former member counts for nothing.
        ("AABa", "b", "01", True),
        ("AABa", "b", "0", False),
        ("ABCa", "c", "03", False),
        ("AAA", "", "01", True),
        ("a", "", "0", True),
    ],
)
def test_copies_count_by_domain(layout, lost_domains, node_names, expected):
    domains = FailureDomains(create_members(layout), set(lost_domains))
    assert domains.is_durable(list(node_names)) == expected


@pytest.mark.parametrize(
    ("layout", "lost_domains", "expected_outcomes", "expected_minority"),
    [
        ("ABC", "", "service_continues service_continues service_continues", ""),
        ("AABb", "", "needs_recovery needs_declaration", "2"),
        ("AABb", "b", "data_is_lost", ""),
        ("AABc", "", "needs_recovery needs_declaration service_continues", "2"),
        ("AAAb", "", "data_is_lost needs_declaration", ""),
        ("AABBC", "", "service_continues service_continues service_continues", ""),
        ("AAABB", "", "needs_recovery needs_declaration", "34"),
    ],
)
def test_outcome_of_a_loss_depends_on_the_voters(
    layout, lost_domains, expected_outcomes, expected_minority
):
    domains = FailureDomains(create_members(layout), set(lost_domains))
    assert list(domains.predict_loss_outcomes().values()) == expected_outcomes.split()
    assert [voter.name for voter in domains.minority_voters] == list(expected_minority)


@pytest.fixture
def coordinator():
    coordinator = MemoryCoordinator()
    coordinator.state.metadata.members = create_members("AABc")
    return coordinator


def test_start_ends_an_absence_and_voids_a_delayed_record(coordinator):
    metadata = coordinator.state.metadata
    assert coordinator.apply_record(AbsenceRecord("3", 0, "stopped"))
    assert list_absent_nodes(metadata) == []
    assert coordinator.apply_record(AbsenceRecord("3", 0, "unreachable"))
    assert coordinator.apply_record(StartRecord("3", is_fence=True))
    assert list_absent_nodes(metadata) == ["3"]
    assert coordinator.apply_record(StartRecord("3"))
    assert not coordinator.apply_record(AbsenceRecord("3", 0, "unreachable"))
    assert metadata.absences == {}


def test_delayed_declaration_of_a_loss_is_void(coordinator):
    assert coordinator.apply_record(declaration := DomainLossRecord(0, "b", is_lost=True))
    assert coordinator.apply_record(DomainLossRecord(1, "b", is_lost=False))
    assert not coordinator.apply_record(declaration)
    assert coordinator.state.metadata.lost_domains == []


@pytest.mark.parametrize("is_import", [False, True])
def test_removal_and_import_forget_absences_and_losses(coordinator, is_import):
    metadata = coordinator.state.metadata
    assert coordinator.apply_record(AbsenceRecord("3", 0, "unreachable"))
    assert coordinator.apply_record(DomainLossRecord(0, "c", is_lost=True))
    restoration = RestoreRecord(0.0, list(metadata.members.values()), None)
    assert coordinator.apply_record(restoration if is_import else MemberRecord(1, "3", None))
    assert (metadata.absences, metadata.lost_domains) == ({}, [])


def test_domain_with_most_voters_cannot_be_declared_lost(coordinator):
    with pytest.raises(InputError, match="no majority"):
        validate_domain_loss(coordinator.state.metadata, DomainLossRecord(0, "a", is_lost=True))
