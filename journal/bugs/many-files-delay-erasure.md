# With many files, erasure was late by multiples of the age

**Found by:** independent tester (a model), limits.

**How it showed.** With an age of a minute and over 4,096 files, a quiet node's payload was still stored after four minutes, and status showed no problem.

**Cause.** Above 4,096 files, garbage collection groups consecutive file numbers, and keeps a group until its last reference expires. All writers share one group size, which the busiest one sets, so a quiet writer's group spans many times the age. The check for late erasure looked only at the ledger, where erasure was on time.

**Fix.** While erasure is on, the index of references is exact, in two sorted arrays per writer. Each node also compares its payload files' modification times with the deadline, once per erasure interval, and reports `maintenance_failing` for one that remains for another 30 s.

**Options rejected on paper.** A group size per writer still delays each file by a share of the age. Deciding by `closed_file_numbers` at the start of replay needs no index, but fails for files from before erasure was on, and for models and snapshots.

**Cost.** With erasure and without an archive, each node keeps 16 bytes per retained file of the cluster: by calculation 4 MB for 29 days at 13 MB/s, and 67 MB for 1,000 writers. Turning erasure on or off reads the retained seals' spans once more. Each node reads its payload files' times once per interval; not measured.

**Test.** `tests/extents/test_erasure_deadline.py` and `tests/extents/test_references.py`.
