# After a corrected `archive_url`, unshared objects counted as archived

Found by an independent tester (a model), storage.

## Symptom

The first URL was a directory on one machine. After its correction, the nodes deleted payloads whose only other copy was on that machine. If every machine had the directory, archiving stayed stuck instead.

## Cause

Each node's progress was logged without its URL, so shares that had gone to the first archive were not uploaded again.

## Fix

The node that completes a seal checks that the current archive has every object, and uploads the missing ones. With the fix, 0 of 150 payloads were lost with that machine's disk, and the stuck archive resumed.

## Cost

One listing for each object of a seal; not measured.

## Test

`test_share_that_went_to_an_earlier_url_is_archived_again` in `tests/extents/test_archive.py`.
