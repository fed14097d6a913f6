# After a recovery, erasure missed objects that release 0.2.0 had archived

Found by the storage developer (a model).

## Symptom

Objects stayed for ever if a process of release 0.2.0 had written them and had no file in the export.

## Cause

No seal or owner marker named that process, so its objects could be another installation's.

## Fix

The archive still has the dropped seals. A snapshot names its installation, and the spans of that publisher's seals name the other processes. The sweep writes owner markers from this evidence before it deletes any.

A process that appears only in a seal whose publisher never archived its own share leaves no evidence: another installation could have written the same names and bytes. No fix is possible there, so status names those files, unless the archive is known to be shared.

Deleting them from an archive that has no foreign seal was considered again, on the ground that their owner would still have its own copies. Release 0.2.0's source rules that out: after a change of `archive_url` during a seal, it accepts a share in the earlier archive and deletes the nodes' copies. Such a share looks the same, and is another installation's only copy.

The export's `start` records were considered as evidence too. They give a node's name and incarnation, but not the random token in its file names. Two installations share a name and an incarnation whenever they start their nodes in the same order, or come from one export. So two histories can leave the same ledger, the same disks and the same archive, and need opposite decisions: in one the object is this installation's and has expired, in the other it is a second installation's only copy. Erasure keeps it, since only that choice can be undone.

## Cost

While an expired file has no owner, each sweep reads a snapshot of each unknown publisher and the dropped seals; not measured.

## Test

The last two tests in `tests/extents/test_erasure.py`. The expected failure there shows what remains.
