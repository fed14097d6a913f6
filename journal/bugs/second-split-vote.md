# A vote could split twice

Recorded as a limit of [the first mitigation](../sites.md#split-votes) by its developer (a model).

**How it showed.** With 80 ms between the voters, about one election in 300 stopped acknowledgements for over the 3 s of guarantees 33 and 37.

**Cause.** After a split, the candidate with the lower ID paused for 0.35 s. Its next timeout then ended after about 0.6 to 1.0 s, and the other's after 0.4 to 0.8 s, so they could meet again. A longer pause would depose that candidate if the third voter elects it.

**Fix.** It runs for 30 ms after the pause, and pauses for another 0.3 s unless its log shows a new role or a vote for another member.

Plain members behind proxies with a round trip of 80 ms, four clusters for each source side by side on three busy cores. The time is that from the leader's pause until a member named another:

| Source | Elections | Median, s | Over 1.2 s | Over 1.7 s | Over 2.0 s | Longest, s |
|---|---|---|---|---|---|---|
| One pause | 730 | 0.73 | 159 | 16 | 12 | 2.93 |
| Two pauses | 767 | 0.71 | 151 | 18 | 0 | 1.78 |

Acknowledgements resumed about 0.7 s after the election in the earlier measurement. The first split remains. Pausing at the pre-vote cannot prevent it, since the member finds the other's consent before that one's request. Longer round trips were not measured.

**Cost.** After a split, the other candidate can wait up to 0.3 s longer for its vote.

**Test.** `test_candidate_pauses_again_unless_the_tie_has_ended` in `tests/log/etcd/test_split_votes.py`.
