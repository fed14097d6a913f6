# The `data_lost` runbook could not repair damage inside zeros

**Found by:** an independent tester (a model), operator's tools.

**How it showed.** One bit flipped in the zeros of an update of a model with frozen tensors. After the runbook's restore from an intact export, `data_lost` stayed and `verify` failed.

**Cause.** `dd conv=sparse`, from [an earlier fix](runbook-overwrites-payloads.md), skips the backup's data that is zero as well as its holes.

**Fix.** The node logs up to 100 contiguous lost ranges instead of one extent, and a second command copies exactly such a range. Copying the backup's allocated blocks was rejected, since a copy of the backup or a compressing file system changes which zeros are holes.

**Cost.** One more stop of the node for every 100 such ranges.

**Test.** `test_runbook_restores_damage_in_blocks_of_zeros` in `tests/server/test_lost_data.py`.
