# The HTTP server

## Problem

With granian, the failover burst had a p99 of 26 s and 1.7 GiB per node, against 10 s and 1 GiB. Each request and each body chunk crossed from a Rust thread to the event loop, and bodies were buffered before a handler asked for them.

## Options

Single runs on an otherwise idle VM, with the allocator settings in both.

| Server | Embedded cycles/s | CPU-ms | Burst p99 | Other check-ins, p99 | Peak MiB |
|---|---|---|---|---|---|
| granian 3.0 with a 32 KiB buffer (commit 0578c19 has it, with 128 KiB) | 928 | 1.57 | 27.5 s; 22.1 s without `Expect` | 6.6 s | 940 |
| llhttp on non-blocking sockets | 1,085 | 1.07 | 12.2 s | 1.5 s | 562 |
| The same, after the later changes | | | 9.4 s | 0.65 s | 502 |

Tuned granian met the memory limit but not the time limit, so it was replaced. `httptools` (llhttp) validates heads and decodes chunked bodies, and OpenSSL does TLS. Our code decides when to read, and into which buffer.

An asyncio transport was not built: uvloop's TLS layer reads up to 256 KB per connection whether or not the application wants it. Unread bytes now stay in the kernel. Peers use the same stream class.

The cost is some 500 lines to maintain, and OpenSSL 3.0's handshakes instead of rustls's. granian's TLS was not measured.

## Two collapses under overload

1. **Long iterations.** With 15,000 ready connections, one iteration of the loop took so long that peer writes and heartbeats timed out; goodput fell from 400 to 40 uploads/s. Each endpoint now starts at most 16 requests per iteration, and refuses new ones while its oldest has waited 3 s.
2. **Handshakes for clients that had left.** Clients timed out after 1 s and reconnected. The queue was first in, first out, so the node served only abandoned connections for up to 55 s, and peers waited behind them. Handshakes now go newest first, eight at a time per listener, and skip closed connections.

A handshake cost 3.3 ms, ten times my estimate. I suspected lock contention between threads, but one thread was as slow. The machine's OpenSSL configuration prefers P-384, which OpenSSL 3.0 does not optimize. We leave that choice to the system.
