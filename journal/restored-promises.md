# Promises that release 0.4.0 had narrowed

An independent reader (a model) compared the guarantees of releases 0.3.0 and 0.4.0, and listed the contradictions between the documents. Several guarantees had been reworded after a failing run.

## Restored

| Promise | What happened |
|---|---|
| 28 applied only to validators "that represent the fleet" | It applies to any validator again, and [the gate](few-validators.md) was changed to keep it |
| Overloaded nodes refuse requests "so that publication continues" | The words are back. Full links still break it, which is a known issue with an expected failure |
| The time that a damaged etcd can take | It is back on the page |
| What the fault tests count as a violation | It is back on the page; the checks had not changed |
| 33 and 12 for a resumed node and for sealed receipts | The resumed node is fixed. The receipts remain a known issue |

## Not restored

| Promise | Why |
|---|---|
| A returned domain needs its vote back before the next loss | The wait fell from one or two minutes to about 5 s, and `node wait` now includes it. It cannot be zero: three voters in three domains become two in one domain when a vote is replaced, and moving it back needs the returned node to catch up first. Not replacing the vote would break guarantee 34. A node that keeps being cut off still waits for minutes |
| 5 and 16 with two failure domains | While the domains cannot reach each other, an acknowledgement either waits or exists in one domain only, against 33. No system keeps both. The loss of only the smaller domain's voter could be survived; it now costs 2 to 11 s, and is a known issue |
| 24, 28 and 45 except a pin | A pin is the operator's decision, as a rollback is |
| 45 also allows reported losses | Its first wording described the gate before [the loss review](loss-review.md), within one release. Removing that review would bring back the lag that it fixed |
| The gate's limits qualify the guarantees | They concern the quality of a decision, not who makes it. Those with a fix left are known issues |
| Skipped scenarios | They need root or programs that a machine may lack, and are listed when skipped |

## Contradictions that remain

- `rollout promote DIR VERSION` serves a version without the gate's approval, as a pin does, and `validation.probes=off` turns guarantee 45 off. The guarantees name neither; both are an operator's explicit choice.
- The 90 s of guarantee 34 count from a failure. After a clean shutdown, `repair.rebuild_after_stop_seconds` applies.
- After an empty or old disk, a cold start also waits for spare nodes, since only they can show that the voters were replaced. That is narrower than "once all three are back".
- The brief weights each update down by its staleness. The default policy's discount is flat for ordinary delays, and never rises with staleness.
- The served model can get over 5% worse, and a rare group can be ignored, in the cases that the known issues list.
- Frequent changes of settings can still void a step of over 8 s.
