# Full voters used up their reserve, and the cluster stopped

Found by an independent tester (a model), history. No data was lost.

## Symptom

Three of six nodes, the voters, were at `storage.reserved_disk_bytes`. The others kept taking uploads, so versions continued, and each was written to the voters. After about 110 versions their disks had no free byte, etcd stopped, and every node answered 503.

## Cause

Only payloads stopped at the reserve, on the assumption that publication ends once a node refuses uploads. That holds only while too few other nodes can take them. Models and seals went to the voters, by both the writer and repair, and no vote left a full disk.

## Fix

While the working nodes with space can take uploads, a full node is *exempt*: the publisher gives it no new file, it fetches none, and a trim does not wait for it. Otherwise uploads have stopped, and it uses its reserve as before. A voter that has been full for `rebuild_after_seconds` hands its vote to a node with space, unless a domain would lose its voter.

In the tester's case, the voters' free space stayed between 92 and 153 MiB for 240 s, with a reserve of 100. The three votes moved within 100 s, and the longest gap between acknowledgements was 1 s (one run).

| Rejected option | Why |
|---|---|
| Refuse models below half the reserve | With all disks full, or after the reserve was raised, pending updates would never be published |
| Log a full node as absent | Its copies would be rebuilt on disks that are about as full |

## Cost

With only two nodes that have space, models and seals have two copies, as payloads do. A full voter that keeps its vote reports missing copies, so `node wait` waits until it has space. Not measured otherwise.

## Tests

`tests/extents/test_full_voters.py`, and `test_vote_leaves_a_full_disk_if_no_domain_loses_its_voter` in `tests/server/test_voter_planner.py`.
