# The few devices that report losses decide for the whole fleet

**Found by** an independent tester (a model), on a real node with default settings. **Open.**

**Symptom.** A tenth of the meters reported losses, and the model was pretrained on their data. It stayed served at a fleet loss of 3.47. If all meters or none reported losses, it reached 0.57.

**Cause.** Four losses per speed class replace all of that class's norms. With fewer, the norms replace the losses: with losses from a seventh of the devices, a faulty fifth tripled the served loss.

**Undone.** In 8121482, the norms decided if most devices reported no loss, and their norms clearly fell while those of the others clearly rose. The tester's case reached 0.57. But a faulty minority can cause that fall:

| Measure of the fall | Fault that overrode the healthy devices' losses | Served loss |
|---|---|---|
| The mean norm | Large updates | 3.0 times the start |
| The harmonic mean, as in that commit | Small updates, found by another tester (a model) | 1.25 to 1.39 times |

Requiring most devices' own norms to fall was not tried.

**Tests.** The last two in `tests/policy/properties/test_unrepresentative_losses.py` have the expected failures.
