# The outage of one of many labelled regions held nothing

**Found by** an independent tester (a model), scale and limits.

**How it showed.** One of 50 labelled regions went offline, and the served loss on the fleet rose 3.1 to 3.4 times. With ten regions, it rose by 2%.

**Cause.** A label counted only from 5% of a trial's contacts on. Those are too few for a smaller label, and each label is a chance for a false alarm.

**Fix** (format 5). Every label with 12 uploading devices in the census's panel counts, during and between trials. It has departed if the other devices' contacts since its last one are too many for the rate of its latest 12. Four of its devices must also be overdue, since one of many regions is always between two batches.

**Limit.** The panel samples 2,000 to 4,096 devices of a large fleet, so a label needs about 0.5% of it. `test_departure_of_a_label_with_few_devices_shows` is an expected failure with 11 devices.

**Regression,** found by another tester (a model). With 30 sites that each go offline for two hours a day, the holds of an hour formed a chain, and nothing was served. My first bound, one hour from a series' start, let a harmless label's outage remove the next region's hold, which that tester showed too. Small labels now share a budget of two hours, which refills at a seventh of the time without a hold.

**Harmless outages spent that budget,** so a fourth region's outage gave 3.1 times the loss. A label whose devices the census's clusters separate from the rest now has a second budget. In four simulated fleets of 4,000 and 20,000 devices with three harmless outages before a distinct region's, the change left every acceptance before the fourth outage as it was, and withheld the only one during it. None of those fleets was harmed even before the change, and the tester's case was not repeated.

**Still open,** with an expected failure: four regions that all have distinct updates. Without a bound for them, a fleet in which one is always offline would be served nothing. A region whose updates look like the others' also stays in the first budget.

**Cost.** A small region's outage holds the served model for up to an hour. In a fleet in which some label has always just gone offline, small labels are protected for only an eighth of the time. The two budgets together can hold the model for four hours, and then for a quarter of the time.

**Tests.** `test_departure_of_one_of_50_labels_shows`, `test_fourth_outage_of_a_small_label_is_awaited_if_its_updates_differ` and `test_consecutive_outages_of_small_labels_hold_for_two_hours_and_then_rarely`.
