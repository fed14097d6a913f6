# The third outage of a similar length counted as a radio window

**Found** as a lead by a model that reviewed the [earlier fix](idle-time-collapses-job-rate.md), and reproduced by a developer (a model).

**Symptom.** After two outages of an hour, however long ago, a third lowered the job rate by over 40%.

**Cause.** The idle periods that show a gap to be recurring never expired.

**Fix** (`fedpace-3`). They count for twice `admitted_delay_seconds` of active time. Gaps that were judged to be radio windows are recorded too, so that a real window does not expire.

**Cost.** A gap that recurs less often than every 90 minutes of activity is subtracted like an outage.

**Test.** `test_outages_that_are_hours_apart_are_no_radio_window` in `tests/policy/test_outages.py`.
