# A stage asked devices in mode `off`, and silent ones again and again

**Found** by two independent testers (models), recorded histories and serving.

**Symptom.** With `validation.mode=off`, a release asked devices to validate. A device that sent no report was asked again after every `report_timeout_seconds` under the same trial number, at up to two downloads each time.

**Cause.** A stage's trial read neither the mode nor the budget, and replaced an overdue request with any device's.

**Fix.** From format 5 on, a stage needs no report in mode `off`, asks nobody during a pause, and charges its requests to `max_reports_per_hour`. A device is asked once per trial number. A lost request would then stall a small stage for ever, so the trial takes a new number after `validation.maximum_interval_seconds`, as the gate's trials do, and keeps its reports.

**Rejected, by reasoning only.** Making a stage wait for the budget: a gate that uses all of it would starve a stage of 1% of the check-ins. The gate waits instead.

**Cost.** In mode `off`, only failures abort a release. A small stage whose requests were lost waits six hours instead of 15 minutes.

**Test.** The last three tests of `tests/rollout/test_stage_trials.py`.
