# A shutdown hung on a hook's subprocesses, and truncated downloads

Found by an independent tester (a model), ledger.

## Symptom

A node whose hook used a process pool was still running 60 s after SIGTERM. A running download got 1 s, not the documented 10 s.

## Cause

Only the hook's own process was killed. Its children kept its pipe open, and the interpreter joined the thread that read from it. A request counted as finished when its handler returned, before its body was sent. Nothing bounded the shutdown as a whole.

## Fix

The hook leads a process group, which is killed with it or when the node dies, and its forks close the pipe. The drain also waits for responses that are being sent. 25 s after a signal or a task's failure, `faulthandler` prints every stack and ends the process, without needing the GIL.

## Cost

A slow download can delay a shutdown by 10 s. A hook's process that starts its own session is not killed.

## Test

`tests/server/test_hook_subprocesses.py`, and the two `test_shutdown_` tests in `tests/server/test_node_process.py`
