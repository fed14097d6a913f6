# A second recovery lowered the version

**Found by:** independent tester (a model), operator's tools.

**How it showed.** A cluster was recovered from a backup, and then again from a newer salvaged disk, both times with the suggested `--next-version`. A device got version 315,360,101 and then 315,360,016.

**Cause.** The suggestion added the export's age at the maximum pace, so a newer export gave a lower number. A cluster's `admin/` recorded no version.

**Fix.** The suggestion rounds the export's version up to ten years of versions, and grows with the present time at twice the pace. An import also records its version in the new `admin/`, which the next import checks and exceeds.

**Cost.** Suggested numbers are two to three times as large, and exceed 32 bits after about six recoveries. The protocol allows 63.

**Test.** `tests/deployment/test_next_version.py`.
