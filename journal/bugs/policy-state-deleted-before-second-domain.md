# A recovery from the second domain lacked the policy's state

Found by a developer (a model): `test_acknowledged_updates_survive_the_site_with_two_voters` failed in two of six runs, once an export reported a missing policy state.

The first domain published a version that the second domain's voter had not received. Every node then deleted the previous policy state, which is the one that this voter's log names. A recovery from it had every acknowledged update, but the policy started afresh.

A superseded state is now deleted only once the ledger is in both domains, by the same check as a receipt.

**Cost.** While that voter is down, superseded states stay. Uploads are refused then, so few versions follow. Not measured.

**Test.** `test_policy_state_stays_until_both_domains_have_the_next_version` in `tests/extents/test_garbage.py`.
