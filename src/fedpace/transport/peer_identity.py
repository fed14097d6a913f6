"""Checks that the node at a member's address is that member, of the caller's installation.

An address can lead to another node, whose disk would then count as the member's. Linked
installations share a certificate authority and node names, so the certificate proves only the name.
The voters' addresses identify the installation: unlike `installation_id`, a node with an empty
disk knows them too, and one that knows no current voter cannot reach the ledger anyway.
"""

from collections.abc import Iterable

from fedpace.ledger.records import Member, decode_value, encode_value

_Address = tuple[str, int]


class WrongPeerError(OSError):
    """Another node answers at the member's address."""


class InstallationIdentity:
    """The voters that a process knows: those of `node.toml`, and later those of the ledger."""

    def __init__(self, members: Iterable[Member] = ()) -> None:
        self.set_members(members)

    def set_members(self, members: Iterable[Member]) -> None:
        self._addresses = {(item.host, item.peer_port) for item in members if item.is_voter}

    def encode_addresses(self) -> bytes:
        return encode_value(sorted(self._addresses))

    def check_addresses(self, data: bytes | memoryview) -> None:
        """Raise unless a peer's `encode_addresses` has a voter in common. The others may move."""
        addresses = decode_value(data, list[_Address])
        if addresses and self._addresses and self._addresses.isdisjoint(addresses):
            raise WrongPeerError(
                f"its address belongs to another installation, whose voters are at {addresses}"
            )


def check_node_name(subject: dict[str, str], expected_name: str) -> None:
    """`subject` is that of the peer's certificate, in which every release has put the name."""
    if (name := subject.get("organizationalUnitName")) != expected_name:
        raise WrongPeerError(f"its address belongs to a node with the certificate of {name}")
