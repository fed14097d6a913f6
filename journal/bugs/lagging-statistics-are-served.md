# The first fix of the running statistics still served lagging ones, and could oscillate

**Found by** developers (models), who varied the scripts of the [first fix](running-statistics.md). The third symptom began as a lead of an independent tester (a model). Another found the last two on a real node, where mismatched probes let a model be served at 37% above its starting loss.

**Symptoms and causes.**

| Symptom | Cause |
|---|---|
| With jobs of 5 to 25 minutes that move a statistic 10% or 1% of the way, a pretrained model was served at 3.3 and 7.6 times its loss | The gain needs hours to rise. The policy judges training losses, which use batch statistics, and accepted a window with lagging running statistics |
| In the PyTorch example, variances reached 0, and the training weights' accuracy fell to 0.5 | The test for three periods of equal signs noticed an oscillation two doublings late |
| A probe, or a return to the served weights, had the served parameters with the training statistics | The policy could not set the statistics |
| A frozen model whose devices report no loss was never served | The policy compared the parameters' norms, which were all 0 |

**Fix** (format 3). The gain follows the ratio of consecutive mean updates, which is about 1 - gain · momentum, and applies in the same version. It can at most halve a variance. The step tells the policy whether the statistics may lag: the mean update over the single updates' norms is their error over the devices' spread, whatever the momentum. `fedpace-3` decides nothing meanwhile, and discards the windows of a long lag. Probes and returns set the statistics too, and updates from probes do not count in them.

**Failed attempts.** Counting a gain at its limit as rising never served a model at 1% per job, in eight hours. Counting every large, persistent mean update as a lag held a harmless case for over four hours.

**Result.** In 15 runs of 400 simulated devices, with 1 to 68% per job, no sample of the served loss exceeded the start. These runs also guided the design. The second tester's case, which did not, stayed at its starting loss.

**Cost.** Such a model first changes after 2.3 to 3.3 hours instead of 2 with those jobs, and after 9 to 11 hours with jobs of 30 to 60 minutes.

**Test.** `tests/aggregation/test_statistics.py`.
