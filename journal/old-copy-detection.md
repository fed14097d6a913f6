# An embedded node that starts from an old copy

## Problem

A stress test copied `node1/`, published, revoked a device and restored the copy. Version 4 became 1 and the revoked token got 200. In a longer run 27 acknowledged receipts returned 404 and version 5 got a second digest, while `verify` passed and `status` showed no problem. The copy is consistent in itself, so only something outside it can tell: `admin/`, or a device.

## Options

| Option | Result |
|---|---|
| Stop on any device's later version | Rejected. One meter with an off-by-one error, or one that sends another model's version, stops the fleet's coordinator. The fault harness's devices send wrong base digests on purpose |
| Sign each version, so that a device can prove it | No false reports, but firmware must store and return a new field, and 0.1.0 firmware cannot. It remains the exact solution for a later protocol |
| Skip version numbers automatically | Keeps serving, but hides that acknowledged updates and revocations are lost, although the current directory may still exist |
| Refuse every copied directory | Moving a node to a new disk is legitimate, and a disk snapshot is no copy |
| Record the ledger's sequence number in `admin/` | It would also show lost pending updates. But an import continues from a lower sequence number with the same credentials, so the old `admin/` would stop the recovered node. Versions rise across imports |
| **Trust `admin/`; count devices only where history can be missing** | Chosen |

A device counts only if its version is one that the node could have published between the ledger's last record and this start: the downtime over `minimum_interval_seconds`, plus 100 for unpaced versions. After a 10 s restart that is 110 numbers, which the node soon passes. A marker file's inode number and change time show whether the files were copied. If so, one device stops the node; otherwise three must agree. The constants are judgements, not measurements.

The stop is stored, since a service manager restarts the node within a second. `node confirm-current` clears it and multiplies the required devices by ten, so even a fault in a whole fleet of a million needs at most six confirmations.

## Recovery

A restore record appended in place would have been one command. It also makes the ledger forget its archives, which is right only if the directory holds the whole history. So the error prints `export --offline` and `import` with a safe version number, and a test runs exactly those commands.

## What is not detected

- A copy of the whole installation, `admin/` included, until a device or another copy of `admin/` reports.
- A restored disk snapshot with fewer than three reporting devices. That raises `old_copy_suspected` only.
- A copy that lost only pending updates, or only a revocation while `admin/` is on another machine. The next credential command repeats the revocation.

## The rules in release 0.4.0

A restored copy of an embedded node's directory or disk is consistent in itself, so only something outside it can reveal the loss. The runbook has the remedy.

| Evidence | Effect |
|---|---|
| `admin/` has a later version, record, revocation or key. The node checks and updates an `admin/` beside its directory; otherwise each command does | The node stops |
| The archive has a later snapshot of this history, and `node confirm-current` was never run | The node stops |
| One device returns a signed position that the ledger lacks, also after its numbers were reused | The node stops. A cluster instead skips versions |
| A position shows a later version than an import with `--keep-version` has | The ledger skips versions |
| A marker file has another inode number or change time than at the last start, as after a file-level restore, a move or `chown -R` | Status shows the problem for a day, or until `node confirm-current` |
| A device claims a later version, without a position | Its check-in gets 503, and status shows the problem |
| In the day after a start, an upload has an unknown digest of a version published since | Status shows the problem |
| Three devices claim later versions, or the same unknown digest | The ledger skips versions, at most once per start. In the day after an unconfirmed file copy, the node stops instead |

A skip republishes the served model under a number above any that the lost history can have, and rejects pending updates and jobs in progress. It needs format 4. Firmware without positions cannot reveal a loss of only pending updates, nor by check-ins one whose version numbers have all been reused: a healthy node gets the same requests.
