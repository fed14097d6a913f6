# A voter cannot join while name lookups are slow (open)

**Found by:** an independent tester (a model), as a lead about a dead primary name server. The ledger developer (a model) reproduced it.

**How it showed.** With every DNS answer 4.5 s late from the start, one voter of a new cluster had not joined after 120 s. A cluster that was already running kept publishing and acknowledging under that delay.

**Cause.** etcd's own timeout for a connection to a peer includes the lookup. A joining member connected with answers 1 s late, but not 2 s late.

**Not fixed.** No fix was tried. A longer election timeout would slow every failover, and numeric peer URLs would change the members' identities and certificates. Numeric hosts or entries in `/etc/hosts` need no name server.

**Test.** `tests/log/etcd/test_slow_name_server.py` is expected to fail. It needs root.
