# A false gain expires while its devices are offline

**Found by** an independent tester (a model), checking [the fix that expires gains](recurring-gain-is-withheld.md), which caused it. A fifth of 40 validators always reported 1.0 and 0.6, and were online only half of the time. The served loss ended at 3.81, 2.94 and 1.13 times its minimum in three of five runs.

**Cause.** Any 64 reports without a stored gain erased it, also those of devices that had never claimed it.

**Fix** (format 5). A stored gain names the latest 16 devices that claimed it. It expires only once a quarter of them have reported without it.

The tester's script then gave 1.00 in five of five runs, and that of the seasonal gain passed twice.

**Failed attempts.**

| Who must report without the gain | Result |
|---|---|
| The one device that claimed it last | Among 500 validators it was rarely asked again, so a true seasonal gain stayed discarded |
| Any of 16 | An honest device had been near the gain by chance, and erased it |
| Any of those within 5% of the gain | Too few devices again, among 500 |

**Cost.** Where validators are rarely asked twice, a true gain that recurs with the same two losses stays discarded until 64 newer ones replace it. That withholds a model, which is the safer error. The state grows by at most 2,048 device identifiers. No tester has checked this fix.

**Test.** `test_false_gain_is_remembered_while_its_devices_are_offline`.
