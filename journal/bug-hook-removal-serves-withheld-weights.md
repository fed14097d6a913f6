# Removing the evaluation hook served the weights that it had withheld

**Found by** an independent tester (a model), checking the [policy's check](bug-pretrained-start-gets-worse.md).

**Symptom.** At the change of settings, the served loss rose to 19% and 33% above the start on two seeds.

**Cause.** Under a hook, the policy took each new average as its served weights. It resumed its own check from the last one.

**Fix.** The step's context has the served and the last evaluated version. Unless the hook's latest result is an acceptance, the policy falls back to an average that an accepted version followed. The two runs now peak at 1% and 4.5%, which the hook had accepted.

**What failed.** Taking the current average at each acceptance served 83% above the start, because training had moved on while the hook ran. Using the fallback after an acceptance too raised a random start's loss by 61% under a slow hook, which a second tester found.

**Cost.** Two more vectors of state under a hook.

**Still open.** The policy lacks the weights that are really served. After an acceptance it continues from an average that is newer than those, and after a rejection from one that is up to one evaluation older. Either can be worse.

**Tests.** `test_removal_of_the_hook_serves_no_weights_that_it_withheld`, one case of which is expected to fail, and `test_removal_of_a_slow_hook_serves_no_older_weights` in `tests/policy/properties/test_serving.py`.
