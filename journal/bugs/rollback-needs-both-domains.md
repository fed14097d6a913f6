# With one of two domains down, `rollback` said that no node had answered

**Found by** an independent tester (a model), as a rollback without effect. The cluster developer (a model) ran each command on three nodes in the domains a, a and b, with b killed.

| Command | Effect before `declare-lost` | Exit status and message, before the fix |
|---|---|---|
| `pin`, `rollout abort` | At once | 1, "may have taken effect", with the remedy |
| `rollback`, `pin VERSION` | None | 1, **"no node answered"**, and a count of copies without a remedy |
| `token` | A token, and an audit entry in one domain | 0, **without a warning** |
| `status` | | Only uploads are said to be refused |

The changelog also said that every command takes effect.

**Cause.** The clients had one text for an expired deadline, also when every attempt was answered with 503. A reported action was committed but not confirmed. At format 3, which has no audit, the node dropped it and answered 200.

**Fix.** The text is now "no attempt succeeded". A rollback or pin that cannot store its weights says so, and names `declare-lost`. `domain_unreachable` mentions the rollback. A reported action is refused at format 3, and waits for the second domain as a receipt does, so `token`, `enroll`, `fleet-key` and `model export` warn in both cases.

**A bug of that fix.** The error first said "this attempt had no effect". Another independent tester (a model) paused the second domain instead of killing it. One attempt waited in that node's socket, and [took effect](paused-node-executes-failed-rollback.md) 90 s later, as in 0.4.0. The error, status and the manual no longer promise that it has none. Voiding such attempts with a record at the command's end would also void a large model's rollback that only needs over 20 s, so that was not built.

**Why the rollback still waits.** Guarantee 18 does not force it, since it covers only confirmed commands. Guarantee 7 does. A rollback stores its weights again, because pruning and archiving delete the original, and its record names that copy. Once the other domain returns, it has the record at once, but the weights only after a repair. Losing the first domain in between would leave a ledger whose served and training weights have no copy. Accepting data in one domain is the decision that `declare-lost` leaves to the operator. An abort stores nothing, so it needs no such wait.

**Cost.** Those four commands wait one more round trip if two voters share a domain.

**Tests.** `test_commands_report_what_they_cannot_do_while_one_of_two_sites_is_down` in `tests/deployment/test_failure_domains.py`, and the last one in `tests/server/test_ledger_copies.py`.

## Two related leads that needed no change

- **A `pin` that changes nothing counts as a resume.** It logs a pause record with the present value, to void delayed commands. Format 4 lists that as an event, as 0.4.0 did, and format 5 does not. It also waits for a late step like `resume`, which is right: the pin is already in force, and a script that repeats it would otherwise void every step.
- **A resumed upload waits for every node that holds a part of it,** also if one has sent all. That is the [recorded cost](full-link-discards-resumed-upload.md) of at most 15 s. An offset query cannot know the longest part sooner.
