# Containing defects in deterministic code

**Problem.** A step and a record are deterministic, so an exception in either repeats on every node and at every start. [One such bug](bugs/equal-trial-models-stop-nodes.md) left no API through which an operator could change a setting.

## In a step

| Option | Why it lost |
|---|---|
| Treat it as the policy's failure | That rejects the whole buffer and discards what the policy has learned, for a defect that may lie in a trial |
| Keep the node up, and retry | The API survives, but no update is resolved |
| Halve the selection down to one update, and reject that | A defect that no update causes would reject one valid update per version |

`aggregation/containment.py` tries, in order: the step without its trial; ever smaller halves; the other updates with the oldest rejected, which shows that those are the cause; and the step without the policy's state. If all fail, the updates stay pending, as for an unreadable payload, and are rejected at `payload_deadline_seconds`. The record shows each choice, so replay repeats only the successful attempt, and still agrees once the defect is fixed. Rejections need format 5.

The first version inferred such a rejection from the record's other fields. A new tester showed that `verify` then failed if the policy had no state, so the record now has a flag. That tester also found that `sys.exit` in a policy, a pace that no record can store, and a repeating `MemoryError` escaped. The first two now fail the policy's step, as do `CancelledError` and `KeyboardInterrupt`, which another tester raised. `verify` takes the last for Ctrl-C. A lack of memory only shrinks the selection until the deadline, since no update or state is to blame.

A buffer of n updates can take log2(n) + 4 attempts, which together sum about five times its payloads.

## In a record

The gate, the census, the stages and the timeline only observe updates and versions. An exception in them ends the open trial, and the record counts as valid. Copying the state before each record would allow a clean undo, but the census alone is far larger than a record. Every node therefore keeps the same partial state. The price is that a later fix of such a defect must keep the exception for the earlier format.

The tables of updates and versions, the members and `InvariantError` are not contained. Continuing there could lose an acknowledged update.

The tests' coordinator asserts after each record that nothing was contained, so this hides no defect from them.

## Searching for more

`tests/ledger/test_random_histories.py` runs fleets of 3 to 1,200 devices with plateaus, degenerate losses, outages and random commands. The same generator recorded the histories of format 4 in `tests/compatibility/recordings`.

Its first 160 further seeds showed a candidate older than the served version twice. That was an open trial of probes, which verifies what the losses have served, so the invariant was corrected. One hour on 7315c649 then passed 733 seeds. After further changes of the gate, another hour on c0cdaeb9 passed 708 other seeds. Later commits ran only the 16 default ones.
