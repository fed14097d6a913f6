# With two domains, a confirmed command was in only one

A lead of an independent tester (a model), from reading.

A receipt waits until the voter of the second domain has the record. A command did not, so a confirmed rollback or pause could be missing after a recovery from that domain, although every node had worked.

A command now waits for that voter for up to 1 s. It does not fail without it, since an operator must be able to roll back, revoke and declare the domain lost while it is down. Status then reports `domain_unreachable`. Such a command is lost if the first domain is then destroyed, as an independent tester (a model) showed, and the manual says so.

**Cost.** One round trip per command while two voters share a domain. Not measured.

**Test.** `test_command_waits_for_the_second_domain_but_succeeds_without_it` in `tests/server/test_ledger_copies.py`.
