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

## The rules in release 0.4.0

### Data cap

A check-in stores nothing, so the ledger learns of a device's traffic with its accepted updates:
the payload, the downloads that it reports, and an estimate of the protocol's overhead (4.2 KB per
request and 1/16 of each body). Check-in keeps each part of the traffic within a share of the cap:

| Share | Traffic | How |
|---|---|---|
| 60% | What the ledger has counted, plus the next job, or the next validation and those since the device's last update | The device waits. A quarter is available on the first day, and the rest accrues over the month |
| 20% | Inference weights | `inference_interval_seconds` is raised |
| 10% | Check-ins | `retry_after_seconds` is raised, also for a paused upload. Retries during an outage slow to the same interval |
| 10% | Retries, the download after a rollback, and abandoned jobs since the device's last update | A reserve |

After 8 failed attempts for each node, or 24, the Python and C clients wait at least 16 s, and double
that up to the check-in's `retry_interval_seconds` or a day. So a device can return as late as the
outage was long: at a cap of 10 MB by up to 3.1 hours, and as much again for each node that is still
down, or twice that while nodes answer offset queries. Each lost upload body after the first halves the
next one. From the second corrupt download on, the delay grows until such downloads fit the check-ins'
share, which is a week for 200 KB under 10 MB. A restarted client does not know the cap until a check-in succeeds, so its delay is about
a fifth of the outage's duration: about 120 attempts in a month, again after each restart.

A device that announces `validation` trains only once the cap would also allow it a validation
instead, so that jobs never use up what the gate needs. That does not apply if one validation takes
over 30% of the cap.

The coordinator cannot limit a device that ignores these intervals, or that keeps starting jobs
and never uploads an update. It remembers unreported validations for the last 4,096 devices asked.
Firmware from before the `compact` feature chooses its own inference
downloads, which are not counted. A long certificate chain raises the overhead. Keep the carrier's
own limit as the last resort. A cap too low for one float32 job or one validation on the first day
is refused.

A device hears of a rollback at its next check-in. The check-ins' share makes a waiting device wait
at least 3.1 hours under a cap of 10 MB, and ten times as long under a tenth of that.

### Cached downloads

`/weights/{version}/{digest}` never changes, so [`deploy/nginx.conf`](../deploy/nginx.conf) caches
it, and serves ranges from the cache. For every request it first asks a node's `/authorization`
whether the token is valid and the version is retained, so revocation and erasure hold for cached
weights too. nginx deletes a cached file an hour after its last use. Nodes send
`Cache-Control: private`, which keeps any other shared cache from storing weights.
