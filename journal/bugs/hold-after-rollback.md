# Without validation, the served model waits after a rollback

**Found by** the policy's developer, as a cost of the [policy's check](pretrained-start-gets-worse.md). **Open.**

**Cause.** No report describes the restored weights or their successors. The check needs a baseline and two windows. Serving without them is what damaged pretrained models.

**Tried.** The uploads after a rollback until the served loss reached a target, in three runs whose limits are 110 to 150:

| Design | Uploads |
|---|---|
| The default | 194 |
| No baseline period; every third version is a probe | 278 to 310 |
| The same, and the first window may be served at once | 278 to 310 |

**Test.** Two cases of `test_rollback_continues_from_the_served_weights` in `tests/policy/properties/test_control_changes.py` are expected to fail.
