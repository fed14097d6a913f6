# `validation.mode=required` at `init` disabled the policy's restart

**Found** by an independent tester (a model), serving.

**Symptom.** Faulty updates moved a pretrained model to where its gradients vanish. Trials found the candidates over three times worse, and training never returned. It did if the mode was set after `init`.

**Cause.** No record had updated the step's inputs before the first version, so that step ran as ungated. An ungated step dropped the weights to return to, since it assumed that its result would be served. The same happened under a hook, a pin or a manual plan before the first validator appeared.

**Fix.** From format 5 on, the first step is gated in that mode, and the policy keeps those weights until the [served ones change](restart-returns-to-replaced-weights.md).

**Cost.** Under a hook or a pin, the policy's state is one model larger until then.

**Test.** `test_training_returns_to_the_initial_weights_while_they_are_served` in `tests/rollout/test_policy_restart.py`.
