# Devices validated another model than the exported one

**Found by** an independent tester (a model), of usage.

**Symptom.** With a frozen buffer of Fourier frequencies, the exported model had a loss of 0.39 while status showed 0.04.

**Cause.** Devices trained and validated the float16 form. Its error was bounded by the norm of an update, which says nothing about the model's sensitivity to a value that is never updated.

**Fix.** Inference and candidate weights have a compact form only if it is exact. Training weights have one only if it is exact in every value that the version's updates left unchanged. The ledger logs this choice and replay does not repeat it, so it applies in every format. The tester's case now has 0.0403 both as exported and on the devices.

**Rejected, by reasoning only.** Publishing the rounded weights as the inference weights also makes the two equal, but damages a model that is sensitive to a trained value.

**Cost.** Downloads for inference and validation are twice as long: 200 KB instead of 100 KB at 50,000 parameters, or 3 MB more per month at one download a day. A model with frozen or unused values also downloads float32 for training.

**Test.** `tests/aggregation/test_compact_weights.py`.
