# Trained values with a large offset never learned

**Found by** an independent tester (a model), on a real node with default settings.

**Symptom.** With k-means centroids near 230 V, the training loss rose from 9 to thousands, and version 0 stayed served. FedBuff reached 0.63.

**Causes.** The step was proportional to the size of the values, offset included. Training then never returned to the served weights, because among 100 devices a speed class rarely has four reports on one window's probes.

**Fix.** The scale is the size of the deviations from the medians of rows and columns, if the values are over three times as large. A restart also follows if nine tenths of a window's losses are over four times every probe's. After two restarts, the step stays limited by the distance travelled. The tester's case ends at 0.63.

**What failed.** A scale of three times the deviations ended at 4.0 and 5.5 in two of four runs of that case. With unrelated offsets, restarts alone left 11 times FedBuff's loss, since each small gain restored the full step. Ignoring the reports from before a restart still left 22% of the starting loss, where FedBuff left 8%.

**Cost.** A tensor of equal values, trained alone, starts with the steps of a zero model. Unrelated offsets need the restarts, which take reported losses and no validation.

**Tests.** `tests/policy/properties/test_offsets.py`.
