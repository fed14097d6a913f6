# The workers' CPU time per cycle

An embedded node spent about 2,650 CPU-µs on a cycle, four fifths of it in the workers. The necessary operations, each timed alone, take about 780. **Against release 0.3.0, a meter that resumes TLS sessions now gets 11% more cycles per second, and other clients no measurable gain. The goals of 10× Flower and of twice the two-connection rate are missed.**

## Method

```sh
python -m benchmarks throughput --server-cpus 8 --processes 20 --concurrency 1000 --duration 5 --audit-stride 20
```

`--two-connections` gives the upload its own connection. With `--resume` both use TLS 1.2, as the reference firmware does, and the second offers the first one's ticket. Release 0.3.0 (9d7aaed) ran under the same load generator. Each table is from its own 32-core AMD EPYC VM, with the rows alternating. Every run checked each download and receipt, the ledger's count and every twentieth final receipt, and replayed its history. None failed.

## Result

| | 0.3.0 | e325cf2d |
|---|---|---|
| **Cycles/s** | 3,221, 3,417, 3,250 | 3,438, 3,317, 3,156 |
| Flower 1.42, right after each | | 631, 642, 644: **5.2×** |
| CPU-µs | 2,454, 2,325, 2,443 | 2,285, 2,373, 2,492 |
| Of that, the ledger process | 209, 182, 196 | 161, 163, 179 |
| Compact downloads, % | 72, 68, 68 | 33, 31, 31 |
| **Two connections, cycles/s** | 2,416, 2,134, 2,170 | 2,170, 2,270, 2,237 |
| CPU-µs | 3,295, 3,728, 3,665 | 3,681, 3,519, 3,556 |

Both rows are within the noise of 0.3.0. The newer commit also has changes to the ledger process, and sends 29% more bytes of weights, because a new installation's [rounding trial](rounding-trial.md) serves most versions as float32.

## Profile of a saturated worker

| Part | Share |
|---|---|
| The handshake, in OpenSSL 3.0 | 27% |
| TLS transfers with their system calls, and closing | 22% |
| SHA-256, decoding and the norm | 6% |
| The event loop, and frames to the ledger process | 7% |
| Our Python code and its wrappers; no function has more than 2% | 38% |

## Ticket keys

Each worker had its own key, so one session in eight resumed. A node's processes now share a key in memory.

| Two connections, `--resume` | 0.3.0 | 9a38dd47, with both changes |
|---|---|---|
| Resumed, % | 11, 8, 9 | 100, 100, 100 |
| Cycles/s | 2,182, 2,065, 2,204 | 2,428, 2,186, 2,492 |
| CPU-µs | 3,610, 3,800, 3,609 | 3,256, 3,527, 3,133 |

In isolation, the server's part of a TLS 1.2 handshake takes 438 µs, or 111 if resumed. TLS 1.3 takes about 495 either way, since it repeats the key exchange. The Python client never resumes.

**Forward secrecy.** A TLS 1.2 ticket carries its session's master secret, so the ticket key decrypts recorded sessions. Before, one worker's memory exposed an eighth of the sessions since its start. Now any process's memory exposes all of the node's sessions of at most four hours; an idle worker drops the old key only at its next handshake. The key is random. One derived from the root secret would work across nodes, but a stolen disk would then decrypt all past sessions. OpenSSL holds one key, so a rotation costs each device one full handshake.

`ssl` has no call for the key, so `ctypes` passes the context's pointer to OpenSSL. That depends on CPython's object layout, and is skipped on interpreters after 3.14.

## Less Python per request

The stream calls OpenSSL without the `SSLSocket` wrapper, waits on a bare future, and no longer retries a handshake before its input has arrived. A response leaves in the step that produced it. A route is matched once, the tokens' HMAC state is copied, and a ClientHello is parsed only if it may have a costly key share. They were measured together: the interpreter's share of a worker's samples fell from 30.8 and 30.9% to 28.3 and 28.8%.

| `--duration 8` | Cycles/s | CPU-µs | Over the load generator's CPU time |
|---|---|---|---|
| Before (88bff78e) | 2,625, 2,882 | 2,975, 2,709 | 0.74, 0.93 |
| After (08971307) | 2,929, 3,070 | 2,656, 2,535 | 0.87, 0.89 |
| After, with segments up to 60 ms apart instead of 30 | 3,190, 3,142 | 2,411, 2,458 | 0.87, 0.89 |
| After, with 16 new connections per iteration instead of 8 | 3,088, 3,109 | 2,481, 2,490 | 0.89, 0.90 |

The host withheld much of the CPU time in a third round, which gave 1,127, 903, 851 and 2,169 cycles/s, and a little in the very first run. The gain of about 5% is within the spread of the rates. The last two rows were not kept: the generator became cheaper by as much, so their gain may be the machine's, and both lengthen a wait.

## A newer runtime

At 9a38dd47, with both servers and their load on the same interpreter:

| | Python 3.11.7, OpenSSL 3.0 | conda-forge's 3.14.8, OpenSSL 3.6 |
|---|---|---|
| Cycles/s | 2,776, 2,834, 2,963 | 3,108, 3,302, 2,904 |
| CPU-µs | 2,798, 2,693, 2,618 | 2,464, 2,315, 2,571 |
| Flower 1.42 | 644, 599, 650 | 823, 827, 708 |
| Ratio of the medians | 4.4 | 3.8 |

The node gains 10%, and Flower 28%. Flower has persistent streams without TLS, and stores nothing.

## Not built

- **The next job in the receipt.** It saves no connection: both clients already check in on the upload's connection, and a device that must wait needs a later one either way. It saves part of one request. A whole check-in on an open connection costs a worker 110 µs, 4% of a cycle, and its call to the ledger process would remain. The receipt would also wait for a read barrier. The benchmark would gain nothing, since a device that has just uploaded for the current version is told to wait; an earlier estimate of 14% came from omitting check-ins altogether.
- **Other handshake settings.** No ticket, no automatic chain, no session cache, no middlebox mode and AES-128 each gave 475 to 502 µs, against 493 to 542. X25519 gave 419, but the client chooses the group.
- **Other tile sizes in the sums,** from 2^13 to 2^17 values. None was better for both two and six sums.

## What remains

At 2,370 µs, a cycle still costs three times its necessary operations, and 10× Flower needs about 1,250. Without any Python in the workers it would cost about 1,650, so compiling the request path would not suffice. The handshake, the sums and the ledger process would all have to shrink too.
