# The transport between nodes

## Problem

Every upload crosses the network twice more, to its second and third holder. The budget is 1.5 CPU-ms
per 200 KB upload for everything on all three nodes. The prototype replicated in 0.7 CPU-ms, but
without TLS.

The first version used aiohttp with mutual TLS, so that we would write no framing. We guessed that it
would add 0.1 ms per hop. It used the whole budget by itself.

## Measurements

Three store processes on one 32-core VM with one virtual disk, loopback, uvloop, TLS 1.3 with
AES-256-GCM, all three copies awaited. CPU is summed over the three. The machine's load average was
40 to 65, so rates were noisy and only CPU is given. The variants ran alternately, twice each.

| CPU-ms per upload | 1 per segment | 8 per segment | 32 per segment | Page faults per upload (8) |
|---|---|---|---|---|
| aiohttp (commit d59debd) | 5.06, 4.57 | 1.65, 1.69 | 1.57, 1.58 | 104, 116 |
| **Length-prefixed messages** | 3.33, 3.94 | 1.22, 1.08 | 0.90, 0.92 | 11, 3 |
| The same, with glibc's mmap and trim thresholds raised | 3.35, 3.32 | 1.14, 1.15 | 0.91, 0.82 | 1, 1 |

With aiohttp a body was joined with its header, encrypted in one piece, received as a list of chunks,
joined, and copied to aligned memory. The large temporary buffers were also fresh pages. Now the
sender encrypts 256 KiB slices, and the receiver decrypts into the memory that O_DIRECT writes from.
Tuning the allocator on top of that was within the noise, so it is not done.

What is left, from `perf` at 16 uploads per segment: kernel 36%, libcrypto 28%, Python 16%, libc
(copies inside OpenSSL's memory buffers) 15%, XXH3 2%. The cipher runs at 3.5 GB/s here, and AES-128
is no faster, so two encryptions and two decryptions cost at least 0.23 ms.

Later, the sender moved to one TLS write per segment in a thread, and the allocator was tuned after
all; see [ingest performance](ingest-performance.md). Only reads are limited to a record per call.

## Not tried at that time

- Blocking TLS sockets in threads would save the memory buffers. Python's `ssl` returns one 16 KB
  record per call, and each call would have to win the GIL back from the event loop.
- Kernel TLS needs Python 3.12 and a socket that OpenSSL owns.
- Authenticating with TLS and sending payloads in the clear would save about half. Updates leak
  information about a household, so they stay encrypted.

## Decisions

- One call per connection at a time, from a pool. Multiplexing would put heartbeats behind 8 MiB
  writes. A call that times out closes its connection, so a late reply cannot reach the next call.
- No retries in the transport: the caller knows whether its call is idempotent.

## Found by the fault harness

An export started 2,000 reads at once. They queued for the eight disk threads, each was hedged to the
peers after 0.25 s, and the nodes opened thousands of connections. Now each source serves eight reads
at a time, and a queued read is hedged only if its source has answered nothing for 0.25 s.

Each cancelled connection also logged "Fatal error on SSL protocol": the server tried to send TLS
session tickets to a client that had left. No client resumes sessions, so the server sends none.
