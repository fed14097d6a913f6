# A captive portal ended `run_device`

Found by an independent tester (a model), clients.

## Symptom

One redirect or foreign certificate per URL ended `run_device`, and lost its trained update.

## Cause

The runner retried only `UnavailableError`.

## Fix

Once a client has completed a check-in, the runner treats those errors as an outage. Before that they still end it, since a wrong URL or authority is then the likelier cause.

## Cost

A certificate that expires during a run is logged and retried, instead of raised.

## Test

`test_runner_outlasts_a_portal_at_urls_that_have_worked` in `tests/client/test_features.py`
