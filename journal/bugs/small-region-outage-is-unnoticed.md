# The outage of five of 15 devices went unnoticed

**Found by** a developer (a model), in simulations of small fleets.

**How it showed.** A region with its own data went offline, the census reported no absence, and the served loss rose by 14 to 22%.

**Cause.** The census scans one clustering at a time, and the score that it needs is beyond what so few devices can show.

**Failed attempts.** A lower threshold, and holding for any overdue quarter; [both have figures](../open-wrong-answers-gate.md#a-region-of-a-few-devices).

**Fix** (format 5). In a panel of up to 32 devices, a permutation test pools all stored clusterings. An absence starts if fewer than 8 of 4,096 random sets have shared clusters as often as the overdue devices.

| Synthetic outages noticed, of 20 new seeds | Before | After |
|---|---|---|
| 3 of 15 devices | 0 | 1 |
| 4 of 12 | 0 | 6 |
| 5 of 15 | 0 | 15 |
| 5 of 24 | 12 | 19 |
| 5 of 32 | 19 | 20 |

As many random devices raised no absence in any of those fleets. In six new seeds of `experiments/outage_detectors.py`'s fleet of 15, the peak fell from 1.00-1.21 to 1.00.

**Cost.** Such an outage now holds the served model as a larger one does, for up to `absence_timeout_seconds`. Five runs of 72 hours with the default offline days and a drift had the same losses as before.

**Still open,** with an expected failure: three of 15 devices are one of only 455 sets, so they rarely pass the test. Other overdue devices also dilute a region.

**Tests.** `test_region_of_five_devices_is_absent` and `test_random_third_of_a_small_fleet_is_no_absence`.
