# Probes served what the validators refused

**Found by** two independent testers (models), administration and serving, and by the fault scenario `firewalls.ports`.

**Symptom.** Probes served an overfitted model at up to 3.4 times the loss: after an upgrade, after `jobs include`, once all losses had halved, and in a fleet of seven after one `fedpace status`. An open trial of probes also served its candidate after devices had begun to validate.

**Cause.** Probes replaced the validators whenever the census could not prove them representative, or one trial had too few reports. Several things caused that doubt:

- A device that entered the census by an upload counted as unable to validate.
- The check-ins of `status` and `model export` entered the census as a device.
- After the losses had halved, every trial seemed to lack the devices that hold the loss.

**Fix** (format 5). Doubt no longer removes the validators: it [adds probes before them](../few-validators.md). A device that has only uploaded counts as unknown, and a command is not logged as a job. The evidence is selected before a trial's review, and the reported losses serve nothing while devices validate. A sample lacks the main losses only if the missing devices could hold half of them, given the measured concentration.

**Cost.** If all validators fall silent but still announce validation, the served model waits for `validation.validator_timeout_seconds`, as under release 0.3.0. The design note has the cost with few validators.

**Test.** `tests/serving/test_evidence_switch.py`, `test_small_fleet_decides_after_its_losses_have_fallen` and `test_commands_do_not_enter_the_census`.
