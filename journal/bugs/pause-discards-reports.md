# A pause discarded the reports that the gate had requested

**Found** by an independent tester (a model), recorded histories.

**Symptom.** During `fedpace pause`, 8 of 8 requested reports got the final answer `ignored`. The trial stayed open, and did not ask those devices again.

**Cause.** A pause must not change the served version, so that an export stays current, and the gate achieved that by refusing the reports.

**Fix.** From format 5 on, they are recorded, and only the review waits, until the first validator checks in after the pause.

**Rejected, by reasoning only.** Refusing them as `paused`. A device would have to keep its report for as long as the pause lasts.

**Cost.** Not measured.

**Test.** `test_report_during_a_pause_is_recorded_and_decides_afterwards` in `tests/rollout/test_waiting_versions.py`.
