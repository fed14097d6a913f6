# A node that was cut off during a recovery used the new cluster as its quorum

**Found by:** independent tester (a model), operator's tools.

**How it showed.** The recovery kept the credentials and one voter's host. When the partition healed, the old node served old versions, published a fork, and acknowledged 90 uploads that the recovered cluster never had.

**Cause.** Nothing bound a process to one etcd cluster. It failed over to the new member at the old address, and applied the new log's records to its old state.

**Fix.** The log client remembers the first cluster ID that it sees. It sends a request only to a server whose certificate it has checked against that ID, and an import issues new certificates.

| Rejected without a trial | Why |
|---|---|
| Check the ID in each response | An append, such as a pruning record, would already be in the new log |
| Make each append conditional on a key | Released voters derive versions from the WAL, and cannot evaluate that condition |
| Exit on one mismatch | A foreign member at one voter's address would stop a healthy cluster |

**Failed attempt.** The ID first came from a status request, which needs no quorum. An independent checker (a model) left one old voter running for a moment, and a new node bound itself to it and never served. The ID now comes from a barrier, and a mismatch is logged (`test_leftover_member_does_not_bind_a_new_log_to_its_cluster`).

**The supervisor too.** The same checker showed that, with two hosts reused, the old voter's start gate stopped or replaced the new members. Both need answers from two voters' addresses, so a node now exits once another cluster has committed at two.

**Cost.** One barrier for each voter, once in a process's life. With one reused host, the old node refuses requests until it is stopped.

**Test.** `test_log_does_not_use_a_recovered_cluster_at_the_same_addresses` in `tests/log/etcd/test_etcd_log.py`.
