# Signed log positions

## Problem

A restored copy of an embedded node is consistent in itself. Release 0.3.0 [guessed](old-copy-detection.md) from unsigned claims, inode numbers and a Bloom filter of check-ins. A restored snapshot that had reused its numbers kept serving, a lost pending update left no trace, and three faulty meters could stop a healthy node.

## Decision

Answers carry the ledger's sequence number, the identifier of the run that wrote it, and both version numbers, under an 8-byte HMAC. A device returns the last one. The ledger lists its last 256 runs, so it can tell for any position whether its own history has it.

| Question | Choice | Rejected |
|---|---|---|
| What tells two histories apart at one sequence number | A random identifier in each start record. A step of the wall clock also begins a run, for a machine that is reverted with its memory | A hash of each record, which needs the sealed history for every check. A file of runs, whose failed write would later stop a healthy node |
| How a device announces support | By sending the header, with `0` at first | A feature name, which costs more bytes and does not reach uploads |
| Lost pending updates | An embedded node's receipt has a position too | Positions only in check-ins, which precede the upload |
| Positions from before a recovery, or from a drill | The key includes the import, so they are ignored. An import with `--keep-version` also verifies those of its source, and compares their versions with the export's | One key per installation, with which a drill could stop production |
| Unsigned claims of a later version | That device gets 503. Three devices make the ledger skip to an unreachable version | Only a warning, which would let released firmware see a number twice where release 0.3.0 stopped. Stopping or holding publication, with which faulty firmware takes a healthy node down |

## Cost

A position has at most 34 characters while the sequence and version numbers fit 32 bits. That is at most 102 bytes per check-in in both directions together, 2.4% of the 4,200 that the data cap assumes for a request.

With the schema digest, a request sends 143 bytes more. Measured on a node with TLS, one connection per request, as TCP payload plus 52 bytes per segment (the largest of two to four requests):

| The client's first curve | Check-in: sent, received | Upload of 256 bytes: sent, received |
|---|---|---|
| The data cap's estimate | 1,700; 2,500 | 1,972; 2,500 |
| P-256 | 1,113; 2,016 | 1,687; 1,923 |
| P-384 | 1,939; 2,097 | 2,513; 2,052 |

The estimate covers both headers. A P-384 client exceeds it when it sends 569 bytes more, the size of a second ClientHello after a retry request. The constants enter replayed usage counters, so they are unchanged.

A skip on a healthy node rejects the jobs in progress, and continues from the served weights. Three faulty devices can cause one per start. A single device that claims a later version gets 503 until the ledger has passed that number, where it used to get an answer that the clients discard.

An old copy that only released firmware reports now keeps serving, with the problem in status, so it also keeps accepting tokens whose revocation it lost. A file copy [stops again](open-wrong-answers-storage.md#old-copies) once three devices agree.

## What no evidence can reveal

Firmware without positions sends the same requests to a healthy node in these cases:

- The copy lost only pending updates, and `admin/` was restored with it ([proof](bugs/old-copy-evidence.md)).
- The copy has reused every lost number, and the devices only check in.
- A move missed a change of hook, and the old installation is stopped. The header has only the training version, which is unchanged. The clients discard the lower inference version.

## Copied files

The first version dropped release 0.3.0's marker file. A file-level restore that included `admin/` then raised no problem for firmware without positions, which every fleet has. The marker is back, and a changed one now raises `old_copy_suspected` for a day by itself. It covers the first two cases above, except after a block-level snapshot.

The cost is a false report after a move or `chown -R`, unless `node confirm-current` is run. Also requiring a device that this run has not seen, as release 0.3.0 did, needs the Bloom filter again and misses lost pending updates. Letting an `admin/` beside the node confirm a move needs a second marker, since it may have been restored too.

## Tests

`tests/server/test_stale_data.py`, and `test_move_detects_a_change_from_another_admin_directory` in `tests/server/test_recovery_defaults.py`.
