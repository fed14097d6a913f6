# The lowest accepted data cap allowed some devices no job on the first day

**Found** as a lead by an independent tester (a model), model and clients, and reproduced in a unit test by a developer (a model).

**Symptom.** At 50,000 parameters and the lowest cap, 2.2 MB, validators and devices without compact transfers waited for the first 3.6 days of a month.

**Cause.** The minimum assumed a compact upload. It ignored float32 uploads, and the two downloads that a validator reserves before it trains.

**Fix.** The minimum covers both. A cap that is already in force is not checked again, so it does not block changes of other settings.

**Cost.** The minimum is about a third higher. An installation that has a lower cap keeps the delay until it raises the cap.

**Test.** `test_minimum_cap_allows_any_device_a_job_on_the_first_day` in `tests/ledger/test_validation_cap.py`.
