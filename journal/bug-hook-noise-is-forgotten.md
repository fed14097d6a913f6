# Any `config set`, and a new publisher, forgot the hook's noise

**Found** as a lead by an independent tester (a model), model, and reproduced by a developer (a model) against the state machine.

**Symptom.** With a [discretely noisy hook](bug-discrete-hook-noise.md) and a settings record or a new publisher before each of 400 evaluations, a version 49% worse than the best was served, at a tolerance of 5%.

**Cause.** The estimate was in the publisher's memory, and every `control_epoch` reset it. Each reset let the best loss rise by one step of the noise.

**Fix.** Each evaluation logs a non-zero estimate as the score `loss_noise_ratio`, and the next one starts from it. Scores are not recomputed in a replay, so no format changes.

**Cost.** One number per evaluation of a noisy hook. A hook that is corrected under the same name keeps the old estimate until it decays, and a rise of its loss within twice that withholds versions. A rollback, or removing the hook and setting it again, discards the estimate. An independent tester (a model) showed 20 better versions withheld in this way. A faster decay was rejected without a trial, since a discrete hook also gives equal scores for long, and a hold that status reports is safer than a silent regression. That test is expected to fail.

**Test.** `test_noise_estimate_survives_a_settings_record_and_a_new_publisher` in `tests/server/test_evaluator.py`.
