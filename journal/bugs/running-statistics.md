# Running statistics lagged, ignored slow devices, or were never served

**Found by** an independent tester (a model), of the model.

**Symptom.** A pretrained model with batch normalization was served at 2.4 to 5.5 times its loss. The slow half of a fleet had 0.9% of the weight. With frozen parameters, the served statistics never moved.

**Cause.** Each update was divided by 1 + its own staleness. That is stable, but it silences slow devices, and the statistics then follow the parameters by only the firmware's momentum per round trip. The served statistics were averaged at the parameters' rate, which is 0 without a step.

**Fix** (format 3, `aggregation/statistics.py`). The statistics average (base value + gain · update), with devices counted equally. The gain adapts to undo the unknown momentum. They are served at their own rate when no parameter changes.

**Failed attempt.** Adding gain · mean update / (1 + mean staleness), without the base values, passed all three scripts. But at the start every update has version 0 as its base, and their sum overshot: a statistic that had to move from 1 to 5 was at -85 after 30 minutes at momentum 1, and at 16 after an hour at 0.3. With the base values, the half-hourly samples stayed below 5.1.

**Result.** The scripts: a peak of 1.00 times the starting loss at momentum 0.1 and 0.01; 43% of the weight for the slow half; served statistics of 2.00 and 3.99 for 2 and 4.

[A second fix](lagging-statistics-are-served.md) was needed for slower fleets.

**Cost.** The policy state holds O(log `max_staleness`) copies of the statistics.

**Test.** `tests/aggregation/test_statistics.py`.
