# Bit-exact replay on any machine

## Problem

Every version must be reproducible from the log, on another CPU, while the summation is spread over whichever nodes happen to be up. Prototype measurements showed both obstacles. Permuting 2,000 updates changed 48,653 of 50,000 float64 sums. One 193×192 BLAS product gave four different float32 results over eight kernel and thread settings.

## Weighted sums

| Option | Cost per 200 KB update | Result |
|---|---|---|
| float64 accumulation in ledger order | 28–46 µs per sum (prototype) | Rejected: the order would tie replay to the node layout, or force all payloads through one node. |
| int64 accumulation, `rint(weight * update * 2^k)` per sum | 60–75 µs **per sum** (prototype) | Exact, but a policy with four sums pays four times. |
| Round each update once, round the weights, multiply with BLAS in blocks | 67 µs for one sum when first measured; further sums share the rounding | Chosen. |

The chosen form scales each update by a power of two taken from its logged norm, so that its values are integers below 2^24. Weights become 24-bit integers. Thirty-two such products stay below 2^53, so a float64 matrix product of a block is exact whatever the kernel does, and blocks add in int64. The mean of 640 unit-variance updates differed from NumPy's by at most 7e-7.

In prototype measurements, one shared scale let an outlier of norm 1e12 give the other updates 1.8% error, and 1e18 erase them. Here the scale of a sum comes from weight × norm, so a policy that clips through the weight keeps full precision for the rest; a test covers norm 1e18 beside norm 1e-3. An all-zero update has no exponent of its own, and is left out of the scale.

A wrong guess: we expected relative precision at any magnitude. The scale factor is a float32, so rounding is never finer than 2^-127, and updates near 1e-36 keep only two digits. That is the bottom of float32's own range, so we left it.

## pow, exp and log

The plan was to log every scalar that comes from a transcendental function. That makes each policy declare such values, and replay could then no longer check that the logged weights follow from the logged policy. Instead `model/arithmetic.py` builds them from +, ×, ÷ and `frexp`, which IEEE 754 fixes and NumPy never fuses across calls. Replay recomputes every weight and compares it.

## Reductions and products

`np.sum` is pairwise, but its block size is an implementation detail, so sums fold the array in halves with elementwise additions. Matrix products round both inputs to about 20 bits, which makes them exact in float64 (relative error 7e-7 in the prototype). The sign of an exact zero can still depend on the kernel, so 0.0 is added to the result.

The norm in an update's header is the one value that is *not* reproducible: the receiving node computes it with BLAS, for speed, and it is an input to replay like the arrival time.

A test pins the digest of all these functions, and runs under other OpenBLAS kernels, thread counts and disabled NumPy CPU features.
