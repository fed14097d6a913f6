# What the fixes of release 0.5.0 cost in throughput

**Question.** The fixes add work to check-ins, connections, records and steps. Does the rate of cycles fall?

**Method.** `python -m benchmarks throughput --processes 20 --duration 5 --concurrency 1000 --audit-stride 20`, with `--server-cpus 8`, and with `--server-cpus 12 --nodes 3`. Release 0.4.0 and 47b5f51b ran alternately on an otherwise idle AMD EPYC machine with 32 cores. No run lost an update.

| Cycles/s | 0.4.0 | 47b5f51b |
|---|---|---|
| Embedded | 3,404, 3,937, 4,251, 3,296 | 3,742, 3,865, 3,869, 3,581 |
| Three nodes | 3,144, 3,469, 3,482, 3,364 | 3,501, 3,426, 3,372, 3,538 |

The medians lie within the earlier release's range. An earlier comparison with 7315c649 ran on a contended host, and shows only noise: 1,965 to 2,635 against 1,512 to 2,822 embedded, and 1,168 to 2,577 against 1,288 to 2,697 on three nodes.

Check-ins without jobs, bursts and the gate's paths were not timed. The gate's fixes [slow training](bugs/unlabelled-outage-is-noticed-late.md).
