# The upgrade forgot the validators' refusal

**Found by:** an independent tester (a model), upgrades.

**How it showed.** Under 0.4.0 or 0.3.0, validation called every candidate worse. The validators fell silent after the upgrade, and probes then served a model with a held-out loss of 0.47, against 0.14.

**Cause.** Format 5 keeps a refusal in `have_validators_refused`, which only its own trials set. The first trial of probes cleared the older `has_found_harm`.

**Fix.** The record that raises the format derives it from the last validation with a result, unless the served model has changed since.

**Cost.** Validators that refused before the upgrade and never return hold the model, as they do within format 5.

**Test.** `test_upgrade_keeps_the_refusal_of_validators_that_then_fall_silent` in `tests/released/test_gate_migration.py`.
