# A Flower device exited if it started during an outage

Found by an independent tester (a model), clients.

**Symptom.** `run_flower_client` raised `UnavailableError` after `deadline_seconds`, where `run_device` waits.

**Cause.** It fetched the schema before it entered `run_device`'s loop.

**Fix.** After an outage, the adapter is built at the first job or validation.

**Cost.** In that case, wrong shapes are reported later.

**Test.** `tests/client/test_flower_outage.py`.
