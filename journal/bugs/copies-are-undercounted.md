# Status counted too few copies

Found by an independent tester (a model), on six machines in three sites. No data was at risk.

| Symptom | Cause | Fix |
|---|---|---|
| After a rebuild, `under_replicated` never ended for 16,384 bytes | An all-zero extent that is a hole passes its checksum, so repair never wrote it, while the count took every hole for missing | A node remembers the holes that it has verified. Writing them would not help on a file system that compresses zeros |
| When lost nodes returned empty, status said that 30 MB had one copy, although three nodes had them | The count asked only the holders, not the nodes that had stood in | It asks every other node about the ranges that the holders lack |

**Written zeros.** On a compressing file system, zeros that a node had written since its start still counted as missing. A node now writes 128 KB of zeros to a temporary file at its start. If they become a hole, it counts the holes in the ranges that it writes, up to the file's size and until a read finds damage. On such a file system, a hole that another program punches therefore counts until the scrubber reads it. Remembering each run of zeros would be exact, but its memory grows with the history. The tests emulate the file system; none ran on ZFS.

**Tests.** Those of stored ranges in `tests/extents/test_domains.py`.
