# An import with `--next-version` resets the hook's best loss (open)

**Found by** an independent tester (a model), as a lead. A developer (a model) confirmed it on the state machine.

**Symptom.** Under a limit of 5%, versions with the losses 1 and 1.04 were served. After the import, the hook accepted 1.08, although the manual compares with the best version served so far. With `--keep-version`, it refused that.

**Cause.** The import republishes the served weights as a rollback does, without their scores.

**No fix was tried.** Each import allows one such step.

**Test.** The expected failure of `test_import_keeps_the_best_loss_of_the_hook`.
