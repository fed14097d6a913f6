# Very busy or very slow devices stalled the trials of probes

**Found by** independent testers (models), serving and stalls. **Fixed for slow fleets; reduced for busy devices.**

**Symptom.** Eight hourly devices got no trained model in ten days. With a few very busy devices and no reported losses, large gains were withheld for hours.

**Cause.** Every trial of the small fleet expired before it had its probes. The busy devices had 1 to 3% of a sample's weight, but half of its probes. They filled the trial, inflated its variance, and made the rest of the fleet look like a suspect cluster, since neither of those uses the weights.

**Fix** (format 5). A trial that still lacks probes expires only after `maximum_interval_seconds` without a new one. A device with under an eighth of the median gap is sampled as often as the median device, by a hash of its identifier and the version, and gets that device's weight.

**Measurements.** The longest time above 1.25 times the training weights' loss, in minutes, with 2,500 devices, no losses, and about 1% of the devices checking in every 20 s:

| Task, seed | Before | Sampled at 8 times the median rate | At the median rate |
|---|---|---|---|
| `tokens`, 53 | 190 | 10 | 0 |
| `forecaster`, 52 | 0 | 170 | 0 |
| `forecaster`, 54 (not used for the fix) | 10 | | 80 |
| `forecaster`, 55 (not used) | 170 | | 40 |
| `factorization`, 56 (not used) | 30 | | 30 |
| `clicks`, 57 (not used) | 10 | | 10 |

**What remains.** Without losses, honest devices with skewed data can still form a suspect cluster, as `test_cluster_of_a_valid_minority_is_not_contested` shows. Pooling the slopes of successive trials was not built: in one trace, five trials together reached only two standard errors.

**Cost.** Most probes of the busy devices no longer count, but are still spent.

**Test.** `tests/policy/properties/test_uneven_traffic.py`.
