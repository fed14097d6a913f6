# An applied update changed nothing beside a huge one

**Found by** an independent tester (a model), of the leads, from a documented limit.

**Symptom.** Under `fedbuff`, an update whose weight times norm was 2^24 times below the version's largest had the receipt `applied`, and no effect.

**Cause.** All weights of a sum share one fixed-point scale, so its integer weight was 0.

**Fix** (format 3). Updates whose integer weight is below 50 move to a further sum with its own scale, up to three times. That covers a range of at least 2^72. The sums are added in a fixed order, so replay is unchanged.

**Cost.** Up to three more sums, only in versions that have such updates.

**Test.** `test_small_updates_count_beside_a_huge_one` in `tests/aggregation/test_small_updates.py`.
