# The copies on a failed disk were not rebuilt

Recorded as a limit by the developer (a model) of [absences](../absent-nodes.md).

A node whose disk refused or hung every write still answered heartbeats, so it stayed a holder. Its share of the data had two copies until an operator removed it.

Each node already writes and fsyncs a block about once a second, to find out whether it is slow. Its heartbeat now says whether that write failed, or has hung for 10 s. Such a node counts as unreachable for `rebuild_after_seconds`, and returns with its next successful write. The writes of real data could not be the evidence, since an absent node gets none. A [full disk](full-voters-exhaust-reserve.md) does not count, because its copies are readable and the other disks are probably about as full.

**Still open:** a rebuild can fill the remaining disks to their reserve, at which uploads stop. Stopping it earlier would leave acknowledged data with fewer copies in order to take new data, so that stays.

**Cost.** None measured. A node of release 0.4.0 always counts as writable.

**Test.** `tests/server/test_failed_disk.py`.
