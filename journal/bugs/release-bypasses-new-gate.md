# A version that waited for its release bypassed a gate that had started since

**Found** by an independent tester (a model), serving.

**Symptom.** Under `fedbuff` with a plan, a harmful version waited for its release. The operator set a hook, which withheld every later version, and the coordinator still made the waiting one stable.

**Cause.** An offer did not record which gate had accepted it. The same held for new validators, for mode `required`, for a switch to the default policy, and for a release that had already started.

**Fix.** From format 5 on, an offer has the hook and the kind of trial that were in force. A waiting one is dropped when either is stricter now, or when a limit is tightened or devices are included. A release is aborted for another hook. For new validators or probes, its stages' own reports suffice, unless the settings ask for none. An operator's promotion renews the approval.

**Rejected, by reasoning only.** Letting the new hook score the release. The evaluator scores only the newest version, and the next release follows anyway.

**Cost.** Setting a hook aborts a release in progress. The upgrade drops a waiting version. It infers a release's approval from the last 2,000 evaluations and 200 trials, so an older version, or one that an operator chose, can be aborted once, under a hook or without stage reports.

**Test.** The first five tests of `tests/rollout/test_waiting_versions.py`, and `tests/rollout/test_command_pairs.py`.
