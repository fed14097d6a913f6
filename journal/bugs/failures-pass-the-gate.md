# Candidates that failed on a part of the fleet passed the gate

**Found by** an independent tester (a model), checking [an earlier fix](gate-discards-harmful-reports.md).

| How it showed | Cause |
|---|---|
| Probes served a candidate whose loss was NaN on a quarter of the fleet | A node refuses those uploads, so the probes only counted as lost |
| Four devices that never report a loss hid ten that omitted it only for the candidate | One missing loss in the served arm disabled the rule |
| With 2% of random NaN reports, a candidate that always failed on a tenth passed after some trials | Each trial tested its own surplus for significance, and was a new chance |

The reported losses could also serve such a candidate between trials, since their level omits failed jobs.

**Fix** (format 5). A node logs a job record when it refuses an upload as non-finite or too large, or when a device reports `diverged`. One likelihood ratio replaces both rules; see [the design](../failure-shares.md), which also has the cost.

A tester's reading showed that a reported divergence could count for the probe that the same check-in started. It now counts only for an earlier job.

**Still open.** A device that neither uploads nor reports `diverged` looks like an ordinary lost job in a short trial. If a quarter of 300 devices did that, 5 of 6 runs served the candidate, until [lost ordinary jobs counted](silent-failures-pass-the-probes.md).

**Tests.** `tests/serving/test_failures.py`, with an expected failure for the silent devices, and the three former expected failures in `test_probes.py`, `test_concentrated_losses.py` and `test_decisions.py`.
