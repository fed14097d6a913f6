# Check 28 failed after a pause

Found by a run of `full_disk_cold_start`, with two violations.

## Cause

A pause ignores validation reports, as documented. The recorder follows some reports with a false one, which must not count. Twice the true report was `ignored` during a pause, and the false one arrived after the resume. It was then rightly recorded as the device's first, but the check expected the ignored values. Any scenario with an operator and validators could fail in this way.

## Fix

A report that was answered `ignored` during a pause, with none recorded before it, does not count as the first. The same history passes check 28 now. The scenario was not rerun.

## Test

`test_report_after_an_ignored_one_is_the_first_only_after_a_pause` in `tests/faults/test_checks.py`
