# One device that always failed delayed a small fleet's model

**Found by** an independent tester (a model), checking [the fix](failures-pass-the-gate.md) that caused it.

**How it showed.** One of 12 devices had a NaN training loss on any weights. The trained model was not served by version 304, against 143 before.

**Cause.** Its refusals made every trial suspicious, and therefore large, and the budget delayed the next one in proportion.

**First fix.** In a fleet of up to 64, a device was no evidence once it had failed on the served weights without any upload since their version. Another independent tester (a model) saw the original case fail in 1 of 4 runs, and a device that breaks after some uploads in 2 of 3. While version 0 was served, any earlier upload prevented the mark, and so the first trial never ended. A device that omits its loss, or reports a huge one, had the same effect and no rule.

**Fix** (format 5). `serving/broken_devices.py` counts each device's consecutive failures of any of these kinds, in fleets of up to 256. Two of them, of which one is a probe of the served weights, make the device no evidence until its next good update. Once a job has failed at random, two such probes are needed. A trial that such a device may be holding sends its next 48 probes to the served arm.

The cells are the mean and the longest hours until the trained model is served, over 12 seeds, each with another broken device. A run ends at 24. A healthy fleet of 12 takes 5.9 and 7.0 hours, and one of 40 takes 2.3 and 3.2.

| Devices, broken ones, failure from version 10 | Before | Without the further served probes | After |
|---|---|---|---|
| 12, 1, refused | 13.0, 24 | 7.0, 14.2 | 6.0, 11.8 |
| 12, 1, no loss | 14.2, 24 | 8.0, 13.4 | 7.4, 9.7 |
| 12, 1, a loss of 10^9 | 16.4, 24 | | 6.9, 9.5 |
| 12, 3, refused | 18.1, 24 | | 9.3, 17.2 |
| 40, 6 or 7, refused | 8.1, 14.7 | | 5.4, 7.8 |
| 200, 20, refused | 1.5, 6.6 | | The same |

The longest run with one device had an hourly one. Until it has had a probe of the served weights, it looks like a device that the candidate harms.

**Failed attempts.**

- Awaiting the served probe of any failing device, for up to three probes per device of the fleet, took one fleet of 80 from 3.2 to 7.8 hours. The test of shares would have ended sooner.
- Omitting each of 20 broken devices as soon as it was known took 5.9 hours instead of 1.5. That clears the served arm, while the unknown ones still fail in the candidate's. With over four failing devices, none is omitted until all are known.

**Harm.** Of 72 runs in six small fleets whose candidates fail on one or more devices, 9 served such weights before, and 8 after. Those 8 have one harmed device of 12, which is at the test's limit of 7.5%. The second figure includes the count of lost jobs, which was added meanwhile.

**Regression.** An independent tester (a model) found that the lost probes of a device that never reports a loss were omitted too. Only its answered ones are now. The tester also asked for the first expected failure's exact case, which still took 13.6 hours: the device missed all 48 served probes. If only the candidate has failures, a trial now sends up to 144, and that case takes 7.8 hours. With the other changes of the gate, the first row above became 6.7 and 11.8.

**Test.** `tests/serving/test_broken_devices.py`.
