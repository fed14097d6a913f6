# The outage of one of many labelled regions held nothing

**Found by** an independent tester (a model), scale and limits.

**How it showed.** One of 50 labelled regions went offline, and the served loss on the fleet rose 3.1 to 3.4 times. With ten regions, it rose by 2%.

**Cause.** A label counted only from 5% of a trial's contacts on. Those are too few for a smaller label, and each label is a chance for a false alarm.

**Fix** (format 5). Every label with 12 uploading devices in the census's panel counts, during and between trials. It has departed if the other devices' contacts since its last one are too many for the rate of its latest 12. Four of its devices must also be overdue, since one of many regions is always between two batches.

**Limit.** The panel samples 2,000 to 4,096 devices of a large fleet, so a label needs about 0.5% of it.

**Regression,** found by another tester (a model). With 30 sites that each go offline for two hours a day, the holds of an hour formed a chain, and nothing was served. An uninterrupted series now holds for one hour in eight. That tester's drift was then served after 0.7 hours.

**Cost.** A small region's outage holds the served model for up to an hour. In a fleet in which some label has always just gone offline, small labels are unprotected for seven hours in eight.

**Tests.** `test_departure_of_one_of_50_labels_shows` and `test_consecutive_outages_of_small_labels_hold_for_an_eighth_of_the_time`.
