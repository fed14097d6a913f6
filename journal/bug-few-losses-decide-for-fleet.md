# The few devices that reported losses decided for the whole fleet

**Found by** an independent tester (a model), on a real node with default settings.

**Symptom.** A tenth of the meters reported losses, and the model was pretrained on their data. It stayed served at a fleet loss of 3.47. If all meters or none reported losses, it reached 0.57.

**Cause.** Four losses per speed class replaced all of that class's norms.

**Fix** (`fedpace-3`). The norms decide if most devices report no loss, and their norms clearly fall while those of the others clearly rise. Devices that represent the fleet move with it, so their losses still decide. The tester's case reaches 0.57. Fleets in which all devices or none report losses are unchanged.

**Failed attempt.** With the majority's mean norm, the large norms of a faulty fifth overrode the healthy devices' losses, and the served loss tripled. The test uses the harmonic mean.

**Cost.** Such a fleet has only the protection of one without losses. The status still shows only the reported losses, and called the tester's case `rising`.

**Still open.** The norms also decide whenever a speed class has too few losses. With losses from a seventh of the devices, a faulty fifth tripled the served loss, before and after this fix.

**Tests.** The last two in `tests/policy/properties/test_unrepresentative_losses.py`. The open case is an expected failure.
