# An archive whose server was gone failed erasure for ever

Found by an independent checker (a model), storage, after the fix for a deleted directory or bucket.

## Symptom

After a move to another S3 server, the old one was shut down. Status showed `maintenance_failing` for ever, and a read of lost data reported an outage. An independent tester (a model), operations, found the same for a deleted directory to which an earlier release had written no marker.

## Cause

The ledger keeps every archive's URL, and nothing removed one. A server that does not answer looks the same whether it is retired or down.

## Fix

The operator names the URL in `retention.retired_archive_urls`, after a confirmation; the failure's message says so. The ledger still keeps the URL, so removing it from the list undoes a mistake. The current archive and an unknown URL are refused.

Counting an unreachable archive as retired once its marker was copied was rejected. During an outage, status would then be silent while expired payloads remain there.

## Cost

One setting, which needs format 3.

## Test

`test_retired_archive_whose_server_is_gone_does_not_fail_erasure` in `tests/extents/test_erasure.py`, and `test_lost_archive_fails_erasure_only_while_it_is_not_retired` in `tests/server/test_erasure_on_nodes.py`.
