# A few validators lost their veto, or held every gain

**Found by** an independent tester (a model), checking the fix of [probes that overruled validators](probes-overrule-validators.md). That fix caused these bugs, or left them.

| Symptom | Cause | Fix |
|---|---|---|
| One offline validator of three held every gain, and two refusals were discarded | A confirmation needed three reports | One suffices, once the others have been awaited |
| A validator refused and missed one request, and probes served the model | Any confirmation without a result ended validation, and one report was never `worse` | Only `maximum_interval_seconds` of silence end it. A rise of over 5% is `worse` |
| After the timeout, probes served what the validators had found worse | Probes overwrote `has_found_harm` | The validators' refusal has its own field |
| One of two validators reported NaN for both models, which hid the other's harm | Half of the reports counted as a majority | Such a report never counts, and exactly half is no majority |
| In a fleet of 4,400, the first validator decided alone | The panel's sample lacked all three | A trial allows for validators outside the panel |
| Validators that were all in the canary channel were forgotten | They cannot be asked, and that counted as silence | A confirmation's silence does not count during a release |
| After those fixes, one validator overruled two slower ones that had refused, and nine overruled a tenth (a second tester) | A confirmation ended after an idle hour, or at 90% | It asks all online validators, and after a refusal needs all of their reports |
| After those fixes, a validator with a tiny loss hid the other's harm (the same tester) | The ordinary loss was the absurd half | A half that shows harm is kept |
| In a fleet of over 4,096, a validator that checked in less than hourly missed confirmations (found by reading) | The panel lacked it, so an idle hour ended the trial | The gate lists up to 64 validators by name, and awaits those that are online. After a refusal it needs 90% of their reports, since dozens of requests nearly always lose one. That logs one check-in of each per `report_timeout_seconds`. As in a small fleet, a gap of over two hours is known only from the second contact |
| A confirmation that was open when thresholds were configured skipped them | The change of mode kept the trial | It cancels the trial |

**Cost.** While a known validator is offline, or the fleet has over 4,096 devices and too few validators for a full sample, a confirmation waits for four times `report_timeout_seconds`, an hour by default.

**Test.** `tests/serving/test_evidence_switch.py`.
