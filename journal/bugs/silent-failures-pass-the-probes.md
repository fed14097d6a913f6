# Probes served a candidate on which a quarter of the fleet failed silently

**Found by** an independent tester (a model), checking [the test of failures](failures-pass-the-gate.md). **Much reduced for a quarter; open for a tenth.**

**How it showed.** On the trained weights, a quarter of the devices neither uploaded nor reported `diverged`. The gate served those weights in 5 of 6 runs.

**Cause.** A trial ends before its unanswered probes are overdue, and an arm of ten has only two or three such devices. Other failures also show in the ordinary jobs, but no record had the start of an ordinary job. The reported losses could therefore serve such weights too.

**Fix** (format 5). While probes decide, nodes log the start of about 16 ordinary jobs per version, with at most 256 open. A job is lost if its device has uploaded nothing after twice the fleet's 95th percentile of delays. A rise among the latest 32 or 64 makes the [likelihood ratio](../failure-shares.md) apply, and stops the losses from serving. The new share becomes the usual one once the served weights lose as many jobs.

| Silent devices, with `FailingFleet` | Runs of 12 that served the weights |
|---|---|
| A quarter of 300 | 0 |
| The same with 5% of random lost jobs; near the optimum; of 60 devices; of 16 | 0 each |
| The same from the first step | 0, but an earlier seed **does** |
| A tenth of 300 | **5** |

**Failed attempts.**

- Comparing a mean over 256 jobs with its lowest earlier bound missed a tenth in 7 of 8 runs, since the earlier jobs diluted the mean.
- Adopting a new usual share only after a decided trial left a fleet suspect for an hour, once it lost a fifth of its jobs on any weights.
- A first trial also compared the ordinary jobs with the served arm, for weights that fail from the first step. Jobs that a gateway or an outage holds count as lost, so two healthy fleets then waited for hours, and failed their tests. Allowing for the served arm's late probes either kept that wait or lost the effect, so the rule was removed.
- A rise of 2.3 standard errors, of any size, was often suspicious in a fleet that loses 2% of its jobs. It now takes 2.5, and 7.5% of the jobs.
- With 16 devices as real processes, a tester (a model) saw 6 of 9 runs serve the weights. Once the rise left the latest 32 jobs, it counted as usual. Keeping the jobs before it as the reference left 3 of 6. The served weights' probes now count for that reference too, and three of three of those runs passed.
- Every brief false suspicion emptied the queue of candidates that the losses serve, and changed a healthy fleet's final loss from 1.017 to 1.051 times FedBuff's. It now only pauses that queue.
- Rejected by argument: a timeout from each device's own delay. Upload delays vary per job, so the share would rise as devices become known.

**A changed test.** `SignFleet`'s clock is the length of the log, so the new records made its versions slower, and one of its seeds rose by 8.7%. Its clock now omits those records, and 16 seeds give the same peaks as before. With the slower clock, 2 of those 16 exceeded 5%, so biased slopes still pass at some time scales. That cause was not examined. `test_buffer_units.py` has the same clock for the same reason: its first trial moved from version 12 to 4, which a model with running statistics must skip.

**Limit.** The evidence takes two of the slow devices' round trips, and about 50 jobs. A slow growth of the share is not suspicious.

**Cost.** At most 256 records per 30 s, which no check-in waits for. Healthy fleets reached their target after 18 to 24 minutes, with 5% of lost jobs after 16 to 28, and with 20% after 24 to 40. One that began to lose 20% during training took 55.

**Tests.** `test_probes_withhold_weights_that_fail_on_a_minority`, with expected failures for a tenth and for a quarter that fails from the first step.
