# Erasure cleared the local weights of the start of replay

**Found by:** the `erasure` fault scenario, twice, on a loaded machine.

**How it showed.** Nodes logged `local copy is corrupt` for `model` extents. In one run the publisher reported three in a row, laid out as one version's training and inference weights and an earlier version's inference weights, which is the order in which `move_replay_start` verifies them. In the other, all three nodes reported the same extents, in part a second apart, which is the delay of the repair queue.

**Cause.** There are two. Each is reproduced by a test; their attribution to the runs is inferred from the logs.

1. `ExpiredFileEraser` kept the live extents of the last garbage collection pass, and the seals after the *current* `pruned_sequence`. If an erase record came in between, the weights of the new start of replay were in neither set, and were overwritten with zeros. This needs an archive, since otherwise a retained record refers to the file. The archive keeps those weights, and repair restores them. Until then it can have the only copy, and its loss would have broken replay. The current version is always among the live extents.
2. A read of correctly erased weights queued a repair, which reported the zeros as corrupt and requested the extent from the other nodes.

**Fix.** The eraser uses the `pruned_sequence` of the pass that listed the live extents. The repair queue and the scrubber skip an extent that this process cleared and that is still not live. Treating every cleared range as missing was rejected, since it would have hidden the first cause.

**Cost.** Newly erased ranges are cleared after the next garbage collection pass; not measured. Cleared ranges are known only in memory, so a false report remains possible between a restart and the eraser's first pass, or if clearing overtakes a check in progress.

**Test.** `tests/extents/test_cleared_ranges.py`.
