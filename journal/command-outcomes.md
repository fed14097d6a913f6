# How a command learns its outcome

**Problem.** A command sent its record, and then inferred the result from the state: a version with the right weights, a changed stable version, a missing pin. Another record can produce the same state, or undo it. So commands confirmed what had not happened, and repeated what had; see [the bug](bugs/command-infers-its-outcome.md).

| Option | Result |
|---|---|
| More conditions in each command's inference | Rejected on paper. After a lost answer and an opposite command, the state equals the first one |
| A random identifier in each record, and a bounded table of them in the state | Rejected on paper. It needs a new format and a new request field, so it helps neither during an upgrade nor commands of 0.4.0 |
| Each node remembers the records that it applied | Rejected on paper. A node that loaded a snapshot knows none |
| Read the ledger backward to the record at the request's `control_epoch` | Chosen |

Exactly one valid record has a given `control_epoch`, or for labels a given `revision`. A node that gets an outdated request compares that record's actor and content with the request, before any validation that the first attempt may have invalidated. The client stops at its first valid record.

**Consequences.**

- Two identical commands with the same token and the same `control_epoch` cannot be told from a retry. Both succeed, with one effect and one entry.
- A revocation has no epoch, and its second copy changes nothing. The audit lists only the first copy of an actor's identical record within ten minutes, which also corrects histories of 0.4.0.
- An `unpin` that is overtaken by a new pin fails. Removing that pin would be a valid order of two concurrent commands, but its operator never saw it.
- A command of 0.4.0 ignores the node's answer and reads the state, so it can still repeat its effect, also on new nodes.
- A node of 0.4.0 still answers a retry with "not valid". Until the upgrade ends, a command that reaches one can be applied again after an opposite command. `unpin` cannot.
