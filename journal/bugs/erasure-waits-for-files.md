# A short erasure age waited for open files and the spool

Found by the `erasure` scenario before release 0.2.0. Its node settings were then lowered until it passed. A review of those changes (a model) found it again.

## Symptom

With an age of 40 s, payloads were still on a node 45 s after they had expired: in a file that stayed open for 10 minutes, and in the spool, which kept a partial upload for 6 hours. With an age of days, neither matters.

## Cause

Both times were node settings that ignored `retention.erase_after_days`.

## Fix

A file takes extents for at most a quarter of the age. A partial upload is kept for at most half of it. The scenario runs with the default node settings again.

## Cost

With an age under 12 hours, an interrupted upload can be resumed for a shorter time. Under 40 minutes, files are smaller too.

## Test

`test_file_rolls_before_the_erasure_age`, `test_partial_upload_does_not_outlive_the_erasure_age`, and the `erasure` scenario.
