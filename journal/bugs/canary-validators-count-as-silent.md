# Validators in the canary counted as silent, and never got their veto back

**Found** by an independent tester (a model), roll-out and gate.

**Symptom.** Under `fedbuff` in mode `auto`, only a lab's devices validated, and the plan began with that lab. One release outlasted `validation.validator_timeout_seconds`, and validation ended. Every later version entered the canary before the lab's next check-in, so validation never resumed, and versions with three times the lab's loss became stable.

**Cause.** The gate cannot ask a canary device, which lacks the stable version. It still counted that time as silence, except during a confirmation. A canary device could not announce validation either.

**Fix.** From format 5 on, silence during a release counts only up to half of the timeout, so that the validators have the other half afterwards. The short timeouts do not run at all. While no validator is known, a canary device announces itself, and the state machine sends it no request.

**Rejected, by reasoning only.** Counting no silence during a release. Validators that have really left also stall the stage, and `validators_silent` would then never be raised.

**Regression.** Another tester (a model) found that one canary device that announced validation and never reported then aborted six of six releases, because the gate retries such devices every 30 hours. A retry now voids no approval until a report arrives.

**Still open.** Between two retries, no device is asked and none can announce itself. Validators that first appear then, in the canary, miss every version until the next retry, at most five times `maximum_interval_seconds` later, and the release that it finds. On the state machine, with an interval of 2,000 s and twelve starting times, they missed up to six releases of 1,000 s, and up to one or, with another order of check-ins, two of 6,000 s. They were always heard in the end. `test_new_validators_in_the_canary_withhold_every_later_version` is the expected failure.

**Cost.** Validators that have left hold the gate until the release ends, and for half of the timeout after it. A canary's first announcement aborts a release whose stages need no reports, as that of any other device does.

**Test.** The tests of the canary and of a retry in `tests/rollout/test_unasked_validators.py`.

`test_publisher_promotes_and_aborts_on_the_reports_of_devices` relied on the lost announcement to keep the gate off. It now checks that the canary is not asked during its third release, instead of the first two.
