# A gateway's training blocked its name resolution

Found by an independent tester (a model), clients.

## Symptom

With host names in the URLs and more devices than threads, finished updates waited behind every queued training job.

## Cause

`run_device_async` trains on the loop's default executor, on which aiohttp resolves names.

## Fix

The client's sessions resolve each name on a thread of their own.

The first fix moved training to a separate pool. It was withdrawn: a gateway whose devices share one network serializes them with a default executor of one thread, and its jobs would have overlapped.

## Cost

One short-lived thread per lookup, which aiohttp caches for 10 s. A session that does not come from `create_session` is not covered.

## Test

`test_training_does_not_block_name_resolution` in `tests/client/test_features.py`
