# A pin, a cancelled trial and a removal were described wrongly

**Found** by an independent tester (a model), workflows.

| Symptom | Cause | Fix |
|---|---|---|
| During a release, `pin` said "Devices are served version 0", while the canary kept a failing version | The message read only the stable channel | It names the canary, and the command that withdraws it |
| "Version N would be served otherwise" under a manual plan. `unpin` promised the next accepted version | Both ignored the plan, and `unpin` discards that version anyway | They say what the gate has accepted, and refer to the plan |
| A cancelled trial showed 0 reports, after over 100 | The count came from an estimate, which such a trial lacks | From format 5 on, the trial stores its count; for an earlier one, the table shows none |
| The audit listed the first step of `node remove` as `start` | Every absence had that kind | A removal is `member`; in events, from format 5 on |

**Cost.** Not measured.

**Test.** `tests/rollout/test_reports.py`, and `test_release_is_staged_and_aborted_on_three_nodes_with_one_killed` in `tests/rollout/test_rollout_commands.py`.
