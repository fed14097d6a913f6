# A regional outage made the served model forget the offline devices

**Found by** an independent tester (a model), model. Still open.

**Symptom.** A classifier was pretrained on 600 meters, and a region with its own classes went offline for six hours. Without validation, the fleet's served loss rose 1.14 times with an eighth offline, and 1.74 times with 30%. Status said `improving`.

**Cause.** Only the devices that report judge a candidate, and for them it is better. Their reports cannot show whether the absent devices have other data.

**Failed attempt,** by a developer (a model). The policy held the served weights, for up to nine hours, while a window had under 90% of an earlier window's devices. One run each:

| Served loss over its start | Before | With the hold |
|---|---|---|
| Embedded node, an eighth offline: peak | 1.14 | 1.16 |
| Embedded node, 30% offline: peak | 1.74 | 1.79 |
| Simulator, 200 devices, 30% offline: peak | 1.19 | 1.19 |
| Simulator, 3,000 devices at a limited job rate: peak | 1.25 | 1.11 |
| Simulator, a random 30% offline: five hours after a drift | 1.00 | 5.0 |

On the node, the served loss stayed at its start for five or six hours, and rose around the end of the outage. A longer hold might prevent that, but would add to the cost in the last row.

**Tests.** In `tests/policy/properties/test_regional_outage.py`, one case is expected to fail, and the last test rules out that hold.
