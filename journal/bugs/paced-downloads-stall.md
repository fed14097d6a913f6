# Downloads stalled for 200 ms while the window had a limit

**Found by** a run on 24 machines, in the first version of the [window of transfers](../transfer-window.md). The median download took 0.256 s, against 0.057 s with release 0.4.0, and held its slot meanwhile.

**Cause.** Such a download limits its unsent bytes to 32 KB, and TLS sends are corked. With an MTU of 60,000, the corked partial segment was larger than half of that limit, so the socket was not writable until the cork's timeout. Between two idle machines, one of five sends stalled with the cork, and none without it. Loopback did not reproduce it.

**Fix.** A connection with that limit is not corked.

**Cost.** Each TLS record of 16 KB may be its own packet on those connections. It was not measured.

**Test.** `test_send_with_limited_unsent_bytes_is_not_corked` in `tests/transport/test_sockets.py`.
