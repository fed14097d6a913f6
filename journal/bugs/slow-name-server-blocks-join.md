# A voter cannot join while name lookups are slow (open)

**Found by:** an independent tester (a model), as a lead about a dead primary name server. The ledger developer (a model) reproduced it.

**How it showed.** With every DNS answer 4.5 s late from the start, one voter of a new cluster had not joined after 120 s. A cluster that was already running kept publishing and acknowledging under that delay.

**Cause.** etcd's own timeout for a connection to a peer includes the lookup. A joining member connected with answers 1 s late, but not 2 s late.

**Not fixed.** Numeric hosts or entries in `/etc/hosts` need no name server.

| Option | Verdict |
|---|---|
| A longer election timeout | It would slow every failover |
| Numeric peer URLs | They would change the members' identities and certificates |
| A local proxy that resolves, through `HTTPS_PROXY` | Every Raft message would pass through Python. Not tried |
| A private `/etc/hosts` for etcd | It needs a mount namespace, which containers forbid. Not tried |
| `RES_OPTIONS=timeout:1` for etcd | It reaches only a build that uses the C library, and cannot help against late answers. With a dead primary server, three voters ran after 65 s, against 76 without it, and a fourth start of a member followed a restart after 64 s, against 58. Those single runs show no gain |

**Test.** `tests/log/etcd/test_slow_name_server.py` is expected to fail. It needs root.
