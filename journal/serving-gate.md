# One gate for the served model

## Problem

Release 0.3.0 had three checks: the default policy's own, the validation gate and the hook's. The manual listed 18 ways in which the served model still got worse. The policy's check compared losses of different times and different devices, so a daily cycle hid faulty firmware (+15%), and a seventh of the devices reporting let the loss triple. It also held a cold start for 1.5 to 3 hours.

A prototype gave each sampled device its own probe job. It served a faulty model at 3.55 times the loss, accepted nothing on one task, and needed a protocol in which one version has several digests.

## Design

| Question | Choice | Rejected |
|---|---|---|
| How to probe | A probe is an ordinary version, so released firmware, downloads, base digests and the promises on versions are unchanged | A job per device: firmware that fetches `/versions/N/training` would fail its digest check |
| Where on the line | Served, midpoint and candidate, by Simpson's rule. The same jobs then give concurrent losses of both ends | Gauss-Legendre nodes measure no loss of either model. The midpoint alone misses a barrier |
| How to get slopes | One more row of the existing integer sums per probe, so replay covers them | The census's 32-value sketches: their error is many times the slope |
| Who does not answer | The start of each probe is logged, so non-response is observed | Inferring it from updates, which cannot show a device that has never finished |
| Probes' updates | Weight 0, hidden from the policy. Any policy can be gated | Training on them needs each policy to know their base |
| Other policies | No probes by default: a user who names FedBuff expects FedBuff | |
| The hook | The record holds the loss of each call. One pure review tells the publisher which call is next, and the state machine repeats it, so a record with another decision is invalid | A record per call: up to 30 commits for each version |

## What each rule is for

Figures are single runs on design seeds, from the property tests and the `scale` cases.

| Rule | Without it | With it |
|---|---|---|
| The typical slope must gain at the full confidence level | At half of it, a model 26% worse passed under faulty firmware | Withheld |
| Losses must confirm slopes | Slopes of -8 standard errors served a model 54% worse, where 8% of the devices had 100 times the loss | Withheld |
| The candidate's losses must have the fleet's tail | A sample without those 8% showed -85% for a true +89% | Withheld |
| That rule is waived once the fleet's recent loss is under half of the served one | Losses that converge to 0 look like a tail, so the manual's task served nothing | Served after 60 minutes |
| An update's norm is limited to 3 times the 80th percentile | At 10 times, a tenth of reversed updates blocked a gain of 90% | Served |
| Refuting confirmed slopes takes 48 losses and 2.8 standard errors | 19 losses refuted them by chance, and the next acceptance took 142 minutes | Accepts every 2 to 30 minutes |
| A trial takes at most 128 probes plus 1/64 of the updates | At 1/8, one trial spent 137 minutes on an outdated candidate | |
| A minority's losses only refute | With a seventh reporting, nothing was served in six hours | A gain of 10% |
| A probe version ends when its arm is full | Versions of 40 jobs made every trial cost 100 to 150, one per 20 minutes | 30 to 60, one per 4 to 8 minutes |
| Slow devices that the census shows alike are not awaited (measured with the previous rule) | 114 minutes to the loss of minute 60 | 66 minutes |
| A likely gain may be accepted within a total of 3% | A rare group's gain of 4.5% stayed insignificant for ten hours, although every device validated | Served |
| Training restarts from the served weights at four times their loss | A diverged run stayed at 63 times the starting loss for eight hours | It ends at FedBuff's loss |
| Each arm needs devices with long gaps, and losses are adjusted to the weighted mean | An unweighted adjustment showed -18% for a true +12% | Withheld |
| No trial while running statistics lag | The served loss rose 7 to 9 times | Under 1.05 |

## Wrong guesses

