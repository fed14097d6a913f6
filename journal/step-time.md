# The time of a step with 5 million values

## Problem

A version of the default policy took 5 to 8 s, against a goal of 3 s. About 3.6 s of that were `TwoLoopPolicy.apply_step` on one core. The model here has three dense layers, which form 96 blocks. The machine is a busy Intel Xeon VM, with the node's allocator settings.

## Roofline

| Part | Seconds | Limit |
|---|---|---|
| 2,800 exact matrix products | 1.2 | About 65 GFLOP in float64, so 1.0 s at this core's peak of 67 GFLOP/s |
| Rounding their inputs to integers | 0.35 | |
| Sums in a fixed order | 0.5 | One pass over the memory each |
| Encoding 145 MB of state | 0.16 | Page faults |
| Other passes over the model | 1.4 | |

The products are near the limit of one core, and float32 would not be exact. The blocks are independent, however.

## Options

| Change | Before | After |
|---|---|---|
| Blocks, trajectory chunks and stored vectors in four threads; medians of three alternating runs, with the next row | 3.7, 3.6, 3.6 s | 2.2, 2.1, 2.1 s |
| The first step, in the same runs | 5.3, 5.0, 5.0 s | 3.0, 2.9, 3.0 s |
| A long dot product folded depth first, by itself | 37 ms | 14 ms; the step's gain is within the noise |
| The threads on a single core, one run | 3.6 s | 4.0 s |
| One flat tensor on a single core, one run | 2.6 s | 2.3 s |

Every run's weights and state had the same digest before and after. Models under a million values use no thread.

Half of the remaining time is serial: the state's encoding, and elementwise passes over whole vectors. A version also needs its sums and writes 9 times the model, which took 1.8 to 4.8 s more [in a cluster](open-wrong-answers-policy.md#five-million-values), so **the goal of 3 s per version is probably still missed.**

In one run of `python -m benchmarks throughput --server-cpus 4 --parameters 5000000 --duration 30 --rate 1 --devices 100 --processes 1 --float32`, an embedded node published 9 versions, and `verify` replayed them all. A whole version was not timed.
