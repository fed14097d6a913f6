# The dashboard misstated five things

**Found by** an independent tester (a model), usage.

| Symptom | Cause | Fix |
|---|---|---|
| A withheld loss of 9.1 was drawn at 1.1 | The scale omitted withheld points, and clamped them | They count for the scale |
| After a rollback, the Loss card was three times too high | The restored weights have a new version number, so the card fell back from validation to training losses. The report had no script; this trigger reproduces its figure | Validation and hook losses of the restored version count until the new number has its own |
| A revoked token showed as "does not answer" | The script ignored the status code | 401 and 403 have their own message |
| The version count was one short | An inclusive range was subtracted | It counts both ends |
| The lookup refused `1,000`, and a device with surrounding spaces | It did not accept what the page prints | Thousands separators and surrounding spaces are removed. No valid identifier has such spaces |

**Cost.** A very bad withheld candidate compresses the rest of the chart, on a logarithmic scale.

**Tests.** `tests/server/test_dashboard_values.py`, and `test_revoked_token_is_not_shown_as_a_silent_node` in a browser, which mocks the 401. All five failed before the fix.
