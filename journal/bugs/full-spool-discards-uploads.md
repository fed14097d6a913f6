# A full spool discarded the uploads in progress

**Found by:** an independent tester (a model), limits.

**How it showed.** On slow links, devices sent the bytes of 560 uploads to finish 17.

**Cause.** The spool admitted every upload's first bytes. Once it was full, it deleted whichever upload had just written, so all of them grew together and few finished.

**Fix.** An upload reserves its whole length while it is in progress, and one that does not fit is refused at its first write. An idle upload loses the reservation but keeps its bytes, until the space is really needed.

**Failed attempts.** A new tester sent each range to a random node, as nginx does. Each node had admitted other uploads, and 48 of 200 finished, against 183 on one node. A reservation now moves with its upload, and new uploads leave 15% of the spool to those that continue. Reserving the whole length for every entry evicted an idle upload of 100 bytes from a spool that had room for it, which an existing test showed.

**Cost.** By calculation, the default 4 GiB admits 15,700 simultaneous slow uploads of 200 KB per node. Before, more could start. The first case now finishes 92 uploads with the bytes of 253, since a refused upload has already sent its first range.

**Test.** `tests/server/test_spool_limit.py`.
