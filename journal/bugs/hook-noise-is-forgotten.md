# Any `config set`, and a new publisher, forgot the hook's noise

**Found** as a lead by an independent tester (a model), model, and reproduced by a developer (a model) against the state machine.

**Symptom.** With a [discretely noisy hook](discrete-hook-noise.md) and a settings record or a new publisher before each of 400 evaluations, a version 49% worse than the best was served, at a tolerance of 5%.

**Cause.** The estimate was in the publisher's memory, and every `control_epoch` reset it. Each reset let the best loss rise by one step of the noise.

**Fix.** Each evaluation logs a non-zero estimate as the score `loss_noise_ratio`, and the next one starts from it. Scores are not recomputed in a replay, so no format changes.

**Cost.** One number per evaluation of a noisy hook. At first, a [corrected hook withheld better versions](corrected-hook-withholds-versions.md).

**Test.** `test_noise_estimate_survives_a_settings_record_and_a_new_publisher` in `tests/server/test_evaluator.py`.
