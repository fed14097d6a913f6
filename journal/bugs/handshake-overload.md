# Requests failed outside the faults, while clients reconnected

Before release 0.3.0, `failover` once had 2 to 3% of such failures, and `unusable_voters.catch_up` lost 91 check-ins in its first three seconds. Both ran beside other load. Their histories are gone, so the cause is inferred from new runs with the same symptoms. Those had six cores of a virtual machine with 17 to 45% steal time, where `failover` is specified for eight.

## Cause

Both scenarios use TLS, and start at their full rate without open connections. A request that times out closes its connection, so the next needs a handshake. The system therefore has two stable states: hardly any handshakes, or one for each request. A start, a fault or a moment of starved cores moves it to the second. It stays there unless the cores can carry that state.

`failover`'s clients use the system's preferred curve, here P-384. CPU time per handshake in memory, in three alternating runs of 100:

| Server | Client, ms | Server, ms |
|---|---|---|
| Accepts P-384 | 4.13, 4.98, 4.48 | 3.45, 4.11, 3.66 |
| Asks for P-256 with a HelloRetryRequest | 2.28, 2.47, 2.31 | 0.60, 0.63, 0.59 |

At 462 sessions/s, that is 3.8 cores for handshakes alone, against 1.4. Without those savings the second state needs about all eight cores, so any other load prolongs it.

`catch_up` already offers P-256. In a run of its first 12 s at 45% steal time, the median latency was 2 s at first, against a timeout of 3 s, and fell to 0.5 s as connections accumulated. The workers spent half of the time waiting for a core. They also took that wait for a slow iteration, and then started only one connection in each.

## Changes

| Change | Its own effect, in single runs of `failover` on those six cores |
|---|---|
| None (`287d31d`) | 454 acknowledged; stalls of 12 to 16 s. Steal time was not recorded, and about 50% just afterwards |
| At most 20 costly key exchanges per second and process; others get a HelloRetryRequest | 1,766 acknowledged and stalls of 2.5 to 6.9 s at 37% steal time; 3,650 and 2.2 to 4.1 s at 26% |
| An iteration counts as slow by its CPU time | In the first 12 s, 86% of the requests timed out, against 93% before. That may be noise |
| Four costly key exchanges per second | 88%, so no measurable change. By arithmetic it saves 0.3 cores |
| Peers offer P-256 at once, instead of after a retry | Not measured |

**`failover` still failed on those cores**, since they were saturated: the recorders used 2.2 to 2.7, the workers 1.4, the ledger processes and etcd 1.2, and steal time took the rest. That sum is now well below eight.

Always asking for P-256 was rejected, because it would cost every client with X25519 or a post-quantum share a round trip. A client that does not list P-256 is never asked.

**Test.** `tests/transport/test_device_tls.py`.
