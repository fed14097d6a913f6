# Fault runs before release 0.5.0

Every run of the suite's maintainer (a model) is listed. All had seed 1, on a virtual machine whose other cores and disk were busy. No check found a lost or changed acknowledged update.

## The whole suite on the final source

On `74c24179`, each scenario of `make fault-test` ran once, with seed 1 and cores of its own, on 24 cores in all. **71 of 72 passed,** in 42 minutes, with 582 faults and 1,471,830 acknowledged updates.

`lost_validations` **failed** its own minimum: 30 trials began after a lost request, and it needs 33. Every guarantee held, and the longest wait for a new trial was 9.1 s. It had three cores, 20% idle. Earlier releases [met that minimum narrowly or missed it](fault-runs-0.4.0.md). Whether this release's longer trials cause it was not examined, and it was not repeated.

| Earlier source | Passed | Failed |
|---|---|---|
| `ee225af3` | `administration.concurrent`, `training.validators` | |
| `e3f946a0`, stopped for a fix of stages, with five scenarios in progress | `voters.with_operator`, `voters.restart`, `voters.one_old_disk`, `failover`, `failed_writes.embedded`, `embedded`, `successive_losses`, `overload` | `slow_nodes`: a p99 of 40 ms after 19 |

Nothing that `slow_nodes` exercises changed before its pass, so [that bug](bugs/slow-node-doubles-the-tail.md) is open.

## The first run of the whole suite

**It did not run on one source.** `make fault-test` began on `b827911e` with eight cores and two scenarios at a time. It was stopped after the 47 scenarios that share cores, in 74 minutes, so that the others could run on the newest source. Fixes kept coming meanwhile.

| Source | Cores | Passed | Failed |
|---|---|---|---|
| `b827911e` | 8, for two | 43 of those 47, among them the 15 of CI's rotation. All 47 had 483 faults and 1,007,131 acknowledged updates | `failed_writes.cluster`, `node_wait`, `administration.pruning`, `administration.nodes` |
| `b7b93379` | 3 | `node_wait`, `administration.concurrent`, `training.losses` | |
| `87094bfb` | 3, although five of them ask for 6 | `administration.voters`, `sites.two`, `sites.three`, `successive_losses`, `twelve_nodes`, `incremental_seals.pruning`, `training.validators` | |
| `4504cda8` | 4 | `voters.restart`, `voters.one_old_disk`, `voters.two_old_disks`, `cut_off_old_disks`, the three `voters.flapping_*` | `voters.with_operator` |
| `4969da54`, before a rebase | 3 | `erasure_with_small_blocks` | |
| `abc11613` | 5 or 6 | `sites.sequence`, `sites.distant`, `voters.six_losses` | `slow_nodes`, `administration.nodes`, `voters.with_operator` |
| `0c040966` | 8; 3 for the pass | `administration.pruning` | `failover`, `overload` |
| `ba4f6ae6` | 8 for the first, else 3 or 4 | `failover`, `voters.with_operator`, `processes`, `failed_writes.cluster` | |

