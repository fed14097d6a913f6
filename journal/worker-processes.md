# Worker processes

## The problem

A node was one event loop. On 8 cores it carried 1,211 cycles/s over plain HTTP and 500 with TLS, as on 2 cores. A profile had no single hot spot: HTTP 0.20 CPU-ms per cycle, TCP 0.15, hashing 0.14, sums 0.13, system call entry 0.12. A throwaway prototype with four workers carried 2.8 times as much on five cores, but it ignored revocation, file numbers, resumed uploads and the deaths of processes.

## Options

| Option | Evidence | Decision |
|---|---|---|
| Free-threaded Python | 2.2 against 2.3 CPU-ms per cycle. Two nodes crashed in one of five runs | No |
| Subinterpreters | NumPy, uvloop, httptools and msgspec refuse to load | No |
| A full node per core | 3.4 against 2.8 CPU-ms: each repeats the state and the etcd operations | No |
| Two copies, or erasure coding | 2.3 against 2.8 CPU-ms, but a lost disk during an outage loses data | No |
| Workers around one ledger process | Below | **Yes** |

The first four rows were measured on release 0.1.0.

## Decisions inside the design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which worker gets a connection? | One shared listening socket | `SO_REUSEPORT`, as in the prototype: it keeps hashing connections to a paused worker, and a dead worker's backlog is reset |
| How does a worker learn of a revocation? | It compares a counter in shared memory for each request, and fetches the state if that has changed | Pushing before the answer: a paused worker would block the revocation, or read a waiting request before the push |
| Who writes peers' replicas? | The ledger process peeks at the ClientHello for an ALPN name, and passes the descriptor to a worker | A second port changes the configuration. Workers that accept every peer call would make heartbeats depend on them. Release 0.1.0 ignores the name |
| Where are partial uploads? | In files that every process opens by name; the ledger process keeps the index | A spool per worker needs a query for each range, and loses a killed worker's files. A reservation *before* each write lets a device leave unindexed files by racing its own evictions |
| Who numbers files? | Each process has its own random token. The ledger process sets a floor, and closes the lowest number that any process still uses | A call per file or segment adds a round trip. Safety never depended on it: the state machine ignores a segment in a closed file |
| How do children start? | By forking a copy of the node from before its first thread | A new interpreter takes a second and loads whatever release is installed by then |
| Does a worker use threads for TLS and hashing? | No | With a worker per core there is no idle core for them |

## Each change's gain

Embedded, float32, plain HTTP, a connection per cycle, 8 cores of a 32-core AMD EPYC VM. Rows without a range are single runs, on different VMs, which differ by about 15%.

| Change | Cycles/s | Ledger process, CPU-ms per cycle |
|---|---|---|
| Release 0.1.0 | 1,211 (817 to 1,243) | 1.0 |
| Six workers, and one log operation for all their segments; 640 cycles in progress | 3,984; 4,121 | 0.24 |
| The same with five or seven workers; 1,000 in progress | 4,122; 4,166 | 0.24; 0.23 |
| Check-ins authenticated in workers and answered in batches; new receipts without a lookup; at most one frame per 2 ms and one append per 8 ms | 4,964 | 0.14 |
| Eight workers | 5,576 | 0.12 |
| Final: also longer segment intervals in busy workers, read-ahead, and the new default policy; on a host that withheld CPU time | 4,954 (4,800 to 5,105) | 0.13 |

The four changes of the fourth row were made together. The longer segment interval has no measured gain of its own. A tile of 65,536 values instead of 524,288 took a sum from 133 to 118 µs in float32, and from 165 to 143 in int8.

| Two cores; single runs | No worker | Two workers |
|---|---|---|
| Plain, float32 | 973 | 1,544 |
| TLS, compact | 585 | 963 |

The tile's times, the profiles below and the memory run are from a shared Intel Xeon VM.

## Wrong guesses

