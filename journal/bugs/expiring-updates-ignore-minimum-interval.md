# Each expiring update got a version of its own

**Found by:** an independent tester (a model), recorded histories.

**How it showed.** With `minimum_device_count=20` and `minimum_interval_seconds=5`, twelve updates that arrived 0.25 s apart were rejected in twelve versions. Those counted as staleness, so a valid upload was refused as `too_stale`.

**Cause.** An update's deadline overrides the least interval, and a version rejected only the updates whose deadline had passed.

**Fix.** A version also rejects those whose deadline precedes the earliest next version. Delaying the version instead would break the deadline. Replay reads the outcomes from the record.

**Cost.** An update waits up to `minimum_interval_seconds` less for enough other devices: by default 1 s of 3,600.

**Test.** `test_expiring_updates_keep_the_minimum_interval_and_their_deadlines` in `tests/aggregation/test_minimum_devices.py`.
