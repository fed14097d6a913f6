# The device clients

## Failover: telling a dead node from a slow answer

The kernel of a paused node still accepts connections and bytes, so the client sees only silence. It sees the same from a busy node, and on a slow link, where its own kernel has taken the whole body long before the node has it.

`python -m experiments.client_transfers`, three alternating runs on a heavily loaded shared 32-core machine:

| Option | p99 of 100 uploads, one of three nodes paused | One upload at 200 kbit/s |
|---|---|---|
| 2-second idle timeout | 2.3, 2.3, 2.3 s | 8.7 to 8.9 s, with 4 needless retries |
| 20-second idle timeout | 20.3, 20.3, 20.3 s | 8.0 s, no retry |
| After 2 seconds, probe `/ready`; leave only if that fails | 4.3, 4.3, 4.3 s | 8.0 s, no retry |

We chose the probe. The short timeout loses less than we expected, but only because uploads resume; it still abandons every request that a busy node takes over 2 seconds to answer, when repeating it does most harm. Hedged requests would double the load at the same moment, and were not built.

The probe has limits. A connection that died silently while its node is ready waits for the 60-second idle timeout. The experiment gives each connection its own bandwidth; on a saturated link a probe can queue behind the upload and fail, so `failover_seconds` must exceed that delay. The probes' cost during a burst of 15,000 devices was not measured here.

## Retries

- `Retry-After` from `unavailable` or `disk_full` delays only that node. From `overloaded`, `paused` or `rate_limited` it delays all: otherwise each refused device would offer its load three times.
- Nodes take strict turns. Choosing the node that may be tried soonest sounds better, but always picks the dead one, which sends no `Retry-After`.
- The first version kept doubling its backoff, and kept its deadline, while a transfer advanced. A download over a link that drops often would have slowed to one attempt in 15 seconds and then been discarded. Both now start again at each new highest offset; a restart from 0 does not count, so a call still ends.
- aiohttp's own read timeout does not cover the wait for `100 Continue` or a blocked write, so the transport keeps one idle timer for all phases.

## Synchronous Python

| Option | Result |
|---|---|
| A second implementation on `http.client` | Rejected: every rule twice |
| An I/O-free core with two drivers | Rejected: timeouts and the concurrent probe are most of the logic, and both drivers would hold them |
| `asyncio.Runner` per client | Rejected: it fails where a loop already runs, as in a notebook |
| The asynchronous client on a loop thread | Chosen: about 60 lines, with signatures preserved for type checkers |

The client keeps version numbers but no weights, since 120,000 simulated devices would hold 24 GB. It therefore raises `OutdatedVersionError` for a delayed download instead of returning the newer model.

## C

The budget was 4 KB of RAM. The result on Cortex-M4 is 1,120 bytes of state, 616 of stack and 6,252 of flash.

- HTTP and JSON are parsed byte by byte from one 1 KB buffer, which also carries requests and flash reads. A tokenizer that needs the whole body would make the longest refusal message a RAM requirement.
- A download is verified by reading flash back, not by hashing as it arrives. That costs one more read, but needs no hash state to survive a reboot, and it checks the flash too.
- Decimal output doubles a digit array, because 64-bit division would link a runtime library. `memset` is the only external symbol.
- The first version began every upload with an offset query, which needed no `Expect` logic and no knowledge of reboots. But a query makes the node ask every peer: 23 calls per upload on 24 nodes, and a one-second wait for a paused one. A first attempt now uses `Expect`, for 183 more bytes of flash. Later attempts omit it, so a proxy that ignores it costs one timeout.
- A 4xx response without a reason code is treated as temporary. It comes from a proxy, and firmware deletes its payload after a permanent refusal.

In one run of the cluster test, three sanitized meters each made five updates to a 50,000-value model through 111 dropped connections, 38 kills and the loss of a node. All 15 were applied once, and the mean squared error fell from 0.323 to 0.001.

## Model files

- The wire format is always float32, and the schema remembers each file dtype. Carrying dtypes through aggregation is how other systems came to crash on int64 buffers and publish float64. The price is that integers above 2^24 may be inexact, which import refuses.
- safetensors reorders tensors when it writes, so an exported file records order and roles in its metadata. Without that, importing an export would change the layout that firmware was compiled for.
- NumPy has no bfloat16. Two shifts convert it, which avoids a dependency.
