# Frequent changes of settings voided every long step

**Found by** a [recorded history with several administrators](../promise-check-0.4.0.md), in which no version appeared for 22.6 s. Release 0.4.0 let a routine change wait for a late step.

**Cause.** That wait ended after 8 s, since a client repeats its request after 10 s, and the change then voided the step. No change waited once a version was 30 s overdue, so after an outage a script also voided short steps for ever.

**Fix.** After 8 s the node answers that the record took no effect. The commands of all releases then read the metadata and send it again, up to ten times. Changes pass during the first 3 s of each 30 s that a version is overdue, so a step gets 27 s, and a remedy for stuck publication still gets through. Nothing waits for a publisher that reports a failure.

Refusing with 503 was rejected, since a client gives up on those after 20 s. Reusing a voided step would cover only the settings that it does not read.

**The first fix** let simultaneous changes pass one per version, since the next version was overdue at once. An independent tester (a model), links, saw two of seven fail after 64 s. The 30 s now start no earlier than the last version's commit, and all seven succeed within 11 s.

**Cost.** While a step hangs, `config set`, `resume`, `promote` and `unpin` take up to 27 s instead of 8. Changes can still void every step of over 27 s.

**Rerun.** On three nodes with steps of 14 s and one `config set` after another, no version appeared in 50 s. Now one did after 15 s, and the command succeeded.

**Tests.** `test_changes_that_waited_together_pass_after_the_version`, and `test_repeated_change_takes_effect_after_the_step`, whose step of 40 s is an expected failure. That test replaces the expected failure, which demanded a single wait of 10 s beside a case that bounds that wait to 8 s.
