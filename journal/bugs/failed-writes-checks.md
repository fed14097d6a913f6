# `failed_writes` excused too much, and missed a damaged file

**Found by** a review of the fault tests (a model), and by the developer (a model) in the rerun.

| How it showed | Cause | Fix |
|---|---|---|
| Check 12 accepted `disk_full` for about 25 s after writes worked again | The whole fault counted as a full disk, with the watermark's lag of 15 s | The time in which the pool is full is its own event, `pool_full`. Only that excuses the reason, without a lag. The kernel then returns ENOSPC, so the reason is true |
| `failed_writes.cluster`, seed 1, on two busy cores: one policy state was "intact but reported as corrupt" | Writes failed while the call that fills the pool was still running. The harness listed written files only after it, when that state had been deleted. The node's report was true | A thread lists the files from before the filling |

No limit, workload or seed changed. **Cost:** none.

**Test.** `test_thin_disk_is_full_only_while_its_pool_is` in `tests/faults/test_checks.py`, and the scenario.
