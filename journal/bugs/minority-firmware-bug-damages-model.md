# A tenth of the devices damaged the served model

**Found by** an independent tester (a model), model.

**Symptom.** Those devices subtracted the factory weights instead of the downloaded ones, and the served loss rose up to 7.4 times.

**Cause.** Their updates were below the limit for abnormal ones and all pushed one way. The result was served without evidence.

**Fix.** `fedpace-3` [withholds](pretrained-start-gets-worse.md) weights on which the losses or norms have risen, and the status reports `served_model_held`. Tighter clipping was not tried: rare devices with unlearned data send such updates too.

**Cost.** The faulty updates still reach the training weights, so the served model may not improve until the devices are fixed or revoked.

**Test.** `test_minority_that_subtracts_the_wrong_base_does_no_harm` in `tests/policy/properties/test_serving.py`.
