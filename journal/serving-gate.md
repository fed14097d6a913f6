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
