# A changing firewall on the etcd leader stopped all three nodes

Found by an independent tester (a model), history.

## Symptom

The leader dropped one follower's connections to its peer port for 22 s. Two seconds after that healed, it dropped both followers'. The two reached each other throughout, but nothing was acknowledged for up to 75 s.

## Causes

1. The follower that was cut off failed five health checks while the other committed. It took that for a hang, and killed its member. A rejoin needs both others, so its vote was missing in the second fault.
2. etcd sends heartbeats and entries on separate connections. If a firewall passes only the heartbeats, the leader keeps its role and commits nothing. This was the tester's guess. It was not the cause in the failed run whose logs were read, but a firewall rule for exactly those connections stopped the cluster for 18.7 s.

## Fix

1. A failed check counts as a hang only if the node reaches the peer ports of both other members.
2. A leader that fails a check and then a barrier in one term is paused for 1.5 s, so that the others elect one. A transfer of the leadership would need entries, and a kill would lose its vote. The outage fell to 9.2 s.

The second fix came first, and the tester's script still failed 2 of 5 runs. With both, it passed 8 of 8, with gaps of at most 1.3 s.

## Cost

A member that hangs but answers on its peer port now waits for a cold start, or for the third member, if that is unreachable. On starved cores, a leader that commits nothing for 6 s causes one more election.

## Test

`test_member_that_is_cut_off_from_one_other_is_not_hung` and `test_leader_that_cannot_commit_loses_its_role` in `tests/log/etcd/test_unreachable_members.py`.
