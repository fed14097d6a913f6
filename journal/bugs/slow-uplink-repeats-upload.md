# On a slow uplink, the Python client sent a payload about twice

Found by an independent tester (a model), clients.

**Symptom.** At 20 kbit/s with a 2 s queue and three URLs, a 200 KB update took 424 to 491 KB and 167 to 195 s. The data cap does not count the excess.

**Cause.** Progress was counted when the kernel took the bytes, so a draining send queue looked like a silent node. The readiness probe queued behind the upload and failed. The abandoned socket then kept sending beside the next attempt.

**Fix.** On Linux, a change of the socket's send queue counts as progress, and an abandoned connection with queued bytes is reset. The same upload now takes 212 KB and 83 s, and one of 100 KB takes 108 KB instead of 184.

A first version let aiohttp repeat the body by itself after a disconnection, which an existing test showed. The body is now marked as consumed.

**Cost.** A request with a body reads its send queue every 0.25 s. A failover can take that much longer. Other systems keep the earlier behaviour.

**Test.** `tests/client/test_slow_uplink.py`.
