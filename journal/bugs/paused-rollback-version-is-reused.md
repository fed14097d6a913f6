# A move reused the version of a rollback on a paused cluster

**Found by:** independent tester (a model), operator's tools.

**How it showed.** Pause, export, rollback, and `import --keep-version`: a device got version 4, then 3, then another 4.

**Cause.** A paused installation still publishes a rollback. Only an embedded node's `admin/` recorded that version, and the documented condition named only a resumption.

**Fix.** `rollback` and `pause` record their version in `admin/highest_version`, which the import checks. The condition for `--keep-version` now names rollbacks.

**Cost.** None. A rollback from another copy of `admin/`, like a resumption, is known only to the operator: the import reads no running node.

**Test.** `test_move_refuses_an_export_before_a_paused_clusters_rollback` in `tests/deployment/test_next_version.py`.
