# What an import checks

## Problem

`import` read only the last snapshot and copied the rest. An export with empty model files gave exit status
0 and the advice never to start the old installation again; downloads then failed. And an import kept
`archive_url`, so a backup drill wrote into the production archive. With retention by age it would now also
delete from it.

## Damage

| Option | Assessment |
|---|---|
| Compare file sizes with a list | Exports of 0.1.0 have no list, files are sparse, and corruption keeps the size |
| Run `verify` | It needs the policy's code, and takes far longer than a read |
| Require every extent | A disaster export from one node may lack payloads, and must still import |
| **Check every extent's checksum, and compare the losses with the count that the export recorded** | Chosen |

The current model is always required. `--allow-missing` accepts anything else, for the only copy of a backup.
Export and import list the extents with the same function.

## The archive

Refusing an import without a choice would have broken the documented commands of 0.1.0. The import instead
logs a change of settings that removes the archive, and says so. It also turns off pruning by version, which
waits for the archive and would otherwise delete the only copies. Retention by age stays, because it is a
promise to households.

## Without payloads

An installation imported without payloads would report them as lost forever. A second retention floor for
payloads alone would have touched repair, garbage collection and the archive. The import instead marks the
history as pruned at its own seal. Earlier models would then be deleted, so the export omits them too.

## Pruning during an export

A fault scenario with a 40 s retention showed `export` failing with "no intact copy": its first snapshot was
deleted before the JSON files were written. Those are now derived from the copy. If extents are missing and
the installation has pruned further, the export moves its own start forward, and `verify` starts again. A
grace period would have had no bound that fits both a long export and an erasure deadline.
