# A rollback holds: the pin

## Problem

`fedpace rollback site 0` during the tutorial's fleet was superseded three seconds later, because the next candidate really was better than version 0 by the gate's measure. An operator rolls back for reasons that the loss does not show. Only `pause` held the model, and it stops learning.

## Options

Only the last was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| A setting `validation.mode=frozen` | A rollback and the setting would be two records, with a gap in which a candidate can be served |
| Two served models: the gate advances its own, and devices get the pinned one | Released firmware validates against `inference_version`, so the gate's reference must be what devices are offered |
| `pin` of an earlier version republishes it without restarting training | The new version's inference weights are a step's input, so replay and every policy would need a third kind of version. A rollback already does this job |
| **A flag that makes "serve this candidate" a no-op** | Chosen. It is one function, `serve_candidate`, which every gate calls |

The gate keeps comparing candidates with the pinned weights, so `accepted_version` tells the operator what a release would bring, and `pin VERSION` gives manual approval. The cost is that trials continue, within their usual budget. A release cancels the open trial, and serves nothing by itself: the last accepted candidate's weights may have been pruned, and its evidence may be days old.

A pinned later version gets a new copy of its weights, like a rollback, since the original may be only in an archive. Pruning then keeps that copy and not the original, so a later rollback to that version must read the copy.

A pin is a problem only after a day. Raising it at once, like `paused`, would open a ticket for what the operator has just done.

[Channels](channels.md) build on this: a pin makes their promotion manual.
