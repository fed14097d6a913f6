# A raised `max_staleness` still refused updates within it

**Found by** two independent testers (models), core and operations.

**Symptom.** After a change from 3 to 5,000, an update with staleness 6 got `too_stale`.

**Cause.** `minimum_base_version` never decreases. A refusal is not logged, so readmitting that base version would let a retry be applied after it was refused, which guarantees 2 and 3 forbid.

**Resolution.** The behaviour stays, as both testers advised. The protocol and configuration pages described the reason wrongly, and now state it. The cost is one lost job for each device that was already too stale.
