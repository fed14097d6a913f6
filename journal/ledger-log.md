# The ledger log

## Problem

Every upload header and publication needs one durable order that survives the loss of a node. We
write no consensus, so the question was which engine, and what to put through it. At 5,500 uploads/s
the payloads are 1.1 GB/s, more than one leader can carry.

## Engine

Prototype measurements: ten cores, three replicas on one virtual disk, 200 KB uploads, runs of
3-10 s, about ±25%.

| Option | Uploads/s | CPU-ms per upload | Bytes written per payload byte | Pause when the leader dies |
|---|---|---|---|---|
| **etcd for headers, payloads replicated by us** | 2,970-3,520 | 0.7 | 3.0 | 0.3-0.6 s (tuned) |
| NATS JetStream for everything | 600-1,020 | 4.3-5.5 | 6.2 | 4-9 s, a constant in its source |
| Garage for payloads, fsync on | 991 | 7.9 | 3.4 | writable with one node down |
| SeaweedFS for payloads | 2,814 | 2.9 | 3.0 | only one copy was fsynced |
| PostgreSQL, barely tuned | 400 | 8.8 | 10.7 | not measured |

etcd won on throughput and failover. It costs us payload repair, retention and a supervisor
([etcd-start-gate.md](etcd-start-gate.md)), and at 60 uploads/s it has no CPU advantage. An embedded
node uses SQLite behind the same interface, so that it needs only `pip install`.

The client is etcd's JSON gateway through aiohttp. In the prototype it ran 5,160 transactions/s
against 7,060-8,680 for three gRPC clients, at the same latency. One of those had no TLS and another
retried transactions by itself. We need a few hundred per second and node, so the gRPC clients were
not measured again.

## Numbering records

| Option | Result |
|---|---|
| Compare-and-swap on a head key | 155 appends/s from 24 writers, p99 2.7 s (prototype) |
| A key per record, plus a put to a head key whose `version` is the number | 3,890/s, p99 15 ms (prototype). A writer cannot know its number, so keys are not in log order: reading a gap scans the whole tail (50 ms at 15,555 keys), and a trim is not a key range |
| **One key. Its history is the log** | Also unconditional. One event per record, which carries its own number. A gap is read by revision, and a trim is a compaction |

The price of the last is that an `etcdctl compact` deletes unsealed records. This etcd is private,
and the supervisor removes `ETCD_*` variables so that auto-compaction cannot be switched on.

## Not trusting etcd 3.4

Distributions ship versions that can lose watch events (fixed in 3.4.31 and 3.5.13) and serve a stale
linearizable read after a pause (fixed in 3.4.42 and 3.5.28).

- The read barrier is a transaction whose unused branch deletes an absent key. That sends it through
  Raft, but creates no revision.
- The watch is only a fast path. It always starts at the current revision. Whatever it has not
  delivered 30 ms after a higher head became known is read by range.
- Neither bbolt nor SQLite checksums its pages, so each record has its own checksum.

## Failover

A request that a dead leader received is never answered. A fixed timeout with a retry would repeat
every append whenever etcd or our own event loop is slow, which is when load hurts most. Instead, a
request that takes 150 ms starts a shared probe of all members, and is repeated only if a probe
commits while it stays unanswered.

## SQLite

SQLite treats a corrupt frame in its WAL as the end of the WAL, so one damaged byte after a crash
drops acknowledged commits without an error. A rollback journal avoids that, at two or more fsyncs
per commit. We write the head to a second file after each commit instead, without fsync, and refuse
a database that is behind it.

## What failed

- etcd 3.4.16's gateway refuses responses above 4 MiB; 3.4.23 does not. The follower retried the same
  read forever. It now reads fewer revisions.
- Above its quota, etcd 3.4 refuses even transactions that write nothing. The gate's barrier is
  therefore a plain delete.
- Cancelling the probes that lost threw away TLS connections in mid-handshake, and uvloop logged a
  traceback for each. They now run to their end.

## Results

Three members on one 32-core machine with a load average of 55-90 from other jobs, etcd 3.4.23,
heartbeat 40 ms, election timeout 400 ms. Each member had its own network namespace. The gap is the
longest time that any of three clients went without a full cycle of append, barrier and follow; 10
runs each, always hitting the leader.

| Fault | Gap, s |
|---|---|
| SIGKILL | 0.53-0.88 |
| SIGSTOP | 0.57-0.95 |
| Cut off from its peers, still reachable by clients | 0.60-0.94 |
| Cut off from everything | 0.66-0.92 |
| SIGTERM, which first hands over leadership | 0.10-0.35 |

An earlier series of 30, before the probe change and at a load average of up to 93, had a worst gap of
1.17 s. Over the 50 faults, 12 of 13,370 stored records were duplicates or unacknowledged.

| Start | s |
|---|---|
| Rejoin with 17,000 records, after Python's start (6 runs) | 0.5-1.3 |
| Cold start until the first append (3 runs) | 0.9-1.2 |

One append of 500 bytes at a time had a median latency of 3.2 ms.

| Append | Per second | Client CPU, ms | CPU of three etcd members, ms |
|---|---|---|---|
| etcd, one at a time | 220-300 | 0.9 | 4.1-4.7 |
| etcd, 32 at a time | 990-1,470 | 0.4 | 1.3 |
| SQLite, one at a time | 470-1,370 | 0.45 | |
| SQLite, 16 at a time | 12,600-20,200 | 0.03-0.04 | |

That is well below the prototype's 5,160/s. The machine was overloaded, members are limited to two
threads, and the gateway crosses TLS twice per request; we did not separate these causes. An append
is expensive enough that a node must batch headers. Reading by revision gives only 7,000-10,000
records/s (17,000 on 3.5.16), which bounds how long the unsealed tail may be.
