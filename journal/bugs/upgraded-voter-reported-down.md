# Release 0.2.0 reported a healthy upgraded voter as down

**Found by:** an independent checker (a model). It was a regression from [the probe of the links between voters](node-wait-ignores-link-partition.md).

**How it showed.** During an upgrade, with one voter paused, the old node's status listed the upgraded one as down in 12 of 12 samples.

**Cause.** The upgraded node probed the silent voter for 2 s, which is the old node's whole timeout.

**Fix.** Before format 3, the probe waits 1.5 s.

**Cost.** Until the upgrade ends, a very slow link is sooner reported as unreachable.

**Test.** `tests/server/test_link_probe_timeout.py`.
