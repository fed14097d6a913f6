# Python client calls hung after `StopIteration` or `close()`

Found by an independent tester (a model), clients, and the investigation of a hung test run.

## Symptom

`run_device_async` neither returned nor raised when `train` raised `StopIteration`. `DeviceClient.close()` from another thread left calls blocked for ever.

## Cause

An asyncio future cannot hold `StopIteration`, so it never completed. `close` stopped the loop without cancelling its tasks.

## Fix

`StopIteration` becomes a `RuntimeError`, as in a generator. `close` first refuses new calls, then cancels the running ones, and only then closes the session, which a retry would otherwise reopen. The calls raise `ClientClosedError`.

## Cost

None.

## Test

`test_stop_iteration_in_a_callback_is_raised` and `test_close_ends_the_calls_of_other_threads` in `tests/client/test_features.py`
