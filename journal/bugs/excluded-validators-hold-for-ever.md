# Excluded validators held the served model for ever

**Found** by an independent tester (a model), roll-out and gate.

**Symptom.** Three test devices with faulty firmware refused a candidate, and the operator excluded them. Six validator timeouts later, version 0 was still served, at a loss of 0.94 against 0.084.

**Cause.** Silence does not refute a refusal, so the timeout does not apply after one. But the gate no longer asked those devices.

**Fix.** From format 5 on, the refusal is discarded once the census has no validator and all validators on the gate's list are excluded. The usual timeout then applies.

**Rejected, by reasoning only.** Ending validation at once. A brief exclusion would let [probes serve what the validators refuse](probes-overrule-validators.md).

**Cost.** An exclusion of every validator that outlasts the timeout lets probes serve what they refused.

**Test.** `test_refusal_ends_with_the_timeout_once_every_validator_is_excluded`.
