# A node without a write quorum stored every upload that it refused

**Found by:** an independent tester (a model).

**How it showed.** A node reached etcd, but no peer's port. Retrying devices wrote 436 MiB to it in 45 s, down to its reserve. After the healing it stayed `disk_full`, and `node wait` failed.

**Cause.** The local copy of each attempt succeeded. Admission guarded only against the loss of etcd's quorum.

**Fix.** If the latest write failed on all holders of a payload but one, that holder writes only after another has stored the same chunk. A probe before the write was rejected, since it passes where only writes fail.

**Cost.** The first write after such an outage stores its two copies in sequence. Writes that began before the failure was known still leave their bytes, as do those after a successful probe of a failing disk, every three seconds.

**Test.** `test_refused_payloads_do_not_fill_the_last_working_disk` in `tests/extents/test_writes.py`.
