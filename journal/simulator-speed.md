# Simulator speed

## Problem

Tuning needs thousands of runs of 59,000 updates each, and a Woodmere day has 5 million updates and 10,700 versions of 49,664 parameters, to be done in 10 minutes on 32 cores. The prototype trained in C; the product is pure Python.

Unless stated, figures are from one 32-vCPU AMD EPYC virtual machine that other jobs kept between half and three times fully loaded. Repeats of one measurement differed by up to 40%, and occasionally more.

## Roofline

A job is 4 steps of 16 rows: 3.6 MFLOP for the 10,960-parameter model, and 17 MFLOP for the large one. A 512×512 float32 product reached 164 GFLOP/s, which makes 22 µs and 100 µs. Products with 16 rows reach 40 to 155 GFLOP/s, and those of the small model add up to 47 µs.

## What each change gained

| Change | Before | After |
|---|---|---|
| Stack the jobs, small model (stacks of 1, 4, 16, 32) | 359 µs per job | 126, 98, 97 µs |
| Stack the jobs, large model (1, 4, 8, 32) | 709 µs per job | 415, 379, 402 µs |
| Keep each device's generated data | 420 µs per job | 129 µs |
| Train accepted uploads only (a synchronous baseline against FedBuff) | 12.4 s per run | 4.9 s |
| OpenBLAS's AVX-512 kernels instead of its AVX2 ones | 3.0 µs per 16×48×96 product | 1.4 µs |

Stacks hold about 200,000 weights, where both curves flatten. Each device keeps its own BLAS calls within a stack. One large product for all jobs of a base version would be faster, but only for the first step, and its bits would depend on the grouping and so on the worker count.

The machine's environment selected the AVX2 kernels. The timings below override that per command; the first three rows above do not.

One update of a small simulation (2,000 devices, FedBuff with Adam):

| Part | Buffer of 24 | Buffer of 6 |
|---|---|---|
| Gradients | 52 µs | 69 µs |
| Minibatches, weight copies and SGD steps | 17 µs | 21 µs |
| Norm and fixed-point sum | 14 µs | 20 µs |
| Policy step and publication record | 20 µs | 62 µs |
| Events, devices, ledger and evaluation | 37 µs | 47 µs |
| Total | 140 µs | 219 µs |

Gradients run at 70 GFLOP/s, within 10% of the small products' time. The total is 6.4 times the large-product roofline, and what remains is spread over many NumPy and interpreter calls.

## What did not help

| Idea | Result |
|---|---|
| Activations stored feature-major | The backward product falls from 2.2 to 1.4 µs, but the weight gradient rises from 1.2 to 2.0 µs and the inputs need a transposition. Not built |
| A calendar queue instead of one heap of 120,000 events | The profiler charged 14% to the heap. Six alternating runs gave medians of 40 and 42 µs per update, inside the noise. Removed |
| Disabling the garbage collector | 37 to 43 µs per update, against 39 to 50 µs |
| Workers for a small simulation | 2 workers took 22 s where none took 15 s. The default is now one worker per 150 million device-parameters |

## Many processes

Workers need 0.6 ms per update, about 3,000 core-seconds per day. The limit is the main process, which was a wrong guess: the first design assumed a version every 20 s, and the default policy publishes about every 7 s. A step cannot overlap with events, because the pace that it returns decides the next check-in's answer. Ten minutes therefore allow 55 ms per version for everything serial.

In the first design (43039aa), workers started a job when its upload arrived, and each returned int64 partial sums that the main process added up. We had estimated that at 15 ms per version; it was 34.

The table gives the main process's milliseconds per version between fleet minutes 80 and 120 of `woodmere` (499 updates per version). It has the range of three alternating runs with 16 workers, on an idle 32-vCPU AMD EPYC of an older generation (Zen 3), with OpenBLAS's own choice of kernels (AVX2) and the policy of 43039aa.

