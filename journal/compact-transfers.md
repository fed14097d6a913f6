# Compact transfers

## Problem

A job moved 397 KB in float32. Earlier measurements, all on the built-in tasks, said that int8 updates are free (1.01×), that 4 bits cost a third of the speed and signs three quarters, and that float16 downloads change the final loss by 0 to +5%.

## int8 is not free

int8 was the default first. On 21 cold development cases with the 0.1.0 policy, compact transfers scored 0.91 in time to target. The six worst were run on three new seeds, and three stayed bad. Switching each part on alone (speed-up; final loss ratio):

| | `mlp-3` | `normalized-3` | `convolutional-2` |
|---|---|---|---|
| int8 updates and float16 weights, three seeds | 0.50; 1.011 | 0.74; 1.028 | 0.87; 1.069 |
| Only the shorter transfer times, three seeds | 1.05; 0.995 | 0.88; 1.007 | 1.00; 1.002 |
| float16 weights, one seed | 1.00; 1.000 | 1.06; 0.998 | 1.00; 0.999 |
| int8 updates, one seed | 0.47; 1.018 | 1.04; 0.989 | 0.88; 1.077 |
| int8 with stochastic rounding, one seed | 0.34; 1.038 | 0.83; 0.982 | 0.88; 1.073 |
| float16 updates, one seed | 0.99; 1.000 | 0.97; 0.977 | 1.00; 1.000 |

The first guess was bias from values that round to zero. Stochastic rounding removes that bias and is worse, so the cause is noise. An update's error is only 0.5 to 0.7%, but a policy that equalizes directions probably amplifies it in the weak ones.

float16 updates would do, but they underflow for a tensor with tiny updates, and the coordinator cannot know that before it recommends them. int16 with a scale per tensor has the same size and no range to leave. With an early version of the new policy, on 12 development cases and one seed, int16 scored 0.96 and int8 0.93, which is within the noise; `convolutional-2` ended at 0.99 and 1.16 times the float32 loss. int16 is the default, and int8 a setting. The price is 200 KB per job instead of 150.

## Running statistics

One tensor of variances can span 1e-9 to 1e9, and a mean of 10,000 with a deviation of 1 has an error of 4 in float16. The mixed encodings leave every tensor that is not a parameter in float32. A flag per tensor in the payload would let the device decide, but the ledger derives a payload's length from its encoding.

## Downloads

The coordinator's weights stay float32, so rounding cannot stop small updates from adding up. It can move the point at which devices compute them: a weight of 1,000 that must be right to 0.01 would never get there. Stable local training changes its update by at most the change of its start, so a version is offered in float16 only if the rounding error is under a quarter of the median update's norm. As a noise-free model converges, its downloads return to float32 by themselves.

The test covers the whole vector. Per tensor, one normalization gain near 1 with tiny updates would force float32 on the whole model. Only the range is tested per tensor.

| Where the compact digest comes from | Result |
|---|---|
| Each node computes it at check-in | A check-in would wait for a read of the weights, and fail with it. Not built |
| A second stored file per version | Half as many bytes again to replicate, archive and prune. Not built |
| The publisher logs the digest, and nodes derive the bytes | Chosen. Replay checks the digest, but not the choice, which may therefore use fast sums |
