# The first decision can precede the reports of very slow devices

**Found by** the policy's developer. **Open.**

**Cause.** After 12 reports per known device, the policy stops waiting for `admitted_delay_seconds`. Until a slow device has uploaded, the ledger of its fleet equals that of a fleet without it. M3 requires a hold in the first, and M2 forbids one in the second. With check-ins every five minutes or more, 12 reports take at least 55 minutes.

**Tried.** Half an hour with jobs of 10 s. In the first two columns, 30% of the devices need an hour and have another optimum.

| Design | Peak over the start | With three times the difference | No slow devices: loss over FedBuff's, near the optimum | Far from it |
|---|---|---|---|---|
| The default | 1.20 | 1.38 | 1.00 | 1.00 |
| Always wait | 1.00 | 1.00 | 1.63 | 9.89 |
| Decide early only if the loss has halved | 1.00 | 1.38 | 1.63 | 1.00 |
| Wait for 36 reports per device; peak within 75 minutes | 1.20 | Not run | Not run | 1.00 |
| Wait for 108 | 1.00 | Not run | Not run | 9.89 |

Each trades one promise for the other. Logging the check-ins of devices without an upload would separate the two fleets; that was not built.

**Test.** `test_first_decision_waits_for_devices_that_are_a_hundred_times_slower` in `tests/policy/properties/test_known_issues.py` is expected to fail.
