# A start with the clock ahead erased payloads early, and reset the data caps

Found by an independent tester (a model), following a limit in the documents.

## Symptom

An embedded node started once with its clock 40 days ahead. Ledger time stayed ahead, a capped device got a new allowance, and a later `erase_after_days=29` erased payloads that were 25 s old. With erasure already on, each wrong start still added up to a day of age.

## Cause

A starting node trusted the wall clock, and ledger time never decreases. The erasure clock knew only the jumps that came while erasure was on.

## Fix

A node saves its ledger time every 30 s, with the boot's identifier and the time since the boot. Within one boot, that gives the exact downtime. After a reboot the node accepts 15 minutes. Beyond that it resumes at its last known time, reports `clock_mismatch`, and follows the wall clock once that has kept its lead for an hour. A cluster does the same with the median clock.

That jump is a record of format 3, and is no age for erasure until the operator confirms it. What is written during the hour has a time before the jump, although it is new. So the lag is logged before the node serves, and erasure adds it to such times.

An independent checker (a model) broke the first version in seven ways:

| Case | Cause | Fix |
|---|---|---|
| At format 2, downtime erased what arrived after it | The lag could not be logged | Earlier formats follow the wall clock, as before |
| After a second outage within the hour, erasure was late and status silent | One node-local number marked all backdated data | Each change of the lag is a record |
| A new disk within the hour made the confirmation erase new data | The same number was lost with the disk | The same |
| A start with the clock behind erased new versions | Ledger time fell behind the erasure clock | It resumes at the last known time |
| An import with the clock ahead had the original bug | Its time moved without a jump | It counts as a jump |
| One voter's reboot took an idle cluster's idle period off every age | Only uploads and versions counted as evidence of time | So does the erasure clock, and a running node ends the lag with its own time |
| An embedded node did not report that ledger time was ahead | It compared the clock with its last seal, before the replay | It replays first |

A second checker (a model) showed that the logged lag delayed erasure on a running node whose clock was set forward, since no jump followed. A lag now applies only once ledger time has caught up with it.

Another tester (a model) found that a voter with an empty disk logged an idle cluster's 915 s as a jump, which delayed erasure. A node that finds the wall clock ahead now first asks the running voters for their ledger time, for up to 10 s.

An embedded node raises its format before it starts its clock, so that a wrong clock at its first start with this release is logged as a jump too. If erasure was off, the idle time before that start then counts as downtime.

| Option | Assessment |
|---|---|
| Only record the gap between two starts for erasure | Written first. It left ledger time ahead and the caps reset, and took an idle ledger for downtime |
| Let ledger time go back | Tried on a real node after a lead of 40 days: 4 of 4 updates stayed pending, and a device was told to wait 40 days. The times in versions, the policy's state, the gate and the device table would all need rewriting, and the caps are already reset by then |
| Never jump without the operator | Rejected: a machine that is off at night would need a command every morning |

## Cost

For an hour after a machine was off for over 15 minutes, records carry earlier times. All of that downtime delays erasure, where its first day used to count; status reports the delay. Every 30 s, a node replaces one small file and asks the voters for their clocks.

## What remains

A clock that stays ahead for the whole hour cannot be told from downtime, and nor can one at a node's first start with this release or at an import. The node's inputs are the same in both cases, and after downtime the caps must reset, so no rule is right for both. Ledger time then stays ahead. That erases nothing early, unless the ledger is still at an earlier format, whose state machine cannot change: on an embedded node that postpones the upgrade, or with two wrong clocks in a cluster.

Three more options for the earlier formats were rejected without a trial:

| Option | Why |
|---|---|
| Ignore a lead that the kernel contradicts within one boot | If the lead is right, as after a virtual machine's pause, the lag cannot be logged. New data is then erased early instead, as in the first case above |
| Keep the jump in `clock.json`, and let the eraser subtract it | The voter with the right clock sees only records with a later time, and erases once it is the publisher. A new disk loses the jump too |
| Refuse to start | Every reboot of over 15 minutes would need the operator |

## Test

`tests/extents/test_clock_jumps.py`, `tests/server/test_wrong_clock.py`, and the last test in `tests/compatibility/test_releases.py`. The expected failure in the first shows what remains.
