# `bn1_running_var` was trained as a parameter

**Found by** an independent tester (a model), of ordinary use.

**Symptom.** With names such as those of `np.savez(path, bn1_running_var=...)`, the statistics went through the optimizer, and served variances were negative.

**Cause.** The manual infers the role from the end of the name. The pattern also demanded a preceding `.` or `/`.

**Fix.** The pattern accepts any prefix, and `_` as the separator of flattened Flax names.

**Cost.** Roles are part of an installation's schema, so an existing installation keeps its wrong ones. Export its model, and run `init` on it with `--role`.

**Test.** The cases with underscores in `tests/model/test_files.py`; three failed before the fix.
