# Private copies replaced the archive under running nodes, and archiving went on

**Found by:** a developer (a model), as the limit of [an earlier fix](stale-marker-proves-shared-storage.md).

**How it showed.** Three running nodes each got a private copy of the directory. They archived into those and deleted their files, with no problem in status. When the shared directory replaced the copies again, 60 of 60 new payloads were lost.

**Cause.** A copy has the current markers. A node that missed another's share took that for damage, and uploaded it to its own directory.

**Failed attempt.** [Reading a file back before its deletion](deletion-trusts-old-archive-record.md) kept every payload on three hosts. But all three nodes often completed the same seal, each in its own directory, and then deleted their files. Discarding the copies still lost 20 of 60.

**Fix.** In addition, a node that finds an object missing, or fills a gap, first writes a temporary object with a random name, and another node must read it. Otherwise archiving stops with `maintenance_failing`. A seal with one share can still complete, but the other holders then keep their files. In the same run, all 60 payloads reached the shared directory once it was back.

A new marker for every seal was rejected, since each seal would wait for a second node's archiver, which may be in a backoff of 30 s.

**Cost.** A new call between nodes, from format 3 on, and one small write and deletion for each repair. A crash, or a bucket that allows no deletion, leaves that object of five bytes.

**Test.** `test_directory_that_is_copied_under_running_nodes_is_not_trusted` in `tests/extents/test_archive_faults.py`.
