# A trial between equal models stopped every node

**Found by:** two independent testers (models), serving and code review.

**How it showed.** A node crashed once a small model had converged, and again at every restart. A cluster lost two nodes, since each standby repeated the step.

**Cause.** The step kept a trial's two models in a dictionary by digest, and unpacked its values into two names. Nothing caught an exception outside the policy's own part of the step, or in the gate's part of a record.

**Fix.** The step looks each model up by its digest. Exceptions are [contained](../containing-defects.md). Only steps that raised have changed, so an installation that release 0.4.0 left in this state continues after the upgrade, with its pending updates.

**Cost.** None without a defect.

**Tests.** `tests/aggregation/test_containment.py` and `tests/ledger/test_random_histories.py`.
