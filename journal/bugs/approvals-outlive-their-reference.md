# An acceptance outlived the stable version or the limit that it referred to

**Found by** an independent tester (a model), gate and roll-out. Each case broke guarantee 24.

| How it showed | Cause | Fix (format 5) |
|---|---|---|
| An operator made a version with the hook loss 0.1 stable. The coordinator then promoted the open release, at 0.9 | Its approval referred to the previous stable weights | Other stable weights void a release's approval. The new trial of its stage can replace that of validators or probes, but not the hook's |
| A version at +40% was served after `evaluation.max_regression_ratio` had gone from 0.5 to 0.05 | A lower limit dropped only the version that waited for a release | It also cancels the gate's candidates and voids a release's approval, if their scores exceed it |
| Six promotions by number, each of an accepted version at +4%, added up | A version whose offer a later one had replaced was promoted without its scores, which reset the best loss | The scores come from its logged evaluation |

**Cost.** Such a release is aborted, unless an operator promotes it. A version whose evaluation is over 2,000 evaluations old still resets the best loss.

**Tests.** The last four in `tests/rollout/test_waiting_versions.py`.
