# `verify` said "Reproduced" after recomputing no version

**Found** by an independent tester (a model), checking fixes of commands.

**Symptom.** Pruning reached the last seal while `fedpace verify` was starting. It printed "Reproduced versions 24 to 24 bit for bit from 0 updates". The numbers were true, and no wrong version passed.

**Cause.** The replay follows pruning, and its first version is only read. The message did not distinguish a replay that ends there.

**Fix.** It now says that no version was recomputed. The exit status stays 0, as for a new installation, and the JSON report has both version numbers.

**Rejected, by reasoning only.** Starting again with the current history in that case. Exports share that code, and would fail more often with a short retention.

**Test.** `tests/deployment/test_verify_message.py`.
