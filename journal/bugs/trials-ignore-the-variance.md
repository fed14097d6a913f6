# Trials accepted worse candidates on too few reports

**Found by** a reviewer (a model), in an audit of the known issues. **Much reduced; open without reported losses.**

**Symptom.** If a few devices hold most of the loss and get worse while the others gain, a small sample lacks them, and shows a significant gain.

**Fix** (format 5).

- With a heavy tail, or after a trial without a gain, a validation continues until its standard error is 5% of the loss, or a quarter of the change. The variance carries over between trials, and the sample must have 16 effective holders of the loss. The limit is 2,048 requests, or half of the fleet.
- The first trial takes an eighth of that limit, unless it shows a gain of 30% or no gain.
- Slopes decide only with enough probes for the concentration of the recent losses, and only if the slopes without a limit on large updates rule out 3% of harm.

**Measurements.** Every candidate is 8% worse, and the cells count the runs of 40 that served one. The validation runs have 3,000 devices and last two hours. The tails were new to the audit's rule, but I added the effective count and the rule after a trial without a gain once I had seen them, which took 1, 6 and 6 to the figures below.

| Validation, tail | Before | After | Median minutes to a gain of 15%, before and after |
|---|---|---|---|
| Log-normal | 11 | 1 | 10, 10 |
| Pareto | 34 | 4 | 10, 10 |
| One in 50 has 100 times the loss | 31 | 3 | 10, 40 |

The runs of probes have four synthetic trials after a series of gains, and were also used to choose the count.

| Probes, tail | Gradients | Local Adam | No losses |
|---|---|---|---|
| A fifth has 8 times the loss | 2 to 0 | 7 to 1 | 3 to 3 |
| A twentieth has 60 times | 19 to 2 | 17 to 2 | 24 to 18 |
| Log-normal | 7 to 1 | 18 to 3 | 10 to 10 |

**Failed attempts.**

- Requiring those probes before any review delayed the rejection of diverging training, whose growing losses look concentrated. Four property tests failed.
- Without losses, the updates' norms gave the count. Harmful runs fell from 24 to 10, but a larger sample always has the suspect cluster, so runs that served a gain of 10% fell from 12 to 7 of 20.

**Cost.** These are single runs of three hours with 20,000 devices and validation, on tasks that the fix did not use. They preceded one change, which keeps the strict bound if the limit ends a sample.

| Task | Mean served loss in the second half | Requests |
|---|---|---|
| `gated` | 0.0593 to 0.0470 | 4,111 to 11,295 |
| `deep` | 0.0551 to 0.0434 | 3,848 to 11,895 |
| `theft` | 0.0327 to 0.0322 | 5,016 to 6,242 |
| `bearing` | 0.547 to 0.552 | 5,468 to 6,919 |

Where slopes decide on a heavy tail, a trial took 2 to 11 times the probes in the synthetic runs.

**Test.** `test_first_trial_awaits_the_devices_that_hold_the_loss`, `test_gains_of_tiny_losses_do_not_serve_a_rise_of_the_mean` and `test_slopes_await_the_twentieth_of_the_fleet_that_holds_the_loss`. The first and last have expected failures, as has `test_diverging_jobs_of_five_devices_are_withheld_with_every_seed`, which a median had hidden.
