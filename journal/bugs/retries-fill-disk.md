# A partitioned publisher filled its disk with checkpoints

Found by an independent tester (a model), storage.

## Symptom

With one update pending, a publisher whose network interface was down wrote 485 MiB in 43 s.

## Cause

Every retry computed the step again and wrote a new checkpoint, whose local copy succeeded. Only a later record lets garbage collection delete such files. The sealer had the same fault.

## Fix

The publisher and the sealer keep their result after a failure, for as long as the ledger could accept it. `RetriedAppends` returns the extents that are already stored, and writes a failed one again into the same range.

The first version also kept a step that had rejected unreadable payloads. An independent checker (a model) showed that it then rejected 5 of 5 updates whose holders had returned before the voters. Such a step is now discarded when one of its segments is no longer lost.

Two other fixes were rejected. A quorum check before each attempt misses writes that fail although the check passes. Deleting after a failure cannot reach the remote copies, and is unsafe once the record may have been appended.

## Cost

One more XXH3 pass over each checkpoint and seal; not measured. The first version after an outage has the time and the updates of its first attempt.

## Test

`tests/extents/test_retried_commits.py`
