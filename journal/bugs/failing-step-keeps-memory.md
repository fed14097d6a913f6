# While a step kept failing, the publisher's memory grew 27-fold

**Found by:** an independent tester (a model), recorded histories.

**How it showed.** With 100,000 pending updates and a custom policy whose module was missing, the ledger process grew from 122 MiB to 3.2 GiB.

**Cause.** `run_while` raised a task's exception in the frame that held the task. That cycle kept the attempt's selection and checkpoint. The publisher retries every 0.2 s, and a node collects cycles every 15 s.

**Fix.** The frame drops the task. The containment of defects had the same cycle through its list of exceptions.

**Cost.** None.

**Test.** `test_failed_attempt_is_freed_without_the_cycle_collector` in `tests/aggregation/test_containment.py`.
