# The gate confused lost requests with slow devices

**Found by:** a review of the [fault tests](../weakened-fault-tests.md#lost-validation-requests) (a model). The developer (a model) found the second symptom while measuring whether the fix was safe.

**How it showed.** A crash lost the responses to a few validation requests, and the trial stayed open for 900 s. Conversely, a first trial often accepted a model that was three times worse on the slow devices before any of them had reported.

**Cause.** A trial waited if over a tenth of its requests were unanswered, and a clear gain ended its sampling at about 15 requests. Two lost ones exceed that tenth, while a fleet with 15% slow devices often stays below it. The minimum of 32 reports did not apply, because the trial's own first reports counted as an improving trend. And a waiting trial ignored the repeated check-in of a device that had lost its request.

**Fix** (format 3).

- A trial that waits for requests older than the slowest known speed class asks 64 more devices. Slow devices have the same share of every sample, and lost requests do not. If at most two of those stay unanswered, it stops waiting for the earlier ones.
- An acceptance skips the wait only if the unanswered share is below a tenth by 1.75 standard deviations.
- Fewer than 32 reports suffice only after an accepted gain.
- A repeated check-in ends the device's request at any time.

**Failed attempt.** The second sample alone ended the stall, but gave the old rule more chances to pass. It is the middle column. All figures are from `GateDriver` with 3,000 validators and two check-ins per second; slow ones take 400 s.

| | Before | Second sample | Fix |
|---|---|---|---|
| Time to a decision after 4 or 32 lost requests | 998 s, 908 s | 56 s, 50 s | 50 s, 50 s |
| Harmful model accepted in 200 first trials, 10% slow | 92 | 157 | 29 |
| 15% slow | 46 | 76 | 2 |
| 25% slow | 13 | 17 | 0 |

An independent tester (a model) then showed that 25 slow meters that check in together look like a burst of lost requests, and that a model 41% worse was served. Requiring a node's start after the requests would only make that rarer. So the second sample now applies only to as few requests as the old rule ignored in the smallest trial, usually one. The figures here precede that restriction, and the first row now needs the devices to check in again, as both clients do after a lost response.

**Cost.** On a falling loss with 1,000 validators, over three hours and six seeds, the served loss over the newest version's rose by at most 1.6 points in eight of ten fleets. In the two with 3% slow devices and 5% lost reports it rose by 6 points. With lost reports, the first acceptance came up to nine minutes later. Requests changed by −35 to +14%.

A trial still waits up to `report_timeout_seconds` for many lost requests whose devices do not return. That cannot be fixed safely: the ledger holds the same records as for slow devices that check in together. That case of the test is expected to fail. With the final rule, one run of `lost_validations` on two cores failed for this reason: one trial stayed open for 76 s across four crashes, and the last until the end, so 25 trials followed a lost request instead of over 32.

**Test.** In `tests/ledger/test_validation_recovery.py`: `test_lost_requests_do_not_delay_the_open_trial` and the three tests after it.
