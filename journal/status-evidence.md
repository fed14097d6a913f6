# Status reports the gate's evidence

This replaces the trend rules in [monitoring](monitoring.md). The timeline, the creep test and the abnormal updates there still apply.

## Problem

The trend came from means over whoever had reported. Each way in which the reporters change had its own rule, about 800 lines in all. One of them took high losses in the first hour for the arrival of slow devices. So when 30 of 150 devices began to report 6 instead of 0.41, status said "improving" and "No problems". It also said so while every upload was refused, and it multiplied the accepted trials' gains into a fall of 95% where the fleet's was 90%.

## Options

| Option | Verdict |
|---|---|
| Only the gate's trials | Not enough. A trial compares two models at one time, so a loss that rises for both is invisible. Without a gate there would be no trend |
| The served arm's loss across trials | Kept only for fleets that report no training loss. It has a few dozen reports, hours apart |
| A previous loss in the device table | Not built: 4 bytes for every device, and one earlier level only |
| **Trials for gains, and a panel of up to 1,024 devices, each compared with itself, for rises** | Chosen. Late devices cannot cause a change, and k devices with equal jumps give about √k standard errors, so a few defects need no rule about groups |

Status therefore still has one statistic of its own, in `loss_changes.py`.

## What was wrong at first

| First rule | What happened | Now |
|---|---|---|
| An accepted trial is a gain | The gate also accepts candidates that are merely no worse | A gain needs two standard errors, in losses or slopes |
| The paired test alone | A fall of 4 of 25 devices from 3 to 0.05 was not significant | A doubling or halving also counts if the pooled reports show it |
| Any snapshot is a reference | On a real node, an early one held only the faulty devices, and status said "from 1.03 to 6.06" for a fleet at 1.5 | A reference pairs at least half of the devices |
| 25% above the start, or candidates 10% worse, is a problem | Four of nine runs restarted at their optimum raised one, in 19, 16, 2 and 74 of 169 samples. Noisy training leaves the optimum, while the gate keeps serving it | Under a gate it takes a doubling, or 50% worse. The three worst then had 1, 1 and 20 |

A mean that one high loss cannot move does not exist: any rule that ignores k of them jumps at k + 1. Status gives the plain mean and its standard error.

The paired test lowers the two highest losses, so two of 25 devices could raise the mean sevenfold unseen. A second comparison now keeps every loss under 10,000 times the median. It counts only if it shows a doubling that the pooled reports confirm, so it can only add rises.

## Measurements

`python -m experiments.monitoring_alarms` assesses 14 hours every five minutes, with one seed. These eight development cases of the policy benchmark did not set any threshold: `linear-4`, `mlp-1`, `mlp-5`, `residual-1`, `normalized-2`, `embedding-3`, `adapter-2` and `density-1`. The default policy still had release 0.3.0's optimizer, so repeat this when that changes.

| Fleet | Runs | With a problem |
|---|---|---|
| Default policy, probes | 8 | 0 |
| Default policy, validation | 8 | 0 |
| Restarted from its final weights | 8 | 2, in 1 and 12 of 169 samples. The training loss had doubled, in the second with a drift |
| FedBuff at a rate of 0.0001, no gate | 8 | 8: six in at least 130 samples, the others in 5 and 9 |
| The same under probes: `linear-3`, `linear-4`, `mlp-1`, `density-1` | 4 | 3, in at least 128 samples. `density-1` gained 1.6%, and was mostly `converged` |

Not detected as a rise: devices whose losses are high from their first report. They show in the `loss:` group. A daily cycle's first rise has the same evidence as a fault.

## Refusals

Each period now counts refusals by reason. A reason is a problem while it outnumbers the accepted uploads, in the shortest window with ten refusals. An hour's window would hide twelve minutes of total refusal behind the 48 before them. Invalid payloads count at once. Other reasons must last five minutes, since each rollback and restart causes some.

## The rules in release 0.4.0

### Losses

