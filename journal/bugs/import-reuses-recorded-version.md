# `import` reused a version that `admin/` had seen, and hid a lost policy state

**Found by:** independent tester (a model), operator's tools, as leads.

**How it showed.** `--keep-version` after a resume, or a low `--next-version`, was accepted although the `admin/` of `--credentials-from` recorded a later version. An import without the policy's state said nothing.

**Cause.** Only a starting node read `admin/highest_version`.

**Fix.** The import refuses such a version if that directory is of the same model, and prints a notice for a missing state.

**Cost.** None known. Only an embedded node's `admin/` has that file.

**Test.** `test_import_reuses_no_version_that_the_old_admin_directory_has_seen` in `tests/server/test_import.py`, and `test_import_names_a_lost_policy_state` in `tests/server/test_lost_data.py`.
