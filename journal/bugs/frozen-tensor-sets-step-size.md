# A frozen tensor set the step size

**Found by** independent testers (models), model and usage.

**Symptom.** A network with a frozen input mean in watts diverged under the default policy. One PyTorch model's served loss went from 0.44 to over 93. In kilowatts it trained normally.

**Cause.** The step was proportional to the root mean square of all parameters. Frozen tensors also entered the limit for abnormal updates, the value count behind every root mean square, the trust radius, the pairing of biases with layers, and the memory budget of the eigenbases.

**Fix.** `fedpace-3` builds its blocks only from tensors that an update has changed, and keeps the state of unchanged blocks when another tensor joins. The weights' size covers only updated values, each limited to six times their median magnitude. That limit fixes the same fault for a large trained bias, which the test reproduced.

**Cost.** A model whose trained values are mostly zero starts with the step size of a zero model. Before the first step no value is known to be frozen, so the first two updates are checked against the limited size of all parameters.

**Tests.** `test_frozen_tensor_does_not_change_how_the_others_learn` and `test_large_trained_bias_does_not_set_the_step_size` in `tests/policy/properties/test_tensor_scales.py`.
