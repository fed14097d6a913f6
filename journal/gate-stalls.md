# Stalls of the gate, and the first minutes of an outage

Figures are single runs on the virtual clock, unless they name a fault scenario. Each cause was found by logging every trial's requests, reports and estimates.

## An unlabelled region goes offline

On `appliance-outage` without cohorts, the outage starts one hour after a cold start, and the census notices it after 16 to 20 minutes.

**Wrong guess: that the harm is learned during the outage.** With seed 1, the first harmful acceptance (+6.6%) came 116 s after its start, and that candidate had been published before it. Candidates that trade one group's loss for another's are common, and only the region's reports had withheld them. An alarm must therefore come within one trial.

The census gets under one contact per second there, but the nodes see six check-ins. They now log that count every 10 s. `census/check_in_rate.py` finds a step down, and the gate then accepts nothing for up to 30 minutes, in which the census decides.

| Peak ratio of the served loss | Validation, seeds 1 to 3 | Probes and losses, seeds 1 and 2 |
|---|---|---|
| Before | 1.27, 1.18, 1.22 | 1.28, 1.25 |
| The census's alarm at 4.5 instead of 10 | 1.27, 1.13, 1.03 | Not run |
| A drop of check-ins (chosen) | 1.00, 1.03, 1.00 | 1.055, 1.00 |

The lower threshold also raised seed 1's mean logarithmic loss from -0.95 to -0.63, probably through a false absence. The last row has later changes of the probes and the policy too; without them, the second detector below gave 1.00 three times, 1.06 and 1.02.

**Admission changes the rate too,** which caused every false alarm. The last two columns use the check-in times of 12 fleets over eight hours, with two phases of the intervals, and three outages in each. The final constants were chosen on them.

| Detector | False holds | 30% found and held for 9 minutes; median delay | 18% |
|---|---|---|---|
| The latest window against the mean of eight earlier ones | 30 minutes in both cold starts | | |
| That after 36 minutes of history, with the history's variance (`0f68bcb9`) | 30 minutes from minute 68, with 40,000 devices | | |
| It must also be a step from the previous window (`c1d8d933`) | 3, of at most 2.2 minutes | 32 of 36; 98 s | 15 |
| Against the two minutes before it, with the variance of successive differences, at 3.5 standard errors | 14, of which 3 took 30 minutes | 36; 30 s | 20 |
| At 4.5 | 0 | 31; 30 s | 11 |
| At 4, and confirmed by the next two minutes (chosen) | 1, of 2 minutes | 33; 30 s | 16 |

The second detector was merged after runs with only 20,000 devices, and delayed the larger cases by 30 minutes. On a synthetic ramp of 27% in 15 minutes, the chosen one held for 2 minutes in 2 of 120 draws, and for 30 minutes in one further draw.

**Cost.** A harmless outage of over about a sixth of the check-ins also holds the model for 30 minutes. The rule misses a smaller one, a gradual one, and any in a fleet with under about four check-ins per second or in the first 36 minutes.

## No newer model after a region's return

`benchmarks.remote_outage` served nothing in about 400 versions after the return. A simulation with its settings, 3,000 devices and a served model 4.5% above the optimum reproduced that: the next gain came 70 to 130 s after the return with two seeds, or 200 to 400 versions. The first trials rightly found candidates that still lacked the region, since the inference weights are an average. The benchmark ends one pass of the fleet after the absence. So that is no bug.

The same simulation showed one, in a rule that is newer than those runs. A device whose first update the outage had held got the outage's length as its usual delay. A trial of probes then waited for responses with such a delay, which never came: 69 s instead of 6 s there, and over half an hour at the default timeouts. A response now also counts as slow if the census takes its device for slow.

| Option | Why not |
|---|---|
| Ignore delays above two hours | A shorter outage has the same effect |
| Limit a first delay by the fleet's | It would underestimate the first slow devices |
| Ignore the delays of a burst | A gateway's batches look the same, and their delays are real |

## Weeks without an acceptance

