# Pruning deleted a file that the archive lacked

Found by an independent tester (a model), storage.

## Symptom

A file was unreadable for 3 s while the archiver caught up. About 10 of 60 acknowledged payloads were then nowhere, and status showed no problem.

## Cause

The archiver logged a gap and went on. Pruning waited only for the seal, and ended the gap.

## Fix

With an archive, pruning by version stops before the first gap.

## Cost

A permanent loss holds pruning until the operator prunes without the archive, or it is erased. The nodes still delete what is archived.

## Test

`test_pruning_waits_until_a_gap_is_filled` in `tests/extents/test_archive.py`.