| Line | `quality` in JSON | Value |
|---|---|---|
| `loss` | `served` | The served weights' loss in the gate's latest trials. Otherwise the hook's score, or the training losses from when those weights were new |
| `training` | `training` | The mean of up to about 200 of the latest training losses. One high loss can dominate it, which its standard error shows |
| `by group` | `groups` | `speed:` and `cohort:` from validation reports. `delay:` and `loss:over 3x median` from the latest training loss of each recently active device, in a sample of up to 1,024 |

Means omit losses above 10,000 times the median; the `loss:` group has them. Each trial asks other devices, so compare only the two losses of one trial, which `fedpace decisions` lists.

### Trend

The trend covers the time since the start or the last rollback. The gate's trials decide it. Before their first results, or without a gate, the hook's scores or the training losses do.

| Trend | Meaning | Problem |
|---|---|---|
| `unknown` | There is too little evidence | |
| `improving` | One of the last three trials confirmed a gain by two standard errors. Without trials: the loss has fallen, also in the latter half | |
| `converged` | There were gains, but none lately. This does not prove an optimum | |
| `flat` | There was no gain. A model at its optimum looks like this, but so can a fleet whose updates are mostly noise | |
| `stalled` | The last five candidates were about 50% worse or more, the last 50 updates were rejected, or every upload is refused. Or the loss has not fallen, and the weights stand still or creep in one direction | `training_stalled`, or `requests_refused` |
| `rising` | The same devices report losses 15% and three standard errors above their earlier ones | `training_stalled`, if the loss has doubled, or without a gate is 25% above its start |

A trial cannot see a loss that rises for both of its models, so `rising` overrides the trials. It compares each sampled device with itself, so slow devices that report late cause no rise, and two devices (1% of a large fleet) cause one only if they double the mean with losses under 10,000 times the median. A loss within 25% of that at the same hour yesterday is a daily cycle; on the first day, a cycle looks like a rise. With under eight devices that have reported twice, windows of all reports are compared instead.

### Holds

The `gate` line, `quality.hold` and `fedpace_gate_hold` say why newer weights are not served, and name the group if there is one.

| Cause | The gate | Problem |
|---|---|---|
| `no_candidate` | Has no other weights | |
| `discovering_devices`, `awaiting_budget` | Waits until the fleet is known, or a trial is due | `served_model_held` after 12 hours without a result |
| `awaiting_reports`, `slow_devices`, `rare_cohort`, `too_few_reports` | Lacks those reports | The same |
| `absent_devices` | Waits for devices with distinct data that have stopped reporting | `served_model_held` after 4 hours |
| `not_better`, `worse` | Withheld the last candidate, as is usual at an optimum | `served_model_held` if three in a row were clearly 5% better |
| `group_worse` | Withheld it for one group | `group_regressed` if three in a row were better overall |

A pin has its own line, `pin` in JSON, and `fedpace_is_pinned`. Channels and jobs have `rollout` in JSON, `fedpace_canary_version`, `fedpace_canary_devices`, `fedpace_canary_failed_devices`, `fedpace_label_devices`, `fedpace_excluded_devices` and `fedpace_job_failures_total`.

### Abnormal updates

An applied update is abnormal if its norm is one of these:

- At least 10 times the median, and 3 times the highest median since the start or the last rollback.
- At least twice the median, while the policy gave it 1% of the median weight or less.
- Zero, or a millionth of the median.

The limits are looser where norms vary widely, as with a classifier that fits many devices perfectly. `status --json` and the dashboard name up to 100 active devices whose last update was abnormal. `abnormal_updates` is raised for three or more, if 2% of the recent updates are abnormal or each has sent three in a row. A fault in most devices becomes the median, and shows only in the loss.

### What is kept

| History | Bound |
|---|---|
| Losses, staleness, refusals and counts by delay | The installation's whole life, in 256 periods. An old version's training loss is that of its neighbours too |
| The sampled devices' losses | Their first and latest, and 48 snapshots from the last 26 hours |
| Events, and the gate's decisions | The last 50 of each kind, and the last 200 |
| Refusals | Each node logs its totals every 10 s, which a crash can lose. It keeps its last 20,000 by device until it restarts |
| Staleness percentiles | Each node's last 50,000 updates |
