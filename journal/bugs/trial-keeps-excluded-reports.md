# An open trial keeps the reports of excluded devices (open)

**Found by** an independent tester (a model), as a lead. A developer (a model) confirmed it on the state machine.

**Symptom.** Faulty firmware had sent 20 to 28 of a trial's 32 reports, each with a gain of 90%, when it was excluded. The candidate was then served, although it raised every remaining device's loss by 20%. With 12 such reports, or an exclusion before the trial, it was withheld.

**Cause.** An exclusion rejects pending updates and stops further requests, but neither cancels the trial nor removes its reports. The manual does not mention earlier reports.

**No fix was tried.**

**Test.** The expected failure of `test_gains_of_excluded_devices_do_not_outweigh_harm_to_the_others`.
