# Serving on ordinary losses between trials

## Problem

Without validation, the served model was one to two trials old, and probes took 12% of the jobs. On 16 small and 5 large development cases, it needed 1.61 times the ungated time to a loss: 1.19 for the lost jobs, and 1.42 for the lag. The trials' logs showed three causes:

- A trial that awaited slow devices took 40 to 80 minutes, and asked twice if its first sample fell short. That was the stall of `convolution-correlated`: one trial ran from minute 113 to 194, while the loss fell by a quarter.
- Probes were charged when they returned. On `tokens-mostly_slow`, six trials handed out 1,100 probes within half an hour, and no trial then ran from minute 82 to 222.
- On a plateau, noisy losses could not confirm a gain of 1%, so trials were refused for hours.

## Design

The inference weights average the training weights over 8% of their age, and every ordinary update reports the loss of the training weights for free. In traces of a faulty fifth of the devices, those losses usually rose sooner and faster than the loss of the average. So:

| Rule | Reason |
|---|---|
| A trial with a significant slope gain lets the losses serve until the age has doubled, for at most `maximum_interval_seconds`. Any refusal ends that | Losses compare different times, so a daily cycle could otherwise hide a fault for good |
| The level plus two standard errors must be below 1.05 times the level at the served weights | Noisy losses then serve only during a steep fall |
| The level needs 256 losses | With 120, its window was three times the average's, and `normalized-3` rose 23% in the replay below |
| A candidate waits for 32 losses on later versions | The evidence then covers it, and the census gets time to notice an outage |
| A declared cohort that has missed five contacts stops it | The losses of the present devices fall during an outage |
| While the level is not rising, trials verify the served weights against the last measured ones, at half the share of the jobs | The newest candidate is too close to measure. Without the condition, a drift stopped the losses but not the saving, and the lag rose from 7% to 16% |

## Options

The choice of the served version does not change training, so rules were replayed on recorded runs of development cases: 21 without a fault, and 37 to 79 with a faulty fifth or a regional outage, more for the later rows. Delay is the time to a loss over that of the run's own candidates.

| Rule after an accepted trial | Delay, small fleets | Large fleets | Worst rise under a fault |
|---|---|---|---|
| None | 1.50 | 1.67 | 1.04 |
| Serve everything until the age has grown by a quarter | 1.24 | 1.48 | 1.35 |
| Serve everything until a refusal | 1.15 | 1.06 | 1.86 |
| Serve while the updates' squared norms do not rise, which needs no losses | 1.28 | 1.34 | 1.14, since a wrong decay shrinks them |
| Serve while the losses do not rise, at once | 1.22 | 1.22 | 1.34 |
| The same with the rules above | 1.32 | 1.27 | 1.04 |

A veto on the latest 8 to 32 losses changed no run's peak by more than a point, and was not built.

## Results

The first design runs took the 21 cases from 1.61 to 1.44 times the ungated time, and the probes from 12% to 8% of the jobs. On `convolution-all_slow`, the first trial had spent 44 minutes on the candidate of a single update. Waiting for 32 updates, and spreading the queue over a job's delay, took it from 2.3 to 1.76.

These runs came afterwards, with one seed. Other changes of the gate and the policy lie between the columns.

| Benchmark | Before | After |
|---|---|---|
| `benchmarks.validation delay --no-deadlines`, probes; three of its four cases were design cases with another seed | 2.1 | 1.44 |
| Its `convolution-correlated`: the loss after four hours, over the ungated one | 1.77 | 0.99 |
| Its first gains, in minutes | 24, 60, 75, 111 | 39, 60, 84, 75 |
| `benchmarks.policy development --reporting loss`, all 35 cases; release 0.3.0 has 0.70 | 0.64 | 0.76 |
| The pretrained ones; release 0.3.0 has 0.68 | 0.48 | 0.61 |
| `benchmarks.validation faults --hours 5`: runs over 1.05, of 120 | 0 | 1, at 1.078 |
| `benchmarks.outages --faults region`, without validation: the worst of 20 runs | | 1.001 |

