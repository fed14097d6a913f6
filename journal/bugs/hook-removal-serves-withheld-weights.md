# Removing the evaluation hook served the weights that it had withheld

**Found by** an independent tester (a model), checking the [policy's check](pretrained-start-gets-worse.md).

**Symptom.** At the change of settings, the served loss rose to 19% and 33% above the start on two seeds.

**Cause.** Under a hook, the policy took each new average as its served weights. It resumed its own check from the last one.

**Fix** (format 3). The first step without a hook or the gate reads the weights that the ledger serves, and so does replay. The policy continues its check from exactly those. Pruning and exports already kept them for the first replayable seal.

**The same mistake elsewhere.**

- After the gate, the policy continued from its average at the time of the last acceptance, which no device had validated. Two independent testers (models) measured 15 to 70 times the loss at the gate's expiry.
- `validation.mode=off` served the latest withheld candidate. It now does so only if a hook has accepted it.
- A first version that applied nothing, or had lost the policy's state, repeated the withheld inference weights.

**What failed.** Three designs guessed the served weights inside the policy.

| Guess | Result |
|---|---|
| The current average at each acceptance | 83% above the start, because training had moved on while the hook ran |
| An average that an accepted version followed | A random start's loss rose by 61% under a slow hook, which a second tester found |
| The first after an acceptance, the second after a rejection | Worse weights were served if the last acceptance arrived after training had turned harmful |

**Cost.** One read of a model. If every copy of the served weights is lost, publication after the removal waits for a rollback. After `validation.mode=off`, the served version changes with the next publication. The state under a hook has three vectors fewer.

**Tests.** `test_removal_of_the_hook_serves_no_weights_that_it_withheld`, `test_removal_of_a_slow_hook_serves_no_older_weights` and `test_first_version_after_the_hook_keeps_the_served_weights_despite_a_fault` in `tests/policy/properties/test_serving.py`. On a real node, with replay: `test_default_policy_continues_from_the_served_weights_and_verifies` in `tests/server/test_validation_api.py`.
