# Expired data stayed in archives and on nodes

Found by independent testers (models), storage and leads. The storage developer (a model) found the two cases after an import.

| What stayed | Cause | Fix |
|---|---|---|
| An object whose upload took 8 s | Each pass repeated only the previous one | A sweep compares the archive with all erased seals, after each start and then at intervals |
| Objects in an archive that failed before its first share was complete | Its URL was logged only with that share | It is logged before the first upload |
| Everything after a damaged seal | The pass failed at that seal | It goes on. The damaged seal expires with the next one |
| Nothing, but a retired archive failed erasure for ever | No command removes a URL | A missing archive counts as retired if another has its marker. Looking only in the current one failed again after the next change. Reads use the same rule, since a retired archive made every loss look like an outage |
| Objects archived between an export and the disaster after it | No seal of the imported history names them | See below |
| Objects in earlier archives, after `import --keep-archive` | The import forgot their URLs | It keeps them, for erasure only |
| A former publisher's last model file, on every voter | Only a later model or a new incarnation closes it | With erasure on, that node starts a new incarnation. So does one that wrote a rollback |
| The last payloads that a node received before it went down, on the other nodes | Only their writer could close their files | A holder fences the writer once such a file has expired |
| Erased weights in the file or object of weights that are still in use | Only whole files and objects were deleted | A node overwrites the rest of an expired file with zeros. In the archive, the live weights get their own object first |
| Partial uploads of a killed worker | The spool expired only the files that were reported to it | It lists its directory, and deletes what is unreported twice in a row |

## Objects that no seal names

Deleting every unknown object would destroy another installation's history in the same archive. So the archiver writes an `owner-*` marker for each process whose files it uploads. The sweep deletes an object only if it has such a marker or the token of an erased seal's file, no retained seal needs it, and its modification time has expired by the erasure clock.

The first test of this demanded that an object with an unknown token and a current modification time be deleted. It was replaced by one that also requires a foreign, a recent and a retained object to stay.

## Cost

A sweep lists the whole archive and reads the spans of all seals. It runs at most hourly with the default intervals, and takes at most a tenth of the time. A new incarnation fails the node's uploads in progress, which devices retry. Neither was measured. One file for each version was rejected as the fix for shared files: it does not help existing history, and makes 125,000 files in 29 days at one version in 20 s.

## Test

`tests/extents/test_erasure.py`, `tests/server/test_erasure_on_nodes.py`, and `test_file_that_a_killed_worker_never_reported_is_deleted` in `tests/server/test_spool.py`.