- **"Two cores are too few for workers", and "leave a quarter of the cores free".** The tables above refute both. Workers have a lower priority, so a worker per core takes only what the ledger process, the sums and etcd leave.
- **"Forwarding check-ins unchanged is cheap enough."** A task, two queues and a token check per request made the ledger process the limit at 4,100 cycles/s, with a quarter of the cores idle.
- **"The disk is the limit."** On tmpfs the rate fell to 3,056, since every page must be allocated and zeroed.
- **"An immutable download can be cached indefinitely."** The fault tests found pruned versions still served from workers' caches. Pruning and erasure now invalidate them.
- **"A worker that is silent for 10 s is stuck."** With three nodes on one core, a healthy one was killed. That limit now needs 10 s without CPU time.
- **`asyncio.wait_for` in a background loop.** On Python 3.11 it drops a cancellation that coincides with the result. Under load, 8 of 8 runs of one test then hung at shutdown; with `asyncio.timeout`, 0 of 16.

## What remains

A plain cycle costs 1.4 CPU-ms with all cores busy, so 8 cores carry at most 5,700 cycles/s. Before check-ins were batched, the shares were: the interpreter in workers 27% and in the ledger process 11%, the kernel 18%, sums 17%, SHA-256 13%. No function in a worker has more than a tenth. With TLS, OpenSSL takes 35% of 2.3 CPU-ms; version 3.6 halves a handshake.

The ledger process allows about 8,000 cycles/s per node. It would be the limit from about 12 cores without TLS; with TLS, whose batches are smaller, it uses 0.2 CPU-ms of 2.8, so from about 14. The automatic count therefore ends at 16.

## Memory

Three nodes with two workers each ran 6,100 versions in 16 minutes, at 60 cycles/s. Once a minute, one or two nodes were paused for 8 to 12 s. The two workers' anonymous memory went from 119 to between 126 and 134 MiB, most of it pages shared with their parent, and was level from version 1,800. The ledger process went from about 104 MiB at version 1,250 to about 125 at version 5,000, and then stayed between 120 and 149. The default `max_staleness` keeps 5,000 version entries, which fits that end of the growth; the cause was not isolated. A forced garbage collection after two pauses freed under 1 MiB, so reference cycles are not the cause.

## The processes in release 0.4.0

```
devices ──> workers: TLS, HTTP, tokens, downloads, hashing, segment writes ──> peers' workers
               │ batched calls: check in, admit, commit, any other request
               v
            ledger process: state, receipts, refusals, barriers, publication ──> log
               └──> sum processes, evaluation hook, etcd
```

| Name in `top` | Count | Job |
|---|---|---|
| The command's own | 1 | The ledger process. It alone gives a receipt, a ledger refusal or a check-in answer |
| `fedpace-worker` | One per core, at a lower priority | Accepts from the shared listening socket, and writes peers' replicas. It forwards every endpoint that it does not know, unchanged |
| `fedpace-sum` | Up to one per worker, on demand | Sums segments, if the model has 10,000 to 999,999 values |
| `fedpace-hook` | 1 on the publisher, with an evaluation hook | Runs the hook |
| `fedpace-fork` | 1 | A copy of the node from before its first thread, from which workers and sum processes are forked |

Without workers, the ledger process runs the same upload code through direct calls.

| Event | Effect |
|---|---|
| A worker dies | Its connections close, and another starts after 0.2 s. Partial uploads stay |
| A worker is paused | It takes no new connection. It is killed after 10 s without CPU time, or 120 s without an answer |
| The ledger process dies | The kernel kills every child. They hold the data directory's lock until then |
| A token is revoked, or a version pruned | The ledger process increments a counter in shared memory. A worker reads it for each request, and first fetches the new state if it differs |
| Payload files are closed for deletion | Each worker has its own files. The ledger process closes only the numbers that all have left, and the state machine ignores a segment in a closed file |
| A handler violates an invariant, in any process | The node logs it and stops |
