# A release was aborted at 1,000 failed devices, whatever its size

**Found by:** an independent tester (a model), large fleets.

**How it showed.** 1,100 of a canary's 60,000 devices (1.8%) reported `inference`, and the release was aborted under `rollout.max_failure_share=0.05`, and also under 1. Status never counted over 1,000.

**Cause.** The bound on the stored keys served as an upper bound on the threshold.

**Fix.** From format 5 on, the nodes and the ledger keep the 1,000 keys with the lowest ranks, which are uniform hashes, so the highest rank gives the count.

**Failed attempt.** Ranking by the whole key needed no format. But a stage of 10% is the tenth with the lowest keys, so an independent tester (a model) saw 1,100 failures count as 10,961. The rank is now the key's low 32 bits.

**Cost.** From 1,000 failures on, the count has a standard error of 3%, so a limit of 5% acts between about 4.7 and 5.3%. Storing every key would take 54 kB for 120,000 devices and 18 MB for 40 million.

**Test.** `test_share_of_failures_holds_for_a_large_canary` in `tests/server/test_failure_reports.py`.
