# A voter that returned during its removal had no vote for over 40 s

Found by a developer (a model), in the first run of [`sites.sequence`](../site-sequence.md).

## Symptom

Site a lost power for 12 s. When site b was cut off 38 s later, a's voter still had not rejoined, and the service stopped for 23 s.

## Cause

The voter's supervisor came up just after the others had decided to remove it. Its rejoin and their removal both changed the state of the voters, so the rejoin failed after it had added a learner. The node then waited for an invitation, and had to remove that learner first. Between sites and on busy cores, each of these steps takes seconds.

## Fix

A supervisor's status names the voter that it is removing, and that voter waits for the end of the removal. It then rejoins once, without an invitation. The protocol's steps are unchanged, and a node of release 0.4.0 ignores the field.

## Cost

None measured.

## Test

`test_restarted_voter_does_not_rejoin_while_another_node_removes_it` in `tests/log/etcd/test_voter_changes.py`.
