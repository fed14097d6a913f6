# A cohort of busy devices looked offline, and accepted trials were cancelled

**Found by** the testers' script with busy devices, in a check of the release. A developer (a model) traced it.

**Symptom.** Eight of 1,600 devices check in every 10 to 25 s, and form a cohort. Without losses, 25% better weights were withheld for up to 90 minutes. Trials with gains of up to 17 standard errors ended as `cancelled`.

**Cause.** The gate takes a cohort for departed once it lacks its usual share of the trials' requests. Since [an earlier fix](uneven-traffic-stalls-probes.md), a busy device is sampled only as often as the median one. The median gap is too low after a start, so the cohort had a tenth of the first requests, and then its true 0.5%. That fall held every candidate for up to an hour after the cohort's last sampled probe.

My first guess, the policy's new transport ratio, was wrong. With the earlier ratio, all nine seeds had such cancellations too, and only their timing differed.

**Fix** (format 5). A cohort or label also counts as present at the time since which most of its probed devices have started a job. A few remaining devices thus hide no outage, and neither do held uploads.

| Nine seeds of that fleet | Cancelled gains | The longest stalls, in minutes from hour 1 |
|---|---|---|
| The earlier ratio | 19 | 20, 20, 10, 10, 10, and four of 0 |
| Before | 12 | 60, 50, 40, 20, 10, 10, and three of 0 |
| After | 0 | 40, 20, 20, 10, and five of 0 |

Four fleets with 0.25 to 2% of busy devices, every 8 to 100 s, were not used for the fix. Their five cancellations fell to none, and two stalls from 10 and 60 minutes to 0 and 30; the other two runs were unchanged. The script measured no stall in its four seeds.

**Cost.** A lookup of each probed device with a cohort or label, when a trial would accept.

**What remains.** The later stalls have another cause. The margin for a suspect cluster comes from the spread of all three arms, but the midpoint's is several times narrower, so the outer arms' ordinary tails count as a cluster. I replayed saved samples with other rules, and kept none:

| Rule | Of 49 trials of a true gain, accepted | Of 31 with a wrong weight decay and a true harm, accepted |
|---|---|---|
| The present one | 36 | 1 |
| Each arm's own margin, if it is wider | 39 | **2** |
| A member in the candidate's arm does not narrow the margin | 37 | 1 |

**Tests.** `test_busy_cohort_without_sampled_probes_has_not_departed`, and the expected failure `test_wide_outer_arms_have_no_suspect_cluster`.
