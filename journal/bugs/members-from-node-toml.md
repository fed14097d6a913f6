# A starting node looked only for removed nodes

Found by an independent tester (a model), core.

## Symptoms

1. Two of the first three nodes were replaced. After a power loss, the remaining first node returned with an empty disk, and the cold start waited for the removed two for ever.
2. All first nodes were removed. A node that restarted, even with its own disk, did not serve until the next seal.

## Causes

1. The empty node knew only the voters of its `node.toml`. The other two exchanged rosters only with a voter that was silent or had a *later* roster, and this one answered, with an earlier one. An old disk from before the additions did the same.
2. The node asked the members of the last seal and of `node.toml` for the snapshot.

## Fix

1. A waiting voter exchanges rosters whenever another one's epoch differs.
2. The snapshot is read from the nodes of etcd's roster, which lies beside the manifest. Only fixed voters (format 3) still use the seal's members.

Looking for the same mistake found three more:

| Case | Fix |
|---|---|
| `node remove` returned up to 2.5 s before the voters' roster files dropped the node. A cold start with an empty disk in that time needed the removed node | `node remove` and `node replace` wait up to 15 s for the files, and `node wait` checks them |
| A voter that had moved, with an empty disk, refused a roster that still had its old address | It also accepts a roster from a voter of its `node.toml` |
| The first voter by name changes the voters and sends the roster to other nodes. If its member voted while its node could not load the ledger, nobody did | The first voter that also answers heartbeats does |

A cold start with an empty disk still needs every member, [for a reason](../voter-membership.md#the-protocol). That includes one that was added and never started.

## Cost

One more read of etcd at a start, and roster calls during a cold start with an outdated voter. `node remove` and `node replace` take up to about 3 s longer. Not measured.

## Tests

`test_cold_start_informs_a_voter_that_knows_only_former_voters` and `test_moved_voter_with_an_empty_disk_accepts_a_roster_with_its_old_address` in `tests/log/etcd/test_voter_changes.py`, `test_nodes_start_after_every_member_of_the_last_seal_was_removed` in `tests/deployment/test_voter_loss.py`, and `test_first_voter_that_does_not_serve_blocks_no_change` in `tests/server/test_voter_manager.py`.

The first test's old disk passed without the fix at first, because its roster listed the later voters as spare nodes. It now predates them.
