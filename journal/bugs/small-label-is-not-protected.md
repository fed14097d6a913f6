# The outage of one of many labelled regions held nothing

**Found by** an independent tester (a model), scale and limits.

**How it showed.** One of 50 labelled regions went offline, and the served loss on the fleet rose 3.1 to 3.4 times. With ten regions, it rose by 2%.

**Cause.** A label counted only from 5% of a trial's contacts on. Those are too few for a smaller label, and each label is a chance for a false alarm.

**Fix** (format 5). Every label with 12 uploading devices in the census's panel counts, during and between trials. It has departed if the other devices' contacts since its last one are too many for the rate of its latest 12. Four of its devices must also be overdue, since one of many regions is always between two batches.

**Limit.** The panel samples 2,000 to 4,096 devices of a large fleet, so a label needs about 0.5% of it.

**Cost.** Each small region's outage now holds the served model for up to an hour. Exclude a region to end that wait.

**Test.** `test_departure_of_one_of_50_labels_shows`.
