# Without losses, a minority's large gain was never served

**Found by** a reviewer (a model), in an audit of the known issues, and again by a developer (a model), when a change of the policy made a passing test fail. **Open: the fix let harm pass, and was removed.**

**Symptom.** 15% of the devices hold 99% of the loss, in a tensor that the others do not use. With four of six seeds, nothing was served in eight hours. The existing test passed with its one seed by chance.

**Cause.** The mean slope had to be significant at three standard errors. Its error was nearly all that of the minority's share in an arm, which cannot change the sign if the others are indifferent. One trial measured -0.023 ± 0.011, and a cost to the others of 6e-7 ± 7e-7.

**Failed attempt** (4d30ea8f). The gate accepted if all of these held:

- At least eight probes have over twice the median norm, and their cosines show a gain.
- The others' trimmed slope shows no cost, and is bounded by a tenth of the gain.
- The mean shows a gain of 30% of the fleet's loss, which outweighs devices that the sample lacks.

| Variant | Final over starting loss, by seed; FedBuff has about 0.0055 |
|---|---|
| Before | 1.0, 1.0, 0.12, 1.0, 0.006, 1.0 |
| Four times the median, and the others' plain mean within 1% of the gain | 0.054, 0.036, 0.042, 0.005, 0.006, 0.009 |
| 2.5 times, and their trimmed mean | 0.009, 0.006, 0.008, 0.006, 0.006, 0.009 |
| The conditions above | 0.005, 0.006, 0.006, **0.15**, 0.006, 0.007 |

The plain mean failed because fitted members of the minority join the others near the candidate. All of these seeds were used for the fix. The fourth was not traced again.

An independent tester (a model) then gave 15% of the devices a steady error on inputs that only another tenth uses. The trimmed mean hid the cost to that tenth, and the served loss rose 1.4 to 2.0 times in 3 of 4 runs.

**Test.** The expected failures of `test_zero_model_learns_from_a_minority_with_large_updates`. Without losses, seed 0 fails since the policy's transport changed, and seed 4 passes. Seed 0 had passed by one trial at 3.1 standard errors, where 3 are needed, and other BLAS kernels alone made it fail before that change. Of six seeds on each of two sets of kernels, four runs pass with the earlier ratio, and two with the new one.