The month of 18,000 meters under 2 MB served nothing new on days 7 to 12 and 15 to 26. Trials ran every six hours, and **the candidates were worse**: by 3 to 32%, with the fast cohort up to 57% worse and the slow one slightly better. In reports from the first days, the harm lay in one class with 13% of the fleet. Its loss was 1.7 to 3 times the served one, but its updates hardly pointed back.

| Change | Longest run of days with one served version |
|---|---|
| None, 18,000 meters | 12 in 31 days |
| The same with the final gate | 11 in 31 days; the loss ended at 0.001787 instead of 0.001770 |
| The radius shrinks by 0.7 after four worse candidates | 9 in 19 days, and still open; the loss was 6% higher |
| No clipping | 5 in 10 days, and still open |
| No weight decay | 3 in 10 days, and still open |
| None, 1,800 meters and a smaller model, 12 days | 5 and still open; candidates up to 40% worse |
| That with a cap of 50 MB | 5; up to 46% |
| Leaky ReLUs | 3; up to 37% |
| No deadlines | 10; up to 46% |
| A local learning rate of 0.1 instead of 0.3 | 2; at most 7%, and the final loss 12% lower |

So neither the gate nor the cap is the cause. Local training at that rate is probably unstable for that class, so that its updates no longer follow its loss. No change of the coordinator that was tried helps.

## Lost validation requests

A replay of `lost_validations` showed trials of 20 to 33 s with one to five lost requests. A trial replaces those in steps of a third, and each step waited for the next timed review, 9 s later, in a fleet that reports within 0.1 s. Timed reviews now follow the trial's median latency.

| One run each, seed 1, on shared cores | Faults | Trials after a lost request; 33 are required | Longest gap |
|---|---|---|---|
| Before | 17 | 36 | 15.2 s |
| After | 20 | 82 | 12.3 s |

An earlier run was stopped, because its source changed under it. Counting a request as lost after four times its device's last delay was not built: a probe or a deadline makes that delay short on a slow device.

## The delay with validation

The served model lags by one and a half trials, and a trial takes the 1 to 3 minutes that half or all of its devices need. The table has the served model's mean age in minutes 30 to 100, on cases that the benchmark does not use.

| Case | Before | A, B and C | Also D |
|---|---|---|---|
| `residual-independent` | 3.16 | 2.63 | 2.52 |
| `keyword-correlated` | 6.03 | 5.04 | 5.04 |
| `autoencoder-all_slow` | 8.49 | 8.28 | 8.28 |
| `forecaster-mostly_slow` | 11.0 | 11.0 | 11.0 |

- **A, kept:** the fast half decides if the census shows the slow devices alike, as with probes.
- **B, kept:** waiting for further reports counts as free for 1% of the gate's age, not 3%.
- **C, rejected:** a candidate that is shown harmless does not raise the strictness. A slow degradation was then followed to +4.9%, against a test's limit of 2%.
- **D, rejected:** after a gain, accept a harmless candidate within one standard error of 0. It gains little.

A and B were not measured alone. An awaited cohort now gets at most 48 unanswered requests: one trial had asked 890 devices, whose cost delayed the next by 8 minutes. That is in all three columns.

| `python -m benchmarks.validation delay --no-deadlines` | Before | After |
|---|---|---|
| `softmax-independent` | 1.3, 1.2, 1.15 | 1.2, 1.1, 1.125 |
| `tokens-mostly_slow` | 1.2, 1.1, 1.075 | 1.2, 1.1, 1.05 |
| `convolution-all_slow` | 1.3, 1.1, 1.075 | 1.3, 1.1, 1.05 |
| Geometric mean of those | 1.16 | 1.13 |
| `convolution-correlated` | 2.2, 1.1, 1.0 | 2.6, 1.3, 1.025 |
| Geometric mean of all | 1.21 | 1.22 |

**The last case misses the goal by design.** Its first hour's candidates are up to 200% worse than the initial model for the slow cohort, so they are `group_worse` although the mean gains 30 to 50%. That ended at minute 65 in one run and 76 in the other. The gate cannot know that the initial model is untrained. Why `35832b17` measured 1.2 there was not examined.

