"""The state machine's transition for a change of the voters.

The ledger always lists three voters. One that etcd has removed stays listed until its successor is
about to vote, so an acknowledgement that needed its failure domain still waits for one.
"""

from fedpace.ledger.failure_domains import FailureDomains
from fedpace.ledger.records import VOTER_COUNT, VoterRecord
from fedpace.ledger.state import Metadata

VOTER_FORMAT_VERSION = 4


def can_change_voters(metadata: Metadata) -> bool:
    """Return whether every member can read VoterRecord and the state of the voters in etcd."""
    return metadata.format_version >= VOTER_FORMAT_VERSION


def is_minority_voter_required(metadata: Metadata, domains: FailureDomains) -> bool:
    """Return whether uploads are refused while the ledger is in only one failure domain.

    Three domains must serve without any one node. Until its vote can move to the third domain, they
    can do so only as release 0.3.0 did, with the two voters that share a domain.
    """
    return can_change_voters(metadata) or domains.count_domains(metadata.members) < VOTER_COUNT


def apply_voters(metadata: Metadata, record: VoterRecord) -> bool:
    voters = {voter.name: voter for voter in record.voters if voter.name in metadata.members}
    if record.roster_epoch <= metadata.roster_epoch or len(voters) != VOTER_COUNT:
        return False
    metadata.roster_epoch = record.roster_epoch
    members = {name: member.remove_etcd_ports() for name, member in metadata.members.items()}
    members |= {name: members[name].copy_etcd_ports(voter) for name, voter in voters.items()}
    if members != metadata.members:
        # This voids a MemberRecord that was validated against the earlier voters.
        metadata.members, metadata.control_epoch = members, metadata.control_epoch + 1
    if metadata.publisher not in voters:
        metadata.publisher = None
    return True
