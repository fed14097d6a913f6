# A rebuild took the link from devices whose queue drained now and then

**Found by** an independent tester (a model), who judged that commit 7efe97ac had weakened a test. It had replaced three periods of 4.5 s of devices' traffic by one of 4 s, and dropped the case of a longer route with a varying delay.

**Symptom.** Restored, the first test failed: the transfers took 9.4 MB/s of 12, where it allows 0.3. The second passed.

**Cause.** The [window](../background-transfers.md) began to compete once the link had been congested for 80% of the recent time, whatever filled it.

**Fix.** An empty queue restarts that count, since the devices' window lets it drain, and a bulk flow rarely does. The window also does not compete while uploads, a step or a join wait.

**Cost.** A flow that lets the queue drain every few seconds is no longer competed with. Beside one such flow, a rebuild had 6 of 12 MB/s.

**Tests.** `test_devices_leave_transfers_their_minimum_and_an_idle_link_all` and `test_longer_route_throttles_transfers_only_briefly`, both with their original timing and limits.
