# Ways in which the served model got worse

## Verdicts

| Case | Verdict | Evidence |
|---|---|---|
| +8% on `gated-mostly_slow`, with validation | Fixed | `tests/serving/test_loss_tails.py` |
| +7% on `appliance-outage`, and +21% with probes | Fixed for declared cohorts and labels | `tests/serving/test_outage_start.py` |
| The same outage without either | Two fixes failed; a later one covers large fleets | Below, and [the drop of check-ins](gate-stalls.md) |
| Outage of a region of a few devices | Two fixes failed | Below, and [the census](census.md#small-regions) |
| +37% with a wrong weight decay and no losses | Fixed in 39 of 40 seeds | `test_smaller_gain_of_the_others_counts_only_if_losses_can_refute_it` |
| Local Adam without losses | Undecidable | `test_signs_of_gradients_without_losses_cannot_decide` |
| Batch normalization, without losses in evaluation mode | Undecidable | `test_losses_in_training_mode_cannot_decide_for_both_kinds_of_firmware` |
| A regression on a few devices or rare rows | Undecidable | `test_devices_beyond_the_report_budget_cannot_decide` |
| A minority's wrong data, or its gain at the cost of most devices | Undecidable | `test_no_model_suits_both_a_valid_minority_and_a_faulty_one`, `test_validation_cannot_tell_a_minority_with_wrong_targets_from_a_valid_one`, and [the failed fixes](bugs/minority-with-wrong-data.md) |
| Overfitting without validation, and a fleet of a few devices | Undecidable | `test_no_model_suits_both_the_training_rows_and_other_data` |
| `training_stalled` on a daily cycle's first day | Undecidable | `test_first_half_day_cannot_tell_a_daily_cycle_from_a_fault` |

Rises of 6 to 7% on four other large-fleet tasks did not recur: with two seeds each, the highest peak was 1.048, under local Adam without losses. Two of those tasks ran before these changes, and two after.

The recorded figures depend on the BLAS kernel. On Haswell's, the unchanged gate peaked at 1.02 on `gated-mostly_slow` and at 1.00 on `appliance-outage`. Both causes were found by logging each trial beside the true losses of its two models.

## A heavy-tailed loss

Late in `gated`, the median device's loss is 5 × 10^-5 and the mean 0.05. The gate discarded reports above 10,000 times the median, and scaled down those above 10 times the 80th percentile. It thus measured a served loss of 0.003, and accepted at -56 ± 16% a candidate whose raw reports said +10 ± 19%. The true change was +2%, and had been +8% an hour before. My first guess, a drift through many harmless acceptances, was wrong.

A synthetic fleet shows it quickly: one report in 20 has a large loss, which each version raises by 3%, while the tiny losses fall. The changes are cumulative. Cells have the final served loss over the first, for six seeds with a noise of 50%.

| Change | Ratios |
|---|---|
| None | 2.81 in all, which is the last version |
| A loss within 1,000 times a valid one is valid | 2.81 in all |
| The limited estimate accepts only if the unlimited one agrees | 1.19 twice, 2.81 four times |
| A sample is large enough for four of the devices that hold the loss | 1.00 to 1.27, and 2.81 once |
| A loss within 1,000 times the earlier trials' mean is valid | 1.00 to 1.19 |
| Trials against the same served weights are pooled | The same |
| The largest gains are not cut off for the bound on harm | 1.00 to 1.03 |

The last two apply only if under a quarter of the devices hold the loss. Pooling is there for speed: without it, `gated` with seed 2 ended at 0.072, with it at 0.053, and under the old gate at 0.051. Seed 1 ends at 0.052 instead of 0.051. Seeds 1 to 3 all peak at 1.000.

**Cost.** The old gate served real gains of a heavy tail at once, without evidence. When the synthetic tail gains 3% per version, the served loss ends at 0.36 to 0.50 instead of 0.34. With 3% of large losses, two of six seeds still rose by 6%. The four cases of `python -m benchmarks.validation delay --no-deadlines` have the same figures with validation before and after: a geometric mean of 1.09.

## The first minutes of an outage

In `appliance-outage`, the candidates are 20% worse ten minutes after the outage's start, and the remaining devices measure a gain of 10%. The census needs 7 to 20 minutes there, and 30 on a similar task. A validation waited for a silent cohort for 15 minutes, or not at all if it had been improving. Probes ignored cohorts.

Now nothing is accepted while a cohort has missed four expected requests, for up to an hour. With probes, the peaks of seeds 1 to 3 went from 1.21, 1.20 and 1.00 to 1.00. A false alarm lasts until the cohort's next check-in, or costs one trial of probes. A cohort whose devices all check in at the same time delays gains until its next turn.

**Labels** count too, from 5% of the requests on, with a higher limit if there are many. With labels instead of cohorts, the peaks of seeds 1 to 3 went from 1.19-1.31 to 1.00-1.01 with validation, and from 1.07-1.28 to 1.02-1.04 without. Between trials, the census's latest 2,048 contacts decide. With 512, the label left that window before the census had noticed the outage, and the loss rose 26%.

A cohort behind a periodic gateway departs after each batch, and its class ended 3% above a test's limit. Between trials, it therefore does not withhold candidates from before its last contact. Exempting every cohort like that raised one outage's peak from 1.04 to 1.08, so only long delays qualify. Labels have no such exemption.

**Without cohorts or labels,** the loss rose 1.24 to 1.34 times (four seeds) if the outage began one hour after a cold start, and 1.02 and 1.05 times at hour 3. Two earlier alarms were scored on recorded runs, without acting on them; `experiments/outage_detectors.py` has both.

| Alarm | At hour 1 | Without an outage |
|---|---|---|
| A cluster is rarer among the latest contacts than just before. This needs no device to be overdue | A score of 10 after 10 minutes, as for the census's own test on the same snapshots; at hour 3, after 5 instead of 8. Most signatures are from one update | Up to 17 in three fleets |
| The validators' served loss falls without an acceptance (a CUSUM of rank tests) | At the threshold 2: never, and once the loss had risen 16%, 4% and 0%. At 3, in one of four runs | At 2: six alarms in one of two runs of `gated`, and two before the outages |

Neither is early enough. In one run, the first trial that lacked the region accepted +16%.

## Faulty firmware without losses

On `hazard-3` with a wrong weight decay, 7 of 15 seeds rose by 10 to 80%; the test's one seed had hidden that. The faulty fifth's slopes were about -1, and the others' were -0.05 ± 0.013 for a true change of +22%. So the valid devices' slopes were biased too. The rule that they must not lose was met.

Without losses, the others' gain now counts only if it is at least 70% of the mean's. Their indifference still suffices, for a valid minority with its own values. The rule was written after reading that seed's trials, so `hazard-3` is no held-out evidence for it.

| Runs | Before | After |
|---|---|---|
| `hazard-3`, seeds 11 to 25: peaks above 1.05 | 7 | 0 |
| Seeds 26 to 31 | Not run | 1, at 1.14. That trial was not found contested |
| Seeds 11 to 50, after the policy's change for local Adam | Not run | 1, at 1.10, for the same reason |
| 31 development cases with that fault: peaks above 1.05 | 0 | 0 |
| Their final losses | | `normalized-2` 30% higher, `density-1` 11%, the others at most 1.1% |

The last two rows used a share of 75%; five of the six cases that changed were repeated with 70%, with the same result.

## A region of a few devices

Lowering the census's threshold noticed 8 of 20 outages of 5 among 15 devices. The second attempt needs no similarity: it holds the model while a quarter of the devices are overdue (`python -m experiments.outage_detectors small SEED`, three seeds).

| 15 devices | The census | Holding for any quarter |
|---|---|---|
| A regional outage: peak over the start | 1.14 to 1.22 | 1.00 |
| The default offline days and a drift: mean loss | 0.014 to 0.016 | 0.019 to 0.038 |
| The same: peak over the start | 2.5 to 2.9 | 9 to 21 |

A quarter of a small fleet is offline on many ordinary days, so that rule causes larger rises than it prevents.
