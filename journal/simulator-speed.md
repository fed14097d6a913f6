# Simulator speed

## Problem

Tuning needs thousands of runs of 59,000 updates each, and a Woodmere day has about 6 million updates of 49,664 parameters, to be done in 10 minutes on 32 cores. The prototype trained in C; the product is pure Python.

All figures are from one 32-vCPU AMD EPYC virtual machine that other jobs kept between half and three times fully loaded. Repeats of one measurement differed by up to 40%, and occasionally more.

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

Workers train while the main process handles events, and return int64 partial sums through memory-mapped files. The sums are exact, so the worker count changes no bit. Workers need 0.6 ms per update, including the norm, the sums and the first generation of data: about 3,600 core-seconds per day.

The limit is the main process, which was a wrong guess: the design assumed a version every 20 s, or 4,320 steps a day. The default policy publishes about every 7 s at Woodmere's size. A step cannot overlap with events, because the pace that it returns decides the next check-in's answer. Per day that makes:

| Serial part | Measured | Per day |
|---|---|---|
| Events, devices and ledger | 40 µs per update | 240 s |
| Policy step | 18 ms per version | 235 s |
| Messages, waiting for the last jobs, and sums | Estimated at 15 ms per version with 16 workers | 200 s |

That is about 11 minutes for any number of workers above 12, against a target of 10. With FedBuff and a buffer of 1,200, the step takes 1 ms and the estimate is 6 minutes. The next gains are a cheaper policy step, and device state in arrays instead of 120,000 objects.
