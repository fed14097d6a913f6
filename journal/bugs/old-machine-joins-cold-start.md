# A moved voter's old machine could still form a second cluster

Recorded as two limits of [the isolated start](../voter-membership.md#the-isolated-start) by its developer (a model).

**How it showed.** A cold start's second member has an old disk, and the first crashes. The second then elects a removed member whose machine still runs. In the test, that acknowledged sequence 11 again, of 35, if the old machine had the first member's certificate, or if the first member reported none, like release 0.3.0.

**Cause.** The second member trusted the first one's node certificate and its own, which a machine that was moved by copying shares. Without a certificate in its command, it trusted every node.

**Fix.** Each supervisor process creates a self-signed certificate, and reports it when it stops its member. If the whole roster reports one, both members present it on their peer ports, and trust only those. Otherwise the second member pins the first one's node certificate as before. If its command has none, it finds the first by `attempt_id`, and takes the certificate from a handshake. It does not start if that fails.

**Still open.** Both cases need a voter of an earlier release, an old or empty disk, a removed member that runs, and a crash within the cold start:

- The second member itself runs 0.3.0. It accepts every node, and no message changes that. Giving it the first member's log is [not enough](../voter-membership.md#wrong-guesses), and the entries may be trimmed. Refusing to start it would stop an upgrade's cold start after any empty disk, and only under a new coordinator. Neither was built.
- A certificate was copied, and any voter runs 0.4.0 or earlier. That release cannot report or pass on temporary certificates.

**Cost.** One key per start of a node, and three small files per cold start. Not measured.

**Tests.** `tests/log/etcd/test_replaced_voter.py`, with an expected failure for each open case. The test of a copied certificate at first gave a node another node's, which its peers refuse, and timed out in one of two runs. It now gives the old machine the first member's.