The first trial takes 10 to 18 minutes, because a lost request looks like a slow device until the first ones time out. Overlapping trials would remove a third of the lag, and were not built.

## Two rules that stay

| Issue | Attempt | Result |
|---|---|---|
| Skewed batch normalization without any loss | Slopes alone accept no model with running statistics | The peak fell from 2.10 to 1.00, but an untrained model stayed at its initial loss instead of 0.29 of it |
| Most devices lose while the mean gains far more | No gain justifies a cost to the median device | A rare class was never served, in `test_rare_class_is_served_although_it_multiplies_a_median_loss_near_zero` |

## A heavy-tailed loss

`gated` with validation stalls with and without these changes. The policy and the probes changed between the columns too.

| Seed | Longest time without an acceptance in six hours, before | After | Final loss, before | After |
|---|---|---|---|---|
| 1 | 106 minutes | 247, and still open | 0.040 | 0.057 |
| 2 | 131 | 193, and still open | 0.038, **9% above an earlier served one** | 0.045 |
| 3 | 159 | 185 | 0.041 | 0.035 |

Consecutive trials are pooled by their sample sizes, so one with an error of 220% raised the pooled error threefold, and later trials remove it only slowly. Weights by the inverse variance would favour samples that lack the large losses. Nothing was changed.

### Why the pooled test does not accept

**Wrong guess: that the pool loses evidence.** Decisions record the estimate with large reports limited, but the pool uses the unlimited mean. The concentration was above its threshold, and the pooled bound is 2.2 standard errors at any strictness. Recomputing the longest stall of each seed from its reports shows that no decay or reset is the cause:

| Seed | Trials | With a limited gain; an unlimited one | Best pooled score, unlimited: decay 0.9; none | Limited, decay 0.9 |
|---|---|---|---|---|
| 1 | 30 | 23; 13 | -1.6; -1.5 | -4.8 |
| 2 | 33 | 32; 19 | -1.8; -1.9 | -5.6 |
| 3 | 33 | 23; 18 | -1.9; -1.8 | -5.0 |

Three quarters of the reports have only four rows, and their differences have a standard deviation of 0.14 to 0.18, against a mean loss of 0.05. The pooled standard error is therefore 6 to 8% of the loss at the end of a stall. On all validation rows, the candidates of seeds 2 and 3 gained at most 20%, and at most about 10% in the first 80 minutes. The limited estimate cannot decide alone, since it hides a rise of the few large losses.

Seed 1 is only partly explained. Its reports pooled to -0.0001 ± 0.0033, but at minutes 198, 234 and 270 the change on all validation rows was -0.010, -0.013 and -0.013, and on each device's first four rows -0.004, -0.010 and -0.012. Chance and a bias of the sample were not told apart.

Three changes were tried, each alone, on seeds 1 to 3 for six hours. The served loss was sampled every nine minutes. The last column is `HeavyTailDriver(1.03, seed)` of `tests/serving/test_loss_tails.py` on 70 seeds, in which every candidate is worse.

| Change | Longest time without an acceptance, in minutes; + is still open | Mean served loss after two hours | Final loss | Largest rise | Harmful runs above +5%; the worst |
|---|---|---|---|---|---|
| None | 247+, 193+, 185 | 0.0565, 0.0485, 0.0473 | 0.057, 0.045, 0.035 | 0 | 5; +9% |
| The pool is rescaled when its unit, `mean_loss`, falls | 247+, 193+, 85 | 0.0565, 0.0485, 0.0470 | 0.057, 0.045, 0.038 | 3% | Not run |
| A pooled bound of 1.5 | 149+, 81, 155+ | 0.0475, 0.0413, 0.0459 | 0.048, 0.038, 0.043 | **12%** | 7; +9% |
| Up to four times the validations, in proportion to a concentration above 4 | 184, 172+, 110 | 0.0533, 0.0453, 0.0471 | 0.040, 0.042, **0.041** | 0 | 6; **+70%** |

**None was shipped.** The last one used 23 to 53% more reports, and passed `tests/serving` and the property tests of unequal and unrepresentative losses. It still stalls for three hours, and the expected-failure test still fails. The cause of its one run at +70% was not examined.
