# A voter could not join while name lookups were slow

**Found by:** an independent tester (a model), as a lead about a dead primary name server. The ledger developer (a model) reproduced it.

**How it showed.** With every DNS answer 4.5 s late from the start, one voter of a new cluster had not joined after 120 s. A cluster that was already running kept publishing and acknowledging under that delay.

**Cause.** etcd's own timeout for a connection to a peer includes the lookup. A joining member connected with answers 1 s late, but not 2 s late.

**Options.**

| Option | Verdict |
|---|---|
| A longer election timeout | It would slow every failover |
| Numeric peer URLs | They would change the members' identities and certificates |
| A local proxy that resolves, through `HTTPS_PROXY` | Built, for slow lookups only |
| A private `/etc/hosts` for etcd | It needs a mount namespace, which containers forbid. Not tried |
| `RES_OPTIONS=timeout:1` for etcd | It reaches only a build that uses the C library, and cannot help against late answers. With a dead primary server, three voters ran after 65 s, against 76 without it, and a fourth start of a member followed a restart after 64 s, against 58. Those single runs show no gain |

**Fix.** If the node's own latest lookup of a name took over 0.5 s when it starts its member, that member gets a proxy on loopback, which uses a name's previous addresses. The running members need none. Presumably their concurrent attempts share one lookup, so that the latest succeeds.

Three supervisors with host names, whose name server became slow before one restarted. One run each:

| Delay of answers | Proxy | Until the member ran |
|---|---|---|
| 4.5 s | None | Not within 150 s |
| 4.5 s | On every member | 53 s |
| 4.5 s | On that member | 52 s |
| 2.5 s | On that member | 33 s |

With answers 4.5 s late from the beginning, a new cluster ran after 29 s, and all three members after a cold start in 65 s. A join itself took about 29 s of that; etcd resolves the members' URLs when it compares them.

**Cost.** None while lookups are fast. A member keeps the proxy until its next start, and loses its peers while its node's process is paused. The median append took 6.4 ms with a proxy for every member in another process, and 6.1 ms without. The proxy was not measured in a node under load.

**Test.** `tests/log/etcd/test_slow_name_server.py`. It needs root.
