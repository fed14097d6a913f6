# Format versions

## Problem

Release 0.1.0 had one format byte and no negotiation. A review reproduced two failures by adding a key
to an encoded record. A new setting stopped every older node at every restart. A new record field was
silently ignored, so two nodes could derive different states. Release 0.2.0 adds about ten record types
and dozens of fields, written by several people at once, so the mechanism had to cost them almost nothing.

## Writing format 1 from the new structures

| Option | Assessment |
|---|---|
| `omit_defaults` on every structure | It also omits old fields. A later change of a default would then change the meaning of stored settings |
| Annotate each new field with its format | A forgotten annotation is exactly the silent failure |
| Keep a second, frozen set of classes | Every change needs a conversion in both directions |
| **Freeze the list of old field names** | Chosen. Whatever is not listed is new, without anyone saying so |

`ledger/format_1.py` holds the names and the two table layouts. Its conversion drops an unlisted field
at its default and raises otherwise, so the same check refuses a new setting, record type or policy name
at format 1, and stops a state machine that changes new state too early. The conversion walks the value
in Python, so records at format 2 skip it.

The administration API needed the same conversion for JSON: the settings of 0.1.0 refuse unknown keys,
so neither release's `config set` would have worked against the other's node.

Release 0.1.0 refuses any first byte other than 1 with a clear message. The upgrade record and every
later snapshot start with 2, so an old node cannot get past the upgrade by either route.

## Announcing support

The first design put the supported format into each node's start record and into the state. But an old
node drops that field when it writes a snapshot, so states would have depended on who wrote their
snapshot. The publisher now asks every member directly, and an old node has no handler for the call.

A node could be downgraded between its answer and the record. Making the record conditional on each
member's incarnation does not help: the old node cannot decode even an invalid upgrade record. It stops
with the same message either way, so the record depends only on the control epoch.

## Automatic or by command

A command keeps a downgrade possible, but operators who never run it would stay on the old policy, which
is the main reason for this release. The upgrade is automatic, and `FEDPACE_MAX_FORMAT_VERSION=1` holds it.
That is a variable because 0.1.0 refuses unknown keys in `node.toml`, which would have to be edited again
for a downgrade. The policy changes in the same record, so no crash can separate the two.

## The test

`tests/compatibility/test_rolling_upgrade.py` runs the source of 0.1.0 beside the current one, under
load. Each release publishes and seals for the other, and each release's commands run against the mix. The
old `verify` replays what the new nodes published, and an old node must exit after the upgrade. It takes
80 s on a busy machine.

## One boundary for earlier formats (0.4.0)

Release 0.3.0 compared format versions in 86 places in 37 files, because a node had to serve beside
nodes of every earlier release. Format 4 changes the gate, the clocks and the placement, which would
have added as many again.

| Option | Assessment |
|---|---|
| Convert the snapshot once, and verify earlier history with release 0.3.0 | Declined: replaying one history would need two programs |
| A frozen copy of the state machine for each format | No branch at all, but about 400 lines per format, nearly all equal |
| A table of flags per format | The same comparisons under other names |
| **A `Rules` class, with a subclass per earlier format** | Chosen. `released/rules.py` has only the differences, and `get_rules` is the one selection |

The request path needed another decision, since it cannot be frozen. A node now serves only at formats 3
and 4. At an earlier format it runs its etcd member and stores its peers' copies, but answers no device
until every member has announced support. Then any waiting node appends the upgrade record. That removed
the branches from ingestion, check-ins, summation, archiving and erasure.

The cost is a stop for clusters of 0.1.0 and 0.2.0, and a member that is down blocks their upgrade. Raising
the format without that member was rejected: it could return with its old release, and nothing would have
told the operator that a downgrade had become impossible.

Still compared in place: the step in `aggregation/`, the snapshot's layout, and three details of the timeline.
