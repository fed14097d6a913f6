# Idle time and bursts were measured as the devices' delay

**Found by** independent testers (models), of the model and of the leads.

**Symptom.** After a day's outage, pause or downtime, or a launch days after `init`, about 200 jobs started per hour instead of 9,000, and most devices were told to wait over four hours. A burst of 15,000 six-hour-old updates, spread over 20 minutes, cut the version rate to a third for over three hours.

**Cause.** A delay runs from the publication of the base version, so it includes any outage. The round trip limited each version's delay to four times its own estimate, which grows exponentially over the dozens of versions in which the held updates return. Admission then issued waits of up to 18 hours from that short-lived rate. The pace's quantiles took eight delays from each version of the burst.

**Fix** (`fedpace-3`, `policy/default/delays.py`). The policy records each idle gap between versions, and subtracts it from the delays that span it. A gap that recurs is a radio window, and counts. Late updates without such a gap are measured only if they keep arriving for at least `admitted_delay_seconds`. Under every policy, admission's mean wait starts at 30 minutes or less, and grows by at most half of the time that passes.

**Rejected, by reasoning only.** Limiting a delay by its staleness times the mean interval leaves a fourfold error, and does nothing for a burst, whose staleness is real.

**Cost.** After a node's restart, a large settled fleet checks in more often until the waits have grown again. A group with jobs above `admitted_delay_seconds` sets the pace later. Neither was measured.

**Test.** `tests/policy/test_outages.py`.
