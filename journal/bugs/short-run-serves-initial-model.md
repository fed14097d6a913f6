# A short run of a small fleet served the initial model

**Found by** CI: the PyTorch example ended at an accuracy of 0.39 instead of 0.98.

**Cause.** The [policy's check](pretrained-start-gets-worse.md) needed a baseline and two windows of eight versions. The example publishes 17 versions, each with a report from every device.

**Fix.** The first windows end after 32 reports. A window of three round trips whose losses are clearly lower is served at once. If every device reports within one version, and losses keep falling, the served weights follow the training weights. The baseline counts as two versions of the warm-up.

**What failed.** With shorter windows alone, 3 of 18 runs ended below 0.95, because the served weights were still two to four versions old. Following the training weights in any fleet raised a pretrained forecaster's served loss by 7%, before its slow devices had reported.

**Tests.** `test_short_run_of_a_small_fleet_serves_its_result` in `tests/policy/properties/test_serving.py`, and `test_pytorch_example_learns_in_evaluation_mode` in `tests/docs/test_client_examples.py`.
