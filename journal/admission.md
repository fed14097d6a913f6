# Admission from the first minute

## Problem

The 0.1.0 budget was a share of check-ins that started at 1 and moved only after updates had arrived. At 120,000 devices the 12-hour target took 367,000 uploads and 172 GB, of which 146 GB were training bodies. A share of 5% from time 0, chosen by hand, had given 15× fewer uploads for 8 to 24% more time.

## A rate, not a share

The right share depends on the check-in rate, which the ledger never sees. The policy therefore logs a job rate, and each node divides it by the check-in rate that it measures. Nothing of that is replayed.

| Estimate of the check-in rate | Result |
|---|---|
| The last 256 check-ins | 1,000 devices that check in on the hour look like a large fleet, and would be limited. Not built |
| A token bucket | Gives no probability from which to derive a wait or a priority. Not built |
| A decaying count over the time in which 2,000 jobs start | Chosen. It has no constant in seconds, and a burst of 2,000 is free |

A node multiplies its count by the number of members. With one of three down, two thirds of the rate are admitted. Exchanging counts in heartbeats would fix that, but only voters send them; it was left out.

A refused device waits `window × (1 − share) / share`. The check-ins then settle at about five per job at 120,000 devices, which leaves room for a fivefold rise after a drift. In `tests/simulation/test_scheduling.py`, a cohort that checks in ten times as often gets under 1.5 times the jobs.

## How many jobs

The small autoencoder at 120,000 devices, `correlated`, the 0.1.0 policy with deadlines and at least 8 samples, seed 1:

| Jobs per round trip, as a multiple of the noise scale | Loss at 0.43 h | Loss at 0.93 h | Uploads by then |
|---|---|---|---|
| All devices, float32 | 0.0142 | 0.0063 | 288,000 |
| 900 | 0.0150 | 0.0071 | 103,000 |
| 300 | 0.0147 | 0.0076 | 46,000 |
| 100 | 0.0147 | 0.0082 | 23,000 |

These runs spent most of their uploads in the first 14 minutes, when more of them gained nothing. No slow update had arrived yet, so the round trip was underestimated and the rate reached 100 to 300 per second. The initial rate now bounds the first three round trips.

## Convergence and drift

The textbook rule, a batch in proportion to the noise scale, asks for *more* jobs as the model converges: the scale rose from 11 to about 100 in four hours. What falls is the value of progress. The noise scale therefore sets only the level, within a factor of two, and time lowers the multiple.

| Decay | Result |
|---|---|
| In inverse proportion to the age | 1.8 jobs/s after 4.3 hours, about to limit a fleet of 2,000. A constant large enough for 14 hours would cost about 880,000 jobs in a week with one drift (estimate) |
| Exponential, over 40 round trips | Chosen. At 120,000 devices: 4.3 jobs/s after 4 hours, 3.1 after 12, 0.7 after 24 |

After a drift of two hours, the noise scale fell only from about 100 to 38, which is within the noise of its estimate. The squared norm of the mean update rose about 30-fold. That is the drift test. It needs no reported loss.

The first threshold was 3% of an update's squared norm. At hour 37 of a simulated week the rate went from 0.2 back to 11 jobs/s without any drift, and cost 130,000 jobs in three hours. A settled fleet's versions hold about four updates, whose few products estimate the signal no better than that. The threshold now grows with the estimate's error. A mild drift may go unnoticed, and is then learned at the lowest rate.

## The final measurement

`woodmere`, seed 0, to the loss of 0.004292 that tuned FedBuff holds from hour 12:

| Run | Commit | Hours | GB | Uploads |
|---|---|---|---|---|
| The 0.1.0 policy, float32 | a8667dc | 1.5 | 172 | 367,000 |
| All devices, float32, deadlines | 47b1d17 | 1.05 | 140 | 297,000 |
| Defaults | 47b1d17 | 1.15 | 8.6 | 29,600 |
| Defaults | a8667dc | Not held within 6 | | |

Even all devices take twice the 0.5 hours that were the goal, so admission is not what misses it. At this rate, half an hour costs 4.6 GB. With deadlines, the 0.1.0 policy reached the target in about 0.6 hours on 10,000 devices, without validation.

No simulated week ran to its end. Two runs of the small autoencoder at 120,000 devices were stopped before their drift:

| Commit | Uploads in 36 hours | MB per meter in them, at the real model's size | Estimate per month, for two such phases a week |
|---|---|---|---|
| cdf9897 | 213,000 | 0.6 | 7 MB |
| cc58ef1 | 849,000 | 1.9 | 18 MB |

Only the policy changed between them. In the second, the job rate rose again several times up to about hour 17, reaching 15 per second or more, with no drift in the data. The likely cause is that the drift test takes a passing disturbance of the training weights, or the outage's burst, for a drift. It is not fixed. Restarting only when the policy's own drift test agrees is the first thing to try.

## The rules in release 0.4.0

The policy sets a job rate for the whole fleet. Each node admits a check-in with the probability
that gives this rate. While check-ins approach or exceed it, each node logs its count of them every 10 s, so the
rate holds with an uneven spread over the nodes, with a node down, and across restarts. Until the
first count is logged, and before format 3, a node assumes an even spread.

| Phase | Default policy's job rate |
|---|---|
| The first three round trips | At most 10 per second |
| Learning | 200 times the noise scale per round trip, with the noise scale bounded to 32 to 64 |
| Converging | The multiple decays with a time constant of 40 round trips, down to 8 |
| After a drift | The multiple starts again. A drift is a threefold rise of the mean update's squared norm, over several versions |

- A fleet that checks in less often than the job rate is never limited, and neither is a burst of
  2,000 check-ins.
- A device that is not drawn is told to wait, longer the more check-ins exceed the rate, and at most
  18 hours. The mean wait starts at 30 minutes or less, and grows by at most 30 minutes per hour.
  That saves the bytes of check-ins, and gives devices about equal chances however often
  they would check in. Speed plays no part in the draw.
- A device that has not contributed for three times its expected wait is always admitted.
