# On overloaded links, a voter's join started over after its promotion

**Found by** an independent tester (a model), overload. On 30 to 40 Mbit/s, a cleanly restarted voter had no vote for 103 to over 152 s, against guarantee 34. Three joins ended exactly 30 s after their promotion.

**Cause.** etcd promotes a learner at 90% of the leader's log. The entries that it applied afterward did not count as progress, so the join timed out, and started empty with a longer log. The entries were also slow, for the causes of [the late vote](overload-delays-the-vote.md) and [the workers' limit](workers-multiply-the-least-limit.md).

**Fix.** After the promotion, applied entries count as progress while the member gains on the leader. Counting all of them would never time out a join that hangs elsewhere.

**Rerun.** In one run of the tester's script, four restarts had their vote after 36, 31, 75 and 63 s, and no join timed out. The last two shared their cores with a test run.

**Cost.** One status request, and polls of the member's own metrics, beside the join's next stage.

**Test.** `test_entries_after_the_promotion_are_progress`.
