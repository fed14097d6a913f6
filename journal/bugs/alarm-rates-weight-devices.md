# Alarm rates were documented as shares of rows

**Found** by an independent tester (a model), workflows.

**Symptom.** Half of a fleet scored 400 rows and the other half 50. Status showed a precision of 83%, and the pooled rows gave 57%.

**Cause.** Each device counts equally, and the manual said "share of normal rows".

**Decision.** The weighting stays, and the manual now states it. An operator needs the alarms in service, where each meter scores its own readings at about the same rate. The number of validation rows follows a device's speed instead: the manual asks slow devices to score fewer. Pooled rows would fit the threshold to the fast devices, and let one device with an absurd count set it. In the test's fleet, they would mark about 90% of the slow devices' rows, or 48% of the fleet's readings, for a target of 10%.

**Limit.** If devices really score different numbers of readings in service, neither weighting gives the total, and no report carries that number.

**Test.** `test_devices_count_equally_whatever_their_number_of_rows` in `tests/detection/test_trials.py`. It pins the decision, and also passed before.
