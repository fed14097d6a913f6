# Three domains refused uploads during the upgrade from 0.3.0

Found by an independent tester (a model), administration.

## Symptom

The domains were a, a, b, c, and release 0.3.0 had made the first three nodes the voters. With b's node down, upgraded nodes acknowledged 0 of 299 uploads. Release 0.3.0 had served without it.

## Cause

While two voters share a domain, a receipt waits for the third. Before format 4, that voter can neither be replaced nor declared lost.

## Fix

With three domains and fixed voters, a receipt waits for that voter for at most 1 s. After a failure, receipts do not wait for 5 s. Dropping the wait altogether would have been simpler, but would lose the last acknowledged records with domain a even while every node works. Two domains keep the strict rule, which their manual states.

## Cost

Before format 4, updates that were acknowledged while that voter was down do not survive the loss of domain a until it is back, as in release 0.3.0. While it is silent, uploads take 1 s longer for one second in six.

## Test

`tests/server/test_ledger_copies.py`.
