# A model whose updates are only noise raised no problem

**Found by:** a comparison of the manual with the promises (a model).

**How it showed.** Status says `flat`, "no gain", but raises no problem.

**Attempt.** Raising `training_stalled` for every flat loss with irregular movement also raises it for a pretrained model at its optimum, which `test_only_a_model_that_does_not_learn_is_a_problem` forbids.

**No fix.** A fleet whose targets are noise, and one with learnable targets whose firmware reads them a row late, send the same updates and losses, bit for bit. The first model is within 1% of its optimum, and the second could lose 99% of its loss. Only a hook with the operator's own data tells them apart.

**Test.** `test_firmware_that_misaligns_its_targets_sends_the_reports_of_an_optimum` and the expected failure after it, in `tests/monitoring/test_trend.py`.
