# Accepted numbers disabled administration or failed every step

**Found by:** independent testers (models), ledger, operations and leads.

**How it showed.** An option of `inf` made `revoke`, `rollback` and `config` fail permanently. 2^64 gave tracebacks. After `--next-version` 2e15, every update was `step_failed`.

**Cause.** JSON encodes infinity as null, MessagePack has 64-bit integers, and the default policy multiplies the version by 7919 in int64.

**Fix.** Every number in new settings, options, scenarios and `--node-set` is bounded: integers by 2^53, and nonzero floats to magnitudes from 1e-30 to 1e30. The metadata endpoint sends a stored infinity as the largest float, so it can be corrected. `--next-version` is at most 1e15.

**Cost.** An installation that was already imported above 1.16e15 needs another policy; changing that arithmetic would change the replay of its failed steps.

**Test.** `tests/server/test_numeric_limits.py`. `test_numeric_bounds.py` beside it takes each setting and option at both of its bounds through a step, a restart and the administration API. A trial of each `node.toml` limit at its extremes found one more crash: `device_requests_per_second=5e-324` divided by zero in every worker.
