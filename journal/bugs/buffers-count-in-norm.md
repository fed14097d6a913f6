# Statistics and counters counted in an update's norm

**Found** as two leads by an independent tester (a model), and reproduced on the simulator by the policy's developer (a model).

**Symptom.** Devices with a large delta of a running variance or a batch counter counted as abnormal, and got no weight. Beside a variance's delta of 900,000, the parameters' deltas of 0.0003 were rounded to zero, which explains why batch normalization on inputs scaled by 3,000 never learned.

**Cause.** The header had one norm. The policy clipped by it, and it set the fixed-point scale of all values.

**Fix** (format 3). For a model with buffers, the header also logs the norms of the parameters and of the statistics. The policy sees the first. Each part is summed at its own scale, and constant tensors count as zero. `max_update_norm` still covers the whole update, since its refusal names the cause.

**Cost.** 16 bytes per update in memory, and 19 in the log. Models with buffers need a second pass over each payload, on arrival and in the sum. At 50,000 values on a busy core, the norms took 0.05 to 0.11 ms more per upload, and summing 512 updates 13 to 25% longer in three pairs of runs.

**Test.** `test_large_delta_outside_the_parameters_does_not_lower_the_weight` in `tests/server/test_update_norms.py`, `test_parameters_keep_their_precision_beside_a_huge_buffer` and `test_batch_counter_does_not_silence_devices_with_more_data`.
