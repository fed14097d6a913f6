# The trend missed other groups, and invented one

**Found by:** independent tester (a model), checking [the first fix](trend-hides-a-groups-rise.md).

| How it showed | Cause | Fix |
|---|---|---|
| A uniform rise of 2.75 times was a problem "on 33%" of the devices, which the first fix caused | A snapshot from within the rise made the later reporters look like a group | Only the comparison with the most risen devices is judged |
| A fifth with five times its loss was `converged` unless the mean rose significantly | The sign test was read only from such rises | A stricter form stands alone: 2.5 standard deviations, eight times more rises than falls, and 5% of the fleet's loss |
| 60% of the devices with five times their loss were no problem | The median was theirs | The test then looks for the devices that have not risen |
| A lasting rise became a "daily cycle" after a day | Equality with yesterday sufficed, and snapshots expired after 26 hours | A cycle must have been lower in between. From format 5 on, the lowest older snapshot stays for 30 days |

**Failed attempt.** The stricter test alone raised a problem in the tutorial, whose pretrained half gives way to the other half while the mean falls. With a falling mean, the group must now also have 2.5 times the others' loss.

**Cost.** A group whose data has changed for good keeps `training_stalled` for up to 30 days, or until a rollback. After those 30 days, a lasting rise is no longer shown. A uniform step can look like a group until every device has reported once.

**Test.** `tests/monitoring/test_trend.py`.
