# A gateway uploaded another device's weights

Found by an independent tester (a model), clients.

## Symptom

With one PyTorch network and one executor thread, 25 of 50 acknowledged updates were not what `train` had returned.

## Cause

`state_dict()` holds views. The delta was computed on the event loop, after the next device's job had begun.

## Fix

`TrainingResult` copies its tensors when it is constructed. Computing the delta on the executor's thread would not have covered a lock inside `train`.

## Cost

One copy of the model per job.

## Test

`test_result_is_unaffected_by_the_next_job_on_the_same_network` in `tests/client/test_upload_values.py`
