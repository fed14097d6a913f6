# An import of numbered tensors missed adjacent statistics

**Found by** an independent tester (a model), clients.

**Symptom.** For mean, variance, mean, variance of one width, `init` named only the last pair. With its printed `--role` options, the first pair was trained as parameters, and 81 of 391 training versions had a negative variance.

**Cause.** The search stopped at the first candidate in a run of equal shapes.

**Fix.** It continues through the pairs directly before that one.

**Cost.** A positive scale vector at such a position also needs an explicit role.

**Test.** `test_adjacent_positional_statistics_are_all_named`.
