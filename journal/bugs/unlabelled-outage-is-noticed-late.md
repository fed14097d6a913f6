# The served model forgot an unlabelled region before the census noticed its outage

**Found by** a reviewer (a model), in an audit of the known issues. **Fixed for most fleets.**

**Symptom.** In simulation, the outage of a region without a cohort or label raised the served loss up to four times. The known issue said 34%.

**Cause.** The fleet counted as complete until an absence was proved, which took 30 to 85 minutes. In a large fleet, validators that had never trained filled the panel, although they have no signature. A waiting device's check-in was logged only every half hour.

**Fix** (format 5).

- A full panel samples devices without a job more sparsely.
- Up to eight check-ins are logged per job of the fleet, instead of one.
- A weaker test, with half the score and each device's own gap, withholds acceptances while it *suspects* an absence.
- In a panel of 1,024 devices or more, an acceptance waits until a quarter of them have made contact since the trial's start, for at most half of `report_timeout_seconds`.

**Attempts.** These peaks are the served loss over its earlier minimum, in single runs of `python -m benchmarks.unlabelled_outage`.

| Changes | `forecaster`, 40,000 devices, 10% | `forecaster`, 120,000, 5% | `appliance`, 20,000, 18%, probes |
|---|---|---|---|
| None (the audit's figures) | 1.693 | 1.415 | 1.060 |
| The panel and the denser check-ins | 1.076 | 1.045 | 1.060 |
| With the suspicion | 1.000 | 1.059 | 1.051 |
| With the wait for gains below 10% | | 1.000 | 1.017 |

- The audit's prototype compared each cluster's contacts with its size. Where slow devices have their own data, its score stayed at 30 to 79 without any outage, against at most 3 for the test above.
- Gains above 10% were first exempt from the wait. On `convolution`, the present devices gained that much while the fleet lost 11.5%, so the exemption was removed.

- The share of all devices that miss a contact would need no clusters. Without any outage it wandered between 24 and 50% in large fleets, because a gap also spans a job, so it was not used.

**Other tasks and seeds.** These single runs were not used for the fix. They include the larger trials of [another fix](trials-ignore-the-variance.md).

| Task, devices, region, start, evidence | Release 0.4.0 | After |
|---|---|---|
| `convolution`, 120,000, 20%, minute 15, validation | 1.396 | 1.000, with no version served yet |
| `recurrent`, 30,000, 10%, minute 60, validation | 1.745 | **1.390** |
| `autoencoder`, 60,000, 8%, minute 36, probes | 1.156 | 1.084; both peaks precede the outage |
| `forecaster`, 1,000, 5%, minute 36, validation | 1.000 | 1.000, but a loss of 0.0215 instead of 0.0156 |
| `forecaster`, 1,200, 12%, minute 60, probes | 1.000 | 1.000 |

**What remains,** with [further attempts](../served-model-limits.md). On `recurrent`, the census took 32 minutes to notice the outage, presumably because one update per device does not separate the region. `test_unlabelled_region_with_indistinct_updates_is_not_forgotten` is expected to fail. So is `test_region_of_five_devices_is_absent`: 5 of 15 devices were suspected only briefly, in three of eight synthetic fleets.

**Cost.** An acceptance takes about four minutes longer in a large fleet. Until a region with gaps of two hours has made its second contact, it looks absent, and held the model for half of its first three hours in a synthetic fleet. The ledger gets 9 bytes for each logged check-in.

With the larger trials, the speed-up over tuned FedBuff on four tasks, with one seed, went from 10.00, 4.52, 2.09 and 3.87 to 8.42, 4.95, 1.70 and 3.43.

**An unexplained result.** The second task has local Adam and reports no losses, so its slopes accept every candidate, and the served loss follows the fluctuations of training. With five seeds, its peak over the earlier minimum went from 1.03, 1.08, 1.06, 1.07 and 1.08 to 1.10, 1.13, 1.15, 1.09 and 1.11. With the third seed, it was 1.09 without the wait, 1.17 without the denser check-ins, and unchanged without the check of large slopes. Any change of the probes' times changes the path of training, so the cause was not isolated.

**Test.** `test_unlabelled_region_of_a_tenth_is_not_forgotten`, `test_small_region_is_suspected_until_its_absence_is_certain` and `test_validators_without_a_job_leave_room_in_the_panel`.
