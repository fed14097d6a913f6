# A small trial kept waiting for a request that had ended

**Found by:** CI, as one failure in about 50 runs of `test_meters_use_every_feature_over_tls_while_a_node_is_killed`.

**How it showed.** A node was killed during the first trial of eight meters. When they ended two seconds later, the gate still served version 0.

**Cause.** A repeated check-in ends its device's unanswered request. It started a review only if the number of repeats became equal to the number of requests. If the other devices had already passed that number, nothing reviewed the trial before its timer: 9 s, or an eighth of its duration. The failed run's ledger was not kept, so this is the only known cause of that failure, not a proven one.

**Failed attempts.** The original test did not fail again in 70 runs, 30 of them with the kill at other times.

**Fix** (format 3). The end of an unanswered request starts a review, unless the trial still samples and has fewer repeats than requests. With `GateDriver`, the test's workload and 150 random orders each, one, two and three lost requests left version 0 served in 89, 135 and 144 runs before the fix, and in none after it.

**Cost.** At most one more review per lost request.

**Test.** `test_small_trial_is_decided_when_a_lost_request_ends` covers each order, and `test_small_trial_is_decided_when_the_device_of_a_killed_node_returns` shows it on three nodes. Both fail without the fix.
