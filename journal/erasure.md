# Retention by age

## Problem

Raw updates were kept forever, and pruning left them in the archive. An operator could not promise a
household that its updates would be gone some days after its meter was revoked.

## Options

| Option | Assessment |
|---|---|
| Erase one device's payloads | They share checksummed segments and objects with other devices', and every version that used them stops replaying |
| A key per device, deleted on revocation | The key store becomes the data to replicate and erase, and sums need plaintext |
| A lifecycle rule on the bucket | Not logged, not for directories, and it deletes objects that replay still needs |
| **Prune by age, and delete the same seals from the archives** | Chosen: it reuses garbage collection |

A seal's age is that of its last version, which format 1 already stores. Seals come at least hourly while the
setting is on, because an idle installation would otherwise never seal its last uploads. Erasure does not
wait for the archive: an outage must not extend the deadline on the nodes.

## What the archive must keep

The first plan deleted every object of an expired seal. But when the start of replay moves to an archived
seal, the nodes fetch its snapshot, model and pending payloads back from the archive. Those objects are
deferred, and listed in the ledger so that a later pass or another publisher deletes them.

Deleting every object that overlaps a seal's byte ranges was also wrong. Concurrent segments reach a file and
the ledger in different orders, and an object has zeros where another seal's segment lies. An object belongs
to the seal in whose ranges it *starts*. Progress is logged per archive, so a retired one blocks no other.

## A wrong clock erased everything

The first version trusted ledger time, which ignores jumps while a node runs. A fault scenario then started
one of three nodes with its clock 400 days ahead. Every node followed it, and a 30-day retention erased
history that was seconds old. The same jump reset the monthly data caps.

| Attempt | Result |
|---|---|
| A starting node takes the median of the voters' wall clocks | Kept. It fixes every use of time in a cluster, but not on an embedded node |
| Take the voters' ledger clocks instead | After a suspension of all machines, no rolling restart would ever correct them |
| Embedded: wait ten minutes, and require the wall clock to agree | Written and dropped. A clock that stays wrong for eleven minutes still erases everything |
| **A logged erasure clock, in which one step counts for at most a day** | Kept, for clusters too |

A wrong clock now brings erasure forward by at most a day, or a quarter of the age. The cost is that longer
downtime delays it. Status reports that, and the operator can confirm the downtime.

## What stays

Headers and validation reports stay in the sealed ledger, with device identifiers. Erasing them would need
rewritten seals and pages, and late retries need the receipts. `docs/guides/privacy.md` says so.

## An upload that follows a pass

A fault run left one expired payload in the archive. It was uploaded just after the pass that erased its seal, and all nodes were killed two seconds later. Each pass repeats the previous one for that reason, but the previous ranges were only in memory. After a restart or a takeover, the first pass now repeats the last 64 erased seals, which it finds in the ledger. Letting the archiver skip erased seals would only narrow the race, since an upload can hang for any time.
