# A test failed on a machine that had just booted

**Found by:** an independent tester (a model), running the tests.

**How it showed.** `test_idle_channel_sends_only_its_burst_without_the_interval` failed for the first 33 minutes after a boot.

**Cause.** The channel's token bucket took the monotonic clock's 0 for the distant past. With the test's interval of 1,000 s, the bucket was full only after 2,000 s of uptime.

**Fix.** It starts from minus infinity. The other times that start at 0 are deadlines, for which any past value serves.

**Cost.** None.

**Test.** The same test, with an interval above any uptime.
