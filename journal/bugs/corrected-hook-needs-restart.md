# A corrected hook had no effect until a restart

**Found by** independent testers (models), of the ledger and of operations.

**Symptom.** After `evaluation.hook` named a new function in an edited module, every version was withheld with `AttributeError`.

**Cause.** The hook's process outlived the setting, and kept the imported module.

**Fix.** The process is replaced after every control record, and after every failure of the hook.

**Cost.** A hook that keeps failing is imported at each evaluation.

**Test.** `test_corrected_module_is_imported_after_a_change_of_settings` in `tests/server/test_evaluator.py`.
