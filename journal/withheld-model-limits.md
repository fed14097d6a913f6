# Withheld gains, on new tasks

These are single simulated runs of 401549cf, on seeds that no fix used.

## Honest devices with uneven traffic and no losses

The limit is two hours. The fleet is `correlated` with 2,500 devices, of which 1% check in every 10 to 30 s, for seven hours. A cell is the longest time after the first hour in which the served loss was over 1.25 times that of the training weights, which stand in for the candidate. **Two of six runs miss the limit.**

| Task, seed | Minutes | With [the withdrawn rules](bugs/fitted-group-vetoes-the-others.md) of 4d30ea8f |
|---|---|---|
| `forecaster`, 71 | **350** | 20 |
| `tokens`, 72 | 0 | 0 |
| `factorization`, 73 | 10 | 10 |
| `autoencoder`, 74 | 20 | 20 |
| `density`, 75 | 0 | 0 |
| `keyword`, 76 | **160** | **140** |

Those rules also lowered the final loss of `forecaster` from 0.166 to 0.066, of `autoencoder` from 0.033 to 0.017, and of `density` from 1.79 to 1.52. Which of the two rules did that was not examined. Centering the strata only if the fast devices pay nothing is untried.

The testers' script with busy devices **failed** in its one run, with stalls of 0, 0.5, 0.5 and 1.5 hours, where 1.5 is its limit. Its cause is [fixed](bugs/busy-cohort-looks-offline.md). The other 15 scripts of stalls passed.

The two misses were rebuilt from this description, so their fleets differ a little. With that fix, `keyword` went from 100 to 90 minutes, and `forecaster` stayed at 270, with nothing served. In both, the long trials end because the slow devices form a suspect cluster, or because the typical device's gain is not significant.

## A class that only slow devices have

The limit is 1.1 times its loss at the optimum. The tasks are quadratics with other schemas, shares and delays than the fix used. Each cell has hours 6, 8 and 12.

| Devices; the class's share | Validation | Reported losses | Nothing |
|---|---|---|---|
| 200; 20% | 1.00, 1.02, 1.01 | **1.11, 1.11, 1.11** | **1.44** throughout |
| 400; 40% | 1.06, 1.03, 1.01 | **1.37**, 1.03, 1.02 | **1.65** throughout |
| 60; 30% | 1.06, 1.04, 1.02 | **1.19, 1.12**, 1.08 | **1.28** throughout |

## The cost of all fixes of the gate

The speed-ups over tuned FedBuff are those of four tasks with 20,000 to 120,000 devices, with seeds 1 and 2. With seed 1, their mean is 3.61, and release 0.4.0's was 4.37.

| Task | b827911e | 4d30ea8f | Final loss over FedBuff's, before and after |
|---|---|---|---|
| Appliances | 9.41, 11.43 | 9.41, 11.43 | 0.70, 0.63; 0.69, 0.62 |
| Bearings | 4.52, 4.15 | 4.52, 4.67 | 0.84, 0.80; 0.91, 0.85 |
| Keywords | 1.31, 1.46 | 1.29, 1.76 | 0.82, 0.88; 0.73, 0.82 |
| Autoencoder | 3.08, 3.22 | 3.08, 2.33 | 0.82, 0.79; 0.77, 0.82 |
| Geometric mean | 3.74 | 3.72 | |

Only the bearings report no losses, and they gave the same figures after the withdrawal. Their served loss peaked at 1.08 and 1.07 times its minimum, against 1.11 and 1.04. On six small tasks, none of 18 runs broke M2 or M3; the withdrawal fell within that series.

## The audit's other stalls

| Case | Result |
|---|---|
| A heavy-tailed gain of 25% | Its test lacked the reports for a decision, and now has 18,000. Six of 12 seeds still serve nothing in six hours, and four in twelve, since the budget per age allows only about 12,000 in that time. Rescaling the pool's unit at an acceptance left four in six hours. Also starting a trial at once while the pool shows a gain left one. That gives harmful candidates more chances, which was not measured, so neither was kept |
| One of five devices never uploads | The first gain came after 190 to 200 minutes, against 180, in three seeds |
| `solar_quantiles` without losses | Its first gain was served after 80 to 100 minutes, and later ones followed |
| A harmless outage holds the model for 30 minutes | With a hold of 4 minutes, one outage of 30% had the same peak and final loss, and the census took 11 minutes. One run cannot show that it is safe, so the hold stays |
| A drift that only the losses show | Ported as `test_hidden_drift.py`. The squared error is 1.37 after 100 versions, against FedBuff's 0.88, and the loss ends within 2%. Lowering `progress._DRIFT_RATIO` from 3 to 0.5 changed nothing |
| The served model lags a drift | Overlapping trials of probes are still untried |
