# More connections than a node can start

## The problem

With TLS, an embedded node on one core was offered 1,600 new connections/s for 25 s. 14,076 of 40,000 timed out: handshakes started newest first, and the old ones waited for a minute with no refusal, metric or log line. Meters that check in on the same clock minute saw a p99 of 26 s.

## Options

| Option | Assessment |
|---|---|
| Answer 503 after the handshake | The handshake is about a third of a cycle. At twice the capacity, goodput would fall by as much |
| Leave connections in the kernel's backlog | It holds 4,096. Beyond that, clients retransmit after 1, 3 and 7 s, and learn nothing |
| Oldest first, with a deadline | Every served client waits for the whole deadline, and a burst delays every later check-in |
| **Accept everything, start the newest, close the rest after 1.5 s** | Chosen. Plain HTTP gets a prepared 503; TLS gets no handshake |

Only the last was built. A few connections start per iteration of the event loop, so requests in progress have priority without any estimate of the capacity. [Performance](../docs/reference/performance.md) has the results.

## What failed

The fault tests found three defects in the first version.

1. **It refused health checks and administration too.** A balancer would have removed every node. The queue now peeks at the first bytes, for such a path or for the commands' ALPN name.
2. **Eight handshakes per iteration could sustain an overload.** With P-384 an iteration took 30 ms or more, and an upload needs about 25 iterations. Clients with a 1 s timeout reconnected, and after one fault up to 66% of the uploads kept timing out. The number of starts now falls while an iteration exceeds 10 ms.
3. **That rule starved plain HTTP.** With three nodes on one core every iteration is slow, so one connection started while the time went to refusals: 60 acknowledgements/s, against 165 without the queue. Plain connections now always start eight at a time.

## Slow uploads that finish together

Their receipts took a median of 9 s. The queue was not isolated by an experiment. From reading, a complete spooled body waited for memory behind every body that had not started, and each of those held its slot for 0.27 s. Complete bodies now go first, and memory is counted in bytes, so compact uploads need less. With 15,000 uploads at 20 to 250 kbit/s and 300 ms round trips, the median time beyond the transfer fell from 8.8–19 s to 2.4–4.4 s. That includes the handshake, `100 Continue`, and a third of the devices starting again after their node was killed.

## Handshakes sustained the request limit

Eight nodes that were offered 45,000 check-ins/s answered 33,000 at first and 17,000 later, and 227,000 clients timed out. One late version had started the request limit. Held requests start in idle time, and the limit lasts up to 20 s while any are held. Handshakes left no idle time, and each added a held request.

Connections now start 20 ms apart while more than 16 requests of an endpoint are held. One worker on a busy core was offered 1,200 check-ins/s for 15 s, with half a second of injected backpressure; one run each.

| | Answered per second | p99 | Timeouts of 10 s | Median time to a failure |
|---|---|---|---|---|
| Before | 470 | 9.9 s | 4,265 | 10.1 s |
| After | 761 | 1.2 s | 0 | 1.5 s |

**Still open: jobs beyond the links' capacity.** When 20,000 devices per second were told to train on eight nodes that carry 4,200, their transfers filled the links, etcd lost its quorum, and 244 uploads per second were acknowledged. No limit sees the network. A threshold on the uploads' delay would act seconds too late, so this needs a job rate that follows the completed uploads. That was not built.
