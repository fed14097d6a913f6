# `node confirm-current` as root kept the service from starting

**Found by:** independent tester (a model), operator's tools.

**How it showed.** With root's umask at 077, the service could not read `data/old_copy.json`.

**Cause.** The command replaces that file, which then belongs to root.

**Fix.** It gives the file to the owner of `data/`.

**Cost.** None.

**Test.** `test_confirmation_by_root_leaves_its_file_to_the_owner_of_the_data` in `tests/server/test_old_copy.py`.
