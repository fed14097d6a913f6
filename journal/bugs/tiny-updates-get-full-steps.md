# Tensors with tiny updates got full steps

**Found by** an independent tester (a model), model, on real nodes.

**Symptoms.** One device's weight decay of 1e-6 reached a frozen tensor, which the policy then moved by up to 2.7. Nothing was learned, and without losses a pretrained model was served 13 times worse. A model whose frequencies were trained at a low rate never learned either.

**Cause.** Any non-zero Δ made a tensor count as trained, and every block's direction is normalized to the same size.

**Fix.** A tensor counts as trained only once a mean update is more than a small shrinkage or a rounding error. Until then it gets a plain step. A block whose updates are under 2% of the largest block's starts with about FedBuff's step, which grows with its distance from the start. The tester's cases reach their optimum in four of four and five of five variants, and frozen values move by at most 2.2e-6.

**Regression.** Another tester (a model) showed that a scalar that had to shrink at a low rate counted as decay for good, and ended at 16 times its optimal loss. Decay then needed values of unequal magnitude.

**Second regression.** That amplified the decay of equal values again, such as a default LayerNorm gain: a third tester (a model) measured 1.5 times the optimal loss. That is **open**: `test_weight_decay_of_equal_frozen_values_is_not_amplified` is expected to fail.

**Undone.** Eight or more equal values counted as decayed while their updates were equal bit for bit. That case then reached its optimum on two seeds. But one Adam step gives only the signs of the gradients, which can be equal too. A fourth tester (a model) trained eight gains that way, and the loss after ten hours was 0.241 instead of 0.0101. `test_equal_values_with_sign_updates_are_trained_to_shrink` shows that. Exempting only scalars is a wider rule, so it would have the same fault.

**Why both.** The second rule alone lets a steady error grow exponentially. That is still **open** for an error that is neither decay nor rounding: it looks like the gradient of a distant optimum.

**Cost.** A block with small updates and a distant optimum starts more slowly. Each step takes the norm of every tensor's update while any tensor is frozen.

**Tests.** `tests/released/policies/test_fedpace_3_step_bounds.py`, where the open cases are expected failures.
