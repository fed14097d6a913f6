# A rollback to a version of 0.2.0 served its rounded form again

**Found by:** independent tester (a model), operator's tools, as a lead.

**How it showed.** Devices with compact transfers got other values than `model export` and the hook, after a rollback or an `import --next-version`.

**Cause.** Both copied the old version's compact form. Only a step checked that it is exact.

**Fix.** They make the same check.

**Cost.** Such a version is downloaded as float32. The version that is served at the upgrade keeps its form until the next one.

**Test.** `test_restored_version_of_an_earlier_release_is_served_without_rounding` in `tests/compatibility/test_releases.py`.

**Undone,** with its test. The float32 original can be far worse than the form that devices used; see `upgrade-unrounds-served-model.md`.
