# `validators_silent` cleared although no report had arrived

**Found by** an independent tester (a model), of ordinary use.

**Symptom.** In mode `required`, the problem disappeared for one day in every seven, while the served model stayed frozen.

**Cause.** `validator_timeout_seconds` reset the start of the silence in every mode, although it ends gating only in mode `auto`.

**Fix** (format 3). Only a gate that really ends forgets its silence. It has no cost.

**Mistake on the way.** The [shorter timeout](gate-freezes-served-model.md) at first restarted the silence at the first request, which cleared the problem once more. It now has its own time.

**Test.** `test_silence_stays_a_problem_in_mode_required` in `tests/ledger/test_validation_recovery.py`.
