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
