# Uploads stopped while the single voter of a site was down (fixed in part)

Recorded as a limit by the developer (a model) of [failure domains](../failure-domains.md).

## Symptom

With the domains a, a, b, b, a receipt waits until b's voter has the record. Its vote moved to b's other node only after the usual timeouts: 5 s after a stop, and 15 s of silence.

## Fix

If uploads wait for a voter and another node can take its vote, it is removed after 0.4 s if its host refuses connections, and after 2 s of silence. Earlier removals delay the successor by 2 s at most, and such an early removal does not count as flapping. The first attempt lacked those two rules, and an independent tester (a model) showed that six brief pauses then made a later restart refuse uploads for over 20 s.

| The voter | Longest time without an acknowledgement, one run each on a shared machine |
|---|---|
| SIGTERM | 2.2 s |
| SIGKILL | 2.0 s |
| Its link is down | 11.4 s |

## Second fix

A trace of three link failures showed 7 to 8 s in the removal itself. It [closes the silent member's streams](../voter-membership.md#a-removal-stalled-the-ledger) first, which waits until etcd's blocked write and then its TLS alert have timed out. While that lasts, both voters now borrow their etcd's sockets with `pidfd_getfd`, and shut down those whose full buffer has not drained for 1 s. Setting `TCP_USER_TIMEOUT` instead would also cut slow links that work.

The next trace showed another 5 s, from the second failure on: the manager asked the previous successor, which was the silent voter, whether it was still joining.

| Source | Until the successor ran, in three link failures | Longest time without an acknowledgement |
|---|---|---|
| Before | 13.6 s, and twice over 15 s | 17.0 s |
| With aborted writes | 6.1, 10.7 and 10.6 s | 12.1 s |
| With both | 6.0, 5.2 and 5.4 s | 6.7 s |

Each row is one run at 60 sessions/s on three shared cores, without a violation. An independent tester (a model) once measured 9.1 s, which was not examined. Where the system call is forbidden, as in most containers, the removal waits as before.

## What remains

Uploads still stop for those times, of which detecting the silence takes 4 s, and for as long as the voter is down if its site has no other node. Avoiding the pause needs a second durable copy of the ledger's tail in that site. etcd 3.4 allows one learner, which a rejoin needs. A copy outside etcd would need its own file, trimming and erasure, and a recovery that reads it; that was not built.

## Cost

A pause of over 2 s, or a restart, now moves that vote.

## Tests

`test_voter_that_uploads_wait_for_is_replaced_sooner` and `test_earlier_pauses_delay_no_vote_that_uploads_wait_for` in `tests/server/test_voter_planner.py`, `tests/log/etcd/test_blocked_writes.py`, and `test_invitation_does_not_wait_for_an_earlier_successor_that_was_removed`. `test_receipt_needs_no_voter_while_its_domain_has_another_node` in `tests/server/test_ledger_copies.py` is expected to fail.
