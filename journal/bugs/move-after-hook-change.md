# A move after a change of hook lowered the inference version

**Found by:** independent tester (a model), operator's tools.

**How it showed.** A hook withheld the last version. The operator paused, corrected the hook and exported. The old installation then served that version, and the imported one an earlier one.

**Cause.** `import --keep-version` had its own copy of the rule for a pending evaluation, which ignored whose hook had scored the version.

**Fix.** The evaluator and the import share `is_evaluation_due`.

**Cost.** Such an export needs `--next-version`, or must be repeated.

**Test.** `test_move_does_not_lower_the_inference_version` in `tests/server/test_recovery_defaults.py`.
