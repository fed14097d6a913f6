# A brief read error rejected an intact update that had long been pending

**Found by:** an independent tester (a model).

**How it showed.** With a deadline of 120 s, an update was readable for about 113 s while it waited for its version. Reads then failed for 40 s, and it was rejected as `payload_unavailable`.

**Cause.** The deadline counted from the arrival, and the search had to fail for only 30 s.

**Fix.** The search must fail for all of `payload_deadline_seconds`. Replay is unchanged, since such an update is also older than the deadline.

**Cost.** An update that is really lost stays pending longer: by its wait for the first step, and by another deadline after each change or restart of the publisher. Other updates are published meanwhile.

**Test.** `test_segment_is_lost_only_after_it_was_unreadable_for_the_whole_deadline` in `tests/extents/test_peer_evidence.py`.
