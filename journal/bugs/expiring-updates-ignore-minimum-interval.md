# Each expiring update got a version of its own

**Found by:** an independent tester (a model), recorded histories.

**How it showed.** With `minimum_device_count=20` and `minimum_interval_seconds=5`, twelve updates that arrived 0.25 s apart were rejected in twelve versions. Those counted as staleness, so a valid upload was refused as `too_stale`.

**Cause.** An update's deadline overrides the least interval, and a version rejected only the updates whose deadline had passed.

**First fix.** A version also rejected those whose deadline preceded the earliest next version, and the guide was reworded to allow that. The fault scenario `administration.nodes` then failed check 12: 130 updates were rejected after 0.90 to 1.00 s, for a `maximum_interval_seconds` of 1.

**Fix.** The rejection waits for the least interval, for at most 5 s of the deadline's margin of 15 s. Only a least interval above 5 s makes it come early, by the excess, since no version could then keep both the interval and the deadline. Replay reads the outcomes from the record.

**Cost.** Such a rejection comes up to `minimum_interval_seconds` later: by default 1 s after 3,600.

**Test.** `test_expiring_updates_keep_the_minimum_interval_and_their_deadlines` in `tests/aggregation/test_minimum_devices.py`.
