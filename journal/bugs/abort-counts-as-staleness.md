# An abort changed weights, and got valid updates rejected

**Found** by two independent testers (models), serving and recorded histories.

**Symptom.** With `max_staleness=5`, an abort got a pending update of staleness 4 rejected as `too_stale`. Under `fedbuff`, a fresh one got the weight of staleness 2.

**Cause.** An abort publishes two versions, and staleness was a difference of version numbers.

**Fix.** From format 5 on, the state lists those versions. The bound, the weights, receipts, the lineage and status count versions without them. A policy's version numbers omit them too, since policies derive a base from `version - staleness` and keep snapshots by number.

**Rejected, by reasoning only.**

- An abort that takes no number of its own. It would have to serve the next version's number before that is published, and clients and downloads assume the opposite.
- Keeping `version - 1 - base_version` in receipts. An applied update could then show a staleness above the bound, and a weight that does not follow from it.

**Cost.** A receipt's `staleness` is 2 lower per abort between its versions than release 0.4.0 documented. A receipt never changes, so the list is never shortened: two integers per abort. A check-in has two more binary searches, which was not timed. An abort still cancels an open trial, so the versions that follow can be probes at other times.

**Test.** `tests/rollout/test_abort.py` compares twelve steps of three policies with and without four aborts, bit for bit. The fault check of guarantee 11 and its oracle for `too_stale` omit the same versions, from the export's `is_abort`.
