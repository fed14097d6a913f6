# Which values a compact download may round

## Problem

Two bugs had opposite causes. A value that no update changed had to be exact in float16, since it may be a sensitive frozen buffer. Every ReLU network has such values, so the tutorial had 0 compact versions of 85. And the other limits were per tensor, so sensitive values that shared a tensor with ordinary ones were rounded, which raised FedBuff's loss 80 times.

In both, a value's update is below its rounding error. The updates do not say whether the gradient is small or the firmware has frozen or slowed the value.

## Options

| Option | Verdict |
|---|---|
| Recognize inactive units by their rows and columns | Needs the model's structure, and fails for firmware with one flat tensor. Not built |
| A limit on the share of values with small updates | [Failed earlier](bugs/compact-transfer-rounds-sensitive-values.md): ordinary models reach 57% |
| Move those values to the float16 grid | Changes frozen values, which must keep their bits |
| float16 with a list of exact exceptions | Released firmware cannot decode it |
| **Compare rounded and exact versions** | Built. It needs no knowledge of the model |

The comparison regresses the logarithms of the reported loss and of the update norm on whether the base version was rounded. It is two-sided: once training has adapted to a rounded frozen value, the exact versions are the worse ones.

## What went wrong on the way

- One observation per version and arm would overweight slow devices in the rare arm, since their updates are spread over many versions. Each update now counts once, and each version is one cluster for the standard error.
- The first stage ended after a fixed sample size, with random arms. A model whose served loss rose 3.7 times passed it, and was caught only half-way through the run. With an even sequence of arms, and a stage that ends only when the difference is bounded, the same model had 3% of rounded jobs in the first eighth of the run, and none afterwards.
- Even those few versions raised FedBuff's served loss 3.9 times for a while. Frozen values are therefore rounded only where a gate protects the served model, whose loss then did not rise.
- A first test of slowly trained values passed without the comparison: their int16 updates were 0, so they were never rounded. The tests now require that some version was.

## Results

The share of versions with a compact form, in four hours of 200 validating devices; one run each.

| Case | Before | After |
|---|---|---|
| `embedding-1` (unused rows) | 0% | 89% |
| `convolutional-2` | 55% | 72% |
| `mlp-2` | 100% | 97% |
| `mlp-4` | 100% | 89% |
| `mlp-1` | 99% | 68% |
| `mlp-5` | 15% | 6% |

The cost is the exact arm: one version in 16, and three in four during the first stage, which lasts longer in a noisy fleet.

With sensitive trained values in a shared tensor, FedBuff with reported losses stopped rounding in the first eighth of the run, and its loss never rose. Without losses, it ended at 1.9 times its start: such a value's own update is tiny, and changes no other.

## The rules in release 0.4.0

| Transfer | Encoding | Bytes of float32 |
|---|---|---|
| Update | int16, with a scale for each tensor | 1/2 |
| Training weights | float16 | 1/2 |
| Inference and candidate weights | float32, unless float16 is exact | All |
| Running statistics and constants, in both directions | float32 | All |

The coordinator keeps float32 weights, so updates below the precision of float16 still add up. It
offers a version in float16 only if the rounding error is under a quarter of a typical update's norm,
and in each tensor under half of that tensor's part. A frozen tensor therefore needs the role
`constant`, or every download is float32. The ledger logs the compact form's digest, and
`fedpace verify` checks it.

Single values with smaller updates may be harmless, as an inactive ReLU's weights are, or sensitive.
The coordinator finds out by comparison: after the first 32 updates it rounds a quarter of the
versions, and then 15 of 16. If the devices' losses or update norms differ between rounded and exact
versions, it stops rounding, for at least three times the training so far. Without a
gate, a value that no update changed is never rounded.

`upload_encoding="int8"` halves the updates again. It is not the default, because it halved the
speed of training on one of the development tasks. Compare both in a
simulation of your model first.
