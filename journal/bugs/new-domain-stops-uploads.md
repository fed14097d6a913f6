# A new failure domain stopped every upload

Found by two independent testers (models), administration and core.

## Symptom

Only domain a was in service, since b was new or declared lost. After `node add` or `node replace` into a domain c, no upload was acknowledged until that machine ran.

## Cause

A write needs two domains if two are not declared lost. The commands declared a new domain lost only if the members had one domain, and counted lost ones too.

## Fix

If exactly one remaining domain has a node that has run, every domain without such a node is declared lost. `node add`, `node replace`, `node remove` and `domain declare-lost` all apply that rule, since each can leave that state. A domain that is down but not declared lost still counts, so no command weakens an acknowledgement that the operator has not.

An independent tester (a model) then moved a node that had run into a new domain, which made that domain look started. So `declare-lost`, whose operator has accepted a single domain, also declares a domain without a voter lost if none of its nodes answers.

Two related cases:

- A command that was interrupted between its two records left a lost domain without members, which blocked `node wait` for ever. The publisher now ends that declaration after `rebuild_after_seconds`.
- A new domain counted as back before it had a vote, if a lost domain's voter was still listed. Lost domains no longer count there.

## Cost

Two more reads of the metadata per command. Not measured.

## Test

`test_domain_whose_nodes_have_never_run_stops_no_upload` in `tests/deployment/test_failure_domains.py`.
