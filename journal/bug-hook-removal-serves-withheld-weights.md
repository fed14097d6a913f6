# Removing the evaluation hook served the weights that it had withheld

**Found by** an independent tester (a model), checking the [policy's check](bug-pretrained-start-gets-worse.md).

**Symptom.** At the change of settings, the served loss rose to 19% and 33% above the start on two seeds.

**Cause.** Under a hook, the policy took each new average as its served weights. It resumed its own check from the last one.

**Fix.** The step's context has the served and the last evaluated version. The policy keeps one average, and takes it as served if the hook accepts the next version that it evaluates. The two runs now peak at 1% and 4.5%, which the hook had accepted.

**What failed.** Taking the current average at each acceptance served 83% above the start, because training had moved on while the hook ran.

**Cost.** One more vector of state under a hook. After the removal, the served weights can be one evaluation older than before.

**Test.** `test_removal_of_the_hook_serves_no_weights_that_it_withheld` in `tests/policy/properties/test_serving.py`.
