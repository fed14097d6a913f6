# Two cluster tests failed now and then

Each failed once, in a run of the whole suite. Both were races in the test, and no assertion changed.

**`test_nodes_find_the_cluster_after_every_first_voter_is_lost`.** It waited for node7 and node8, and then sent a request to node6. Two voters suffice for those two to serve, so the third can still be starting. The test now waits for all five nodes.

**`test_damaged_key_is_found_before_joining_member_inherits_it`.** It damages a running member's database, and then runs the check itself. The member's supervisor runs the same check, and if it is first, it moves the database aside, so that the test fails with `FileNotFoundError`. The test now pauses that supervisor, as its neighbors do.

The original failure's log was not kept, so this cause is an inference. The unchanged test passed about 80 runs on one contended core. With the supervisor's check every 0.1 s, it failed one of eight runs in that way, and none of eight with the pause.

**A third test, `test_working_voter_does_not_rejoin_while_it_is_being_removed`,** failed once in its setup, where etcd did not answer a member's removal within 3 s. Nodes and the other tests repeat that call, and this test now does too. Its assertions are unchanged. Why etcd did not answer was not examined, and no other developer has checked this change.
