# A failed log write stopped nodes, or their accept task

Found by an independent tester (a model), ledger.

## Symptom

With the logs on a disk that was full for 20 s, all three nodes of `cluster up` exited. In another run a node kept running, but never accepted a connection again.

## Cause

structlog's `WriteLogger` lets `OSError` propagate into whichever task logs. In a task group that stops the node. The accept task belonged to no group, so it ended unnoticed.

## Fix

A node replaces `sys.stderr` with an unbuffered stream that drops what it cannot write. Workers inherit it. A buffered stream would fail again at exit, with status 120. After a truncated line the next one starts on a new line.

The accept tasks of the device port, the peer port and the workers now start through `start_supervised_task`, whose failure stops the node. Every other long-running task was already in a task group. A forked child whose traceback could not be printed would have continued in its parent's stack; that is closed too. The publisher's jobs (seal, trim, evaluation, search, upgrade) only logged their failures, and now appear in status as `maintenance_failing`.

## Cost

Log lines are lost while the disk is full.

## Test

`tests/server/test_node_process.py`, and `test_failing_job_is_reported_until_it_succeeds` in `tests/server/test_leadership.py`