- **That the fast half can reject.** Where the gain lay with slow devices, it called gains of 40 to 68% `not_better` for two hours. It can now only accept.
- **That slow devices' stale updates suffice as their vote.** They work under `fedpace-3`. Under a policy whose training weights oscillate, classes with the same data showed +6 and -5 standard errors at once. The census's clusters decide first.
- **That losses could always bound the harm.** One minibatch's loss varies by 45 to 250% of the mean, so ruling out 5% takes over 1,000 probes. The bound is 8% at 1.5 standard errors, pooled over trials, which trades M3 against M2.
- **That drift lag could be removed.** `fedpace-3` served its newest average on evidence about earlier ones. The gate serves only weights that it has measured, which takes one round trip plus half of the time between trials.

## Open

- Confirmed slopes are trusted until losses refute them. With a very heavy-tailed loss they cannot: on `bearing`, slopes of -9 standard errors accompanied a rise of 10% in one run.
- Slow devices with their own data, and firmware without deadlines, cost an hour per trial until their first updates arrive. No evidence about them exists sooner.
- Slopes alone are not safe under faulty firmware. On the held-out `hazard-3`, slopes of -2 standard errors accompanied a rise of 85% in one trial. With a seventh reporting, a trial has about five losses, too few to refute that; pooling them across trials was not tried. With all losses, the same run stayed at 1.00.

## The bound on the gain that excuses the median's cost

After the regression estimate of the arms' losses had narrowed their errors, a test of a minority with
wrong targets failed: the majority's loss rose 5.8 times with seed 1. One trial refused the candidate, and
the next accepted a similar one, because the median's cost happened to be estimated 3% under a quarter of
the gain. The gain's bound went from one standard error to three.

| Source | Peak ratio of the majority's loss, seeds 0 to 9, where above 1 |
|---|---|
| Release 0.3.0 | 4.8, 6.1, 4.6 (seeds 2, 3, 6) |
| One standard error | 5.8, 4.9, 5.0, 4.9 (seeds 1, 2, 3, 6) |
| Three | 4.9, 4.7, 4.7 (seeds 2, 3, 6) |

That only restores the earlier level, and was chosen with the failing seed in view. The test's two seeds
hide that three of ten fail in both releases. With seed 6, the accepted trial had sampled so few of the
minority that its mean loss no longer dominated the median. The rule has no memory of earlier refusals.

## Biased slopes

These results are under the two-loop policy. A harness logged every trial's reports beside the true
losses of both models, so rules could be compared on the same trials. Figures are single design runs.

| Cause | Evidence | Rule | Before | After |
|---|---|---|---|---|
| A faulty fifth biases a trimmed mean by about 0.4 deviations | Its cosines lay about 10 deviations from the others' | `arms.py` sets that cluster aside | `residual-1` without losses: 1.074 | 1.000 with a seventh or all losses; without any, not rerun with the final bound |
| Under local Adam, all slopes stay favourable while the loss rises | Scores of -7 to -20 for steps of +1 to +3% | `loss_level.py` | With losses: `mlp-2` 1.074, `embedding-1` 1.094, `bearing` 1.068 | 1.000, 1.025, 1.010 |
| The same with a seventh reporting | The census found 43 reporters unrepresentative, so they were ignored | A risen level makes them count | `mlp-2` 1.092, `normalized-1` 1.065 | 1.032, 1.000 |
| The majority's rule needed the minority in each sample | | It uses the ordinary losses and a lower quantile | 3 of 10 seeds near 4.8, under `fedpace-3` | 0 of 12 |
| Jobs on diverged weights were applied after a restore | The loss reached 10^10, and every upload then exceeded the norm's bound | They get the weight 0 | Never recovered | A gain within 200 ticks |

Wrong guesses:

- **That weighting slopes by their losses removes Adam's bias.** The weighted slopes were as favourable as the plain ones.
- **That a rise of the level suffices.** On `embedding-1`, the training loss stayed flat while the test loss rose 10%. The level must therefore also follow half of the claimed gains.
- **That all ordinary losses can form the level.** Slow devices' first updates have the initial model's loss, and looked like a rise for an hour.
- **That the level may suspend every fleet's slopes.** A drift raises it too, and the lag grew from 6% to between 7 and 16%. Fleets whose norms fall with the loss are exempt.
- **That falling norms mark a valid minority.** A wrong weight decay shrank the norms too, and 8% passed. They must also be large.
- **That unconfirmed slopes can be trusted from the start.** At minute 21, a sample lacked the hourly devices, and 11% passed. They now wait an hour. That rule and the limit of the slow classes' trade to a series of gains were each added after that same test failed.

