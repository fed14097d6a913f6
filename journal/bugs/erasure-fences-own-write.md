# With erasure on, a node fenced its own write of weights

**Found by** an independent tester (a model), recorded histories, from five steps that were discarded without a control record.

**How it showed.** Without any fault, and only with `retention.erase_after_days`:

- With 34 million values, every `rollback` exited with 1, "was ignored".
- With weights of `storage.max_file_bytes` on a slow link, an acknowledged update was still pending after 121 s and 11 takeovers.

**Cause.** Only a new incarnation closes a rollback's file, or a former publisher's last file of weights. So a node starts one once that file is full or old. It counted as full as soon as the range was allocated, while its record was still to come. The new incarnation voided that record, and each retry did the same. A smaller model lost one step or attempt if the file reached its age meanwhile.

**Fix.** The node does not fence itself while a rollback or a change of channels runs, nor as a standby while its step runs. It still does so during its step as the publisher, since steps can follow without a gap. That costs one step for each rollback's file, as before, and cannot repeat.

The tester's scripts now roll back in 4 s, and apply the update in 14 s.

**Cost.** Such a file is closed later by the duration of that command or step. If either hangs, a holder still fences the writer once the file has expired.

**Tests.** `tests/server/test_own_fence.py`.
