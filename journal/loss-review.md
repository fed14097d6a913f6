# Serving on ordinary losses between trials

## Problem

Without validation, the served model was one to two trials old, and probes took 12% of the jobs. On 16 small and 5 large development cases, it needed 1.61 times the ungated time to a loss: 1.19 for the lost jobs, and 1.42 for the lag. The trials' logs showed three causes:

- A trial that awaited slow devices took 40 to 80 minutes, and asked twice if its first sample fell short. That was the stall of `convolution-correlated`: one trial ran from minute 113 to 194, while the loss fell by a quarter.
- Probes were charged when they returned. On `tokens-mostly_slow`, seven trials handed out 1,300 probes before the first slow one came back, and the debt then blocked all trials from minute 82 to 222.
- On a plateau, noisy losses could not confirm a gain of 1%, so trials were refused for hours.

## Design

The inference weights average the training weights over 8% of their age, and every ordinary update reports the loss of the training weights for free. In traces of a faulty fifth of the devices, those losses rose about three times as fast as the loss of the average. So:

| Rule | Reason |
|---|---|
| A trial with a significant slope gain lets the losses serve until the age has doubled, for at most `maximum_interval_seconds`. Any refusal ends that | Losses compare different times, so a daily cycle could otherwise hide a fault for good |
| The level plus two standard errors must be below 1.05 times the level at the served weights | Noisy losses then serve only during a steep fall |
| The level needs 256 losses | With 120, its window was three times the average's, and `normalized-3` rose 23% in the replay below |
| A candidate waits for 32 losses on later versions | The evidence then covers it, and the census gets time to notice an outage |
| A declared cohort that has missed five contacts stops it | The losses of the present devices fall during an outage |
| While the level is not rising, trials verify the served weights against the last measured ones, at half the share of the jobs | The newest candidate is too close to measure. Without the condition, a drift stopped the losses but not the saving, and the lag rose from 7% to 16% |

## Options

The choice of the served version does not change training, so rules were replayed on 100 recorded runs: 21 without a fault, and the others with a faulty fifth or a regional outage. Delay is the time to a loss over that of the run's own candidates.

| Rule after an accepted trial | Delay, small fleets | Large fleets | Worst rise under a fault |
|---|---|---|---|
| None | 1.50 | 1.67 | 1.04 |
| Serve everything until the age has grown by a quarter | 1.24 | 1.48 | 1.35 |
| Serve everything until a refusal | 1.15 | 1.06 | 1.86 |
| Serve while the updates' squared norms do not rise, which needs no losses | 1.28 | 1.34 | 1.14, since a wrong decay shrinks them |
| Serve while the losses do not rise, at once | 1.22 | 1.22 | 1.34 |
| The same with the rules above | 1.32 | 1.27 | 1.04 |

## Wrong guesses

- **That a steep fall makes unmeasured weights safe.** After a fault, the loss rose about as fast as it had been falling.
- **That a gain of 50% excuses a fifth of unanswered probes.** `convolution-correlated` was served at 1.075 times its starting loss with a measured gain of 60%. That rule is gone, which delays a first gain by up to 25 minutes. The same candidate still passed at minute 46, also when the slowest reports stood in for the missing ones, so that reweighting was dropped.
- **That the sketches show an outage sooner than the census.** The shift of their mean over 48 updates stayed within its usual range on `appliance-outage`, whose loss rose 20% meanwhile.
