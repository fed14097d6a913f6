# With two domains, a confirmed command was in only one

A lead of an independent tester (a model), from reading.

**How it showed.** A receipt waits until the voter of the second domain has the record. A command did not, so a confirmed rollback or pause could be missing after a recovery from that domain.

**First fix.** A command waited for that voter for up to 1 s, and succeeded without it, since an operator must be able to revoke and to pause in an outage. Another independent tester (a model) then lost such a command with the first domain.

**Fix.** Taking effect and being confirmed are separate. The node commits the record as before, and then waits as for a receipt. If that fails, it answers 503, also to a retry and to a command that changes nothing. The command retries for 20 s, which outlasts the move of that vote. It then exits with 1, and says that it may have taken effect. Commands of 0.4.0 get the same status. Changes of members and `declare-lost` are exempt: they end the outage, and a recovery needs none of them.

Refusing before the commit would give a definite outcome, but a stolen token could then be revoked only after `declare-lost`, which also accepts uploads into one domain.

**Bugs of that fix,** found by a third independent tester (a model):

- The error skipped the update of `admin/`. So `token` issued a revoked token again, a recovery revived it, and after an unconfirmed rotation `enroll` issued tokens of the old key, which `--retire` then locked out. Now only a command's last record waits, and the error is raised after `admin/` and the linked installations have the change.
- A repeated `rotate-key --retire` found its change made, sent no record, and succeeded. Such a command now waits through a read of the metadata.
- The manual said that a rollback takes effect. It does not while the whole domain is down, since it stores its weights in both first, as in 0.4.0. Its error now includes a running node's answer, and that tester's script for it still fails.

**Cost.** While that voter is down, a command takes 20 s and fails. `node replace` of 0.4.0 fails then if the node keeps its address.

**Tests.** `test_command_is_not_confirmed_while_only_one_of_two_sites_has_it` in `tests/deployment/test_failure_domains.py`, and the last one in `tests/server/test_ledger_copies.py`.
