# The data cap, and cached downloads

## Problem

A simulated Woodmere meter moved about 550 MB a month, and nothing bounded a single device. A cap must be enforced at check-in, but a check-in stores nothing, downloads may never reach a node, and 40 million devices leave 8 bytes each for counters.

## What the ledger can count

| Option | Result |
|---|---|
| Log every check-in and download | Five or more records per job, and a cached download is invisible anyway. Not built |
| Counters in each node's memory | A device that changes nodes, or a restart, resets them. Not built |
| A fixed minimum time between jobs, `month × job bytes / cap` | Stateless, but at 50 MB it allows one job in 3.3 hours, also in the first hours of a small fleet, where every job counts. Not built |
| Charge each accepted update with its payload and the downloads that the device reports | Chosen. It is part of applying the segment, so all nodes agree |

What the ledger cannot see is bounded by the intervals that check-in hands out (inference downloads 20%, check-ins 10%) or left to a reserve (10%). Reported inference downloads count in the 60% too, which errs on the safe side. With 30% of jobs abandoned and the inference interval set to 0, `tests/simulation/test_scheduling.py` keeps the busiest device between half of the cap and the cap.

The bound is not unconditional. A device that keeps downloading and never uploads is invisible, and so is one that only validates.

## The period

| Option | Result |
|---|---|
| A counter that decays with a time constant of 30 days | Needs no alignment, but a limit L allows 2L within 30 days, so half of the cap is unusable. It also needs an exponential that is equal on every CPU |
| Calendar months in UTC | Chosen. Exact integers, and comparable with a bill. The month of the counters is that of the row's arrival time, so they need no third column |

A plain monthly budget would let the whole fleet stop on the same day and restart on the first. A quarter is therefore available at once, and the rest accrues. A tariff whose month starts on another day can see more than the cap in its own period.

There is no default cap. Any value would stop a large model from training, or not protect a small tariff.

## Overhead

Measured on a real node with its own certificate, TLS 1.3, one connection per request, and an MTU of 1,500; TCP payload plus 52 bytes per segment:

| Request | Body | Sent | Received | The estimate: sent, received |
|---|---|---|---|---|
| Check-in | 670 | 1,047 | 2,345 | 1,700; 2,500 |
| Download | 99,328 | 1,310 | 104,826 | 1,700; 108,036 |
| Upload | 49,668 | 52,909 | 2,041 | 54,472; 2,500 |

At 4.2 KB, 1,500 check-ins a month would take 6 MB of a 10 MB budget. That is why [admission](admission.md) tells refused devices to wait for hours.

## Cached downloads

`/weights/{digest}` alone would need an index from digests to all versions ever published. With the version in the path, a node finds the entry as before and compares four digests.

`Cache-Control: public` would let any shared cache serve weights without a token. Nodes keep `private`, and the nginx example overrides it beside its `auth_request`. Two things failed with nginx 1.22:

- Passing 412 from a cached response to a node through `error_page` closed the connection without a response. nginx now answers 412 and 416 itself.
- The map from model name to upstream reads `$uri`, which differs in the subrequest. The URL is now computed before it, and the test routes through the map.

The cache saves a node the bytes of a download, but not the request: each one still costs a token check.