Local Adam without any loss stays undecidable: `mlp-2` rose 11% with a faulty fifth.

## Delay

The figure is the time until the served model holds a loss, over that of the same run's candidates, for the losses of hours 1, 1.5 and 2. There are no deadlines, and the seed is 0. The changes were made together, so their separate gains were not measured.

| Case | Validation, before | After | Probes, before | After |
|---|---|---|---|---|
| `autoencoder-correlated` | 1.25, 2.4, 1.85 | 1.05, 1.03, 1.05 | 2.7, 1.8, 1.8 | 1.15, 1.23, 1.08 |
| `keyword-correlated` | 1.35, 1.07, 1.4 | 1.1, 1.1, 1.05 | 2.5, 1.67, 1.3 | 1.75, 1.37, 1.27 |
| `residual-radio_window` | 1.05, 1.07, 1.05 | 1.1, 1.07, 1.08 | 2.1, 1.4, 1.18 | 1.2, 1.17, 1.08 |
| `factorization-correlated` | 1.1, 1.1, 1.15 | 1.1, 1.07, 1.08 | 1.3, 1.27, 1.27 | 1.25, 1.17, 1.1 |

The causes, from the trials' logs:

- With validation, the fitted fast cohort lost a few percent of a tiny loss, and vetoed a gain of 37% for an hour.
- When a few more requests than usual were lost, a trial waited 15 minutes for their timeout.
- Gains of 10% had errors of 10% in 100 reports. Large fleets now spend more of their report budget.
- The medium speed class overlaps with the fast devices. Its small cost ended the slow devices' agreement, and the trial then waited an hour.
- A trial among only slow devices was cancelled as outdated before its first report, four times in a row. Its first gain went from minute 150 to 66.
- In small fleets, noisy losses never confirmed the slopes, so reporting them made the gate slower. Trusting plausible slopes took 12 development cases from a geometric mean of 1.73 to 1.61, before that trust was delayed by an hour.

Not built: overlapping trials. With only slow devices and no deadlines, the served model lags by one to two jobs, and overlap would make that one. It needs each open trial's two models in the step. The gate also did not become one test: it has more rules than before.

A model with running statistics is held while they count as lagging. With a momentum of 0.025, the two-loop policy's moving weights kept that so for three hours, and the hold then lasts up to 256 versions more.

## The rules and figures of the first gate of release 0.4.0

### Decisions

| Decision | Evidence |
|---|---|
| `accepted` | An upper confidence bound on the change of the fleet's mean loss is below 0. Or a gain is likelier than not, and the bound rules out a rise of 3%, less what earlier such acceptances may have cost |
| `worse` | The loss is significantly higher; with validation, by over `max_regression_ratio` |
| `group_worse` | The mean gains, but the named group loses |
| `not_better` | A gain is improbable, or too small to detect yet. It accumulates, and a later trial finds it |
| `too_few_reports` | Fewer than three devices reported, or not all of them if fewer validate, or not those that hold most of the loss |
| `out_of_bounds`, `no_threshold` | The loss gains, but a detection metric or the lack of a threshold withholds it |
| `cancelled` | A rollback, a pin, an import, a change of evidence, absent devices, or a newer candidate while slow devices are awaited |

The test is sequential: a trial asks more devices until it can decide. After a series of gains, 12 to 24 reports suffice. Each trial without a gain raises the least sample, to at most 64 validations or 90 probes, and the bound, to 3.3 standard errors.

Requests and reports are ledger records, and every node derives the same decisions from them. The next publication record holds each decision, and `fedpace verify` recomputes it, as well as each probe's weights and slope. `fedpace decisions` lists them, and status names the cause of a hold.

### The sample

Devices count equally, whatever their speed, check-in rate or number of rows.

