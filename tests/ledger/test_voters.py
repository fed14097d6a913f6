"""The ledger's list of voters follows the newest roster."""

import pytest

from fedpace.errors import InputError
from fedpace.ledger.records import Member, MemberRecord, VoterRecord, encode_record
from tests.support.core import MemoryCoordinator

NODES = {
    name: Member(name, "host", 10 * index, 10 * index + 1) for index, name in enumerate("abcd")
}


def build_record(epoch, names):
    return VoterRecord(
        epoch, [NODES.get(name, Member(name, "", 0, 0)).add_etcd_ports() for name in names]
    )


@pytest.fixture
def coordinator():
    coordinator = MemoryCoordinator()
    coordinator.state.metadata.members = dict(NODES)
    assert coordinator.apply_record(build_record(5, "abc"))
    return coordinator


def list_voter_names(coordinator):
    return "".join(name for name, member in coordinator.state.members.items() if member.is_voter)


def test_new_voter_gets_its_ports_and_the_former_one_stops_publishing(coordinator):
    metadata = coordinator.state.metadata
    metadata.publisher = "c"
    stale_removal = MemberRecord(metadata.control_epoch, "d", None)
    assert coordinator.apply_record(build_record(7, "abd"))
    assert list_voter_names(coordinator) == "abd"
    assert (metadata.members["d"].etcd_client_port, metadata.members["d"].etcd_peer_port) == (
        32,
        33,
    )
    assert metadata.publisher is None
    assert not coordinator.apply_record(stale_removal)


@pytest.mark.parametrize(("epoch", "names"), [(5, "abd"), (4, "abd"), (6, "ab"), (6, "abx")])
def test_delayed_or_incomplete_record_is_ignored(coordinator, epoch, names):
    assert not coordinator.apply_record(build_record(epoch, names))
    assert list_voter_names(coordinator) == "abc"


def test_format_3_refuses_the_record():
    with pytest.raises(InputError, match="needs format_version=4"):
        encode_record(build_record(1, "abc"), 3)
