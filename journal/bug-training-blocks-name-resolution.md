# A gateway's training blocked its name resolution

Found by an independent tester (a model), clients.

## Symptom

With host names in the URLs and more devices than threads, finished updates waited behind every queued training job.

## Cause

`run_device_async` trained on the loop's default executor, on which aiohttp resolves names.

## Fix

Callbacks run on a separate pool of the same size, one per event loop.

## Cost

`loop.set_default_executor` no longer sets the number of concurrent training jobs.

## Test

`test_training_does_not_block_name_resolution` in `tests/client/test_features.py`
