# The peak of one task seemed higher than under 0.4.0

**Found by** a developer (a model), measuring the cost of the gate's fixes.

**How it showed.** On a bearing classifier with local Adam and no reported losses, the served loss peaked at 1.09 to 1.15 times its minimum with seeds 1 to 5, against 1.03 to 1.08. No single ablation removed that.

**Measurement.** Eight further seeds, with the gate before [the test of failures](../failure-shares.md):

| Seed | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | Mean | Final loss | Acceptances |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 1.120 | 1.064 | 1.105 | 1.162 | 1.068 | 1.045 | 1.083 | 1.142 | 1.099 | 0.477 | 52 |
| Format 5 | 1.105 | 1.081 | 1.097 | 1.149 | 1.146 | 1.045 | 1.121 | 1.159 | 1.113 | 0.476 | 40 |

**Cause.** Release 0.4.0 has the same range, 1.05 to 1.16. The difference is 0.014 with a standard error of 0.011 on these seeds, and 0.029 with the five that raised the suspicion. Both gates accept every trial that has a result, since the signs of gradients always favour the candidate. The served loss therefore follows the candidates' loss, and any change of a trial's timing changes which jobs train. A small real difference is not excluded, but one seed cannot bisect it: its difference varies by 0.03.

**Fix.** None. The peak is the [known case](../../docs/known-issues.md#served-model) of local Adam without losses, which no evidence can decide.

**Tests.** `test_signs_of_gradients_without_losses_cannot_decide`, and the expected failure `test_signs_of_gradients_without_losses_do_not_make_a_pretrained_model_worse`.
