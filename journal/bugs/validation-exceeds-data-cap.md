# Validation took devices over their data cap

**Found by** a developer (a model), and by a review of the failures that this journal had recorded.

**Symptom.** In mode `required`, a device at its cap was asked to validate. A device that only validated was asked 360 times in a month, for 4.5 times its cap.

**Cause.** The cap was skipped while the gate was inactive, on the assumption that such a request only activates it. The ledger learned of downloads only with a device's next update, which a waiting device never sends.

**Fix.** The cap is skipped only if there is no candidate. From format 3 on, the gate counts each device's requests since its last update, and the cap's check includes them.

**Cost.** Under a cap, up to 4,096 entries in the ledger's state. A device that has left that table starts from its reported bytes again.

**Test.** `tests/ledger/test_validation_cap.py`.
