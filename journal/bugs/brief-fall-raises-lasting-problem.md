# A brief fall of a group's loss raised a problem for weeks

**Found by:** independent tester (a model), checking [the fix](trend-misses-further-groups.md) that caused it.

**How it showed.** A fifth of a fleet reported 0.3 times its loss for four hours. From the next day on, its usual loss was `training_stalled`.

**Cause.** The lowest old snapshot became the baseline, however briefly that level had lasted.

**First fix.** That snapshot serves only the test for a group, and only for one whose loss is also 2.5 times the others'. Each device counts with the lower of two later losses, so noise does not suffice. A group that usually has several times the others' loss still raised the problem.

**Second fix** (format 5). The baseline falls only to a level that has lasted for a third of the panel's age, or for four days. It then takes the highest snapshot of that time. After 25 days, a higher level replaces it in the same way, so a fall cannot become the baseline by an expiry either.

**Cost.** After a day, a lasting rise is shown only for a group that is worse than the others, and only from a level that had lasted. In a fleet's first four days, a quiet weekend is a third of its history, and still counts as a lasting level. The state has one more snapshot, at most 4 KB.

**Test.** `test_return_from_a_brief_fall_is_no_lasting_problem` and the following test in `tests/monitoring/test_trend.py`.
