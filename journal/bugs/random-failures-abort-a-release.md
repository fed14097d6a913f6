# Random NaN losses abort a better release (open)

**Found by** an independent tester (a model), as a lead: with 3% of failed validations, two of three runs had one abort. A developer (a model) measured it on the state machine.

Each of a stage's 600 devices checks in once, and gains 10%. Each loss is NaN at random. The columns are before and after a stage [sampled by rank](frequent-devices-fill-a-stage.md), with the same seeds.

| NaN losses | The gate knows that share from | Aborts before | After | Requests before | After |
|---|---|---|---|---|---|
| 3% | 1,024 reports | 1 of 100 | 1 of 100 | 104 | 338 |
| 3% | No report | 21 of 100 | 30 of 100 | 77 | 248 |
| 0.3% | 1,024 reports | 0 of 50 | 0 of 50 | 46 | 178 |
| None | | 0 of 10 | 0 of 10 | 32 | 135 |

So the bug is older than that change, which added nine aborts in the second row and removed none. The Python client also sends such a NaN now, where it [sent nothing](failed-validation-is-no-report.md).

**Cause,** from reading. Without a failure of the stable model on record, the release's first one counts as unexplained, which aborts at once. Otherwise [the test](stage-counts-random-failures.md) is repeated after each report, and errs at its own rate.

**No fix was tried.**

**Test.** The expected failures of `test_random_non_finite_losses_abort_no_better_release`.
