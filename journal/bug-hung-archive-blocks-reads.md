# A hung archive blocked repairs and downloads

Found by an independent tester (a model), following an unexplained failure of a fault test.

After the peers had refused connections for a second, a read went on to the archive and waited two minutes for it, without asking the peers again. Later downloads of the current version shared that read.

While an archive has not answered, the nodes that failed are now asked again every second. With the fix, `node wait` took 7 s, and the download succeeded as soon as the partition ended. The cost is those repeated requests.

Test: `test_read_asks_a_failed_peer_again_while_the_archive_hangs` in `tests/extents/test_archive.py`.
