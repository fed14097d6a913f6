# Labelled devices that were not installed diluted a release's failures

**Found by** an independent tester (a model), gate and roll-out.

**Symptom.** 80 of a region's 2,000 labelled devices were installed, and all 80 failed to run a release. It became stable, since they were under 5%.

**Cause.** The share's denominator was the count of labels.

**Fix** (format 5). At a stage's end, the share omits labelled devices that may train but have never uploaded. Earlier, such a device may only not have had its turn.

**Cost.** The ledger knows a working device only by an update. If the job rate has let few of a canary's devices train, the share is too high, and three failures can abort a release. Devices that uploaded once and have since been removed still count.

**Test.** `test_labelled_devices_without_updates_do_not_dilute_failures`.
