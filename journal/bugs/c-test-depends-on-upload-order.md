# A test of the C client failed on loaded machines

Found by a run of the CI.

## Symptom

`test_meters_train_on_a_cluster_through_drops_and_reboots` failed once in 16 runs, with up to three at a time on two cores. Its final loss was 0.0187, for a limit of 0.0161. Passing runs had 0.0015 to 0.0158. The original failure's output was not kept, so it may have been another test.

## Cause

The test was wrong. FedBuff discounts each update by its staleness, and averages those that share a version, so the loss after 15 updates depends on how the three meters interleave.

## Fix

The test repeats each meter's training in NumPy, and requires the final weights to equal the sum of those changes with their receipts' weights, within each encoding's rounding. That holds for any order, and also detects one wrong, lost or repeated update, which the limit did not. The workload and the faults are unchanged.

## Cost

About a second.

## Test

That test, in `tests/client/test_c_client.py`
