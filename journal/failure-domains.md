# Copies count by failure domain

## Problem

A write counted once any two holders had it. With six nodes in two sites, a 100 Mbit/s link and 63 uploads of 200 KB per second, the loss of the smaller site destroyed 36 to 70 acknowledged updates in each of three runs. Three more gaps had the same cause:

- Checkpoints and seals went to the voters, and counted on any two of them.
- `init` made the first three nodes the voters, so `a,a,b,b,c,c` gave one site the majority.
- etcd commits on any majority. With two sites, a header can be acknowledged while only one site has it.

## Decision

`ledger/failure_domains.py` has one predicate, `is_durable`. The writer, the trim of the log and the deletion of surplus copies call it, and placement adds holders until it can hold. It takes any number of voters, and reads their role from the members.

| Question | Options | Chosen, and why |
|---|---|---|
| The second domain is down | Refuse; or fall back to one domain after a timeout | Refuse. The larger site cannot tell a lost site from a broken link, and only a person can accept acknowledgements that one site's loss destroys |
| Checkpoints meanwhile | Refuse; or store them in one domain, since replay can recompute them | Refuse. Devices would otherwise hold versions, and final receipts, that a recovery from the other site cannot reproduce. Pending updates wait for the declaration |
| The end of a declaration | A second command; or automatic | Automatic, after the domain has worked for 30 s. Ending it only strengthens the rule, and a forgotten command would weaken it for ever. A domain that fails again needs a new declaration |
| A node without a domain among declared ones | Its own domain; or an error | An error for new nodes, since it may be in an existing site. So are names that differ only in case |
| The first node of a second domain | Writes need it at once; or it starts as declared lost | Declared lost. `node add` would otherwise stop uploads until the node has started |

## The ledger in two sites

| Option | Verdict |
|---|---|
| Document that the larger site's loss can lose the last headers | Their payloads survive, but no recovery finds them. That breaks the promise |
| Every node follows the log from the smaller site's voter | Everything stops with that voter, also check-ins and the declaration itself |
| A node of the smaller site keeps a second copy of the log's tail | It tolerates that voter's restart, but is a second log with its own old disks and recovery |
| **A receipt waits until the smaller site's voter has applied its record** | Chosen. One local read on that member, or a barrier through it if it lags, shared by a batch |

The cost is that uploads get 503 while that one voter is down, although other nodes of its site run. Moving the vote to one of those nodes would bound that.

## Measured

Six nodes in network namespaces on an otherwise idle 32-core AMD EPYC machine; 60 ms round trips, 100 Mbit/s and 200 KB updates. Three alternating runs of 8c81cf6 and its parent. With two sites, the operator's command followed the loss at once.

| Sites, uploads/s | Destroyed before | Destroyed after | Median upload before, ms | Median upload after, ms |
|---|---|---|---|---|
| 2, 63 | 42, 70, 36 | 0, 0, 0 | 116, 215, 89 | 318, 345, 335 |
| 2, 30 | 1, 1, 0 | 0, 0, 0 | 84, 86, 87 | 226, 238, 239 |
| 3, 63 | 0, 0, 0 | 0, 0, 0 | 508, 884, 920 | 1,303, 930, 545 |

The medians are from before the loss. In two sites, the copy and the ledger's check together cost about 150 ms; they were not measured apart. In three healthy sites the rule changes nothing, and the spread is that of a congested link. After the loss of one of three sites, the median was 345 to 381 ms, against 149 to 207 ms when two copies in one site still counted.

With two sites, acknowledgements paused for 1.5 to 19 s, which includes the command. It then opened two clients, each of which could first wait for a destroyed node, and now opens one.

## Review of the two-site reproduction

The script that first showed the loss audits the receipts without an operator, which two sites no longer allow. Its replacement adds one line: `domain declare-lost` after the 35 s that follow the loss, just before the audit. A reviewing model that wrote neither the script nor the fix compared them.

**It is as strict for the default case of two sites.** The layout, links, load, deadlines and verdict are unchanged: every acknowledged update must be `applied` with its digest, and `verify` must pass. A payload that only the lost site held still fails it, and so does a refused declaration, since the receipts then stay unresolved. It is weaker in two other uses: with `--control` it also declares a loss, although three sites must continue without one, and it names `b` whatever `--lost-site` says. Use the original for those. Neither script requires uploads to resume.

One run passed, with 384 receipts applied and 24 versions replayed. It had two busy cores, so only 12 of the 63 uploads/s were acknowledged, and the links were not congested; the runs above are the stronger evidence. Status still listed `publication_failing` right after the audit.

## Limits

- A file has one holder in the other site. If that node hangs, the writes in flight wait for their timeout of 5 s before they move.
- In the scenarios `sites.two` and `sites.three`, a firewall replaces the congested link, so the loss does not depend on timing. The first run of `sites.two`, at 60 sessions per second on three shared cores with 34% steal time, broke guarantee 12: 12% of the uploads outside the fault failed. The load was then lowered to 20, at which all three scenarios passed. A failed test's workload must not change, so it is 60 again, and the scenarios ask for six cores.
- With the domain rule turned off, `sites.two` left payloads without any copy.
