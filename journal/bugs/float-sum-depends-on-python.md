# A decision of the gate depended on the Python version

**Found by** a reviewer (a model), reading the code.

**Symptom.** For ten losses of 0.1 and a served loss of 0.2, `_has_usable_losses` was true on Python 3.11 and false on 3.14, so nodes and replay could disagree.

**Cause.** The built-in `sum` of floats is compensated from Python 3.12 on.

**Fix.** `math.fsum`, at every format: only near ties change, and those had no single result. Reading every other `sum` in replayed code found only integers. The cost was not measured.

**Test.** `test_tie_of_the_recent_losses_is_decided_as_on_every_python_version`.
