# A second model

## Problem

A utility ships a firmware generation with another network while the old meters stay in service. An installation has one schema, so that needed a second installation, with a second token and authority in every meter, revocations typed twice, and a start from random weights.

## Options

None but the last was built; the choice is about failure modes, not speed.

| Option | For | Against |
|---|---|---|
| Several models in one ledger | One cluster, and atomic revocations | Every record, snapshot, seal and metric gets a model key. One model's burst or corrupt payload delays the other |
| The second installation asks the first to authenticate | One list of revocations | A call per request, and the old model can never be retired |
| Nodes copy revocations from the other cluster | No operator step after an outage | Nodes need an administrator's token and the other cluster's addresses, and a revocation is confirmed before it is effective |
| A separate device secret, shared alone | Administrators stay separate | A new secret on every node and a second derivation, while the same operator holds both `admin/` directories anyway |
| **The same root secret, and commands that write to both ledgers** | No change to nodes or stored formats, so the first installation may run release 0.1.0 | The `admin/` directories must be on one machine, and every role is shared |

Revocations and key identifiers only rise, so the command takes the maximum over all ledgers and writes it to each. That is idempotent and independent of order, and `fedpace link` repeats it after a failure.

## Details

- **An unreachable installation fails the command last.** `revoke` first reads every generation. Failing there would have left a stolen token valid on the installations that do run.
- **`admin/` is written only after its own ledger.** Storing a pending revocation in the unreachable installation's `admin/` looked simpler, but a node [takes that as evidence of an old copy](old-copy-detection.md) and refuses to start.
- **The proxy selects its upstream with `map`.** A `location` per model would repeat every timeout and buffering directive. With a variable and no path, `proxy_pass` still forwards the request's URI unchanged; a test sends the identifier `a/b c` through nginx to both models.
- **Tensors match by name and shape only.** Copying the overlap of a widened layer was rejected: whether that preserves the function depends on the architecture, which the coordinator does not know.