None of the 65 earlier scenarios was skipped. `administration.nodes`, `sum_tree` and `incremental_seals.archive` passed [later](#runs-for-the-last-two-failures).

| Failure | Cause | Outcome |
|---|---|---|
| The four of `b827911e`: one to four intact copies were reported as corrupt | [A repaired part of a seal's receipts](bugs/repaired-part-looks-corrupt.md), since seals have filters | Fixed in `0a3fcfc4` |
| `administration.nodes`, also check 12: 130 updates were rejected up to 0.1 s too early | [The first fix of the least interval](bugs/expiring-updates-ignore-minimum-interval.md) | The system was fixed in `87094bfb`, and the check is unchanged |
| `voters.with_operator`, check 37: 4.4 s without an acknowledgement | The new scenario was wrong. It killed two of three voters, and that check applies until the end of the load | It kills all nodes instead, which the check excuses for each until it serves again |
| `voters.with_operator` again: a node was started twice, and another was not killed | The harness took the nodes after the third for those without a vote | It follows the voters, from `ba4f6ae6` on |
| `administration.nodes` on `abc11613`: the export did not verify | [An integer in a float field](bugs/integer-fails-verification.md) | Fixed in `b2f0e8ff`, with which that export verifies |
| `failover`, check 12: 3.3% of the uploads failed | The maintainer ran tests and a replay on six of its eight cores, from before the first timeout | Repeated without them |
| `slow_nodes`, check 36: a p99 of 109 ms after 33, and of 459 after 64 | Each slow node was detected within 4 s. In both windows the hypervisor took 17 to 29% of the time for 10 to 20 s. After that, the second's p99 was 62 ms. But the first's was already 73 ms before it, so steal time does not explain everything | **[Open.](bugs/slow-node-doubles-the-tail.md)** It failed again, and then passed narrowly |
| `overload`: the cluster was not restored 90 s after the killed publisher's start | That node needed 20 s to serve, and 43 more to vote again, since it had been removed while down for 19 s. It gave no status until 71 s, and still lacked 76 copies at the limit. It [once took 62 to 68 s](bugs/slow-restore.md). Which change costs the time was not established. Every check of the history passed | [Fixed](bugs/slow-restore.md#release-050) in `e07f7bdf` |

The other histories of the first five rows also pass the [stricter checks](fault-suite-gaps.md).

## Runs for the last two failures

A developer (a model) made these, with seed 1 and no steal time.

| Source | Scenario | Cores | Result |
|---|---|---|---|
| `209b77d1` | `overload` | 8 | **Failed:** not restored within 90 s. Stopped before its checks |
| The same, under a profiler | `overload` | 3 | **Failed** likewise, and stopped |
| The same with trial changes | `overload` | 2 to 6, partly shared | [Twelve runs](bugs/slow-restore.md#release-050) without the checks of the history. Two missed the 90 s |
| `209b77d1` | `slow_nodes` | 5 | **Failed** check 36 in two of four faults |
| The same with trial changes and a stall detector | `slow_nodes`, for 100 s | 4 | Passed its two faults |
| An earlier form of `e07f7bdf` | `administration.nodes` | 4 | Passed: 24 faults, 33,079 acknowledged |
| `e07f7bdf` | `sum_tree`, `incremental_seals.archive` | 4 | Passed: 14 and 12 faults, 3,918 and 9,550 acknowledged |
| `e07f7bdf` | `processes` | 3 | Passed: 8 faults, 18,788 acknowledged |
| `fa349f99` | `overload` | 8 | Passed: restored after 45 and 46 s, 69 acknowledged per second |
| `fa349f99` | `embedded` | 2 | Passed: 15 faults, 9,039 acknowledged |
| `fa349f99` | `slow_nodes` | 6 | Passed, but with [a ratio of almost 2](bugs/slow-node-doubles-the-tail.md) |
| `fa349f99` | `failover` | 8 | Passed: 7 faults, and acknowledgements stalled for at most 0.7 s |
| `fa349f99` | `network_and_power`, `workers.cluster` | 3 each | Passed: 19 faults and 39,976 acknowledged together |

## The demos

On `0c040966` and on `74c24179`, both demos ran from a wheel and from a `git+file://` URL, in fresh environments on three cores. Each took 58 to 69 s, and replayed every version.

## Runs without a verdict

| Runs | Result |
|---|---|
| The whole suite with three scenarios at a time | Stopped after two minutes, before any result: the cores were 5% idle |
| The first runs of the new scenarios, on two shared cores | `incremental_seals.archive` passed. `training.losses` lacked evidence for check 30, which now does not apply to its model. `training.validators` missed its target loss, because [the faulty firmware came too early](fault-suite-gaps.md#decisions) |
| The same at the lowest priority, beside the suite | `sum_tree` passed, with 237 sums of groups. `training.validators` and `administration.concurrent` failed check 12, with 4 to 5% of the check-ins unanswered. The latter also lacked evidence for 28 and 38, because its first settings required thresholds without metrics. A second run of it was stopped |
| Release 0.4.0 under the new checks | [Both scenarios show its bugs](fault-suite-gaps.md#bugs-of-release-040-that-a-history-can-show) |

## Earlier failures that were never explained

One run cannot exclude a rare failure.

| Failure | Attempt | Reproduced |
|---|---|---|
| A node acknowledged nothing for 3.8 s after a voter's loss | The scenarios `voters.*` and `sites.*`, on one machine | No |
| Payloads were erased 1 s late with small seal blocks | `erasure_with_small_blocks` and `erasure` | No |
| An export between sites did not finish | `sites.sequence` exported and replayed 81,601 updates | No; [its cause](bugs/export-waits-for-each-seal.md) is fixed |
| Check 12 failed in `network_and_power`, `embedded_disk`, `unusable_voters.catch_up`, `damaged_snapshot`, `failed_writes.cluster` and `channels` | Each once, on cores that were often under 15% idle | No. It failed only at the lowest priority and in the disturbed `failover`, which supports starved cores as the cause |
| `slow_nodes` failed check 36 | One run | **Yes,** as above |
| No trained version was served after `unpin` | `pin` | No |
| Honest updates were refused as `non_finite` or `norm_too_large` | `training.*`, where check 12 would report it | No, on a model of 96 trained values |
| A check-in lacked its digest | Check 6, in every history with it | No |
| `resume` stalled for 60 s, or `workers.pruning` refused no download | Every scenario with an operator | No. No resumption took over 25 s in the first five rows |
| `failover` stalled for 2.55 s, or a node died of a foreign signal | Two runs | No. The undisturbed one stalled for at most 0.9 s |

**Not attempted:** `node wait` beside a hung archive, a trial that stayed at 197 reports during a release, the higher latency of the first run after a start, the rise under a rejected variant of the gate, and the TLS test on Python 3.14. Two tests that failed once have [their](bugs/intermittent-cluster-tests.md) [own](bugs/c-test-depends-on-upload-order.md) entries.
