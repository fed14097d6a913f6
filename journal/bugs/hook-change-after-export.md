# A change of hook after the export lowered the inference version

**Found by:** independent tester (a model), operator's tools.

**How it showed.** A hook withheld version 3. The operator paused, exported and then corrected the hook. The old installation served version 3, and the one imported with `--keep-version` served version 2.

**Cause.** Evaluations continue during a pause, and nothing told the import of the later change.

**Fix.** Before it changes the `evaluation` or `validation` settings, `config set` records the control epoch in `admin/serving_change.json`. With `--credentials-from`, `--keep-version` refuses an earlier export that withholds a version.

**Cost.** Such an export must be repeated, even if the change served nothing. As with a rollback, the import cannot know of a command that ran from another copy of `admin/`.

**Test.** `test_move_refuses_an_export_from_before_a_change_of_hook` in `tests/server/test_recovery_defaults.py`. The remainder is `test_move_detects_a_change_from_another_admin_directory`, expected to fail: the inference version falls from 1 to 0 after a change of hook, and from 2 to 0 after a rollback.
