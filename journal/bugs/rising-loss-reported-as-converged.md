# A rising loss was reported as improving or converged

**Found by** an independent tester (a model), usage.

**Symptom.** Served validation losses of 1.0, 0.107 and 2.0 gave "fell by 89% and has levelled off". Training losses of 1.0, 0.10 and 0.35 gave `converged`. With 800 devices that uploaded once each, 1.0, 0.1 and 0.7 gave `improving`. Gains of 25%, and of 91% with a hook, gave `flat`.

**Causes.**

- With validation, the trend multiplied the gains of accepted trials, which cannot show a rise.
- The other sources compared quarters of the history and needed a threefold rise. A quarter that mixed the fall with the minimum hid the minimum.
- No rise counted before three updates per device.
- A fall was measured from the first 20 reports, which are too noisy, or from the first quarter, by whose end it was over. Windows were counted in updates, so those of a slow hook could be empty.

**Fix.** `server/monitoring/loss_changes.py` counts windows in the source's own observations. It compares quarters and sixteenths of the history with several latest windows, and reports a significant rise of 25% for all three sources, at any age. A fall is measured from first windows of growing size. A hook's history starts again when the hook changes, since each has its own scale.

**Failed attempts.** A long latest window, compared with a short part inside it, called a falling curve rising. A rise must now also hold in every shorter latest window. The first version's reports, whose delay includes the idle time, made slow devices look worse, and are no baseline for a rise.

**Cost.** Data that varies by over 25% with the time of day shows as `rising`. So that this raises no daily alarm, `training_stalled` needs a loss above its start, or one that has doubled to over 5% of its start.

`python -m experiments.monitoring_alarms '[a-z]-1$' healthy healthy-validated` raised the problem in 1 of 3,042 samples of 18 healthy runs. `normalized-1`, which was `flat`, is `converged`.

**Second finding.** Another independent tester (a model), clients and reports, still got "improving" at three times the starting loss: jobs had become slower too, and only delay buckets that both windows had were compared. Five validators gave the same for one trial, since their assumed error exceeded any rise. Buckets that emptied are now compared with those that filled. Where comparable reports fell but the mean is far above its start, the trend is `unknown` and gives both means. A fleet whose slow devices have much higher losses therefore shows `unknown` until its mean has fallen.

**Test.** `tests/server/test_trend.py` has the figures above and 180 generated curves. All 13 tests failed before the fix.