| Bias | Remedy |
|---|---|
| Frequent devices are asked more often | A report counts with its device's gap between jobs, and the devices with the longest gaps must be among the reports |
| Fast devices answer first | A trial waits until under 8% of its requests are unanswered, beyond the lost ones; with probes and a gain of 50%, under 20%. The fast devices suffice if the slow ones' latest updates or reports favour the candidate too |
| Requests get lost | Those older than 95% of the latencies count as lost, unless they are too many for chance. So does an unbroken series of validation requests, as after a crash, of at most 2% of the validators |
| Offline devices do not answer | A census of up to 4,096 devices groups them by the direction and the magnitudes of their updates. While a group has stopped reporting, devices' evidence accepts nothing. After `absence_timeout_seconds`, the group counts as retired |
| Only some devices validate or report losses | They count if they are 95% of the census, or at least 30 and spread over its groups, judged over successive groupings. Otherwise probes and slopes decide. Without probes, the validators decide however few they are |
| Reports can be absurd | While they are a minority, these are discarded: non-finite losses, those above 10,000 times the median and [far from every valid loss](open-wrong-answers-gate.md#a-heavy-tailed-loss), and constant validations and error codes. A negative loss is an error code if it is a whole number, or the trial's only negative value |

### Probes

A probe is an ordinary version whose training weights are the served weights, the candidate or their midpoint. Probes take 30% of the jobs at first and in a small fleet, and 5% after 13,000 updates. A device with the `deadline` feature trains only `scheduling.minimum_sample_count` samples on one. Its update is applied with the weight 0, and the policy never sees it.

Each update gives the **slope** of the device's loss toward the candidate, and the three slopes add up to the change of the loss. Slopes are precise, but faulty firmware and long local jobs bias them. Therefore:

- The typical device's slope must not lose a tenth of what the mean gains.
- If a separate cluster of slopes has most of the gain, as under faulty firmware, the other devices must not lose a hundredth of it. A cluster with large losses, or with large and falling update norms, counts as a valid minority.
- If devices report training losses, slopes decide until those refute them. In the first hour, if a minority holds most of the loss, or after a harmful candidate, the losses must first confirm a gain, or rule out a rise of 8% over consecutive trials. If under half of the devices report losses, those can only refute.
- While the ordinary updates' losses are above their lowest level, or lag the gains that slopes have claimed, only the probes' losses can accept. This protects against local Adam, and is waived once the updates' norms have fallen with the loss, as those of gradients do.
- With running statistics, the losses always have to do that, and no trial starts while the statistics lag.

If probes find four times the served loss, the default policy restarts from the served weights, and the jobs in progress get the weight 0.

### Groups

| Group | Members |
|---|---|
| `speed:fast`, `speed:medium`, `speed:slow` | Devices whose validation arrives within 15 s, within 150 s, or later. The time of a report on fewer than 16 rows is scaled up to 16 |
| `cohort:NAME` | Validating devices that declare the name in `Fedpace-Cohort`. After 16 names, further ones share `cohort:*` |
| `majority` | The median device. It also withholds a candidate if a minority has 30 times its loss, and fitting that minority has raised its own by 70% |

A speed class or cohort withholds a candidate if it is significantly more than `max_regression_ratio` worse, counting its changes in accepted trials since the last rollback. One that stays below the fleet's loss may give back a quarter of its earlier gains, in relative terms, for a larger gain of the fleet. A trial asks more members of a rare cohort for up to `report_timeout_seconds`, unless the cohort has been improving. A group that withheld the last candidate and then falls silent withholds the next ones for up to four times as long.

### Traffic

A validation costs a device up to two downloads. A device that the data cap does not allow them is not asked. A probe replaces a job, and is downloaded in float32.

The fleet is asked for at most 1,000 validations per *age*, the time since training last made a large gain: 1,000 an hour after one hour, 42 after a day and 6 after a week. A larger fleet is asked for one per three devices, up to 10,000. Beyond that, one small trial runs every `maximum_interval_seconds`. An accepted gain of 20%, a rollback or a change of settings resets the age.

### Other events

| Event | Effect |
|---|---|
| Rollback or pin | Its version is served at once, and the running trial is cancelled |
| Pause | No device is asked, and validation reports are ignored |
| Restart, or loss of a node | The trial continues; it is part of the ledger state |
| Pruning and archiving | The served weights and the candidates stay on the nodes |
| Upgrade from 0.3.0 | That release's checks decide until the format is raised. The running trial is then repeated |

### Silent validators

Under the default policy, probes replace validators that do not report. Without probes, mode `auto` stops gating after a silence, in which downtime and pauses hardly count. Mode `required` never stops.

| Since a validator first checked in | It ends after |
|---|---|
| Devices have reported | `validator_timeout_seconds` |
| Devices were asked, and none has reported | `maximum_interval_seconds`. No check-in then starts it for four times as long, unless a setting changes |
| No validator has returned to be asked | `maximum_interval_seconds`, doubled for each earlier such end |
| The last measured candidate was `worse` or `group_worse` | Never. The status reports `validators_silent` |

### In simulations

Every device validates if the task has `validate`; `validation_share` lowers that share, and 0 turns it off. A device declares its scenario cohort. Samples, observers and saved models have the served weights, and `SimulationResult.trials` has the latest decisions.

Scoring a row with both models takes two thirds of the time of training on it, and delays the device's job. If the task has `validation_sample_count`, a device that would need over a minute scores fewer rows, at least four.

### Measured

Both benchmarks run on the virtual clock, with tasks and seeds that the gate's design did not use, except `hazard-3`.

**Delay** (`make benchmark-validation ARGS="delay --no-deadlines"`): the time to the loss that the ungated model holds after 30, 60 and 120 minutes, over the ungated time. The cases have 20,000 to 120,000 devices, and one seed. Losses are sampled every three minutes, and 4 means four or more, or never.

| Case | Validation | First gain | Probes | First gain |
|---|---|---|---|---|
| `softmax-independent` | 1.3, 1.15, 1.08 | 15 minutes | 1.3, 1.5, 1.13 | 24 minutes |
| `convolution-correlated`, whose slow devices have their own data | 1.2, 1.15, 1.05 | 33 minutes | 2.5, 1.25, 4 | 75 minutes |
| `tokens-mostly_slow` | 1.3, 1.1, 1.05 | 12 minutes | 2.1, 1.1, 4 | 60 minutes |
| `convolution-all_slow` | 1.3, 1.1, 1.05 | 36 minutes | 3.7, 1.85, 4 | 111 minutes |
| Geometric mean | 1.15 | | 2.1 | |

After four hours, the loss with probes was 1.00, 1.77, 1.00 and 1.10 times the ungated one, in that order. **With many slow devices, validate.**

**Protection** (`make benchmark-validation ARGS="faults --hours 5"`): the highest ratio of the served loss to an earlier one, on 20 cases with 300 devices and two seeds. A fifth of the devices get the fault at hour 2. Each cell has ten runs.

| Evidence | No fault | Wrong weight decay | Wrong sign |
|---|---|---|---|
| Validation | 1.002 | 1.004 | 1.001 |
| All report losses | 1.003 | 1.000 | 1.000 |
| A seventh report losses | 1.000 | 1.026 | 1.000 |
| No losses | 1.000 | 1.025 | 1.034 |

### Evaluation hook

Each evaluation also scores the served weights. If their loss has changed by more than the hook's noise, because its data changed, the best loss changes in proportion. The ledger logs both with the scores, as `best_loss` and, unless it is 0, `loss_noise_ratio`, and the losses of all calls, from which every node and `fedpace verify` recompute the decision. A noisy hook scores a version that it would withhold up to 12 times, and accepts it if every loss is below 12 losses of the served weights. If a call fails, the new version is withheld; the exception is served weights that have no score and on which the hook raises three times, while it scores the new version in between. A change of `evaluation.hook` discards the earlier scores and any candidate of the validation gate. The hook's module is imported again after any change of settings, and after a failure.

`fedpace config set DIR evaluation.hook=` removes the hook. The default policy then keeps the served weights until the gate accepts newer ones. If every copy of them is lost by then, publication stops with `publication_failing` until you restore the file or roll back.