| Phase | 43039aa | 5b7edb6 | Change |
|---|---|---|---|
| Events | 41.6–43.7 | 15.0–17.4 | Another process computes the sorted schedule of all possible events, so the main one has no heap and no device objects. It also sends almost no jobs while it handles events |
| Waiting for the last jobs | 10.0–10.2 | 1.1–1.3 | Workers train the next version's uploads during the step |
| Sums | 23.7–27.1 | 8.0–9.2 | Updates are in shared memory, and each worker sums a range of columns. The new figure includes sending the next jobs |
| Policy step | 21.3–22.3 | 21.6–25.0 | See below |
| Weights, publication record and evaluation | 2.6–2.9 | 2.2–2.6 | None |
| Total | 99–106 | 48–55 | |
| First two fleet hours, wall time | 151–165 s | 82–88 s | |

Extrapolated over a day's versions, that is 8.5 to 9.5 minutes on that machine. A whole day with the final policy then took 8 min 12 s on 26 cores of the Zen 5 machine. Single runs with 12, 22 and 28 workers gave 54, 53 and 57 ms, so the default stays at 16.

Changes that were also measured alone, on the busy machine with AVX-512 kernels:

| Change | Before | After |
|---|---|---|
| The schedule, computed in the main process; a 4-parameter model, fleet minutes 20 to 60 | 62–66 µs per update | 27–41 µs, depending on whether the interval computes a batch |
| Arithmetic: a symmetric product rounds its operand once, and sums fold their own temporary | 17.4 ms per step | 16.4 ms |
| Aggregation: no masks for a model without statistics | 16.4 ms per step | 15.5 ms |
| Workers keep freed memory (`configure_allocator`) | 17 page faults and 390–620 µs per job | 0.1 faults and 315–480 µs |

The step's gain of 11% does not show in a full simulation, where the step now runs while the workers train. Competition for caches or hardware threads is the likely cause; it was not isolated. A single-process `correlated` run with FedBuff is unchanged: 12.1–14.8 s before, 12.3–14.1 s after.

Every change keeps the bits. Complete results were equal before and after for 12 combinations of scenario, task and policy with 0 and 2 workers, and for a whole Woodmere day with a 4-parameter model. The inference digest of the two-hour run was equal with 12, 16, 22 and 28 workers.

Training ahead had been rejected because it needs a prediction (journal/simulator-design.md). As a hint it needs no correct one: a missed job is trained when it arrives, and a refused one is discarded. CA2FL's cache makes training a refused job visible, so that baseline does not train ahead.

### What did not stay

| Idea | Result |
|---|---|
| Three BLAS threads in the step | 20.6–22.6 ms against 19.5. The products take 10 to 250 µs each |
| Python threads that orthogonalize the blocks | 28.2 ms against 21.6 |
| Pinning each process to a CPU | On the idle machine the wait for the sums fell from 4.5–4.9 ms to 3.0–3.7, and the first fleet hour from 57–60 s to 51–55 s. On the busy one, a worker pinned to an occupied CPU raised the wait for the last jobs from 1 to 13 ms |
| Sending the next jobs only after all sums are done (330a6af) | It should give the gain of pinning, if two workers that wake on one CPU are the cause. Not measured on an idle machine, so reverted |
| Running jobs as plain tuples, which the garbage collector stops scanning | Events took 11.1–12.4 ms against 11.0–11.3 |
| Returning the pace uncopied when it is within the limits | 0.1 µs per call, inside the noise |
| `configure_allocator` in the main process | No fewer page faults and no gain |
| Evaluation in another process | Not built: it takes 0.2 ms per version |

### What remains

The step is 45% of a version, and its profile is flat: matrix kernels take about a sixth, and the rest is thousands of small NumPy calls. Events are 30%, and about 17 of their 30 µs per update are the ledger's own check-in and admission. Overlapping the two would need policies to return the pace before the model, which changes their interface. The default policy's pace depends only on headers, so it could.
