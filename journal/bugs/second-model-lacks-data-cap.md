# A second model had no data cap and no required validation

**How it showed.** After `init --credentials-from first`, the same meters trained the second model without the first one's cap and validation mode. Nothing said so.

**Cause.** `init` took only credentials, and started from the default settings.

**Fix.** It reads the first ledger's settings, from a running node or from a stopped one on this machine, and takes the cap and the validation section. It lists the other settings that differ from the defaults and were not taken. Retention is only listed, since nothing is deleted by default, and policy and limits depend on the model.

**Cost.** A first installation on other hosts must be running. Each ledger counts only its own traffic, so a meter that trains both models can use both caps; `init` says so.

**Test.** `test_second_model_has_the_first_ones_data_cap_and_validation` in `tests/deployment/test_second_model.py`.
