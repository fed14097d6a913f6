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

## Still open: running members need the name server

"The running members need none" is wrong once lookups fail. An independent tester (a model) saw a voter stay out for 130 s, and the cluster developer (a model) repeated it on three nodes under load, with two partitions for each delay:

| Delay of answers | After a partition of 10 or 25 s |
|---|---|
| 2.5 s | The voter was back in 4 s, without a rejoin |
| 5.5 s, above the resolver's timeout | It was not back in 150 s. The other two kept serving |

The member that was cut off could not connect again, and rejoined with the proxy. The leader had none, and it must open the connection that sends a snapshot. The voter ran 2 s after the lookups were fast again.

etcd reads its proxy only at its start. Restarting either of two voters stops the service. Giving every member the proxy from the start lets the test's member connect, but a pause of the node's process would then cut off its member too, in every cluster with host names. A separate proxy process would avoid that, and was not built. Addresses in `/etc/hosts` avoid the lookups.

The expected failure is in the same test file.
