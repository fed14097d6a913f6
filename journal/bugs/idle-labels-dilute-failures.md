# Labelled devices that were not installed diluted a release's failures

**Found by** an independent tester (a model), gate and roll-out. **Open: the fix aborted good releases, and was undone.**

**Symptom.** 80 of a region's 2,000 labelled devices were installed, and all 80 failed to run a release. It became stable, since they were under 5%.

**Cause.** The share's denominator was the count of labels.

**Failed attempt** (3379bf4c). At a stage's end, the share omitted labelled devices that may train but have never uploaded. Another tester (a model) then had 1,000 installed devices, of which 30 trained. Three failures aborted the release, and would abort every later one. So did an outdated count of those devices.

The ledger knows a working device only by an update, so it has the same records for both fleets if none trains. A fix needs the nodes to log a sample of the devices that have installed the release.

**Test.** `test_failures_are_a_share_of_the_installed_devices`, with an expected failure.
