# Another node answered for a member

**Found by:** independent tester (a model), operations.

**How it showed.** After `node replace node2 --host` with node1's host, node1 acknowledged an upload that only its own disk held. After `node add` for a second model with the default port, the first model's node4 counted as the new member and deleted the copies as garbage. `node wait` succeeded in both cases.

**Cause.** A peer connection checked only the authority and the host name. Linked installations share the authority, and every certificate is valid for loopback. Neither command checked the address.

**Fix.** `PeerClient` checks each new connection before its first call. The certificate's subject must have the member's name, which holds for every released certificate. The peer must also have a voter's address in common with the caller. `installation_id` was considered for that and dropped: the start gate calls peers before a node can read the ledger, and an import keeps the identifier. The commands refuse an occupied address, the node refuses a record that repeats a member's port, and `node add` takes the installation's own base port. `node replace` can correct a collision that an earlier release accepted.

**Cost.** One more round trip per new peer connection; not measured. A peer of release 0.2.0 or earlier is checked by name only. A replacement cannot move onto a host on which its ports are taken.

**Test.** `tests/deployment/test_member_addresses.py`, and `test_node_cannot_answer_for_another_member_at_its_address` in `tests/transport/test_peers.py`.
