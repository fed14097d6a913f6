# A brief fall of a group's loss raised a problem for weeks

**Found by:** independent tester (a model), checking [the fix](trend-misses-further-groups.md) that caused it.

**How it showed.** A fifth of a fleet reported 0.3 times its loss for four hours. From the next day on, its usual loss was `training_stalled`.

**Cause.** The lowest old snapshot became the baseline, however briefly that level had lasted.

**Fix.** That snapshot serves only the test for a group, and only for one whose loss is also 2.5 times the others'. Each device counts with the lower of two later losses, so noise does not suffice.

**Still open.** A group that usually has several times the others' loss still raises the problem after such a fall. Telling them apart needs the duration of each old level, which the state lacks.

**Cost.** After a day, a lasting rise is shown only for a group that is worse than the others.

**Test.** `tests/monitoring/test_trend.py`, with an expected failure for the open case.
