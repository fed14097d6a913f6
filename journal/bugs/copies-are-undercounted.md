# Status counted too few copies

Found by an independent tester (a model), on six machines in three sites. No data was at risk.

| Symptom | Cause | Fix |
|---|---|---|
| After a rebuild, `under_replicated` never ended for 16,384 bytes | An all-zero extent that is a hole passes its checksum, so repair never wrote it, while the count took every hole for missing | A node remembers the holes that it has verified. Writing them would not help on a file system that compresses zeros |
| When lost nodes returned empty, status said that 30 MB had one copy, although three nodes had them | The count asked only the holders, not the nodes that had stood in | It asks every other node about the ranges that the holders lack |

On a compressing file system, zeros that a node wrote since its start still count as missing until it reads them back.

**Tests.** The last two in `tests/extents/test_domains.py`.
