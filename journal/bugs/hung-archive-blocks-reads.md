# A hung archive blocked repairs and downloads

Found by an independent tester (a model), following an unexplained failure of a fault test.

After the peers had refused connections for a second, a read went on to the archive and waited two minutes for it, without asking the peers again. Later downloads of the current version shared that read.

While an archive has not answered, the nodes that failed are now asked again every second. With the fix, `node wait` took 7 s, and the download succeeded as soon as the partition ended. The cost is those repeated requests.

Test: `test_read_asks_a_failed_peer_again_while_the_archive_hangs` in `tests/extents/test_archive.py`.

Another independent tester (a model) found that an empty disk still fetched none of 40 unarchived payloads. With erasure on, the start of replay was only in the hung archive, and the scan read it before the sealed history. It is now read last, so the scan's end, and any further scan, still wait for the archive's timeout. Test: `test_refill_does_not_wait_for_a_replay_start_in_a_hung_archive`.
