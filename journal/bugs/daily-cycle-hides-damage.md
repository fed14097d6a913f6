# A daily cycle in the losses defeated the policy's check

**Found by** an independent tester (a model), on a real node with default settings. **Partly fixed.**

**Symptom.** The readings' amplitude varied 3:1 over a day, and a fifth of the meters had a wrong weight decay. The served loss rose 2.8 times. Without the cycle, the model was held.

**Cause.** Candidates were compared with reports from hours earlier, when every loss was higher. Halving the old reports' weight did not expire them: a device without a newer report kept its mean.

**Fix** (`fedpace-3`). The probes measure the same weights at two times. If their loss has fallen, the older references are discarded. A candidate is also withheld if the probes are clearly below both its reference and the latest window. These tests use the devices that have reported on the latest probes, whatever their speed. The tester's case then peaked at 1.15, from the first decision, and a 2:1 cycle at 1.00.

Peak over the start in the test's simulation, on two seeds each. These runs guided the design.

| Design | Noise 0.15 | 0.25 | 0.4 |
|---|---|---|---|
| Before | 1.93, 1.85 | 1.30, 1.31 | 1.12, 1.12 |
| Such tests, with reports from every speed class | 1.92, 1.00 | 1.30, 1.31 | Not run |
| Those, stricter, with probes before the first decision | 1.93, 1.07 | 1.34, 1.29 | Not run |
| The fix | 1.00, 1.00 | 1.00, 1.00 | 1.00, 1.12 |

The slowest class rarely reports on a window's probes before the window ends, so the failed designs mostly had no comparison.

**Cost.** Very noisy training can delay an acceptance by hours: with 40 devices, an independent checker (a model) saw the first gain at hours 11, 10 and 5 instead of 5, 5 and 4. In ten other healthy fleets, the mean served loss was at most 4.3% higher. The fix changed one of the 35 development cases with losses, which ended 0.4% higher, and one of 27 pretrained starts, by 1.4%. Each decision takes up to three more comparisons. A first version withheld on any significant excess over the probes: it failed a test of continuous drift, and lengthened the first recovery of `week` from 5.7 to 7.3 hours.

**Still open.** The first decision has no probes, and a rise within their margin of error passes. Without losses, no such test is made. With 30 devices, the loss rose 1.36 times in one run, as it did before the fix.

**Tests.** The first three in `tests/policy/properties/test_unrepresentative_losses.py`, of which one is an expected failure.
