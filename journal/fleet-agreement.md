# Agreement between the real cluster and the virtual clock

## Problem

The goal is a real run within 10% of the virtual clock's loss. One eight-hour run of `demo` met it, and two three-hour runs ended 14% and 23% higher. One run each could not separate noise from a difference between the engines.

All figures below are final held-out losses of `demo` (3 fleet hours) with the default policy of `43039aa`. Real runs had three nodes at time scale 60, on six cores shared with other jobs.

## What was tried

| Experiment | Seeds | Loss over the unchanged virtual run's |
|---|---|---|
| Virtual, `minimum_interval_seconds` changed by up to 1.5%, seven values | 0 to 5 | 0.93 to 1.11; mostly within 4% |
| Real | 0 to 7 | 0.98, 1.04, 0.92, 1.07, 1.26, 1.25, 1.03, 1.30 |
| Virtual, version 0 published 370 fleet seconds before the start | 0, 4, 5 | 1.05, 0.98, 0.95 |
| Virtual, 550 fleet seconds before | 0 to 9 | 1.22, 1.21, 0.98, 1.10, 1.14, 1.10, 1.07, 1.41, 0.94, 0.93 |

The first guess was lag: devices ran up to 2.6 s late, which is 156 fleet seconds. It was wrong. Seed 0 had 2.4 s of lag and a ratio of 0.98, and seed 5 had 0.35 s and 1.25. Upload counts agreed within 0.8%, and version counts within 3 of 199.

The second guess was that the idle time inflates the first updates' delays. The 370 s row has those delays and no effect.

## Cause

`fedpace versions` showed it: every real run's version 1 held one update, and the virtual clock's held nine or more. Version 0 is written by `init`, some seconds before the fleet starts, so the first partial buffer is already overdue. On the virtual clock it was published at time 0, and in `demo` the buffer fills long before its timeout of 540 fleet seconds. At `time_scale=1` the timeout is 5 s and both engines start alike, so the policy benchmark is not affected.

With the same start (the 550 s row), the virtual runs have the real runs' distribution: 11% higher on average in both. Against that row, the real runs' ratios are 0.80, 0.86, 0.94, 0.98, 1.10, 1.13, 0.96 and 0.92, with a geometric mean of 0.96.

The scatter that remains is the training's own. The loss still falls by a fifth every 14 versions, and a change in the first versions moves the whole curve. A single three-hour run therefore cannot test a 10% goal; a mean over seeds can.

## Options

| Option | Verdict |
|---|---|
| A scenario key, `idle_seconds`, which `demo` sets to 5 | Chosen. It models what a real installation does, and leaves every other scenario's bits unchanged |
| An idle time in every scenario | It changes every baseline's result by noise alone, and gains nothing at `time_scale=1` |
| Time the first partial buffer from its first update | A user's first upload would wait for the whole timeout, only to match a simulator |
| No covariance sample from a version of one update | In the 550 s runs it lowered the loss of five of six seeds, by 9% on average. Those seeds were the worst ones, so part of that is regression to the mean |

After the change, six new seeds (11 to 16) gave real-to-virtual ratios of 1.10, 0.86, 0.98, 0.97, 1.05 and 0.86, with a geometric mean of 0.97.

The figures with the released policy (`f7f74b6`) are below. Its real and virtual means also agree, but its three-hour loss scatters more. On seeds 11 to 16 its virtual three-hour loss is also 1.01 to 1.55 times that of the earlier policy, 1.29 as a geometric mean. That was not diagnosed.

## Figures of release 0.1.0

The comparison has not been repeated with the later default policy.

| `fedpace fleet` on three nodes, against `fedpace simulate` | Real over virtual final loss, by seed | Geometric mean |
|---|---|---|
| 8 fleet hours at time scale 100; seeds 0 and 31 to 34 | 1.03, 1.01, 0.95, **1.102**, 1.02 | 1.02 |
| 3 fleet hours at time scale 60; seeds 21 to 26 | **0.56**, 1.00, 0.93, 1.07, **1.49**, **1.38** | 1.02 |

The goal of 10% holds for the mean, and for four of five single runs after 8 hours. After 3 hours the loss still falls fast, and half of the single runs miss it, in either direction. `init --scenario`, `fleet` and `simulate` all read one copy of `demo.toml`, with the seed, duration and time scale changed and both intervals kept at 54 and 540 fleet seconds. The 8-hour runs had pruning on.
