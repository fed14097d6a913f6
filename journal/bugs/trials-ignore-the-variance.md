# Trials accepted worse candidates on too few reports

**Found by** a reviewer (a model), in an audit of the known issues. **Open only for a hundredth of the fleet, or about ten devices.**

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

**Test.** `test_first_trial_awaits_the_devices_that_hold_the_loss`, `test_gains_of_tiny_losses_do_not_serve_a_rise_of_the_mean` and `test_slopes_await_the_twentieth_of_the_fleet_that_holds_the_loss`. The first has an expected failure.

## The remaining causes

[The results](../served-model-limits.md) are on new seeds. The counts here are of the design runs.

| Cause | Fix | Harmful runs, before and after |
|---|---|---|
| Only confirmed slopes awaited the tail. Losses accepted on two other paths, and the test for a heavy tail ignored the top 3% | Above a concentration of 2.5, every path awaits up to 768 probes, and the bound is 2.8 standard errors. A gain of 30% of the mean loss is exempt from the new conditions | One in 50: 40 to 2 of 80 |
| Simpson's rule gives the outer arms a sixth of the weight | Equal weights must rule out harm too | With the above, Pareto and local Adam: 18 to 2 of 80 |
| Without losses, nothing showed the tail | The ordinary updates' squared norms do | One in 20: 40 to 0 of 80 |
| A first validation of 188 reports lacked the tail, as did trials of 20 after large gains | A gain under 30% needs a quarter of the limit in all, and a larger gain lowers that sum | One in 50, after large gains: 7 of 80 to 0 of 40 |
| A sample without the large rises also has too low an error | The degrees of freedom are the holders'. After a refusal, or without the known tail, the earlier variance applies | Log-normal, 500 devices: 4 to 0 of 40 |

With the norms, gains were at first served in only 2 of 20 runs, because a large sample always has the suspect cluster. A cluster is now valid if nine tenths of the others gain about the same share of their squared norm, which restored 20 of 20. Diverging jobs of five devices now peak at 1.00 on all 12 seeds.

**Failed attempts.**

- 448 reports for every fleet, with a sum that every gain lowers, delayed fleets without any tail, and failed seven tests.
- A wider bound for skewed slopes of equal losses only went from 16 to 13 of 80 runs, and was dropped. There, a tenth of the fleet doubles its loss, and a trial has 30 probes.

**Regression.** The PyTorch example's test failed once in CI, with an accuracy of 0.86, and passed in seven reruns. Presumably, losses of the initial weights looked like a tail, so its second trial outlasted the run. A synthetic trial shows that wait. For a model with running statistics, a significant gain of 30% of the sample's own loss is therefore exempt too, as it was before. Exempting every model brought back the two expected failures of the wait after a rollback, which these changes had ended, perhaps by chance.

**Cost.** A large fleet's first validation of a small gain takes 512 reports instead of 256. With a heavy tail and no losses, a gain took 270 to 1,100 probes instead of 70 to 130. With 500 validators and ten holders, 5 of 10 runs served a gain of 15% within six trials; with eight trials, all had before.

**Tests.** `test_losses_await_the_fiftieth_of_the_fleet_that_holds_the_loss`, `test_small_trials_of_large_gains_do_not_rule_out_a_tail`, and three former expected failures.