The run at 1.078 is `graph-1` with reversed updates. It stays at 1.000 if the losses serve nothing. [The reference](#the-reference) explains it.

Without reported losses, nothing is served between trials. `convolution-correlated` then still stalls: its slow devices gain at the typical device's expense, as faulty ones would, and candidates that were 22% and 43% better were refused.

## The reference

Three runs rose through the ordinary losses. `graph-1` is a held-out case and was looked at; the rules were chosen without it.

| Run | Peak | Cause |
|---|---|---|
| `normalized-3`, reversed updates | 1.105 | The reference was the level at the trial's start, which lagged a steep fall by 17% |
| `graph-1`, reversed updates | 1.078 | The fault had raised the level by half when a trial began, and its acceptance raised the reference with it |
| `convolution-all_slow`, no fault | 1.062 | With jobs of 40 minutes, the level consisted of versions before the candidate. Its own 47 losses were 3.5% higher |

Rules were replayed on 70 recorded runs of development cases, also with a trust that never ends. The cost is the mean served loss of the large fleets.

| Rule | Runs above 1.05 | With endless trust | Cost |
|---|---|---|---|
| None | 2 | 6 | |
| The reference follows the level's upper bound down, at 1.5 standard errors or at 1 (31 runs) | 2 or 1 | 2 or 1 | 2.3% or 7.6% |
| A: it follows the level until the served version has 32 losses | 1 | 1 | 0.14% |
| B: an acceptance cannot raise it, unless the probes' losses have overruled the level | 2 | 6 | 0 |
| A and B | 1, and the next peak is 1.022 | 1, and 1.025 instead of 1.037 | 0.14% |
| A, B, and the candidate's own losses are within a standard error of it | 0 | 0 | 0.05% |
| A, B, and they are compared with the served version's own losses | 1 | 1 | 0.1% |

The last rule but one was kept. With precise losses it refused the majority's cost of 3% for a gateway cohort's gain, whose class then ended 3% above its test's limit. A candidate therefore also passes if its first 32 losses rule out a rise of 5%.

**A gateway's cohort.** With a period of two hours, the losses kept serving once the hour's hold had ended, while training forgot the cohort. They now serve one candidate per batch.

| Rule | Peaks of seeds 0 and 1 |
|---|---|
| Before the rules above; with them | 1.011, 1.070; 1.001, 1.051 |
| Nothing further is served while the cohort is away | 1.035, 1.050: its return released the oldest candidate |
| Nothing is queued either, until half an hour after its return (kept) | 1.004, 1.000 |

**A trial without a finding.** On `convolution-all_slow`, a trial of two models that differed by 1% ended `not_better` at a score of -0.1. That ended the trust, and nothing was served for 50 minutes. A refusal with a score between -2 and 2 now leaves the trust as it is, unless the level may have risen. The time to the loss of hour 2 went from a miss to 1.33 times the ungated one. The rule was written after reading that run of the delay benchmark, so the run is no independent evidence for it.

## Lag under a drift

A drift raises the ordinary losses as a fault does, so they serve little. The figures are the served loss over the ungated one, in the drift tests of `test_serving.py`.

| Rule | 100 devices | 400 slow devices, two seeds | Cost |
|---|---|---|---|
| Trials alone | 1.15 | Between 1.05 and 1.10 | |
| As shipped | 1.11 | 1.06, 1.07 | |
| Serve everything until a refusal | 1.007 | 1.003, 1.001 | A rise of 86% under faulty firmware |

The wait after a start, a rollback or an upgrade is undecidable until each device has trained again, as `tests/serving/test_undecidable.py` shows.

## Samples that held or misled a trial

| Symptom | Rule | Result |
|---|---|---|
| 8% of the devices had 90% of the loss, and an arm had one of them | If the mean loss is five times the median, unconfirmed slopes need 96 probes and a significant gain of the losses | Rises over 10% in 2 of 10 seeds before, and none after. The sample size alone left 3 |
| Noise made a slow rise look like changed data | That test ignores the gains that slopes have claimed | A peak of 1.10 became 1.046 |
| After crashes, 4 of 171 validation requests stayed unanswered, and none replaced them | Replacement continues while the latest 48 were all answered | Decided |
| A device took probes and never uploaded | After three unanswered ones, the trial leaves it out | Decided |

## Strata by latency

In a fleet of 300 whose slow 30% have an opposite optimum, 2 of 12 seeds without reported losses served 1.39 and 1.10 times the starting loss, and 1 of 12 with them 1.11. The strata used only a device's previous gap, which says little about its speed:

- **First trial.** Every first job counted as a long gap, with a weight of the fleet's age. Later requests reached only fast devices, at twice that weight, and 8 of 83 probes were excused as unanswered. Slow devices had 6% of the weight.
- **Second trial.** Fast devices that had skipped a check-in filled the stratum of long gaps. The middle arm had no slow device, so the score was -5.1.
- **With losses.** The candidate's arm had fewer slow devices than the served arm, which looked like a gain.
- **No correction.** A trial compares with the served model, not the start, and later candidates were no better.

Each arm's probes with at least half the census's 95th percentile of delays now get that class's share of the fleet, including devices whose first job is overdue. The trial waits for two per arm.

| Attempt | Result |
|---|---|
| One such probe per arm | One seed stayed at 1.10: a borderline fast device had its arm's whole stratum |
| Two per arm, in every fleet with unequal delays | Peak 1.00 in 28 runs, but a fleet with short jobs ended at 1.036 times FedBuff's loss, over its limit of 1.02 |
| Only if an arm has under half the share; only if slow devices are not alike | The same 1.036 |
| Only if the whole sample has under half the share | 1.11 with losses remained, and 1.129 for short jobs |
| Only if that percentile exceeds the median gap (kept) | Peak 1.00 in 40 runs and 0.987 for short jobs, but one seed with a large gain served nothing in 5.5 hours |
| The second probe is awaited only in arms with unanswered requests | That seed served nothing in four hours |
| The median gap's condition, and a timeout of twice that percentile | Peak 1.00 in 12 runs, and that seed is served at minute 167, as before. Promising, but its run of the tests was incomplete |

The cost, with a large gain and no reported losses: of eight seeds, five were served at the same minute as before and one 16 minutes later. The seed of minute 167 got nothing in 5.5 hours, and the first trial of one of minute 52 was cancelled. [A later change](probe-samples.md) ended those stalls.

## Wrong guesses

- **That a steep fall makes unmeasured weights safe.** After a fault, the loss rose about as fast as it had been falling.
- **That a gain of 50% excuses a fifth of unanswered probes.** `convolution-correlated` was served at 1.075 times its starting loss with a measured gain of 60%. That rule is gone, which delays a first gain by up to 25 minutes. The same candidate still passed at minute 46, also when the slowest reports stood in for the missing ones, so that reweighting was dropped. Without reported losses it is served for three minutes, at 1.09. It was not measured again with the strata by latency.
- **That the sketches show an outage sooner than the census.** The shift of their mean over 48 updates stayed within its usual range on `appliance-outage`, whose loss rose 20% meanwhile.
