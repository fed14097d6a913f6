# With 16 workers, overloaded links made updates miss their deadline

**Found by** an independent tester (a model), overload. Three nodes on 40 Mbit/s with 900 devices resolved updates after up to 73 s, against a deadline of 20, and steps took up to 52 s. With one worker it was 9.6 s.

**Cause.** The [window's](../transfer-window.md) least limit of 8 applied to each process, so a node with 16 workers ran 128 transfers. The publisher's connections got one share each.

**Fix.** The workers share that limit, with at least 2 each. During a long step or a join it falls to one transfer for the whole node. A worker whose limit is below 1 starts one transfer at random times, since fixed pauses would make all workers start together. One rerun of the tester's script, on three cores instead of five, had 8.9 s, and steps of at most 4.9 s.

**Cost.** On a congested link with few transfers, one can wait at a busy worker while another is idle.

**Test.** `test_workers_share_the_least_limit`.
