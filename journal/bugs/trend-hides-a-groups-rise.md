# The trend hid a group's tenfold loss, and reported gains that were not served

**Found by:** an independent tester (a model), reports; and the review of release 0.4.0.

**How it showed.** When 30 of 150 devices began to report ten times their loss, status said "improving" or "converged" and "No problems" after each `worse` trial. The healthy tutorial alternated between "rising" and "improving", and supported "improving" with two losses of version 0 while no accepted version was served. After an abort, "Loss by group" had a row of the aborted version.

**Cause.** Below 5% of the first loss, no rise was a problem, and a `worse` trial excused any rise that was none. A rise of 15% in the training weights' loss overrode the trials. An accepted candidate counted as served.

**Fix.** A sign test finds devices whose loss is 2.5 times higher, beyond those that are as far below the median ratio. A tenth of the devices is a problem at any level, and so is a fivefold mean. No decision excuses a rise. Once trials have results, a rise that is no problem needs 50%. A gain counts only if its candidate became stable, and the trend is `unknown` until then.

**Failed attempt.** Counting the whole fleet as such a group raised a problem for a healthy model whose loss went from 0.008 to 0.022, after starting at 14.

**Cost.** With trials, a rise of 15% to 50% in training losses is not shown. In one replayed run of the tutorial (1,128 versions, one node), the four changes of the trend after the first trial are gone. Before that trial, its training loss really oscillates by 80%, which still shows as `rising` and `training_stalled`, as in 0.4.0.

**Test.** `tests/monitoring/test_gate.py`, and in Chromium `tests/monitoring/test_dashboard.py`.
